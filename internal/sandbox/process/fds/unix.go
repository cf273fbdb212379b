package fds

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// What sock_diag can be asked to show of a Unix socket, and the attributes that it answers with.
const (
	showPeer, showPending, showLengths               = 4, 8, 16
	attrPeer, attrPending, attrLengths, attrShutdown = 2, 3, 4, 6

	openSocketFile = 0x89e0 // SIOCUNIXFILE

	// maxInFlight protects the descriptor table of the daemon, which holds them all during a capture.
	maxInFlight = 1024
)

type unixSocket struct {
	*UnixSocket
	*description
	inode, peerInode uint32
	pendingInodes    []uint32
	unsent           int
}

// sunPath returns the name in a sockaddr_un: a path, or bytes after a NUL.
func sunPath(raw []byte) []byte {
	if len(raw) <= 2 {
		return nil
	}
	if name, _, _ := bytes.Cut(raw[2:], []byte{0}); len(name) > 0 {
		return name
	}
	return raw[2:]
}

func isPathName(name []byte) bool { return len(name) > 0 && name[0] != 0 }

func (c *Capture) captureUnix(d *description, fd int, k socketKind) (err error) {
	s := &unixSocket{description: d, inode: uint32(d.info.Uint("ino", 10)),
		UnixSocket: &UnixSocket{Type: int32(k.kind), Name: sunPath(sockname(unix.SYS_GETSOCKNAME, fd))}}
	d.file.Kind, c.unix = &File_Unix{s.UnixSocket}, append(c.unix, s)
	if s.Options, err = captureOptions(fd, k); err != nil {
		return err
	}
	if peer := sockname(unix.SYS_GETPEERNAME, fd); peer != nil {
		s.Phase, s.PeerName = UnixSocket_CONNECTED, sunPath(peer)
	}
	if err := c.diagnoseUnix(s); err != nil {
		return err
	}
	s.unsent, _ = ioctlInt(fd, unix.SIOCOUTQ)
	if err := c.capturePeer(s, fd); err != nil || s.Phase == UnixSocket_LISTENING {
		return err
	}
	return c.captureUnixQueue(s, fd)
}

func (c *Capture) capturePeer(s *unixSocket, fd int) error {
	if cred, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil && cred.Uid != ^uint32(0) {
		s.PeerCredentials = c.credentials(cred)
	} else {
		return nil
	}
	size, _ := getsockopt(fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS, nil) // it fails for want of room
	groups := make([]byte, size)
	if _, err := getsockopt(fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS, groups); err != nil {
		return err
	}
	for group := range slices.Chunk(groups, 4) {
		c.addGroup(s.PeerCredentials, le.Uint32(group))
	}
	if pidfd, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEERPIDFD); err == nil {
		defer unix.Close(pidfd)
		if ready(pidfd) == 0 {
			return nil
		}
	}
	if s.pid == os.Getpid() {
		return nil // it is in flight
	}
	// Only from inside can the number be seen that a process had there.
	var b tracee.Batch
	cred := b.Out(unix.SizeofUcred)
	b.Call(unix.SYS_GETSOCKOPT, s.fd, unix.SOL_SOCKET, unix.SO_PEERCRED, cred, b.Words(unix.SizeofUcred))
	err := c.sandbox.Run(s.pid, &b)
	s.PeerCredentials.Pid = int32(le.Uint32(cred.Bytes()))
	return err
}

func (c *Capture) addGroup(cred *Credentials, group uint32) {
	_, inner := c.ids.inner(0, group)
	cred.Groups = append(cred.Groups, inner)
}

func (c *Capture) captureUnixQueue(s *unixSocket, fd int) error {
	if err := c.refuseEmpties(s.description, fd); err != nil {
		return err
	}
	events := ready(fd)
	s.Aborted = events&unix.POLLERR != 0
	size, _ := ioctlInt(fd, unix.SIOCINQ)
	// Empty packets that come last cannot be told from the end of a connection, by the program either.
	counted := s.Type == unix.SOCK_STREAM || s.Type == unix.SOCK_SEQPACKET && events&unix.POLLRDHUP != 0
	switch {
	case events&unix.POLLPRI != 0:
		return notNow("urgent data on a Unix socket")
	case s.Aborted && s.Type == unix.SOCK_DGRAM && (s.peerInode != 0 || s.Phase != UnixSocket_CONNECTED):
		return notNow("a Unix datagram socket whose peer has disconnected")
	case s.Aborted && s.Type != unix.SOCK_STREAM && (size > 0 || !counted && events&unix.POLLIN != 0):
		return c.putOffAborted(s, fd)
	case size > 0 || !counted && events&unix.POLLIN != 0:
		return withPeekOffset(fd, func(seek func(int) error) error { return c.peekUnix(s, fd, size, counted, seek) })
	}
	return nil
}

