package fds

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	termiosSize = 44 // struct termios2
	windowSize  = 8

	ttyMajor      = 5 // /dev/tty and /dev/ptmx
	ptmxMinor     = 2
	ptySlaveMajor = 136
)

// A terminal is a pty being captured, with a description of its master if there is one.
type terminal struct {
	*Terminal
	position uint32 // in State.Terminals
	master   *description
	hasSlave bool
}

func isTerminal(rdev uint64) bool {
	return unix.Major(rdev) == ptySlaveMajor || unix.Major(rdev) == ttyMajor && unix.Minor(rdev) != 1
}

func (c *Capture) captureTerminalEnd(d *description, st *unix.Stat_t) error {
	return d.borrow(func(fd int) error {
		end := &TerminalEnd{Master: st.Rdev == unix.Mkdev(ttyMajor, ptmxMinor)}
		d.file.Kind = &File_Terminal{end}
		// Either side gives the slave's number, even through /dev/tty.
		device, err := unix.IoctlGetUint32(fd, unix.TIOCGDEV)
		if err == unix.EIO {
			// All that is left of a terminal that hung up is errors, and its number, which /dev/tty does not show.
			index := uint32(hungUpIndex)
			if unix.Major(st.Rdev) == ptySlaveMajor {
				index = unix.Minor(st.Rdev)
			}
			t := c.terminal(index)
			t.HungUp, end.HungUp, end.Master, end.Terminal = true, true, false, t.position
			return nil
		} else if err != nil {
			return err
		}
		t := c.terminal(unix.Minor(uint64(device)))
		if end.Terminal = t.position; end.Master {
			t.master = d
		} else {
			t.hasSlave = true
		}
		return nil
	})
}

// hungUpIndex stands for the terminal of every slave that has lost its master, and whose number is not known.
const hungUpIndex = maxTerminal - 1

func (c *Capture) terminal(index uint32) *terminal {
	for _, t := range c.terminals {
		if t.Index == index {
			return t
		}
	}
	t := &terminal{position: uint32(len(c.terminals)),
		Terminal: &Terminal{Index: index, Termios: make([]byte, termiosSize), Window: make([]byte, windowSize)}}
	c.terminals, c.state.Terminals = append(c.terminals, t), append(c.state.Terminals, t.Terminal)
	return t
}

func (c *Capture) finishTerminals() error {
	if len(c.terminals) == 0 {
		return nil
	}
	if err := c.captureSessions(); err != nil {
		return err
	}
	for _, t := range c.terminals {
		if t.HungUp && t.master == nil && !t.hasSlave {
			continue
		}
		if t.master == nil || t.HungUp {
			return notNow("/dev/pts/%d, whose master is outside the sandbox", t.Index)
		}
		if err := t.master.borrow(func(master int) error { return c.captureTerminal(t, master) }); err != nil {
			return fmt.Errorf("/dev/pts/%d: %w", t.Index, blame(t.master.file.Holder, err))
		}
	}
	return nil
}

// captureSessions finds out which session each terminal controls.
func (c *Capture) captureSessions() error {
	const sessionField, ttyField, foregroundField = 6, 7, 8
	controlled, sessions := map[int64]bool{}, make([]int64, len(c.sandbox.Processes))
	for i, p := range c.sandbox.Processes {
		stat, err := tracee.ReadStat(p.HostPID)
		if err != nil {
			return err
		}
		device := uint64(uint32(stat.Field(ttyField)))
		if device == 0 {
			sessions[i] = stat.Field(sessionField)
		} else if session := stat.Field(sessionField); unix.Tgkill(int(session), p.HostPID, 0) == nil { // it is a thread of the leader
			t := c.terminal(unix.Minor(device))
			t.Session, t.Foreground = int32(p.PID), c.innerGroup(int(stat.Field(foregroundField)))
			controlled[session] = true
		}
	}
	for i, session := range sessions {
		c.state.Tables[i].Detached = controlled[session]
	}
	return nil
}

