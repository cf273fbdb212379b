package sandbox

import (
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// ForgetUnreadable is told why a capture, or the saving of one, has failed. Each capture builds on the last, which
// is only a copy of what the sandbox has. So if that may be what could not be read, the next builds on nothing, and
// ForgetUnreadable reports that another try is worth making.
func (s *Sandbox) ForgetUnreadable(err error) bool {
	d := s.Disks.current()
	if d == nil || s.life.Err() != nil || !isAny(err, chunk.ErrCorrupt, blob.ErrNotFound, unix.EIO) {
		return false
	}
	d.Retain(func(int64) bool { return false })
	if r := s.current(); r != nil {
		r.processes.ForgetCaptures()
	}
	return true
}
