package fds

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"
)

// unixRestore is the state of restoring all Unix sockets.
type unixRestore struct {
	*Restorer
	peers    map[int]int     // the slot of each socket's peer, or of the stand-in for one that has closed
	nodes    map[int]int     // for each socket that is bound to a path, a slot with an O_PATH of its file
	named    map[string]int  // datagram sockets by name
	closed   []int           // the stand-ins
	orphaned map[int]bool    // the sockets whose stand-ins have been closed already
	bound    map[int]bool    // the sockets that have their own names already
	handles  map[string][]ID // the O_PATH descriptions by path: binding replaces a socket's file under them
	hideout  int             // a slot with a directory in memory, or zero
}

// unixSteps make the Unix sockets. Connections come before binding, since the listeners that stand in for the real ones need the same names.
// Clients are bound last, since one that has closed and still waits to be accepted may have had the same name.
// Queues come after every socket exists, since any may be in flight.
var unixSteps = []func(*Restorer){
	(*Restorer).beginUnix, eachUnix((*unixRestore).create), eachUnix((*unixRestore).join), eachUnix((*unixRestore).joinAcross),
	eachUnix((*unixRestore).bindServer), eachUnix((*unixRestore).connect), eachUnix((*unixRestore).bind), eachUnix((*unixRestore).fill),
	eachUnix((*unixRestore).settle), (*Restorer).endUnix,
}

func eachUnix(step func(*unixRestore, int, *UnixSocket)) func(*Restorer) {
	return func(r *Restorer) {
		for slot, file := range r.files {
			if s := file.GetUnix(); s != nil {
				step(r.unix, slot, s)
			}
		}
	}
}

func (r *Restorer) beginUnix() {
	if !slices.ContainsFunc(r.state.Files, func(f *File) bool { return f.GetUnix() != nil }) {
		return
	}
	u := &unixRestore{Restorer: r, peers: map[int]int{}, nodes: map[int]int{}, named: map[string]int{}, orphaned: map[int]bool{}, bound: map[int]bool{}}
	u.handles = map[string][]ID{}
	for i, file := range r.state.Files {
		if name := string(file.GetPath().GetName()); name != "" && file.Flags&unix.O_PATH != 0 {
			u.handles[name] = append(u.handles[name], ID(i+1))
		}
	}
	r.unix = u
}

func (r *Restorer) endUnix() {
	u := r.unix
	if u == nil {
		return
	}
	for _, slot := range u.closed {
		u.discard(slot)
	}
	if u.hideout != 0 {
		r.release(u.hideout)
	}
}

func (u *unixRestore) create(slot int, s *UnixSocket) {
	u.keep(u.socket(unix.AF_UNIX, s.Type, 0), slot)
	if s.Peer != 0 && s.PeerContainer == nil {
		u.peers[slot] = u.FD(s.Peer)
	}
	// Half of a pair keeps its credentials when it is disconnected, or connected elsewhere.
	if s.Type == unix.SOCK_DGRAM && s.PeerCredentials != nil && (s.Phase == UnixSocket_IDLE || s.Peer != 0 && !u.isPair(slot, s)) {
		other := u.spare()
		u.pair(slot, other, s)
		u.call(unix.SYS_CONNECT, slot, ints(unix.AF_UNSPEC), 4)
		u.release(other)
	}
}

// as makes calls from the process, and with the ids, that a peer is to see.
func (u *unixRestore) as(cred *Credentials, calls func()) {
	plain := cred.GetUid() == 0 && cred.GetGid() == 0 && len(cred.GetGroups()) == 0
	switch pid := cred.GetPid(); {
	case pid > 1 && u.tasks(int(pid)).Thread != nil:
		u.inTask(u.tasks(int(pid)))
	case pid > 1 || !plain: // changing ids would clear settings of init's
		task, _, end := u.standIn(pid)
		defer end()
		u.inTask(task)
	default:
		u.in(1)
	}
	if plain {
		calls()
		return
	}
	u.call(unix.SYS_SETGROUPS, len(cred.Groups), ints(cred.Groups...))
	u.call(unix.SYS_SETRESGID, -1, cred.Gid, -1)
	u.call(unix.SYS_SETRESUID, -1, cred.Uid, -1)
	calls()
	u.call(unix.SYS_SETRESUID, -1, 0, -1)
	u.call(unix.SYS_SETRESGID, -1, 0, -1)
	u.call(unix.SYS_SETGROUPS, 0, nil)
}

