package disk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Making an upper layer and unmounting it is most of what a disk costs, so one that was little used is emptied and used
// again. Nothing of its last user may show (journal/start-cost.md):
//   - All its inodes and blocks must be free again. That also proves that the old overlay is gone, and that nobody has a
//     file of it open.
//   - Free blocks become holes of the image. Otherwise a write that the host lost could uncover their old contents.
//   - ext4 passes over inodes that were lately deleted, so the numbers of new files would tell how many there had been.
//     It knows of those only from its cached inode tables, which are dropped.
//   - Where a file's blocks lie depends on earlier files too. The jail's filter denies the call that would tell.

// A layer that has held more than this is not worth emptying, or takes too much of the host's disk to keep.
const (
	mostReusedBytes = 2 << 20
	mostReusedFiles = 1024
)

var errNotReusable = errors.New("the layer cannot be made as good as new")

// free is what a file system has free.
type free struct{ blocks, inodes uint64 }

func freeIn(st *unix.Statfs_t) free { return free{blocks: st.Bfree, inodes: st.Ffree} }

// empty makes u as good as new, once its overlay has been released. After an error it can only be closed.
func (u *upper) empty() error {
	var st unix.Statfs_t
	if err := unix.Fstatfs(u.mount, &st); err != nil {
		return err
	}
	if u.shrunk.Load() || u.cloned.Load() || u.exhausted.Load() || u.used() > mostReusedBytes || u.taken() > mostReusedBytes || u.bare.inodes-st.Ffree > mostReusedFiles {
		return errNotReusable
	}
	if err := errors.Join(os.RemoveAll(u.path(upperDir)), os.RemoveAll(u.path(workDir)), unix.Fstatfs(u.mount, &st)); err != nil {
		return err
	}
	if freeIn(&st) != u.bare {
		return errNotReusable
	}
	if err := u.scrub(); err != nil {
		return fmt.Errorf("scrub an upper layer: %w", err)
	}
	if u.broken() {
		return errNotReusable
	}
	return u.makeDirectories()
}

// scrub trims u's free blocks and drops its cached inode tables. It fails if a write to u has been lost.
func (u *upper) scrub() error {
	root, err := unix.Openat(u.mount, ".", unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return err
	}
	defer closeFD(root)
	device, err := unix.Open("/dev/"+u.device, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer closeFD(device)
	if err := errors.Join(unix.Syncfs(root), unix.IoctlSetInt(device, unix.BLKFLSBUF, 0)); err != nil {
		return err
	}
	return dataRanges(int(u.image.Fd()), u.template.size, blockSize, func(start, end int64) error {
		// The bitmaps have left the cache too, and the next user should not wait for them.
		if tables := u.template.inodeTables(); start < tables {
			if _, err := unix.Pread(device, make([]byte, min(end, tables)-start), start); err != nil {
				return err
			}
		}
		return trim(root, start, end)
	})
}
