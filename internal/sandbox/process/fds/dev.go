package fds

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// Every jail sets up /dev afresh, and so undoes some of what programs have done to it.

const terminalsDir, terminalsMode = "/dev/pts", 0o755

func (c *Capture) captureDev() error {
	if st, err := c.statInside(terminalsDir); err == nil && st.Mode&0o7777 != terminalsMode {
		c.state.TerminalsMode = new(st.Mode & 0o7777)
	}
	for _, name := range slices.Sorted(maps.Keys(devices.Links)) {
		if _, err := c.statInside("/dev/" + name); err == unix.ENOENT {
			c.state.RemovedLinks = append(c.state.RemovedLinks, name)
		}
	}
	return nil
}

func (r *Restorer) restoreDev() {
	r.in(1)
	if r.state.TerminalsMode != nil {
		r.call(unix.SYS_CHMOD, terminalsDir, r.state.GetTerminalsMode())
	}
	for _, name := range r.state.RemovedLinks {
		if _, ours := devices.Links[name]; ours {
			r.call(unix.SYS_UNLINK, "/dev/"+name).MayFail()
		}
	}
}
