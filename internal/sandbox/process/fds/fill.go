package fds

import (
	"errors"
	"io"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A database or a browser has tens of MiB of shared memory, which each restore unpacks into files of its own. So those are
// filled side by side. See journal/real-tasks.md.

// filledAtOnce bounds the descriptors that this takes, init's and ours.
const filledAtOnce = 32

// A fill is a ghost in a slot, that awaits its contents and attributes.
type fill struct {
	slot    int
	ghost   *Ghost
	extents []snapshot.Range
	then    func()
}

// fillLater fills a new file and calls then, at the latest in the next fillAll.
func (r *Restorer) fillLater(slot int, ghost *Ghost, then func()) {
	if ghost.isDirectory() || ghost.Target != nil {
		then()
		return
	}
	r.dropACLs(slot)
	r.call(unix.SYS_FTRUNCATE, slot, ghost.Size)
	r.fills = append(r.fills, fill{slot: slot, ghost: ghost, then: then})
	if len(r.fills) == filledAtOnce {
		r.fillAll()
	}
}

func (r *Restorer) fillAll() {
	fills := r.fills
	r.fills = nil
	r.findExtents(fills)
	var hasData bool
	for _, f := range fills {
		for _, e := range f.extents {
			hasData = true
			if f.ghost.inMemory() { // pages are charged to whoever allocates them, and that must be the sandbox
				r.call(unix.SYS_FALLOCATE, f.slot, 0, e.Offset, e.Length)
			}
		}
	}
	if hasData {
		r.do(func() error { return r.copyContents(fills) })
	}
	for _, f := range fills {
		r.setAttributes(f.slot, f.ghost.Attributes)
		f.then()
	}
}

// findExtents works side by side too, since each file may need a read of the store.
func (r *Restorer) findExtents(fills []fill) {
	var all errgroup.Group
	for i, f := range fills {
		if f.ghost.Blob != 0 && r.err == nil {
			all.Go(panics.Guard(func() (err error) {
				blob := r.blobs[f.ghost.Blob-1]
				fills[i].extents, err = blob.DataRanges(r.ctx, r.reader, 0, blob.Size())
				return err
			}))
		}
	}
	r.fail(all.Wait())
}

func (r *Restorer) copyContents(fills []fill) error {
	copier := snapshot.NewCopier(r.ctx, r.reader)
	for _, f := range fills {
		if len(f.extents) == 0 {
			continue
		}
		fd, err := tracee.BorrowFD(r.initPID, f.slot)
		if err != nil {
			return errors.Join(err, copier.Wait())
		}
		defer unix.Close(fd) // after the copier's last write
		copier.Add(r.blobs[f.ghost.Blob-1], f.extents, func(p []byte, offset int64) error {
			n, err := unix.Pwrite(fd, p, offset)
			if err == nil && n < len(p) {
				return io.ErrShortWrite
			}
			return err
		})
	}
	return copier.Wait()
}
