package pagecache

import (
	"os"

	"golang.org/x/sys/unix"
)

// WritePast writes data at off, and leaves only the partial blocks at its ends in the page cache. It waits for the disk.
// Nobody else may be using f.
func WritePast(f *os.File, data []byte, off int64) error {
	head := min(int(-off&(block-1)), len(data))
	whole := (len(data) - head) / block * block
	if whole < leastDirect || !writeDirect(f, data[head:head+whole], off+int64(head)) {
		_, err := f.WriteAt(data, off)
		return err
	}
	if _, err := f.WriteAt(data[:head], off); err != nil {
		return err
	}
	_, err := f.WriteAt(data[head+whole:], off+int64(head+whole))
	return err
}

// writeDirect reports false if it has not written all, for whatever reason.
func writeDirect(f *os.File, blocks []byte, off int64) bool {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return false
	}
	defer unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) //nolint:errcheck // the next write would report it
	aligned, giveBack := Borrow(len(blocks))
	defer giveBack()
	copy(aligned, blocks)
	_, err := f.WriteAt(aligned, off)
	return err == nil
}
