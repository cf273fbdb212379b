package fds

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// tcpSteps make the TCP sockets. The two ends of a connection may be in different containers, so each step must be over in all before the next.
var tcpSteps = []func(*Restorer){
	(*Restorer).makeTCP, (*Restorer).refuseTCP, (*Restorer).bindTCP, (*Restorer).listenTCP, (*Restorer).queueTCP, (*Restorer).takeBackOptions,
	// Those that have a peer come first, as they have the better right to their addresses.
	func(r *Restorer) { r.reconnectAll(true) }, func(r *Restorer) { r.reconnectAll(false) }, (*Restorer).settleTCP,
}

func (r *Restorer) eachTCP(f func(slot int, s *TCPSocket), phases ...TCPSocket_Phase) {
	for slot, file := range r.files {
		if s := file.GetTcp(); s != nil && slices.Contains(phases, s.Phase) {
			f(slot, s)
		}
	}
}

func (r *Restorer) makeTCP() {
	for slot, file := range r.files {
		if s := file.GetTcp(); s != nil {
			r.keep(r.socket(s.Family, unix.SOCK_STREAM, 0), slot)
			r.own(slot)
			if s.Phase != TCPSocket_CONNECTED && s.Phase != TCPSocket_RESET && s.Phase != TCPSocket_REFUSED {
				r.setOptions(slot, s.Options)
			}
		}
	}
}

// refuseTCP comes while nothing listens.
func (r *Restorer) refuseTCP() {
	r.eachTCP(func(slot int, s *TCPSocket) {
		host := parseAddress(s.Remote).Addr()
		if r.hostOf(host) == nil {
			host = loopback4
		}
		nowhere := rawAddress(s.Family, netip.AddrPortFrom(host, 1))
		r.call(unix.SYS_CONNECT, slot, nowhere, len(nowhere)).MayFail()
		if s.Reported {
			r.borrow(slot, takeError)
		}
	}, TCPSocket_REFUSED)
}

// bindTCP comes next, as sockets can share a port only until one of them listens. Those in repair mode can at any time.
func (r *Restorer) bindTCP() {
	r.eachTCP(func(slot int, s *TCPSocket) {
		r.lent = append(r.lent, r.bindInet(slot, unix.SOCK_STREAM, s.Local, s.Options))
	}, TCPSocket_IDLE, TCPSocket_LISTENING)
}

func (r *Restorer) listenTCP() {
	r.eachTCP(func(slot int, s *TCPSocket) {
		r.call(unix.SYS_LISTEN, slot, int(s.Backlog)+len(s.Pending)).Label("listening on " + parseAddress(s.Local).String())
		if slices.ContainsFunc(s.Options, func(o *Option) bool { return o.Level == unix.SOL_SOCKET && o.Name == unix.SO_REUSEPORT }) {
			r.sharingListeners[parseAddress(s.Local).Port()] = slot
		}
	}, TCPSocket_LISTENING)
}

func (r *Restorer) queueTCP() {
	r.eachTCP(func(slot int, s *TCPSocket) {
		if len(s.Pending) > 0 {
			r.borrow(slot, func(fd int) error {
				return steerTo(fd, func() error {
					for _, pending := range s.Pending {
						undo := lendOptions(fd, pending.Inherited)
						r.restorePending(pending)
						undo()
					}
					return nil
				})
			})
			r.call(unix.SYS_LISTEN, slot, s.Backlog)
		}
	}, TCPSocket_LISTENING)
}

func (r *Restorer) reconnectAll(paired bool) {
	r.eachTCP(func(slot int, s *TCPSocket) {
		if paired == (s.Peer != 0) {
			r.reconnect(slot, s)
		}
	}, TCPSocket_CONNECTED, TCPSocket_RESET)
}

