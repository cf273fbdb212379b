package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// ext4 cannot share blocks, but the image that it lies in can. So an upper file is given blocks that ext4 takes to be
// written, and those parts of the image become clones of the original. See journal/cloned-files.md.

var errNotCloned = errors.New("ext4 has not laid the file out as a clone needs")

// clone gives a file that nobody else uses the contents of original. After an error it may have any of them.
func (u *upper) clone(file, original *os.File, size int64) error {
	u.cloning.Lock()
	defer u.cloning.Unlock()
	extents, err := u.allocateWritten(file, size)
	if err != nil {
		return err
	}
	var done int64
	for _, e := range extents {
		if e.logical != done || e.flags&^lastExtent != 0 {
			return errNotCloned
		}
		u.cloned.Add(uint64(e.length))
		if err := cloneRange(u.image, e.physical, original, e.logical, e.length); err != nil {
			return err
		}
		done += e.length
	}
	pagecache.Drop(file)
	var zeros unix.Cachestat_t
	if unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &zeros, 0) != nil || zeros.Cache > 0 || done != wholeBlocks(size) {
		return errNotCloned
	}
	return nil
}

// allocateWritten moves no data. ext4 zeroes a short unwritten extent whole rather than split it, and a loop device zeroes by making a hole.
func (u *upper) allocateWritten(file *os.File, size int64) ([]extent, error) {
	const knob, anyExtent, rounds = "extent_max_zeroout_kb", 1 << 20, 16
	usual := u.count(knob)
	if err := u.tune(knob, anyExtent); err != nil {
		return nil, err
	}
	defer func() { _ = u.tune(knob, usual) }() // or else other files' holes get zeros
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
		return nil, err
	}
	for range rounds {
		extents, err := syncedExtents(file)
		written := true
		for i := 0; i < len(extents) && err == nil; i++ {
			if e := extents[i]; e.flags&unwrittenExtent != 0 {
				// Its first block would only join the extent before it.
				_, err = file.WriteAt([]byte{0}, e.logical+min(blockSize, e.length-blockSize))
				written = false
			}
		}
		if written || err != nil {
			return extents, err
		}
	}
	return nil, errNotCloned
}

// cloneRange fails if either file has been closed.
func cloneRange(to *os.File, at int64, from *os.File, offset, length int64) error {
	return withFD(to, func(to int) error {
		return withFD(from, func(from int) error {
			return unix.IoctlFileCloneRange(to, &unix.FileCloneRange{Src_fd: int64(from), Src_offset: uint64(offset), Src_length: uint64(length), Dest_offset: uint64(at)})
		})
	})
}

func withFD(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(closed, err)
}