// join makes the connections in which each side has the other as its peer, or had until it closed.
func (u *unixRestore) join(slot int, s *UnixSocket) {
	if s.Phase != UnixSocket_CONNECTED || s.PeerContainer != nil {
		return
	}
	other, peer := u.peers[slot], &UnixSocket{Type: s.Type, Name: s.PeerName}
	if s.Peer != 0 {
		if peer = u.file(s.Peer).GetUnix(); other <= slot || !u.isPair(slot, s) {
			return
		}
	} else {
		other = u.hold(u.socket(unix.AF_UNIX, s.Type, 0))
		u.peers[slot], u.closed = other, append(u.closed, other)
	}
	if s.Type == unix.SOCK_DGRAM && s.Peer == 0 && s.PeerName != nil && u.joinClosedPeer(slot, s) {
		return
	}
	if s.Type == unix.SOCK_DGRAM || s.Name == nil && peer.Name == nil {
		u.pair(slot, other, s)
		return
	}
	client, server, clientSlot, serverSlot := s, peer, slot, other
	if s.Name != nil && !s.Bound {
		client, server, clientSlot, serverSlot = peer, s, other, slot
	}
	listener := u.hold(u.socket(unix.AF_UNIX, s.Type, 0))
	u.bindName(listener, server.Name, nil)
	u.as(client.PeerCredentials, func() { u.call(unix.SYS_LISTEN, listener, 1) })
	u.dial(clientSlot, listener, server.Name, server.PeerCredentials)
	u.keep(u.call(unix.SYS_ACCEPT4, listener, nil, nil, unix.SOCK_NONBLOCK), serverSlot)
	u.discard(listener)
	if s.Peer == 0 && client == peer && peer.Name != nil {
		u.nameClosedClient(slot, s)
	}
}

func (u *unixRestore) pair(slot, other int, s *UnixSocket) {
	u.as(s.PeerCredentials, func() {
		pair := u.batch.Out(8)
		u.call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, s.Type|unix.SOCK_NONBLOCK, 0, pair)
		u.keep(pair.Load32(0), slot)
		u.keep(pair.Load32(4), other)
	})
}

// isPair reports whether a socket and its peer were connected in one step. Datagram sockets that have each connected
// to the other know no credentials.
func (u *unixRestore) isPair(slot int, s *UnixSocket) bool {
	peer := u.file(s.Peer).GetUnix()
	apart := s.Type == unix.SOCK_DGRAM && s.PeerCredentials == nil && peer.PeerCredentials == nil && s.Bound && peer.Bound
	return u.FD(peer.Peer) == slot && peer != s && !apart
}

// joinClosedPeer connects a datagram socket to a stand-in that has its peer's name, and closes that at once, as the name
// may have been taken again. It reports false if the stand-in cannot do its work so soon.
func (u *unixRestore) joinClosedPeer(slot int, s *UnixSocket) bool {
	other, answers := u.peers[slot], len(s.Queue) > 0 || s.Aborted
	wantsItsName := func(f *File) bool {
		return f.GetUnix().GetPeer() == 0 && bytes.Equal(f.GetUnix().GetPeerName(), s.Name)
	}
	if s.hasRights() || s.PeerCredentials == nil && answers && (!s.Bound || !isPathName(s.Name) && slices.ContainsFunc(u.state.Files, wantsItsName)) {
		return false
	}
	if s.PeerCredentials != nil {
		u.pair(slot, other, s)
	}
	if u.bindStandIn(other, s.PeerName); s.PeerCredentials == nil {
		if u.dial(slot, other, s.PeerName, nil); answers {
			u.bind(slot, s)
			u.dial(other, slot, s.Name, nil)
		}
	}
	u.closeStandIn(slot, s)
	return true
}

