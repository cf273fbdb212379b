package cgroup

import "log/slog"

// AvoidWriteBack keeps the processes of child from waiting for the write-back of pages that c's other groups own, until undo
// has succeeded. On v1 whoever meets a limit waits for any page beneath it, however long its device takes. So child gets c's
// limit for itself, and c's is lifted. The other groups must have limits of their own. On v2 nobody waits, and this does nothing.
func (c *Group) AvoidWriteBack(child *Group) (undo func() error) {
	if c.v2 {
		return func() error { return nil }
	}
	limit := min(c.Ceiling(), child.Ceiling()) // an earlier undo may have failed
	err := child.SetMemory(limit)
	if err == nil {
		err = c.SetMemory(unlimited)
	}
	if err != nil {
		slog.Warn("cannot keep the host's processes from waiting for write-back", "err", err)
	}
	return func() error { return c.SetMemory(limit) }
}