func (c *Capture) credentials(cred *unix.Ucred) *Credentials {
	inner := &Credentials{Pid: c.innerPID(int(cred.Pid))}
	inner.Uid, inner.Gid = c.ids.inner(cred.Uid, cred.Gid)
	return inner
}

func (c *Capture) diagnoseUnix(s *unixSocket) error {
	const headerSize, all = 16, ^uint32(0)
	request := ints(unix.AF_UNIX, all, s.inode, showPeer|showPending|showLengths, all, all)
	answers, err := c.diagnose(request, false)
	for _, other := range c.containers { // one that was accepted is in its client's network namespace
		if errors.Is(err, unix.ENOENT) && other != c {
			answers, err = other.diagnose(request, false)
		}
	}
	if errors.Is(err, unix.ENOENT) {
		return refuse("a Unix socket from outside the sandbox")
	} else if err != nil {
		return err
	}
	if answers[0][2] == unix.BPF_TCP_LISTEN {
		s.Phase = UnixSocket_LISTENING
	}
	for kind, value := range attributesIn(answers[0][headerSize:]) {
		switch kind {
		case attrPeer:
			s.peerInode = le.Uint32(value)
		case attrPending:
			for word := range slices.Chunk(value, 4) {
				s.pendingInodes = append(s.pendingInodes, le.Uint32(word))
			}
		case attrLengths:
			if s.Phase == UnixSocket_LISTENING {
				s.Backlog = le.Uint32(value[4:])
			}
		case attrShutdown:
			s.Shutdown = uint32(value[0])
		}
	}
	return nil
}

// peekUnix saves the receive queue. If it is counted, size is all of it.
func (c *Capture) peekUnix(s *unixSocket, fd, size int, counted bool, seek func(int) error) error {
	// A message may have credentials that its receiver has yet to ask for.
	asked, restore := lendOption(fd, unix.SOL_SOCKET, unix.SO_PASSCRED)
	defer restore()
	control := make([]byte, 4096)
	peek := func(offset int, buf []byte) (m message, err error) {
		if err := seek(offset); err != nil {
			return m, err
		}
		n, from, got, flags, err := recvmsg(fd, buf, control, unix.MSG_PEEK|unix.MSG_TRUNC)
		if err != nil {
			return m, err
		}
		m = parseMessage(got)
		m.size, m.from = n, sunPath(from)
		if !asked && m.credentials != nil && m.credentials.Pid == 0 {
			m.credentials = nil
		}
		if flags&unix.MSG_CTRUNC != 0 {
			closeAll(m.rights)
			return m, notNow("more descriptors in flight than the daemon can hold")
		}
		return m, nil
	}
	buf := make([]byte, max(size, 1))
	for offset := 0; !counted || offset < size; {
		m, err := peek(peekOffset(s.Queue, offset), buf)
		if err == unix.EAGAIN {
			return nil
		} else if err != nil {
			return fmt.Errorf("peeking at a Unix socket: %w", err)
		}
		if m.size > len(buf) {
			closeAll(m.rights)
			buf = make([]byte, m.size)
			continue
		}
		// A read of a stream runs on into the first piece that has descriptors. They must not arrive any earlier.
		if s.Type == unix.SOCK_STREAM && len(m.rights) > 0 {
			if err := seek(offset); err != nil {
				closeAll(m.rights)
				return err
			}
			if plain := lastPiece(fd, buf[:m.size]); plain > 0 {
				closeAll(m.rights)
				m.size, m.rights = plain, nil
			}
		}
		c.notePeeked(s.description, len(s.Queue), m.size)
		packet, err := c.savePacket(m, buf[:m.size])
		if err != nil {
			return err
		}
		s.Queue, offset = append(s.Queue, packet), offset+m.size
	}
	return nil
}

type message struct {
	size        int
	from        []byte
	rights      []int
	credentials *unix.Ucred
}

func parseMessage(control []byte) (m message) {
	parts, _ := unix.ParseSocketControlMessage(control) // it comes from the kernel
	for _, part := range parts {
		switch part.Header.Type {
		case unix.SCM_RIGHTS:
			m.rights, _ = unix.ParseUnixRights(&part)
		case unix.SCM_CREDENTIALS:
			m.credentials, _ = unix.ParseUnixCredentials(&part)
		case unix.SCM_PIDFD:
			unix.Close(int(int32(le.Uint32(part.Data))))
		}
	}
	return m
}

