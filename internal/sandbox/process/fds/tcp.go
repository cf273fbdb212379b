package fds

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Both ends of a connection within a sandbox are ours, and programs cannot see sequence numbers, windows or timers. So a
// connection is captured as its addresses, the bytes that each side has yet to read, and who has sent a FIN.

// The values of TCP_REPAIR_QUEUE.
const noQueue, receiveQueue, sendQueue = 0, 1, 2

type route struct{ local, remote netip.AddrPort }

func (r route) reverse() route { return route{r.remote, r.local} }

type tcpSocket struct {
	*TCPSocket
	*description
	container *Capture
	route     route
	waiting   int // connections in a listener's queue
	// lastHeard is about when a connection last got anything.
	lastHeard time.Time
	// outside says that it is connected, and that its other end is not on the sandbox's loopback or in its containers.
	outside bool
}

// TCPQuietSince reports whether no connection has moved since then, or is about to. The kernel sends what it has
// held back on timers of its own, whether or not programs are stopped.
func (c *Capture) TCPQuietSince(then time.Time) bool {
	const tick = 10 * time.Millisecond // the longest that the kernel counts in
	return !slices.ContainsFunc(c.tcp, func(s *tcpSocket) bool {
		return s.Phase == TCPSocket_CONNECTING || s.InTransit > 0 || s.lastHeard.After(then.Add(-2*tick))
	})
}

// OutsideConnections returns some of the addresses outside to which programs have connections, which a restore resets.
func (cs Captures) OutsideConnections() (addresses []string) {
	const most = 16
	for s := range cs.allTCP {
		if s.outside && len(addresses) < most && !slices.Contains(addresses, s.route.remote.String()) {
			addresses = append(addresses, s.route.remote.String())
		}
	}
	return addresses
}

func tcpInfo(fd int) *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return &unix.TCPInfo{} // no state at all, which is refused
	}
	return info
}

func hasSentFin(state uint8) bool {
	return slices.Contains([]uint8{unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_CLOSE}, state)
}

func (c *Capture) captureTCP(d *description, fd int, k socketKind) (err error) {
	s := &tcpSocket{description: d, container: c, TCPSocket: &TCPSocket{Family: int32(k.family), Local: sockname(unix.SYS_GETSOCKNAME, fd)}}
	d.file.Kind, c.tcp = &File_Tcp{s.TCPSocket}, append(c.tcp, s)
	if s.Options, err = captureOptions(fd, k); err != nil {
		return err
	}
	s.Remote = lastPeer(fd, len(s.Local))
	s.route = route{parseAddress(s.Local), parseAddress(s.Remote)}
	b := readBuffers(fd)
	s.SendBuffer, s.ReceiveBuffer = uint32(b.send), uint32(b.receive)

	const initialSegment, agreedOnSACK = 1220, 2 // TCPI_OPT_SACK
	info, events := tcpInfo(fd), ready(fd)
	closed := info.State == unix.BPF_TCP_CLOSE
	neverConnected := closed && info.Segs_in <= 1 && info.Snd_mss <= initialSegment && info.Options&agreedOnSACK == 0
	switch {
	case info.State == unix.BPF_TCP_LISTEN:
		s.Phase, s.Backlog, s.waiting = TCPSocket_LISTENING, info.Sacked, int(info.Unacked)
	case events&unix.POLLPRI != 0 || hidesDataBehindMark(fd):
		return notNow("urgent TCP data")
	case info.State == unix.BPF_TCP_SYN_SENT:
		s.Phase = TCPSocket_CONNECTING
	case neverConnected && events&unix.POLLERR != 0:
		s.Phase = TCPSocket_REFUSED
	case neverConnected && events&unix.POLLRDHUP != 0 && s.Remote != nil:
		s.Phase, s.Reported = TCPSocket_REFUSED, true
	case closed && events&unix.POLLERR != 0:
		s.Phase, s.ReadShut = TCPSocket_RESET, readsAsEnded(fd)
	case closed && events&unix.POLLRDHUP == 0:
		s.Phase = TCPSocket_IDLE
		if s.route.local.Port() != 0 && !c.holdsPort(s) {
			s.Local = nil
		}
	case info.State == 0 || info.State == unix.BPF_TCP_SYN_RECV:
		return notNow("a TCP connection in state %d", info.State)
	default:
		s.Phase, s.SentFin = TCPSocket_CONNECTED, hasSentFin(info.State)
		s.ReadShut = events&unix.POLLRDHUP != 0
	}
	s.Bound = s.Phase == TCPSocket_REFUSED && s.route.local.Port() != 0 && c.holdsPort(s)
	return nil
}

