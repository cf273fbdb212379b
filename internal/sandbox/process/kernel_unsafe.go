package process

import (
	"fmt"
	"unsafe"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// ioctl makes a request whose argument is a *T. The caller vouches that T is what the request reads and writes.
func ioctl[T any](fd int, request uintptr, arg *T) (int, error) {
	for {
		n, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(arg)))
		if errno == 0 {
			return int(n), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// Categories of PAGEMAP_SCAN.
const (
	pageWritten = 1 << (iota + 1)
	pageOfFile
	pagePresent
	pageSwapped
	pageZero
)

type scanned struct {
	span
	categories uint64
}

// scanPages calls fn for the runs of pages in area that no file holds. With protect it also
// write-protects them, which fails unless all of area is registered with a userfaultfd.
func scanPages(pagemap int, area span, anonymous, protect bool, buf []scanned, fn func(scanned)) error {
	const request, protectMatching, orFail = 0xc0606610, 1, 2
	arg := struct {
		size, flags, start, end, walkEnd    uint64
		vec                                 *scanned // the kernel writes at most vecLen of them
		vecLen, maxPages                    uint64
		inverted, required, anyOf, reported uint64
	}{
		size: 96, start: area.Start, end: area.End, vec: &buf[0], vecLen: uint64(len(buf)),
		inverted: pageOfFile | pageZero, required: pageOfFile | pageZero, anyOf: pagePresent | pageSwapped,
		reported: pagePresent | pageWritten,
	}
	if anonymous { // telling a file's pages apart costs a cache miss for each
		arg.inverted, arg.required = pageZero, pageZero
	}
	if protect {
		arg.flags = protectMatching | orFail // or else it passes over such a mapping in silence
	}
	for arg.start < area.End {
		n, err := ioctl(pagemap, request, &arg)
		if err != nil {
			return fmt.Errorf("scanning pages at %#x: %w", arg.start, err)
		}
		for _, run := range buf[:n] {
			fn(run)
		}
		if arg.start = arg.walkEnd; n > 0 {
			arg.start = max(arg.start, buf[n-1].End) // walkEnd may lag behind what was reported
		}
	}
	return nil
}

// A mappingQuery is a struct procmap_query.
type mappingQuery struct {
	size, flags, addr                  uint64
	start, end, prot, _, offset, inode uint64
	major, minor, nameSize, _          uint32
	name                               *byte // the kernel writes at most nameSize bytes
	_                                  uint64
}

const procmapQuery = 0xc0686611

// queryMapping returns the first mapping that ends after addr, without its path. maps is an open /proc/pid/maps.
func queryMapping(maps int, addr uint64) (tracee.Mapping, error) { return query(maps, addr, 0) }

// queryShared is queryMapping for shared mappings only.
func queryShared(maps int, addr uint64) (tracee.Mapping, error) {
	return query(maps, addr, queryIsShared)
}

// queryCode is queryMapping for executable mappings of files only.
func queryCode(maps int, addr uint64) (tracee.Mapping, error) {
	const executable, fileBacked = 4, 0x20
	return query(maps, addr, executable|fileBacked)
}

const queryIsShared = 8

func query(maps int, addr, only uint64) (tracee.Mapping, error) {
	const coveringOrNext = 0x10
	arg := mappingQuery{size: 104, flags: coveringOrNext | only, addr: addr}
	_, err := ioctl(maps, procmapQuery, &arg)
	return tracee.Mapping{
		Range: span{Start: arg.start, End: arg.end}, Prot: int(arg.prot & 7), Shared: arg.prot&queryIsShared != 0,
		Offset: arg.offset, Dev: unix.Mkdev(arg.major, arg.minor), Inode: arg.inode,
	}, err
}

// mappingName returns the name of the mapping at addr, if it is a short one.
func mappingName(maps int, addr uint64) string {
	name := make([]byte, 32)
	_, _ = ioctl(maps, procmapQuery, &mappingQuery{size: 104, addr: addr, name: &name[0], nameSize: uint32(len(name))})
	return unix.ByteSliceToString(name)
}

func robustList(tid int) (head uint64, err error) {
	var size uint64
	// The kernel writes one word to each.
	if _, _, errno := unix.Syscall(unix.SYS_GET_ROBUST_LIST, uintptr(tid), uintptr(unsafe.Pointer(&head)), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return 0, fmt.Errorf("robust list of %d: %w", tid, errno)
	}
	return head, nil
}

// Kinds of kcmp.
const (
	sameMemory = iota + 1
	sameDescriptors
	sameDirectories
)

// compareKernel orders two threads by the identity of something that they may share.
func compareKernel(a, b, kind int) int {
	n, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(a), uintptr(b), uintptr(kind), 0, 0, 0)
	switch {
	case errno != 0: // one is gone, which fails the capture elsewhere
		return a - b
	case n == 0:
		return 0
	case n == 1:
		return -1
	}
	return 1
}
