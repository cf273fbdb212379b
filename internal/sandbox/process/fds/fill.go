package fds

import (
	"io"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Files that a restore makes are filled filledTogether at a stop, by fillers threads.
const filledTogether, fillers = 16, 4

// fillGhosts gives the new files in some slots their contents and attributes.
func (r *Restorer) fillGhosts(slots []int, ghosts []*Ghost) {
	extents, haveData := make([][]snapshot.Range, len(ghosts)), false
	for i, ghost := range ghosts {
		if ghost.isDirectory() || ghost.Target != nil {
			continue
		}
		r.dropACLs(slots[i])
		defer r.setAttributes(slots[i], ghost.Attributes)
		r.call(unix.SYS_FTRUNCATE, slots[i], ghost.Size)
		extents[i] = r.extents(ghost.Blob)
		for _, e := range extents[i] {
			// Pages are charged to whoever allocates them, and that must be the sandbox.
			if haveData = true; ghost.inMemory() {
				r.call(unix.SYS_FALLOCATE, slots[i], 0, e.Offset, e.Length)
			}
		}
	}
	if !haveData {
		return
	}
	r.do(func() error {
		all, ctx := errgroup.WithContext(r.ctx)
		all.SetLimit(fillers)
		for i, ghost := range ghosts {
			for _, share := range sharesOf(extents[i], ghost.inMemory()) {
				all.Go(panics.Guard(func() error {
					if err := ctx.Err(); err != nil {
						return err
					}
					return r.writeExtents(slots[i], ghost.Blob, share)
				}))
			}
		}
		return all.Wait()
	})
}

// sharesOf cuts a file's extents for several threads. One on a disk is written in order, or it would take more room.
func sharesOf(extents []snapshot.Range, inMemory bool) (shares [][]snapshot.Range) {
	if !inMemory && len(extents) > 0 {
		return append(shares, extents)
	}
	var room int64
	for _, e := range extents {
		for e.Length > 0 {
			if room == 0 {
				shares, room = append(shares, nil), copyBuffer
			}
			n, last := min(e.Length, room), &shares[len(shares)-1]
			*last = append(*last, snapshot.Range{Offset: e.Offset, Length: n})
			e.Offset, e.Length, room = e.Offset+n, e.Length-n, room-n
		}
	}
	return shares
}

func (r *Restorer) writeExtents(slot int, blob uint32, extents []snapshot.Range) error {
	return borrow(r.initPID, slot, func(fd int) error {
		return r.copyBlob(blob, extents, func(p []byte, offset int64) error {
			n, err := unix.Pwrite(fd, p, offset)
			if err == nil && n < len(p) {
				return io.ErrShortWrite
			}
			return err
		})
	})
}