func (r *Restorer) settleTCP() {
	r.eachTCP(func(slot int, s *TCPSocket) {
		r.borrow(slot, func(fd int) error {
			return inRepair(fd, func() error { return sockcall(unix.SYS_BIND, fd, s.Local) })
		})
		r.call(unix.SYS_CONNECT, slot, s.Remote, len(s.Remote)).MayFail() // it is in progress
	}, TCPSocket_CONNECTING)
	r.eachTCP(func(slot int, s *TCPSocket) {
		if s.Bound {
			r.borrow(slot, func(fd int) error {
				await(func() bool { return tcpInfo(fd).State == unix.BPF_TCP_CLOSE })
				return inRepair(fd, func() error { return sockcall(unix.SYS_BIND, fd, s.Local) })
			})
		}
	}, TCPSocket_REFUSED)
	r.eachTCP(func(slot int, s *TCPSocket) {
		if s.ReadShut {
			r.shutdown(slot, shutReceive)
		}
	}, TCPSocket_CONNECTED, TCPSocket_PENDING)
	r.eachTCP(func(slot int, s *TCPSocket) {
		for _, o := range s.Options {
			// Too late for a socket that is connected, and by then they have no more effect.
			if late := o.Level == unix.SOL_IPV6 && o.Name == unix.IPV6_V6ONLY || o.Level == unix.SOL_TCP && o.Name == unix.TCP_FASTOPEN; !late {
				r.setOptions(slot, []*Option{o})
			}
		}
	}, TCPSocket_CONNECTED, TCPSocket_RESET, TCPSocket_REFUSED)
}

// asListener runs f, which binds a socket, while that belongs to the user who listens on the port. The kernel lets a
// user share a port whoever has accepted connections on it, but not once another has bound to it.
func (r *Restorer) asListener(fd int, port uint16, f func() error) error {
	listener, shared := r.sharingListeners[port]
	if !shared {
		return f()
	}
	var own, theirs unix.Stat_t
	if err := errors.Join(unix.Fstat(fd, &own), borrow(r.initPID, listener, func(fd int) error { return unix.Fstat(fd, &theirs) })); err != nil {
		return err
	}
	return errors.Join(unix.Fchown(fd, int(theirs.Uid), -1), f(), unix.Fchown(fd, int(own.Uid), -1))
}

// sharesPort are the options that let a server start again while its old connections linger. A stand-in has them, as it may
// hold such a server's port, and a socket needs its own before it can pass into TIME_WAIT.
var sharesPort = []*Option{
	{Level: unix.SOL_SOCKET, Name: unix.SO_REUSEADDR, Value: ints(1)},
	{Level: unix.SOL_SOCKET, Name: unix.SO_REUSEPORT, Value: ints(1)},
}

// A tcpEnd is one end of a connection that is being made again.
type tcpEnd struct {
	*TCPSocket
	container *Restorer
	fd        int
	unread    []byte
}

// reconnect restores a connection, with a stand-in for the other end if no process held it.
func (r *Restorer) reconnect(slot int, s *TCPSocket) {
	peer := r.referredTo(s.PeerContainer)
	if s.Peer != 0 && cmp.Or(slices.Index(r.containers, peer)-slices.Index(r.containers, r), peer.FD(s.Peer)-slot) < 0 {
		return // done from the other end
	}
	r.borrow(slot, func(fd int) error {
		way := route{parseAddress(s.Local), parseAddress(s.Remote)}
		wasOutside := r.hostOf(way.remote.Addr()) == nil || standIns.Contains(way.local.Addr())
		if wasOutside && s.Phase == TCPSocket_RESET && r.ResetOutside != nil {
			if err := r.ResetOutside(fd); err != nil {
				return err
			}
		}
		if !r.Site.isOwn(way.local.Addr()) || r.hostOf(way.remote.Addr()) == nil || way.local.Port() == 0 {
			way = standInRoute(way, slot)
		}
		// Only a connection that has ended can find them taken, and getpeername no longer shows its peer's port.
		for port := uint16(math.MaxUint16); !r.claim(way) && port > 0; port-- {
			way.remote = netip.AddrPortFrom(way.remote.Addr(), port)
		}
		a := &tcpEnd{TCPSocket: s, container: r, fd: fd}
		if s.Peer != 0 {
			return borrow(peer.initPID, peer.FD(s.Peer), func(other int) error {
				return r.join(a, &tcpEnd{TCPSocket: peer.file(s.Peer).GetTcp(), container: peer, fd: other}, way)
			})
		}
		family, host := familyOf(way.remote), r.hostOf(way.remote.Addr())
		other, err := socketIn(host.initPID, int(family), unix.SOCK_STREAM, 0)
		if err != nil {
			return err
		}
		standIn := &tcpEnd{TCPSocket: &TCPSocket{Family: family, Options: sharesPort, SentFin: s.Phase != TCPSocket_RESET || s.ReadShut}, container: host, fd: other}
		switch {
		case s.Phase == TCPSocket_RESET:
			defer abort(other)
		case s.SentFin && way.local != way.remote:
			// It has ended. An exchange of FINs would leave one of the two ports in TIME_WAIT, so a reset takes the place of its own.
			a.TCPSocket = proto.CloneOf(s)
			a.SentFin = false
			err := r.join(a, standIn, way)
			abort(other)
			return cmp.Or(err, takeError(fd))
		default:
			defer unix.Close(other)
		}
		return r.join(a, standIn, way)
	})
}

