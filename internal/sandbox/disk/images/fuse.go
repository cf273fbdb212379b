package images

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This speaks the protocol itself, with go-fuse's types. That library's server gives every request a buffer and a thread
// until it is answered, so reads that wait for the store would take memory without bound, or else keep writes out.

// The requests that a loop device, and the making of one, lead to.
const (
	opLookup      = 1
	opForget      = 2
	opGetAttr     = 3
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opStatFs      = 17
	opRelease     = 18
	opInit        = 26
	opInterrupt   = 36
	opBatchForget = 42
	opFallocate   = 43
)

const (
	// longestRequest is the most that one reads or writes.
	longestRequest = 256 << 10
	// A worker takes requests from the kernel, and waits for the host's disk. There are more of them than
	// one loop device has requests, so that a heavy writer leaves some for the other images.
	mostWorkers, mostIdleWorkers = 160, 4

	inHeaderSize, writeInSize, outHeaderSize = 40, 40, 16
)

var order = binary.NativeEndian

// workers counts them.
type workers struct {
	mu        sync.Mutex
	all, idle int
}

// mapMemory returns pages that cost nothing until they are used, and are aligned for direct I/O.
func mapMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

// addWorkerLocked leaves the work to the others if there is no memory.
func (s *server) addWorkerLocked() {
	memory, err := mapMemory(BlockSize + longestRequest + BlockSize)
	if err != nil {
		slog.Warn("images: no memory for another worker", "err", err)
		return
	}
	s.workers.all++
	s.workers.idle++
	go func() {
		defer func() { _ = unix.Munmap(memory) }() // it cannot fail
		for s.work(memory) {
		}
	}()
}

// work serves one request, and reports whether this worker is still needed.
func (s *server) work(memory []byte) bool {
	request := memory[BlockSize-inHeaderSize-writeInSize:] // so that a write's data begins at a page
	n, err := unix.Read(s.device, request)
	if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
		return true
	} else if err != nil {
		s.ended <- err
		return false
	}
	w := &s.workers
	w.mu.Lock()
	if w.idle--; w.idle == 0 && w.all < mostWorkers {
		s.addWorkerLocked()
	}
	w.mu.Unlock()

	s.serve(request[:n], memory[BlockSize:])

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.idle == mostIdleWorkers {
		w.all--
		return false
	}
	w.idle++
	return true
}

// serve may use room, in which a write's data lies.
func (s *server) serve(request, room []byte) {
	op, unique, node, body := order.Uint32(request[4:]), order.Uint64(request[8:]), order.Uint64(request[16:]), request[inHeaderSize:]
	answer := func(data []byte, err error) { s.answer(unique, data, err) }
	switch op {
	case opForget, opBatchForget, opInterrupt:
	case opInit:
		const minor, mostBackground = 38, 1<<16 - 1 // a write must not wait for a place that a read has
		answer(binary.Append(nil, order, fuse.InitOut{
			Major: 7, Minor: minor, Flags: fuse.CAP_ASYNC_READ | fuse.CAP_BIG_WRITES | fuse.CAP_ASYNC_DIO | fuse.CAP_MAX_PAGES,
			MaxBackground: mostBackground, CongestionThreshold: mostBackground, MaxWrite: longestRequest, MaxPages: longestRequest / BlockSize,
		}))
	case opStatFs: // a loop device discards nothing without it
		answer(binary.Append(nil, order, fuse.StatfsOut{Bsize: BlockSize, Frsize: BlockSize}))
	case opLookup:
		node, _ = strconv.ParseUint(unix.ByteSliceToString(body), 10, 64) // or else there is no such image
		if attr, ok := s.attributes(node); ok {
			answer(binary.Append(nil, order, fuse.EntryOut{NodeId: node, EntryValid: forever, AttrValid: forever, Attr: attr}))
		} else {
			answer(nil, unix.ENOENT)
		}
	case opGetAttr:
		if attr, ok := s.attributes(node); ok {
			answer(binary.Append(nil, order, fuse.AttrOut{AttrValid: forever, Attr: attr}))
		} else {
			answer(nil, unix.ESTALE)
		}
	case opOpen:
		answer(binary.Append(nil, order, fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES | fuse.FOPEN_NOFLUSH}))
	case opRelease:
		s.remove(node)
		answer(nil, nil)
	case opRead, opWrite, opFallocate:
		s.serveBlocks(op, s.image(node), body, room, answer)
	default:
		answer(nil, unix.ENOSYS)
	}
}

const forever = 1 << 32 // seconds

func (s *server) attributes(node uint64) (fuse.Attr, bool) {
	if im := s.image(node); im != nil {
		return fuse.Attr{Ino: node, Size: uint64(im.size), Mode: unix.S_IFREG | 0o600, Nlink: 1, Blksize: BlockSize}, true
	}
	return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o700, Nlink: 2}, node == fuse.FUSE_ROOT_ID
}

// serveBlocks takes the requests whose bodies have a handle, an offset and a length.
func (s *server) serveBlocks(op uint32, im *image, body, room []byte, answer func([]byte, error)) {
	at, length := int64(order.Uint64(body[8:])), int64(order.Uint32(body[16:]))
	if op == opFallocate {
		length = int64(order.Uint64(body[16:]))
	}
	if im == nil || (at|length)%BlockSize != 0 || at+length > im.size {
		answer(nil, unix.EINVAL)
		return
	}
	switch op {
	case opFallocate: // a loop device only zeroes and discards with it
		answer(nil, im.change(at, at+length, func(start, end int64) error {
			return unix.Fallocate(im.file, order.Uint32(body[24:]), start, end-start)
		}))
	case opWrite:
		err := im.change(at, at+length, func(start, end int64) error {
			return transfer(unix.Pwrite, im.file, room[start-at:end-at], start)
		})
		answer(order.AppendUint64(nil, uint64(length)), err)
	case opRead:
		if parts := im.parts(at, at+length); len(parts) > 1 || len(parts) == 1 && parts[0].from != nil {
			s.readers.read(im, parts, answer)
		} else {
			answer(room[:length], transfer(unix.Pread, im.file, room[:length], at))
		}
	}
}

func (s *server) answer(unique uint64, data []byte, err error) {
	errno, isErrno := errors.AsType[unix.Errno](err)
	if err != nil {
		data = nil
		if !isErrno {
			errno = unix.EIO
		}
	}
	var header [outHeaderSize]byte
	order.PutUint32(header[0:], uint32(outHeaderSize+len(data)))
	order.PutUint32(header[4:], -uint32(errno))
	order.PutUint64(header[8:], unique)
	_, _ = unix.Writev(s.device, [][]byte{header[:], data}) // fails only if nobody waits any more
}