func (c *Capture) captureTerminal(t *terminal, master int) error {
	locked, err1 := ioctlInt(master, unix.TIOCGPTLCK)
	packets, err2 := ioctlInt(master, unix.TIOCGPKT)
	st, err3 := c.statInside("/dev/pts/" + strconv.Itoa(int(t.Index)))
	if err := errors.Join(err1, err2, err3, ioctl(master, unix.TCGETS2, t.Termios), ioctl(master, unix.TIOCGWINSZ, t.Window)); err != nil {
		return err
	}
	t.Locked, t.PacketMode, t.Attributes = locked != 0, packets != 0, c.attributes(&st)
	t.SlaveClosed = ready(master)&unix.POLLHUP != 0
	if t.Locked {
		if err := ioctl(master, unix.TIOCSPTLCK, ints(0)); err != nil {
			return err
		}
		defer func() { _ = ioctl(master, unix.TIOCSPTLCK, ints(1)) }() // it has just worked
	}
	// A program's own description will not do: that of less is for reading only.
	slave, err := ioctlValue(master, unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(slave)
	if !t.hasSlave && !t.SlaveClosed {
		defer spareHangup(master)
	}
	exclusive, err := ioctlInt(slave, unix.TIOCGEXCL)
	t.Exclusive = exclusive != 0
	return errors.Join(err, c.withoutSIGIO(t, func() error { return t.saveQueues(master, slave) }))
}

// withoutSIGIO keeps the filling of a terminal's queues from signalling its owners.
func (c *Capture) withoutSIGIO(t *terminal, f func() error) (err error) {
	for _, d := range c.all {
		if end := d.file.GetTerminal(); end == nil || end.Terminal != t.position || end.HungUp || d.file.Flags&unix.O_ASYNC == 0 {
			continue
		}
		set := func(flags uint32) error {
			return d.borrow(func(fd int) error { _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, int(flags)); return err })
		}
		if d.file.Owner.GetPid() == 0 {
			continue // nobody is signalled, and setting the flag again would make us the owner
		}
		if err := set(d.file.Flags &^ unix.O_ASYNC); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, set(d.file.Flags)) }()
	}
	return f()
}

// spareHangup keeps the closing of a slave that only we have opened from looking like a hangup. An open that the lock
// refuses marks the slave as failed until the next one, and the kernel then passes over its close.
func spareHangup(master int) {
	_ = ioctl(master, unix.TIOCSPTLCK, ints(1)) // none of these can fail otherwise on a master
	if slave, err := ioctlValue(master, unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC); err == nil {
		unix.Close(slave)
	}
	_ = ioctl(master, unix.TIOCSPTLCK, ints(0))
}

// openTerminals makes the ptys with their old numbers. The kernel hands out the lowest free one, so the gaps are
// held meanwhile.
func (r *Restorer) openTerminals() {
	r.slaves = make([]int, len(r.state.Terminals))
	var masters []int // by index
	for i, t := range r.state.Terminals {
		for t.Index != hungUpIndex && len(masters) <= int(t.Index) {
			masters = append(masters, r.openMaster())
		}
		r.slaves[i] = -1
	}
	for i, t := range r.state.Terminals {
		if t.Index != hungUpIndex && !t.HungUp {
			r.openTerminal(i, masters[t.Index])
			continue
		}
		index := int(t.Index)
		if index == hungUpIndex {
			index = 0 // the number after the last may be past the limit
			for slices.ContainsFunc(r.state.Terminals, func(t *Terminal) bool { return int(t.Index) == index && !t.HungUp }) {
				index++
			}
		}
		if index == len(masters) {
			masters = append(masters, r.openMaster())
		}
		r.openEnds(i, masters[index])
	}
	r.release(masters...)
}

