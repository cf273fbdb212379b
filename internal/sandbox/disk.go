package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Disks is the disk that a sandbox has all its life, and the spare one that a run may have (room.go).
type Disks struct {
	sandbox      *Sandbox
	tree         snapshot.Tree // the files that it started with
	growth       *DiskGrowth   // as of Start
	topBitInodes bool          // as in State
	// peak is the most that main has been seen to hold since the sandbox's fork.
	peak atomic.Uint64
	// atRest is what it held when the sandbox last came to rest.
	atRest atomic.Uint64

	// These change only under the whole gate.
	main  *disk.Disk  // and under Sandbox.mu
	owner *jail.Owner // nil unless the runtime maps layers
	users *os.File    // the owner's user namespace
	root  *os.File    // a mount of main for file calls
	will  will
}

// close frees them, with what main was. The caller holds the whole gate.
func (ds *Disks) close(main *disk.Disk) {
	closeFile(ds.root)
	closeFile(ds.users)
	ds.will.withdraw()
	ds.will.keys.close()
	if main != nil {
		if err := main.Close(); err != nil {
			slog.Error("cannot free a sandbox's disk", "err", err)
		}
	}
	if ds.owner != nil {
		ds.owner.Close()
	}
}

func (ds *Disks) current() *disk.Disk {
	s := ds.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	return ds.main
}

// DiskBytes is Usage().DiskBytes at a fraction of the cost.
func (s *Sandbox) DiskBytes() uint64 {
	if d := s.Disks.current(); d != nil {
		return uint64(d.Used())
	}
	return 0
}

// RecentBytes is DiskBytes, but for what a resting sandbox has written since the meter last checked it, a second ago at most.
func (ds *Disks) RecentBytes() uint64 {
	if s := ds.sandbox; s.Rest() == 0 {
		return s.DiskBytes()
	}
	return ds.atRest.Load()
}

// measurePeak adds the disk's present use to its peak, and returns that.
func (ds *Disks) measurePeak() uint64 {
	used := ds.sandbox.DiskBytes()
	for {
		peak := ds.peak.Load()
		if used <= peak || ds.peak.CompareAndSwap(peak, used) {
			return max(peak, used)
		}
	}
}

// Footprint is what its files mean for the host's disk.
func (ds *Disks) Footprint() disk.Footprint {
	if d := ds.current(); d != nil {
		footprint := d.Footprint()
		ds.sandbox.grown.noteFiles(footprint.Used)
		if spare := ds.spare(); spare != nil {
			more := spare.Footprint()
			footprint.Taken, footprint.Owed, footprint.Dirty = footprint.Taken+more.Taken, footprint.Owed+more.Owed, footprint.Dirty+more.Dirty
		}
		return footprint
	}
	return disk.Footprint{}
}

// WriteBack frees the memory that holds the larger files that the sandbox has written. It waits for the disk.
// It gives way to a call: a file that we hold open would keep its room on the disk after the call has deleted it.
func (ds *Disks) WriteBack() {
	ctx, finish := ds.sandbox.untilCalled(context.Background())
	defer finish()
	if d := ds.current(); d != nil && ctx.Err() == nil {
		d.WriteBack(ctx)
	}
}

// DropNames frees the kernel's records of the files that the sandbox has looked at.
func (ds *Disks) DropNames() {
	if d := ds.current(); d != nil {
		d.DropNames()
	}
}

// DropCache frees the page cache of the large inherited files that only this sandbox has.
func (ds *Disks) DropCache(ctx context.Context) {
	if d := ds.current(); d != nil {
		d.Lower().DropCache(ctx)
	}
}

// Pace keeps a sandbox that has written much from crowding the host's disk. Call it now and then.
func (ds *Disks) Pace() {
	if d := ds.current(); d != nil {
		d.Pace()
	}
}

// check ends a sandbox whose disk has lost a write: it may have read wrong bytes since.
func (ds *Disks) check() error {
	s := ds.sandbox
	for _, d := range []*disk.Disk{ds.current(), ds.spare()} {
		if d == nil {
			continue
		}
		switch err := d.Err(); {
		case errors.Is(err, disk.ErrDamaged):
			s.end(api.Errorf(api.SandboxLost, "the sandbox was stopped: %v", disk.ErrDamaged))
		case errors.Is(err, disk.ErrExhausted): // by its own doing
			s.end(api.Errorf(api.LimitExceeded, "the sandbox was stopped: %v", err))
		default:
			continue
		}
		return s.Err()
	}
	return nil
}