// takeError waits for a socket to be reset or refused, and clears the error.
func takeError(fd int) error {
	await(func() bool { return tcpInfo(fd).State == unix.BPF_TCP_CLOSE })
	_, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	return err
}

// claim reports whether a route was still free.
func (r *Restorer) claim(way route) bool {
	first := r.containers[0]
	if first.routes == nil {
		first.routes = map[end]bool{}
	}
	free := !first.routes[r.endOf(way)]
	first.routes[r.endOf(way)], first.routes[r.endOf(way.reverse())] = true, true
	return free
}

// standIns has the local addresses that standInRoute gives.
var standIns = netip.MustParsePrefix("127.128.0.0/9")

// standInRoute replaces addresses that this jail may not have with loopback ones that nothing else uses.
func standInRoute(old route, n int) route {
	unused := netip.AddrFrom4([4]byte{127, 128 | byte(n>>16), byte(n >> 8), byte(n)})
	return route{netip.AddrPortFrom(unused, max(old.local.Port(), 1)), netip.AddrPortFrom(loopback4, max(old.remote.Port(), 1))}
}

// join connects two sockets without a handshake, which would need a listener, and sends their data in the
// ordinary way.
func (r *Restorer) join(a, b *tcpEnd, way route) (err error) {
	ends := []*tcpEnd{a, b}
	if way.local == way.remote {
		ends, b = ends[:1], a // connected to itself
	}
	for _, end := range ends {
		if end.unread, err = r.loadBytes(end.UnreadBlob); err != nil {
			return err
		}
		if end.InTransit > uint64(len(end.unread)) {
			return fmt.Errorf("%w: more in transit than unread", ErrInvalid)
		}
		b := widen(end.fd)
		if end.SendBuffer != 0 {
			b.send, b.receive = int(end.SendBuffer), int(end.ReceiveBuffer)
		}
		defer b.set(end.fd)
	}
	other := map[*tcpEnd]*tcpEnd{a: b, b: a}
	for _, end := range ends {
		if err := end.container.asListener(end.fd, way.local.Port(), func() error { return end.establish(way, other[end]) }); err != nil {
			return fmt.Errorf("connecting %v to %v: %w", way.local, way.remote, err)
		}
		way = way.reverse()
	}
	for _, end := range ends {
		if err := end.deliver(other[end]); err != nil {
			return err
		}
	}
	// A stand-in sends its FIN first, so that it and not the program's port is left in TIME_WAIT.
	for _, end := range slices.Backward(ends) {
		if err := end.send(other[end]); err != nil {
			return err
		}
	}
	return nil
}

func (e *tcpEnd) received() int { return len(e.unread) - int(e.InTransit) }

// window is what the end offers at first: enough for what it had received. While the sender has more, the window
// is left shut behind that, so that the backlog stays with the sender. The next read opens it, so an end with nothing
// to read must not begin shut: the stream would wait three seconds for the sender's probe.
func (e *tcpEnd) window() int {
	if e.InTransit > 0 && e.received() > 0 {
		return e.received()
	}
	return e.received() + 32<<10
}

const firstSequence = 1 << 20 // either way

