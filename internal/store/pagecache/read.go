package pagecache

import (
	"errors"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// A read of leastDirect or more goes straight from the disk to its buffer. That saves making, copying and freeing each page.
	leastDirect = 32 << 10
	// Such a read must start and end at a multiple of block, both in the file and in memory. Go starts such large buffers there.
	block = 4 << 10
)

// Room returns how large a buffer ReadOnce needs for n bytes.
func Room(n int64) int64 {
	if n < leastDirect {
		return n
	}
	return n + 2*block
}

// ReadOnce reads the n bytes at off into some part of room, and returns that. It is short only with an error.
// What was not in the page cache is not left there. Nobody else may be using f.
func ReadOnce(f *os.File, room []byte, off, n int64) ([]byte, error) {
	if n >= leastDirect && worthDirect(f, off, n) {
		if data := readDirect(f, room, off, n); data != nil {
			return data, nil
		}
	}
	got, err := inSteps(room[:n], off, func(p []byte, off int64) (int, error) { return readUncached(f, p, off) })
	return room[:got], err
}

// worthDirect is false of what is mostly cached, or would have to be written out first.
func worthDirect(f *os.File, off, n int64) bool {
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(off), Len: uint64(n)}, &pages, 0)
	return err == nil && pages.Dirty+pages.Writeback == 0 && int64(pages.Cache)*int64(os.Getpagesize()) < n/2
}

// readDirect returns nil if it cannot read all n bytes, for whatever reason.
func readDirect(f *os.File, room []byte, off, n int64) []byte {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return nil
	}
	defer unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) //nolint:errcheck // the next read would report it
	skip := off % block
	room = room[:(skip+n+block-1)/block*block]
	got, _ := inSteps(room, off-skip, f.ReadAt) // the file may end within the last block
	if int64(got) < skip+n {
		return nil
	}
	return room[skip : skip+n]
}

// inSteps has a large read take its turns at the disk.
func inSteps(p []byte, off int64, read func([]byte, int64) (int, error)) (n int, err error) {
	if len(p) <= smallRead {
		return read(p, off)
	}
	for n < len(p) && err == nil {
		step := p[n:]
		if len(step) > readStep+2*block {
			step = step[:readStep]
		}
		var got int
		done := reading.take(nil)
		got, err = read(step, off+int64(n))
		done()
		n += got
	}
	return n, err
}

// alwaysCached is set once the kernel, or a file system, has refused RWF_DONTCACHE.
var alwaysCached atomic.Bool

func readUncached(f *os.File, p []byte, off int64) (n int, err error) {
	for n < len(p) && !alwaysCached.Load() {
		got, err := unix.Preadv2(int(f.Fd()), [][]byte{p[n:]}, off+int64(n), unix.RWF_DONTCACHE)
		switch {
		case errors.Is(err, unix.EOPNOTSUPP):
			alwaysCached.Store(true)
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return n, &os.PathError{Op: "read", Path: f.Name(), Err: err}
		case got == 0:
			return n, io.EOF
		default:
			n += got
		}
	}
	rest, err := f.ReadAt(p[n:], off+int64(n))
	return n + rest, err
}
