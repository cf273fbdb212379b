package cgroup

import (
	"errors"
	"log/slog"

	"golang.org/x/sys/unix"
)

// AvoidWriteBack is for a time in which some pages of writers cannot be written back. It and others are the children of c.
// It lasts until undo has succeeded. On v2 it does nothing, as the kernel has only the writers wait.
//
// On v1 whoever meets a limit waits for any page beneath it, however long its device takes. So others gets c's limit for
// itself, and c's is lifted. The limit of writers is doubled, as all of it may be dirty.
func (c *Group) AvoidWriteBack(writers, others *Group) (undo func() error) {
	if c.v2 {
		return func() error { return nil }
	}
	limit, theirs := min(c.Ceiling(), others.Ceiling()), writers.Ceiling() // an earlier undo may have failed
	lift := func() {
		err := others.SetMemory(limit)
		if err == nil {
			err = errors.Join(c.SetMemory(unlimited), writers.SetMemory(2*min(theirs, unlimited/2)))
		}
		if err != nil {
			slog.Warn("cannot keep the host's processes from waiting for write-back", "err", err)
		}
	}
	lift()
	return func() error {
		err := errors.Join(writers.SetMemory(theirs), c.SetMemory(limit))
		if errors.Is(err, unix.EBUSY) || errors.Is(err, unix.EINTR) {
			lift()
		}
		return err
	}
}