func (s *UnixSocket) hasRights() bool {
	return slices.ContainsFunc(s.Queue, func(p *Packet) bool { return len(p.Rights) > 0 })
}

// nameClosedClient binds the stand-in for a socket's peer. An abstract name may have been taken again since, and only
// closing frees it. So the stand-in does its work at once, unless that needs descriptors which may not exist yet.
func (u *unixRestore) nameClosedClient(slot int, s *UnixSocket) {
	other := u.peers[slot]
	if isPathName(s.PeerName) || s.hasRights() {
		u.lendName(other, s.PeerName)
		return
	}
	u.bindStandIn(other, s.PeerName)
	u.closeStandIn(slot, s)
}

// closeStandIn has the newest stand-in, which is for a socket's peer, do its work and go.
func (u *unixRestore) closeStandIn(slot int, s *UnixSocket) {
	u.fill(slot, s)
	u.abort(slot, s)
	u.discard(u.peers[slot])
	u.closed, u.orphaned[slot] = u.closed[:len(u.closed)-1], true
}

// lendName is bindStandIn for one that stays open while others are bound. It does without a name that one of them has.
func (u *unixRestore) lendName(slot int, name []byte) {
	if isPathName(name) || !slices.ContainsFunc(u.state.Files, func(f *File) bool { return f.GetUnix().GetBound() && bytes.Equal(f.GetUnix().Name, name) }) {
		u.bindStandIn(slot, name)
	}
}

// bindStandIn does without an abstract name that is taken.
func (u *unixRestore) bindStandIn(slot int, name []byte) {
	if isPathName(name) {
		u.bindName(slot, name, nil)
		return
	}
	addr := unixAddress(name)
	u.call(unix.SYS_BIND, slot, addr, len(addr)).MayFail()
}

func (u *unixRestore) discard(slot int) {
	u.dropNode(slot)
	u.release(slot)
}

func (u *unixRestore) dropNode(slot int) {
	if node, ok := u.nodes[slot]; ok {
		u.release(node)
		delete(u.nodes, slot)
	}
}

func unixAddress(name []byte) []byte { return append(le.AppendUint16(nil, unix.AF_UNIX), name...) }

// address reaches a bound socket, even if its file has been unlinked.
func (u *unixRestore) address(slot int, name []byte) []byte {
	if node, ok := u.nodes[slot]; ok {
		name = []byte(slotPath(node))
	}
	return unixAddress(name)
}

func (u *unixRestore) dial(slot, to int, name []byte, cred *Credentials) {
	addr := u.address(to, name)
	u.as(cred, func() { u.call(unix.SYS_CONNECT, slot, addr, len(addr)).Label("connecting to " + string(name)) })
}

func (u *unixRestore) bind(slot int, s *UnixSocket) {
	if s.Bound && !u.bound[slot] {
		u.bound[slot] = true
		u.bindName(slot, s.Name, s.Path)
		for _, link := range s.Links {
			u.relink(string(s.Path), string(link))
		}
		for _, name := range append([][]byte{s.Path}, s.Links...) {
			for _, id := range u.handles[string(name)] {
				u.keep(u.open(string(name), u.file(id).Flags), u.FD(id))
			}
		}
		if s.Type == unix.SOCK_DGRAM {
			u.named[string(s.Name)] = slot
		}
	}
}

// bindServer binds the sockets that others can connect to.
func (u *unixRestore) bindServer(slot int, s *UnixSocket) {
	if s.Type == unix.SOCK_DGRAM || s.Phase == UnixSocket_LISTENING {
		u.bind(slot, s)
	}
	if s.Phase == UnixSocket_LISTENING {
		u.as(s.PeerCredentials, func() { u.call(unix.SYS_LISTEN, slot, int(s.Backlog)+len(s.Pending)) })
	}
}