func (e *tcpEnd) establish(way route, peer *tcpEnd) error {
	const (
		segment = 65476 // what fits in a packet on loopback
		scale   = 10
	)
	set := func(name int, value []byte) error {
		return unix.SetsockoptString(e.fd, unix.SOL_TCP, name, string(value))
	}
	for _, share := range sharesPort {
		if slices.ContainsFunc(e.Options, func(o *Option) bool { return o.Level == share.Level && o.Name == share.Name }) {
			if err := unix.SetsockoptInt(e.fd, unix.SOL_SOCKET, int(share.Name), 1); err != nil {
				return err
			}
		}
	}
	return inRepair(e.fd, func() error {
		return errors.Join(
			set(unix.TCP_REPAIR_QUEUE, ints(sendQueue)), set(unix.TCP_QUEUE_SEQ, ints(firstSequence)),
			set(unix.TCP_REPAIR_QUEUE, ints(receiveQueue)), set(unix.TCP_QUEUE_SEQ, ints(firstSequence)),
			set(unix.TCP_REPAIR_QUEUE, ints(noQueue)),
			sockcall(unix.SYS_BIND, e.fd, rawAddress(e.Family, way.local)),
			sockcall(unix.SYS_CONNECT, e.fd, rawAddress(e.Family, way.remote)),
			set(unix.TCP_REPAIR_OPTIONS, ints(unix.TCPOPT_MAXSEG, segment, unix.TCPOPT_WINDOW, scale|scale<<16, unix.TCPOPT_SACK_PERMITTED, 0)),
			set(unix.TCP_REPAIR_WINDOW, ints(firstSequence, peer.window(), max(peer.window(), 2*segment), e.window(), firstSequence)))
	})
}

// deliver sends what the peer had received, and waits until it has again.
func (e *tcpEnd) deliver(peer *tcpEnd) error {
	if err := writeAll(e.fd, peer.unread[:peer.received()]); err != nil {
		return err
	}
	arrived := await(func() bool {
		size, _ := ioctlInt(peer.fd, unix.SIOCINQ)
		if size < peer.received() {
			_ = unix.SetsockoptInt(peer.fd, unix.SOL_TCP, unix.TCP_QUICKACK, 1) // or the sender waits for a delayed one
		}
		return size >= peer.received()
	})
	if !arrived {
		return fmt.Errorf("data does not cross a restored TCP connection: %w", unix.ETIMEDOUT)
	}
	return nil
}

// withdrawWindow takes back the room that the peer offered while its buffer had no limit, and has it offer what it has now.
func (e *tcpEnd) withdrawWindow(peer *tcpEnd) error {
	const sendWindow, receiveWindow, receiveFrom = 4, 12, 16 // in struct tcp_repair_window
	if peer.received() == 0 {
		return nil // nothing has been acknowledged, so nothing offered
	}
	change := func(fd int, f func(window []byte)) error {
		return inRepair(fd, func() error {
			window := make([]byte, 20)
			if _, err := getsockopt(fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, window); err != nil {
				return err
			}
			f(window)
			return unix.SetsockoptString(fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, string(window))
		})
	}
	err := errors.Join(
		change(peer.fd, func(w []byte) {
			copy(w[receiveWindow:], ints(0))
			copy(w[receiveFrom:], ints(firstSequence+peer.received()))
		}),
		change(e.fd, func(w []byte) { copy(w[sendWindow:], ints(0)) }))
	_, _, _, _, _ = recvmsg(peer.fd, make([]byte, 1), nil, unix.MSG_PEEK) // announces the window
	return err
}

// send queues the rest. The peer's buffer is first given its old size, so that a backlog stays with the sender and
// does not grow with every restore.
func (e *tcpEnd) send(peer *tcpEnd) error {
	if peer.InTransit > 0 {
		b := readBuffers(peer.fd)
		b.receive = int(peer.ReceiveBuffer)
		b.set(peer.fd)
		if err := e.withdrawWindow(peer); err != nil {
			return err
		}
	}
	if err := writeAll(e.fd, peer.unread[peer.received():]); err != nil || !e.SentFin {
		return err
	}
	return unix.Shutdown(e.fd, unix.SHUT_WR)
}
