package disk

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// pieceSize is how much of a file one task reads.
const pieceSize = 16 * snapshot.SlotSize

var pieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// fileState is anything in the upper layer but a directory, as captured.
type fileState struct {
	stamp  stamp
	entry  snapshot.Entry // without a name
	handle handle         // of a regular file
}

// reuses reports whether old, which may be nil, still stands for a file. An outline leaves out large contents even
// if they are known, since a restore would copy them if the file is open for writing.
func (c *capture) reuses(old *fileState, st *unix.Stat_t) bool {
	return old != nil && old.stamp.matches(st) && (!c.outline || st.Size <= pieceSize)
}

// origin finds what a file's marks refer to. It sets e's Ino and Nlink as the
// sandbox sees them, and returns the contents of the file beneath, if any.
type origin func(e *snapshot.Entry, m marks) (snapshot.Blob, error)

// scanFile captures the file name in f, which was old.
func (c *capture) scanFile(f *frame, name string, st *unix.Stat_t, old *fileState) (*fileState, error) {
	return c.once(st, old, func(old *fileState) (*fileState, error) {
		return c.readFile(f.upper, name, st, old, func(e *snapshot.Entry, m marks) (snapshot.Blob, error) {
			if m.copied && !c.isRemains() {
				merged, err := f.merged()
				if err != nil {
					return snapshot.Blob{}, err
				}
				var seen unix.Stat_t
				if err := unix.Fstatat(merged, name, &seen, unix.AT_SYMLINK_NOFOLLOW); err != nil {
					return snapshot.Blob{}, err
				}
				if seen.Ino != st.Ino { // it shows the number of its original
					e.Ino = snapshot.TreeInode(seen.Ino)
				}
				e.Nlink = uint32(seen.Nlink)
			}
			// For a file that is not a metacopy this is a guess, which serves to share chunks.
			below, _, err := c.below(f.lower, name, m)
			return below.Data, err
		})
	})
}

func (c *capture) readFile(dir int, name string, st *unix.Stat_t, old *fileState, find origin) (_ *fileState, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}()
	e := entryOf(st)
	e.Ino = c.numbers.of(st.Ino)
	if st.Mode&unix.S_IFMT != unix.S_IFREG {
		// Opening a device or a FIFO would act on it.
		var m marks
		if e.Xattrs, m, err = readXattrs(dir, name); err != nil {
			return nil, err
		}
		if st.Mode&unix.S_IFMT == unix.S_IFLNK {
			buf := make([]byte, unix.PathMax)
			n, err := unix.Readlinkat(dir, name, buf)
			if err != nil {
				return nil, err
			}
			e.Link = string(buf[:n])
		}
		_, err = find(&e, m)
		return &fileState{stamp: stampOf(st), entry: e}, err
	}

	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer closeFD(fd)
	var m marks
	if e.Xattrs, m, err = readXattrs(fd, ""); err != nil {
		return nil, err
	}
	if e.Data, err = find(&e, m); err != nil {
		return nil, err
	}
	if m.metacopy {
		if e.Data.Size() != st.Size {
			return nil, errors.New("its contents are not in the lower tree")
		}
		return &fileState{stamp: stampOf(st), entry: e}, nil
	}
	var shared cloned
	if m.copied && !c.outline {
		if shared, err = c.upper.findCloned(c.ctx, fd, st.Size); err != nil {
			return nil, err
		}
	}
	switch {
	case c.outline:
		e.Data = snapshot.Blob{}
	case old != nil:
		e.Data = old.entry.Data
	case shared.ranges != nil:
		e.Data = shared.original
	}
	if e.Data, err = c.readContents(fd, st.Size, e.Data, shared); err != nil {
		return nil, err
	}
	state := &fileState{entry: e, handle: handleOf(fd, st)}
	if !mayChangeUnseen(fd) {
		state.stamp = stampOf(st)
	}
	return state, nil
}

// mayChangeUnseen reports whether a file could be written with no change to its
// ctime. A store through a shared mapping updates ctime only when it faults, and
// a page takes stores without faulting only while it is dirty and the file is
// open for writing.
func mayChangeUnseen(fd int) bool {
	// A read lease is refused exactly when there is a writer.
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); err == nil {
		// Closing would not do: a process being spawned may hold a copy of fd.
		_, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)
		return err != nil
	}
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(fd), &unix.CachestatRange{}, &pages, 0) != nil || pages.Dirty+pages.Writeback > 0
}

// readContents stores a file, sharing what it can with base. It does not read what the file still has of an original.
func (c *capture) readContents(fd int, size int64, base snapshot.Blob, shared cloned) (snapshot.Blob, error) {
	editor := snapshot.Edit(c.pool.config.Chunks, c.sink, base)
	if err := editor.Truncate(c.ctx, size); err != nil {
		return snapshot.Blob{}, err
	}
	if c.outline {
		return editor.Finish(c.ctx)
	}
	// A small file is stored in whole slots, which equal files elsewhere share.
	// In a large one, only the pages that differ are.
	write := editor.Update
	copyPiece := func(off, n int64) error {
		buf := pieces.Get().(*[pieceSize]byte)
		defer pieces.Put(buf)
		if err := shared.read(c.ctx, c.pool.config.Chunks, fd, buf[:n], off); err != nil {
			return err
		}
		return write(c.ctx, off, buf[:n])
	}
	// No shared block can be read now, and the page cache may hold one in the same folio as a changed block.
	if c.isRemains() && !shared.isEmpty() {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT); err != nil {
			return snapshot.Blob{}, err
		}
	}
	if size <= pieceSize && shared.ranges == nil {
		write = editor.Write
		if err := copyPiece(0, size); err != nil {
			return snapshot.Blob{}, err
		}
		return editor.Finish(c.ctx)
	}

	if !shared.isEmpty() {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) // or else it only reads ahead into the original
	}
	for _, r := range shared.ranges {
		if err := editor.Copy(c.ctx, shared.original, r.Offset, r.Length); err != nil {
			return snapshot.Blob{}, err
		}
	}
	var group sync.WaitGroup
	var done int64
	c.check(dataRanges(fd, size, snapshot.SlotSize, func(start, end int64) error {
		err := editor.Zero(c.ctx, done, start-done)
		if err == nil && start-done >= pieceSize {
			err = budget.Spend(c.ctx, bytesPerIsland)
		}
		for off := start; off < end && c.ctx.Err() == nil; off += pieceSize {
			changed := shared.outside(off, min(off+pieceSize, end))
			if changed == nil {
				continue
			}
			c.spawn(&group, func() (err error) {
				for i := 0; i < len(changed) && err == nil; i++ {
					err = copyPiece(changed[i].Offset, changed[i].Length)
				}
				return err
			})
		}
		done = end
		return errors.Join(err, c.ctx.Err())
	}))
	c.check(editor.Zero(c.ctx, done, size-done))
	if err := c.wait(&group); err != nil {
		return snapshot.Blob{}, err
	}
	return editor.Finish(c.ctx)
}
