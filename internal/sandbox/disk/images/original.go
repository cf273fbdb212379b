package images

import (
	"errors"
	"io"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An original is a file that never changes, as one image shares it.
type original struct {
	cached, direct int // descriptors
	size           int64
	note           []byte

	// The image's mutex guards these.
	settled     bool
	overwritten []uint64 // a bit for each block; nil until one is set
}

func openOriginal(path string, note []byte) (*original, error) {
	cached, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	o := &original{cached: cached, note: note}
	var st unix.Stat_t
	o.direct, err = unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err = errors.Join(err, unix.Fstat(cached, &st), unix.Fadvise(cached, 0, 0, unix.FADV_RANDOM)); err != nil {
		o.close()
		return nil, err
	}
	o.size = st.Size
	return o, nil
}

func (o *original) close() {
	_, _ = unix.Close(o.cached), unix.Close(o.direct) // they are only read
}

const wordBits = 64

func (o *original) noteOverwritten(start, end int64) {
	if o.overwritten == nil {
		o.overwritten = make([]uint64, o.size/BlockSize/wordBits+1)
	}
	for block := start / BlockSize; block < end/BlockSize; block++ {
		o.overwritten[block/wordBits] |= 1 << (block % wordBits)
	}
}

// intact yields the offset and length of each run of blocks in a range that has not been overwritten.
func (o *original) intact(start, end int64) iter.Seq2[int64, int64] {
	// next returns the first offset from at whose bit differs from those of the word same, or end.
	next := func(at int64, same uint64) int64 {
		for block := at / BlockSize; block < end/BlockSize; block++ {
			if differing := (o.overwritten[block/wordBits] ^ same) >> (block % wordBits); differing == 0 {
				block |= wordBits - 1
			} else if differing&1 != 0 {
				return block * BlockSize
			}
		}
		return end
	}
	return func(yield func(offset, length int64) bool) {
		if o.overwritten == nil {
			yield(start, end-start)
			return
		}
		for at := next(start, ^uint64(0)); at < end; {
			until := next(at, 0)
			if !yield(at, until-at) {
				return
			}
			at = next(until, ^uint64(0))
		}
	}
}

// isCached is a guess. A read that goes by it is right either way.
func (o *original) isCached(offset, length int64) bool {
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(o.cached), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &pages, 0)
	return err == nil && int64(pages.Cache)*BlockSize >= length
}

func (o *original) readAt(data []byte, offset int64, cached bool) error {
	n, file := min(int64(len(data)), o.size-offset), o.direct
	clear(data[n:])
	if cached {
		file = o.cached
	}
	return transfer(unix.Pread, file, data[:n], offset)
}

// transfer reads or writes all of data.
func transfer(call func(int, []byte, int64) (int, error), file int, data []byte, offset int64) error {
	for len(data) > 0 {
		switch n, err := call(file, data, offset); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return err
		case n == 0:
			return io.ErrUnexpectedEOF
		default:
			data, offset = data[n:], offset+int64(n)
		}
	}
	return nil
}

// Reads of originals may wait for minutes, so they have buffers of their own. Those that the page cache can serve
// do not queue behind the others.
const cachedReaders, otherReaders = 8, 32

type originalReaders struct {
	cached, other chan []byte // free buffers
	images        sync.Map    // by the thread that is reading for each
	crowding      *crowding
}

func newOriginalReaders() (*originalReaders, error) {
	memory, err := mapMemory((cachedReaders + otherReaders) * longestRequest)
	if err != nil {
		return nil, err
	}
	r := &originalReaders{cached: make(chan []byte, cachedReaders), other: make(chan []byte, otherReaders), crowding: newCrowding()}
	for _, free := range []chan []byte{r.cached, r.other} {
		for ; len(free) < cap(free); memory = memory[longestRequest:] {
			free <- memory[:longestRequest:longestRequest]
		}
	}
	return r, nil
}

// read calls answer exactly once, with the bytes of parts or an error. It does not wait.
func (r *originalReaders) read(im *image, parts []sharedExtent, answer func([]byte, error)) {
	var once sync.Once
	done := make(chan struct{})
	r.crowding.add(im, 1)
	im.users.Go(func() {
		defer close(done)
		r.readInTurn(im, parts, func(data []byte, err error) { once.Do(func() { answer(data, err) }) })
	})
	go func() {
		select {
		case <-done:
		case <-im.givenUp:
		}
		once.Do(func() { answer(nil, unix.EIO) })
		r.crowding.add(im, -1)
	}()
}

func (r *originalReaders) readInTurn(im *image, parts []sharedExtent, answer func([]byte, error)) {
	select {
	case im.readers <- struct{}{}:
		defer func() { <-im.readers }()
	case <-im.givenUp:
		return
	}
	cached, free := true, r.cached
	for _, part := range parts {
		if part.from != nil && !part.from.isCached(part.Offset, part.Length) {
			cached, free = false, r.other
		}
	}
	buffer := <-free
	defer func() { free <- buffer }()
	// Whoever serves the original knows a reader by its thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	r.images.Store(thread, im)
	defer r.images.Delete(thread)

	var length int64
	for _, part := range parts {
		data := buffer[length : length+part.Length]
		length += part.Length
		if part.from == nil {
			if err := transfer(unix.Pread, im.file, data, part.At); err != nil {
				answer(nil, err)
				return
			}
		} else if !readPatiently(im, func() error { return part.from.readAt(data, part.Offset, cached) }) {
			return
		}
	}
	answer(buffer[:length], nil)
}

// readPatiently reports whether read has succeeded. It fails only for an image that is given up, or an original that is unmounted.
func readPatiently(im *image, read func() error) bool {
	for {
		select {
		case <-im.givenUp:
			return false
		default:
		}
		err := read()
		if err == nil || errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) {
			return err == nil
		}
		select {
		case <-im.givenUp:
		case <-time.After(time.Second):
		}
	}
}
