package cgroup

import (
	"errors"
	"io/fs"
	"os"
)

// KeepFreezerOn keeps an empty group frozen beneath c until c is cleared. It does nothing on v2.
//
// On v1 the kernel patches its own code whenever the first group of the machine is frozen, and again when the last is thawed. Each time
// it interrupts every core and waits for all, under a lock that every fork takes. SignalKill would do both. See journal/freezer-patching.md.
func (c *Group) KeepFreezerOn() error {
	if c.v2 {
		return nil
	}
	frozen := c.at("frozen")
	if err := os.Mkdir(frozen.dirs["freezer"], 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return frozen.Freeze()
}
