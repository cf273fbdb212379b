package fds

import (
	"golang.org/x/sys/unix"
)

const (
	ownerIsGroup = 2  // F_OWNER_PGRP
	getOwnerUIDs = 17 // F_GETOWNER_UIDS
)

// captureOwner records who gets SIGIO and SIGURG from a description.
func (c *Capture) captureOwner(d *description) error {
	return d.borrow(func(fd int) error {
		raw := make([]byte, 8)
		if err := fcntl(fd, unix.F_GETOWN_EX, raw); err != nil {
			return err
		}
		signal, err := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0)
		pid := int(int32(le.Uint32(raw[4:])))
		if err != nil || pid == 0 && signal == 0 {
			return err
		}
		owner := &SignalOwner{Type: int32(le.Uint32(raw)), Signal: int32(signal)}
		if owner.Type == ownerIsGroup {
			owner.Pid = c.innerGroup(pid)
		} else {
			owner.Pid = c.innerPID(pid)
		}
		if err := fcntl(fd, getOwnerUIDs, raw); err != nil {
			return err
		}
		owner.Uid, _ = c.ids.inner(le.Uint32(raw), 0)
		owner.EffectiveUid, _ = c.ids.inner(le.Uint32(raw[4:]), 0)
		d.file.Owner = owner
		return nil
	})
}

// setOwners runs in the holder, because the kernel remembers the caller's credentials and the descriptor's number.
func (r *Restorer) setOwners() {
	for slot, file := range r.files {
		if file.Owner == nil && file.Flags&unix.O_ASYNC == 0 {
			continue
		}
		if r.in(file.Holder); r.task != r.init {
			slot = int(file.Number)
			r.call(unix.SYS_SETRESUID, file.Owner.GetUid(), file.Owner.GetEffectiveUid(), -1)
		}
		r.call(unix.SYS_FCNTL, slot, unix.F_SETFL, file.Flags)
		r.call(unix.SYS_FCNTL, slot, unix.F_SETOWN_EX, ints(file.Owner.GetType(), file.Owner.GetPid()))
		r.call(unix.SYS_FCNTL, slot, unix.F_SETSIG, file.Owner.GetSignal())
		r.call(unix.SYS_SETRESUID, 0, 0, -1)
	}
}