// lastPeer, unlike getpeername, remembers the peer of a connection that has ended. It wants the exact size.
func lastPeer(fd, size int) []byte {
	remote := make([]byte, size)
	if _, err := getsockopt(fd, unix.SOL_SOCKET, unix.SO_PEERNAME, remote); err != nil {
		return nil
	}
	return remote
}

// hidesDataBehindMark reports whether data follows an urgent byte that has been read. A peek stops at that byte's place.
func hidesDataBehindMark(fd int) bool {
	inline, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE)
	if inline != 0 || unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) != nil {
		return false
	}
	// In this order, data that arrives meanwhile does not look hidden.
	all, _ := ioctlInt(fd, unix.SIOCINQ)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 0) // it has just worked
	shown, _ := ioctlInt(fd, unix.SIOCINQ)
	return all > shown+1
}

// readsAsEnded reports whether a FIN came before the reset, without taking the error as a read would.
func readsAsEnded(fd int) (ended bool) {
	size, _ := ioctlInt(fd, unix.SIOCINQ)
	if size == 0 {
		_, err := getsockopt(fd, unix.SOL_TCP, unix.TCP_ZEROCOPY_RECEIVE, make([]byte, 16))
		return errors.Is(err, unix.EIO)
	}
	// The count that comes with a peek takes in the FIN, and that of the ioctl does not.
	before, _ := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_INQ)
	_ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_INQ, 1) // any socket takes either value
	defer func() { _ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_INQ, before) }()
	_ = withPeekOffset(fd, func(seek func(int) error) error {
		if err := seek(-1); err != nil {
			return err
		}
		_, _, control, _, err := recvmsg(fd, make([]byte, 1), make([]byte, 256), unix.MSG_PEEK)
		parts, _ := unix.ParseSocketControlMessage(control) // it comes from the kernel
		ended = slices.ContainsFunc(parts, func(p unix.SocketControlMessage) bool {
			return p.Header.Level == unix.SOL_TCP && p.Header.Type == unix.TCP_CM_INQ && int(le.Uint32(p.Data)) > size
		})
		return err
	})
	return ended
}

// holdsPort tells a bound socket from one that still shows the port of a connect that failed.
func (c *Capture) holdsPort(s *tcpSocket) bool {
	fd, err := socketIn(c.sandbox.InitPID, int(s.Family), unix.SOCK_STREAM, 0)
	if err != nil {
		return true
	}
	defer unix.Close(fd)
	return sockcall(unix.SYS_BIND, fd, s.Local) != nil
}

func (s *tcpSocket) blame(err error) error { return s.container.Blame(s.description.blame(err)) }

// allTCP yields the sockets of every container.
func (cs Captures) allTCP(yield func(*tcpSocket) bool) {
	for _, c := range cs {
		for _, s := range c.tcp {
			if !yield(s) {
				return
			}
		}
	}
}

