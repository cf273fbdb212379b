package fds

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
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
	for _, name := range slices.Sorted(maps.Keys(devices.Numbers)) {
		if err := c.captureDevice(name); err != nil {
			return err
		}
	}
	return nil
}

// captureDevice can go by a path, as each part of that is a mount.
func (c *Capture) captureDevice(name string) error {
	st, err := c.statInside("/dev/" + name)
	if uid, _ := c.ids.outer(c.ids.inner(st.Uid, st.Gid)); err != nil || uid != st.Uid { // then it is the host's
		return err
	}
	a, err := c.allAttributes(tracee.Path(c.sandbox.InitPID, "root/dev/"+name), &st, unix.Llistxattr, unix.Lgetxattr)
	if err == nil && (a.Mode != unix.S_IFCHR|0o666 || a.Uid != 0 || a.Gid != 0 || a.Extended != nil) {
		c.state.ChangedDevices = append(c.state.ChangedDevices, &ChangedDevice{Name: name, Attributes: a})
	}
	return err
}

func (r *Restorer) restoreDev() {
	r.in(1)
	if r.state.TerminalsMode != nil {
		r.call(unix.SYS_CHMOD, terminalsDir, r.state.GetTerminalsMode())
	}
	for _, device := range r.state.ChangedDevices {
		if devices.Numbers[device.Name] != 0 {
			r.setAttributesAt("/dev/"+device.Name, device.Attributes)
		}
	}
	for _, name := range r.state.RemovedLinks {
		if _, ours := devices.Links[name]; ours {
			r.call(unix.SYS_UNLINK, "/dev/"+name).MayFail()
		}
	}
}