// connect makes the one-sided connections: those that wait to be accepted, and those of datagram sockets.
func (u *unixRestore) connect(slot int, s *UnixSocket) {
	if u.dialPending(slot, s); len(s.Pending) > 0 {
		u.as(s.PeerCredentials, func() { u.call(unix.SYS_LISTEN, slot, s.Backlog) })
	}
	if s.Type == unix.SOCK_DGRAM && s.Peer != 0 && !u.isPair(slot, s) {
		u.dial(slot, u.FD(s.Peer), u.file(s.Peer).GetUnix().Name, nil)
	}
}

// fill sends a socket what was in its queue.
func (u *unixRestore) fill(slot int, s *UnixSocket) {
	sender, connected := u.peers[slot]
	switch {
	case len(s.Queue) == 0 || u.orphaned[slot]:
	case s.PeerContainer != nil:
		u.fillAcross(s)
	case connected && (s.Peer == 0 || u.peers[sender] == slot):
		u.send(sender, nil, s.Queue)
	case connected:
		u.send(sender, u.address(slot, s.Name), s.Queue)
	default:
		for _, packet := range s.Queue {
			u.sendDatagram(slot, s, packet)
		}
	}
}

// sendDatagram sends from the socket that has the sender's name, or from one that borrows it.
func (u *unixRestore) sendDatagram(slot int, s *UnixSocket, packet *Packet) {
	sender, exists := u.named[string(packet.From)]
	if !exists {
		sender = u.hold(u.socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0))
		defer u.discard(sender)
		if packet.From != nil {
			u.bindName(sender, packet.From, nil)
		}
	}
	u.send(sender, u.address(slot, s.Name), []*Packet{packet})
}

func (u *unixRestore) send(sender int, to []byte, packets []*Packet) {
	// The daemon lifts the sender's limit, which the program may have raised, or met with data in larger pieces.
	var old buffers
	u.borrow(sender, func(fd int) error { old = widen(fd); return nil })
	for _, packet := range packets {
		var control []byte
		if len(packet.Rights) > 0 {
			var slots []int
			for _, id := range packet.Rights {
				slots = append(slots, u.FD(id))
			}
			control = unix.UnixRights(slots...)
		}
		if cred := packet.Credentials; cred != nil {
			pid := cred.Pid
			if u.tables[pid] == nil {
				pid = 1
			}
			control = append(control, unix.UnixCredentials(&unix.Ucred{Pid: pid, Uid: cred.Uid, Gid: cred.Gid})...)
		}
		b := u.batch
		header := b.Words(0, uint64(len(to)), 0, 1, 0, uint64(len(control)), 0).
			Point(16, b.Words(0, uint64(len(packet.Data))).Point(0, b.Bytes(packet.Data))).Point(32, b.Bytes(control))
		if to != nil {
			header.Point(0, b.Bytes(to))
		}
		flags := unix.MSG_NOSIGNAL
		if packet.Urgent {
			flags |= unix.MSG_OOB
		}
		u.call(unix.SYS_SENDMSG, sender, header, flags).Label("filling a Unix socket").Moves(len(packet.Data))
	}
	u.borrow(sender, func(fd int) error { old.set(fd); return nil })
}

// abort sends a byte for the stand-in to leave unread, if the peer did so.
func (u *unixRestore) abort(slot int, s *UnixSocket) {
	if !s.Aborted || s.Peer != 0 {
		return
	}
	u.call(unix.SYS_SENDTO, slot, []byte{0}, 1, unix.MSG_NOSIGNAL, nil, 0).MayFail()
	if s.Type == unix.SOCK_DGRAM { // only disconnecting raises its error, and not closing
		u.call(unix.SYS_CONNECT, u.peers[slot], ints(unix.AF_UNSPEC), 4)
	}
}

func (u *unixRestore) settle(slot int, s *UnixSocket) {
	if !u.orphaned[slot] {
		u.abort(slot, s)
	}
	u.own(slot)
	u.setOptions(slot, s.Options)
	u.shutdown(slot, s.Shutdown)
	if node, ok := u.nodes[slot]; ok {
		u.setAttributes(node, s.Attributes)
		u.dropNode(slot)
	}
}