// linkTCP pairs the sockets and saves what they have yet to read.
func (cs Captures) linkTCP() error {
	byEnd := map[end]*tcpSocket{}
	for s := range cs.allTCP {
		if s.Phase != TCPSocket_CONNECTED {
			continue
		}
		// One that has run its course no longer owns its addresses.
		err := s.borrow(func(fd int) error {
			if tcpInfo(fd).State != unix.BPF_TCP_CLOSE {
				byEnd[s.container.endOf(s.route)] = s
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := cs.captureQueues(byEnd); err != nil {
		return err
	}
	for s := range cs.allTCP {
		if s.Phase != TCPSocket_CONNECTED && s.Phase != TCPSocket_RESET {
			continue
		}
		c := s.container
		var peer *tcpSocket
		if byEnd[c.endOf(s.route)] == s {
			peer = byEnd[c.endOf(s.route.reverse())]
		}
		if err := s.borrow(func(fd int) error { return c.captureUnread(s, fd, peer) }); err != nil {
			return s.blame(err)
		}
	}
	return nil
}

func (c *Capture) captureUnread(s *tcpSocket, fd int, peer *tcpSocket) (err error) {
	if peer != nil {
		s.Peer, s.PeerContainer = peer.id, c.referenceTo(peer.container)
	} else if s.Phase == TCPSocket_CONNECTED {
		if err := c.settleLoner(s, fd); err != nil || s.Phase == TCPSocket_PENDING {
			return err
		}
	}
	data, inTransit, err := unread(fd, peer)
	if err != nil {
		return err
	}
	s.InTransit = uint64(inTransit)
	// Only now, so that bytes which arrive meanwhile count as the one or the other.
	info := tcpInfo(fd)
	s.lastHeard = time.Now().Add(-time.Duration(min(info.Last_data_recv, info.Last_ack_recv)) * time.Millisecond)
	if probes, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE); probes != 0 && peer == nil && info.State == unix.BPF_TCP_CLOSE_WAIT {
		s.lastHeard = time.Now() // a probe will find that the other end has gone
	}
	s.UnreadBlob, err = c.saveBytes(data)
	return err
}

func hasReceivedFin(fd int) bool {
	return slices.Contains([]uint8{unix.BPF_TCP_CLOSE_WAIT, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_CLOSE}, tcpInfo(fd).State)
}

// settleLoner decides about a connection whose other end no process of the sandbox holds: either that has been
// closed, or it is outside and the connection comes back reset.
func (c *Capture) settleLoner(s *tcpSocket, fd int) error {
	if hasReceivedFin(fd) {
		return nil
	}
	other, err := c.findTCP(s.route.reverse())
	if err != nil {
		return err
	}
	// Nothing but its SYN has been acknowledged. With SYN cookies the listener has kept nothing.
	if (other == nil || other.state == unix.BPF_TCP_SYN_RECV) && tcpInfo(fd).Bytes_acked <= 1 {
		if listener := c.listenerAt(s.route.remote); listener != nil {
			return c.captureHalfOpen(listener, s, fd)
		}
	}
	switch {
	case other == nil || other.held:
		s.Phase, s.outside = TCPSocket_RESET, !s.route.remote.Addr().IsLoopback()
		return nil
	case !hasSentFin(other.state):
		return notNow("a TCP connection that has only just been made")
	}
	return pullRest(fd)
}

// pullRest makes room for all that a closed socket has yet to send, since nothing can read its queue.
func pullRest(fd int) error {
	defer widen(fd).set(fd)
	err := withPeekOffset(fd, func(seek func(int) error) error {
		done := await(func() bool {
			_ = seek(0)
			_, _, _, _, _ = recvmsg(fd, make([]byte, 1), nil, unix.MSG_PEEK) // announces the window
			return hasReceivedFin(fd)
		})
		if !done {
			return notNow("a closed TCP socket that is still sending")
		}
		return nil
	})
	return err
}

// A tcpEntry is what sock_diag knows of a socket.
type tcpEntry struct {
	route route
	state uint8
	held  bool // by a descriptor
}

func parseTCPEntry(p []byte) *tcpEntry {
	end := func(port, ip []byte) netip.AddrPort {
		addr := netip.AddrFrom16([16]byte(ip)).Unmap()
		if p[0] == unix.AF_INET {
			addr = netip.AddrFrom4([4]byte(ip))
		}
		return netip.AddrPortFrom(addr, uint16(port[0])<<8|uint16(port[1]))
	}
	return &tcpEntry{route{end(p[4:], p[8:]), end(p[6:], p[24:])}, p[1], le.Uint32(p[68:]) != 0}
}

func (c *Capture) findTCP(r route) (*tcpEntry, error) {
	answers, err := cmp.Or(c.hostOf(r.local.Addr()), c).diagnose(inetRequest(familyOf(r.local), unix.IPPROTO_TCP, ^uint32(0), r), false)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if entry := parseTCPEntry(answers[0]); entry.state != unix.BPF_TCP_LISTEN {
		return entry, nil
	}
	return nil, nil
}

// unread returns all that has been sent to a socket and not read, and how much of it the sender still has. The
// kernel goes on delivering meanwhile, so the sender is read first, and the overlap found by sequence numbers.
func unread(fd int, sender *tcpSocket) (data []byte, inTransit int, err error) {
	var unsent []byte
	var sentTo uint32
	if sender != nil {
		err := sender.borrow(func(fd int) (err error) {
			if unsent, sentTo, err = peekUnsent(fd); hasSentFin(tcpInfo(fd).State) {
				sentTo--
			}
			return err
		})
		if err != nil {
			return nil, 0, err
		}
	}
	if size, _ := ioctlInt(fd, unix.SIOCINQ); size == 0 && len(unsent) == 0 {
		return nil, 0, nil
	}
	data, receivedTo, err := peekQueue(fd, receiveQueue, unix.SIOCINQ)
	if err != nil || len(unsent) == 0 {
		return data, 0, err
	}
	// A FIN that has arrived takes this below zero.
	if inTransit = max(int(int32(sentTo-receivedTo)), 0); inTransit > len(unsent) {
		return nil, 0, fmt.Errorf("%d bytes of a TCP stream are in neither queue", inTransit-len(unsent))
	}
	return append(data, unsent[len(unsent)-inTransit:]...), inTransit, nil
}

// peekUnsent returns a socket's send queue, and the sequence number at its end. While that queue is chosen for repair, any
// acknowledgement makes the kernel count all of it as sent, and the stream then waits for a timeout of up to two minutes.
func peekUnsent(fd int) (data []byte, end uint32, err error) {
	if size, _ := ioctlInt(fd, unix.SIOCOUTQ); size <= 0 {
		return nil, 0, nil
	}
	if held, _ := ioctlInt(fd, unix.SIOCOUTQNSD); held > 0 {
		undo, failed := deafen(fd)
		if failed != nil {
			return nil, 0, failed
		}
		defer func() { err = errors.Join(err, undo(fd)) }()
	}
	return peekQueue(fd, sendQueue, unix.SIOCOUTQ)
}

// deafen has a socket drop what arrives, until undo gives it back its own filter, or none.
func deafen(fd int) (undo func(fd int) error, err error) {
	own, err := captureFilter(fd)
	if err != nil {
		return nil, err
	}
	drop, _ := binary.Append(nil, le, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}) // fixed sizes always encode
	if err := setFilter(fd, drop); err != nil {
		return nil, notNow("a TCP socket that has more to send, and whose filter cannot be changed: %v", err)
	}
	return func(fd int) error { return setFilter(fd, programOf(own)) }, nil
}

// programOf takes what captureFilter has returned.
func programOf(filter []*Option) []byte {
	if filter == nil {
		return nil
	}
	return filter[0].Value
}

// setFilter takes a socket's filter away if the program is empty.
func setFilter(fd int, code []byte) error {
	program := make([]unix.SockFilter, len(code)/unix.SizeofSockFilter)
	if len(program) == 0 {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	_, _ = binary.Decode(code, le, program) // it has that size
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// peekQueue returns one of a socket's queues, and the sequence number at its end.
func peekQueue(fd, queue int, sizeRequest uint) (data []byte, end uint32, err error) {
	sequence := func() uint32 {
		n, _ := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_QUEUE_SEQ) // cannot fail once a queue is chosen
		return uint32(n)
	}
	// The send queue is peeked at in whole segments, of which the first may be partly acknowledged.
	const slack = 1 << 20
	peek := func(seek func(int) error) error {
		for {
			end = sequence()
			size, _ := ioctlInt(fd, sizeRequest)
			if data = nil; size > 0 {
				if queue == sendQueue {
					size += slack
				}
				data = make([]byte, size)
				_ = seek(0)
				n, _, _, _, err := recvmsg(fd, data, nil, unix.MSG_PEEK)
				if err != nil {
					return fmt.Errorf("peeking at a TCP queue: %w", err)
				}
				data = data[:n]
			}
			if sequence() == end {
				return nil
			}
		}
	}
	err = inRepair(fd, func() error {
		if err := unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue); err != nil {
			return err
		}
		return errors.Join(withPeekOffset(fd, peek), unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, noQueue))
	})
	return data, end, err
}

// inRepair runs f with the socket in repair mode, which also lets it bind to any port, and clears SO_REUSEADDR.
func inRepair(fd int, f func() error) error {
	reuse, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR)
	if err == nil {
		err = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	}
	if err != nil {
		return fmt.Errorf("TCP repair mode: %w", err)
	}
	return errors.Join(f(),
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, reuse))
}