func (r *Restorer) openMaster() int {
	slot := r.hold(r.call(unix.SYS_OPEN, "/dev/pts/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK).Label("opening a pty"))
	r.call(unix.SYS_IOCTL, slot, unix.TIOCSPTLCK, ints(0))
	return slot
}

func (r *Restorer) openSlave(master int, flags uint32) *tracee.Call {
	return r.call(unix.SYS_IOCTL, master, unix.TIOCGPTPEER, flags&unix.O_ACCMODE|unix.O_NOCTTY|unix.O_NONBLOCK)
}

// openEnds makes the descriptions of one terminal, and reports whether any is of the slave.
func (r *Restorer) openEnds(position, master int) (hasSlave bool) {
	for slot, file := range r.files {
		switch end := file.GetTerminal(); {
		case end == nil || int(end.Terminal) != position:
		case end.Master:
			r.call(unix.SYS_DUP3, master, slot, 0)
		default:
			r.keep(r.openSlave(master, file.Flags), slot)
			hasSlave = true
		}
	}
	return hasSlave
}

func (r *Restorer) openTerminal(position, master int) {
	t := r.state.Terminals[position]
	r.call(unix.SYS_IOCTL, master, unix.TCSETS2, t.Termios)
	r.call(unix.SYS_IOCTL, master, unix.TIOCSWINSZ, t.Window)
	path := "/dev/pts/" + strconv.Itoa(int(t.Index))
	r.call(unix.SYS_CHOWN, path, t.Attributes.GetUid(), t.Attributes.GetGid())
	r.call(unix.SYS_CHMOD, path, t.Attributes.GetMode()&0o7777)
	opened, queued := r.openEnds(position, master) || t.SlaveClosed, t.needsFilling()
	if opened || queued || t.Session != 0 {
		slave := r.hold(r.openSlave(master, unix.O_RDWR))
		r.slaves[position] = slave
		if queued {
			r.borrow(master, func(master int) error {
				return borrow(r.initPID, slave, func(slave int) error { return t.fillQueues(master, slave) })
			})
		}
		if t.Exclusive {
			r.call(unix.SYS_IOCTL, slave, unix.TIOCEXCL)
		}
		if !opened && t.Session == 0 {
			r.borrow(master, func(master int) error { spareHangup(master); return nil })
		}
	}
	if t.Locked {
		r.call(unix.SYS_IOCTL, master, unix.TIOCSPTLCK, ints(1))
	}
	if t.PacketMode {
		r.call(unix.SYS_IOCTL, master, unix.TIOCPKT, ints(1))
	}
}

// Session appends the call, if any, that gives a session its controlling terminal.
func (r *Restorer) Session(b *tracee.Batch, sid int) {
	if slave, ok := r.controlling(int32(sid)); ok {
		b.Call(unix.SYS_IOCTL, slave, unix.TIOCSCTTY, 0).Label("taking the controlling terminal")
	}
}

func (r *Restorer) controlling(sid int32) (slave int, ok bool) {
	i := slices.IndexFunc(r.state.Terminals, func(t *Terminal) bool { return t.Session == sid })
	if i < 0 || sid == 0 {
		return 0, false
	}
	return r.slaves[i], true
}

// settleTerminals sets the foreground groups, and takes the terminal from processes that had given it up.
func (r *Restorer) settleTerminals() {
	for _, table := range r.state.Tables {
		if !table.Detached {
			continue
		}
		r.in(table.Pid)
		for _, slave := range r.slaves {
			r.call(unix.SYS_IOCTL, slave, unix.TIOCNOTTY).MayFail() // all but its own
		}
	}
	for i, t := range r.state.Terminals {
		if t.Foreground != 0 && t.Foreground != t.Session {
			r.in(t.Session)
			r.call(unix.SYS_IOCTL, r.slaves[i], unix.TIOCSPGRP, ints(t.Foreground)).Label("setting the foreground group")
		}
		if r.slaves[i] >= 0 {
			r.release(r.slaves[i])
		}
	}
}