func (c *Capture) savePacket(m message, data []byte) (*Packet, error) {
	c.owned = append(c.owned, m.rights...)
	if len(c.owned) > maxInFlight {
		return nil, notNow("more than %d descriptors in flight", maxInFlight)
	}
	if err := c.spend(bytesPerPacket); err != nil { // even an empty one
		return nil, err
	}
	packet := &Packet{Data: slices.Clone(data), From: m.from}
	if m.credentials != nil {
		packet.Credentials = c.credentials(m.credentials)
	}
	for _, fd := range m.rights {
		d, info, err := c.intern(os.Getpid(), fd)
		if err != nil {
			return nil, err
		}
		if d.file.Holder == 0 && d.fd == fd {
			if err := c.captureLocksInFlight(d, info); err != nil {
				return nil, err
			}
		}
		packet.Rights = append(packet.Rights, d.id)
	}
	return packet, nil
}

// linkUnix finds each socket's peer, and decides whose name is its own.
func (c *Capture) linkUnix() error {
	byInode := map[uint32]*unixSocket{}
	for _, s := range c.unix {
		byInode[s.inode] = s
	}
	for _, s := range c.unix {
		if err := c.linkPending(s, byInode); err != nil {
			return s.blame(err)
		}
	}
	for _, s := range c.unix {
		if s.peerInode == 0 || s.PeerContainer != nil {
			continue
		}
		peer := byInode[s.peerInode]
		if peer == nil {
			return s.blame(refuse("a Unix socket whose peer no process holds"))
		}
		if s.Peer = peer.id; peer.peerInode != s.inode && (peer.Name == nil || peer.Phase == UnixSocket_CONNECTED) {
			return s.blame(refuse("a Unix datagram socket whose peer has connected elsewhere"))
		}
	}
	for _, s := range c.unix {
		isStrangers := func(p *Packet) bool { return !bytes.Equal(p.From, s.PeerName) }
		if s.Type == unix.SOCK_DGRAM && s.Phase == UnixSocket_CONNECTED && slices.ContainsFunc(s.Queue, isStrangers) {
			return s.blame(notNow("a Unix datagram from another sender than the one that its socket has connected to since"))
		}
		s.Bound = s.Name != nil && !c.inheritsName(s, byInode[s.peerInode])
		if s.Bound && isPathName(s.Name) {
			if err := s.borrow(func(fd int) error { return c.locateSocketFile(s, fd) }); err != nil {
				return s.blame(err)
			}
		}
	}
	return nil
}

// inheritsName reports whether a socket with a name was accepted. The kernel does not say, but clients seldom have
// names, and hardly ever that of a listener.
func (c *Capture) inheritsName(s, peer *unixSocket) bool {
	if s.Type == unix.SOCK_DGRAM || s.Phase != UnixSocket_CONNECTED {
		return false
	}
	if s.PeerName == nil {
		return true
	}
	sharers := func(name []byte) (n int) {
		for _, other := range c.unix {
			if other != s && other != peer && bytes.Equal(other.Name, name) {
				n++
			}
		}
		return n
	}
	ours, theirs := sharers(s.Name), sharers(s.PeerName)
	return ours > theirs || ours == theirs && (peer == nil || s.id < peer.id)
}

// locateSocketFile finds the file that a socket is bound to. Its name may be relative, and the file may have moved.
func (c *Capture) locateSocketFile(s *unixSocket, fd int) error {
	node, err := ioctlValue(fd, openSocketFile, 0)
	if err != nil {
		return fmt.Errorf("the file of socket %s: %w", s.Name, err)
	}
	defer unix.Close(node)
	var st unix.Stat_t
	if err := unix.Fstat(node, &st); err != nil {
		return err
	}
	s.Attributes = c.attributes(&st)
	ours := description{pid: os.Getpid(), fd: node}
	path, err := os.Readlink(ours.path())
	if err == nil && !c.leadsTo(path, inode{st.Dev, st.Ino}) {
		path, err = c.otherName(ours.path(), path, &st)
	}
	if s.Path = []byte(path); err != nil || path == "" {
		return err
	}
	if s.Attributes, err = c.allAttributes(ours.path(), &st, unix.Listxattr, unix.Getxattr); err != nil || st.Nlink < 2 {
		return err
	}
	seen := map[string]bool{path: true}
	return c.search(parent(path), func(other string, is *unix.Stat_t) bool {
		if is.Dev == st.Dev && is.Ino == st.Ino && !seen[other] {
			seen[other], s.Links = true, append(s.Links, []byte(other))
		}
		return uint64(len(seen)) == st.Nlink
	})
}
