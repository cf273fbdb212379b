package fds

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Two containers can be connected by a Unix socket whose file is in a volume, as a database and its client are.
// Each side of such a connection is made again in its own container, so that neither sees a pid for the other.

// linkUnixAcross finds the peers that another container has.
func (c *Capture) linkUnixAcross(other *Capture) error {
	theirs := map[uint32]*unixSocket{}
	for _, s := range other.unix {
		theirs[s.inode] = s
	}
	for _, s := range c.unix {
		if slices.ContainsFunc(s.pendingInodes, func(client uint32) bool { return theirs[client] != nil }) {
			return s.blame(notNow("a Unix connection from another container that has not been accepted"))
		}
		switch peer := theirs[s.peerInode]; {
		case peer == nil:
		case s.Type == unix.SOCK_DGRAM:
			return s.blame(notNow("a Unix datagram socket that is connected to another container"))
		case (s.Name == nil) == (peer.Name == nil):
			return s.blame(notNow("a Unix socket that is connected to another container, and was passed to it or has a name at both ends"))
		case s.hasRights():
			return s.blame(notNow("descriptors on their way from another container"))
		default:
			s.Peer, s.PeerContainer = peer.id, c.referenceTo(other)
		}
	}
	return nil
}

// joinAcross makes the connection of a socket that was accepted from another container.
func (u *unixRestore) joinAcross(slot int, s *UnixSocket) {
	if s.PeerContainer == nil || s.Name == nil {
		return
	}
	client := u.referredTo(s.PeerContainer).unix
	listener := u.hold(u.socket(unix.AF_UNIX, s.Type, 0))
	u.bindName(listener, s.Name, nil)
	u.as(client.file(s.Peer).GetUnix().PeerCredentials, func() { u.call(unix.SYS_LISTEN, listener, 1) })
	u.do(func() error {
		address := unixAddress(s.Name)
		if node, hasFile := u.nodes[listener]; hasFile {
			lent := client.copyOf(u.Restorer, node)
			address = unixAddress([]byte(slotPath(lent)))
			client.nodes[client.FD(s.Peer)] = lent
		}
		client.as(s.PeerCredentials, func() {
			client.call(unix.SYS_CONNECT, client.FD(s.Peer), address, len(address)).Label("connecting to " + string(s.Name))
		})
		client.dropNode(client.FD(s.Peer))
		return client.flush()
	})
	u.keep(u.call(unix.SYS_ACCEPT4, listener, nil, nil, unix.SOCK_NONBLOCK), slot)
	u.discard(listener)
}

// fillAcross sends a socket what was in its queue, from its peer in another container.
func (u *unixRestore) fillAcross(s *UnixSocket) {
	sender := u.referredTo(s.PeerContainer).unix
	u.do(func() error {
		sender.send(sender.FD(s.Peer), nil, s.Queue)
		return sender.flush()
	})
}

// copyOf returns a spare slot with the description that is in a slot of another container. That has no calls waiting.
func (r *Restorer) copyOf(other *Restorer, slot int) int {
	r.in(1)
	pair := r.batch.Out(8)
	r.call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, pair)
	inbox, outbox := r.hold(pair.Load32(0)), r.hold(pair.Load32(4))
	r.borrow(outbox, func(outbox int) error {
		return borrow(other.initPID, slot, func(fd int) error { return unix.Sendmsg(outbox, []byte{0}, unix.UnixRights(fd), nil, 0) })
	})
	const controlAt = 32 // in a msghdr
	control := r.batch.Bytes(unix.UnixRights(-1))
	r.call(unix.SYS_RECVMSG, inbox, r.batch.Words(0, 0, 0, 0, 0, uint64(unix.CmsgSpace(4)), 0).Point(controlAt, control), 0)
	copied := r.hold(control.Load32(unix.CmsgLen(0)))
	r.release(inbox, outbox)
	return copied
}
