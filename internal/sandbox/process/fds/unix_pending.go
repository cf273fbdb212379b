package fds

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// What was sent on a Unix connection can be read only by accepting it, and a Unix socket cannot connect again. So that
// is the last thing that a capture does, and only to processes that are about to be killed. Likewise a peek at messages
// takes the error that a peer has left by going, and nothing can raise that again.

// unknownQueue is what a queue is taken to hold if nothing shows its size, as that of a client that has closed.
const unknownQueue = 1 << 20

func (c *Capture) linkPending(s *unixSocket, byInode map[uint32]*unixSocket) error {
	unread := 0
	for _, inode := range s.pendingInodes {
		client := byInode[inode]
		if client == nil {
			s.Pending, unread = append(s.Pending, 0), unread+unknownQueue
			continue
		}
		client.Phase, s.Pending, unread = UnixSocket_PENDING, append(s.Pending, client.id), unread+client.unsent
		// Who connected is not shown until then either, but it is most likely the process that holds it.
		const effective = 1
		status, err := tracee.ReadFields(client.pid, "status")
		if err != nil {
			return err
		}
		client.OwnCredentials = c.credentials(&unix.Ucred{Pid: int32(client.pid),
			Uid: uint32(status.Uints("Uid", 10)[effective]), Gid: uint32(status.Uints("Gid", 10)[effective])})
		for _, group := range status.Uints("Groups", 10) {
			c.addGroup(client.OwnCredentials, uint32(group))
		}
	}
	switch {
	case unread == 0:
		return nil
	case s.info.Uint("scm_fds", 10) > 0 || s.file.Holder == 0 || c.spend(unread) != nil:
		return notNow("descriptors, or too much data, on Unix connections that have not been accepted")
	case !c.sandbox.Ends:
		return &Error{What: "data on a Unix connection that has not been accepted", Transient: true, UnlessEnded: true}
	}
	// Until Consume they are empty, so that the State can be restored on trial.
	for _, inode := range s.pendingInodes {
		empty := &UnixSocket{Type: s.Type}
		if client := byInode[inode]; client != nil {
			empty.PeerCredentials = client.OwnCredentials
		}
		s.Unaccepted = append(s.Unaccepted, empty)
	}
	c.unaccepted = append(c.unaccepted, s)
	return nil
}

// putOffAborted leaves the queue of a socket that has an error to report for Consume.
func (c *Capture) putOffAborted(s *unixSocket, fd int) error {
	const what = "messages behind an error on a Unix socket"
	size, _ := ioctlInt(fd, unix.SIOCINQ)
	switch {
	case s.info.Uint("scm_fds", 10) > 0 || s.file.Holder == 0:
		return notNow("%s, that is in flight or has descriptors in flight", what)
	case !c.sandbox.Ends:
		return &Error{What: what, Transient: true, UnlessEnded: true}
	}
	c.aborted = append(c.aborted, s)
	return c.spend(size + unknownQueue)
}

// Consumes reports whether the States are incomplete until Consume.
func (cs Captures) Consumes() bool {
	return slices.ContainsFunc(cs, func(c *Capture) bool { return len(c.unaccepted)+len(c.aborted)+len(c.refused) > 0 })
}

// Consume completes the States with what cannot be put back, so the processes must never run again. It may follow Close.
// taken says whether anything was lost to them, even after a failure.
func (cs Captures) Consume() (taken bool, err error) {
	err = cs.each((*Capture).checkRoomToAccept, func(c *Capture) error {
		took, err := c.consume()
		taken = taken || took
		return err
	})
	return taken, err
}

func (c *Capture) checkRoomToAccept() error {
	c.ctx, c.spent = context.WithoutCancel(c.ctx), math.MinInt32 // it has been paid for
	for _, s := range c.unaccepted {
		var b tracee.Batch
		b.Call(unix.SYS_CLOSE, b.Call(unix.SYS_DUP, s.fd))
		if err := c.sandbox.Run(s.pid, &b); err != nil {
			return s.blame(notNow("a Unix connection that its listener has no room to accept"))
		}
	}
	return nil
}

func (c *Capture) consume() (taken bool, err error) {
	for _, s := range c.unaccepted {
		for i := range s.Pending {
			var b tracee.Batch
			accept := b.Call(unix.SYS_ACCEPT4, s.fd, nil, nil, unix.SOCK_NONBLOCK)
			if err := c.sandbox.Run(s.pid, &b); err != nil {
				return taken, s.blame(err)
			}
			taken = true
			early := &unixSocket{UnixSocket: &UnixSocket{Type: s.Type}, description: &description{pid: s.pid, fd: int(accept.Result())}}
			err := early.borrow(func(fd int) error {
				early.PeerName = sunPath(sockname(unix.SYS_GETPEERNAME, fd))
				if ready(fd)&unix.POLLPRI != 0 {
					return cmp.Or(c.capturePeer(early, fd), takeUrgentStream(early, fd))
				}
				return cmp.Or(c.capturePeer(early, fd), c.captureUnixQueue(early, fd))
			})
			b = tracee.Batch{}
			b.Call(unix.SYS_CLOSE, early.fd)
			if err := cmp.Or(err, c.sandbox.Run(s.pid, &b)); err != nil {
				return taken, err
			}
			s.Unaccepted[i] = early.UnixSocket
		}
	}
	for _, s := range c.aborted {
		err := s.borrow(func(fd int) error {
			_, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
			taken = true
			return cmp.Or(err, c.captureUnixQueue(s, fd))
		})
		if s.Aborted = true; err != nil {
			return taken, s.blame(err)
		}
	}
	for _, d := range c.refused {
		err := d.borrow(func(fd int) error {
			_, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
			taken = true
			return cmp.Or(err, c.peekUDP(d, fd))
		})
		if err != nil {
			return taken, d.blame(err)
		}
	}
	return taken, nil
}

// takeUrgentStream reads a stream that has urgent data, which cannot be peeked past. By now it is too late to refuse.
func takeUrgentStream(s *unixSocket, fd int) error {
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1); err != nil {
		return err
	}
	for buf := make([]byte, 32<<10); ; {
		atMark, _ := ioctlInt(fd, unix.SIOCATMARK)
		piece, urgent := buf, atMark != 0 && ready(fd)&unix.POLLPRI != 0
		if urgent {
			piece = buf[:1]
		}
		n, err := unix.Read(fd, piece)
		if n == 0 || err == unix.EAGAIN {
			return nil
		} else if err != nil {
			return err
		}
		s.Queue = append(s.Queue, &Packet{Data: slices.Clone(piece[:n]), Urgent: urgent})
	}
}

// dialPending makes the connections that wait for a listener, in their order.
func (u *unixRestore) dialPending(slot int, s *UnixSocket) {
	for i, id := range s.Pending {
		if len(s.Unaccepted) == 0 {
			u.dial(u.FD(id), slot, s.Name, u.file(id).GetUnix().OwnCredentials)
			continue
		}
		client, early := u.FD(id), s.Unaccepted[i]
		if id == 0 {
			if client = u.hold(u.socket(unix.AF_UNIX, s.Type, 0)); early.PeerName != nil {
				u.bindStandIn(client, early.PeerName)
			}
		}
		u.dial(client, slot, s.Name, early.PeerCredentials)
		if u.send(client, nil, early.Queue); id == 0 {
			u.discard(client)
		}
	}
}
