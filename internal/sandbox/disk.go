package sandbox

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
)

func (s *Sandbox) currentDisk() *disk.Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.disk
}

// DiskBytes is Usage().DiskBytes at a fraction of the cost.
func (s *Sandbox) DiskBytes() uint64 {
	if d := s.currentDisk(); d != nil {
		return uint64(d.Used())
	}
	return 0
}

// Footprint is what its files mean for the host's disk.
func (s *Sandbox) Footprint() disk.Footprint {
	if d := s.currentDisk(); d != nil {
		footprint := d.Footprint()
		s.noteFiles(footprint.Used)
		if spare := s.spareDisk(); spare != nil {
			more := spare.Footprint()
			footprint.Taken, footprint.Owed, footprint.Dirty = footprint.Taken+more.Taken, footprint.Owed+more.Owed, footprint.Dirty+more.Dirty
		}
		return footprint
	}
	return disk.Footprint{}
}

// WriteBack frees the memory that holds the larger files that the sandbox has written. It waits for the disk.
// It gives way to a call: a file that we hold open would keep its room on the disk after the call has deleted it.
func (s *Sandbox) WriteBack() {
	ctx, finish := s.untilCalled(context.Background())
	defer finish()
	if d := s.currentDisk(); d != nil && ctx.Err() == nil {
		d.WriteBack(ctx)
	}
}

// DropNames frees the kernel's records of the files that the sandbox has looked at.
func (s *Sandbox) DropNames() {
	if d := s.currentDisk(); d != nil {
		d.DropNames()
	}
}

// DropCache frees the page cache of the large inherited files that only this sandbox has.
func (s *Sandbox) DropCache(ctx context.Context) {
	if d := s.currentDisk(); d != nil {
		d.Lower().DropCache(ctx)
	}
}

// PaceDisk keeps a sandbox that has written much from crowding the host's disk. Call it now and then.
func (s *Sandbox) PaceDisk() {
	if d := s.currentDisk(); d != nil {
		d.Pace()
	}
}

// checkDisk ends a sandbox whose disk has lost a write: it may have read wrong bytes since.
func (s *Sandbox) checkDisk() error {
	for _, d := range []*disk.Disk{s.currentDisk(), s.spareDisk()} {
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
