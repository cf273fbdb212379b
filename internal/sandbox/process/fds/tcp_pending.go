package fds

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// What was sent on a connection that is not yet accepted can be read only by accepting it. So capture accepts, and
// then has the client connect and send again, as restore does. Clients notice nothing: they keep their ports.

// captureQueues saves the queue of every listener. Clients that found theirs full try again on timers of the kernel's, and
// must not take the places that are empty meanwhile.
func (cs Captures) captureQueues(byEnd map[end]*tcpSocket) (err error) {
	sockets := slices.Collect(cs.allTCP)
	if !slices.ContainsFunc(sockets, func(s *tcpSocket) bool { return s.waiting > 0 }) {
		return nil
	}
	for _, s := range sockets {
		if s.Phase != TCPSocket_CONNECTING || s.container.hostOf(s.route.remote.Addr()) == nil {
			continue
		}
		var undo func(int) error
		if err := s.borrow(func(fd int) (err error) { undo, err = deafen(fd); return err }); err != nil {
			return s.blame(err)
		}
		defer func() { err = errors.Join(err, s.borrow(undo)) }()
	}
	for _, s := range sockets {
		if s.waiting == 0 {
			continue
		}
		if err := s.borrow(func(fd int) error {
			return steerTo(fd, func() error { return s.container.capturePending(s, fd, byEnd) })
		}); err != nil {
			return s.blame(err)
		}
	}
	return nil
}

// listenerAt returns a socket that listens on an address, if any does.
func (c *Capture) listenerAt(address netip.AddrPort) (found *tcpSocket) {
	host := c.hostOf(address.Addr())
	for s := range c.containers.allTCP {
		switch at := s.route.local; {
		case s.Phase != TCPSocket_LISTENING || at.Port() != address.Port() || host == nil || host.site() != s.container.site():
		case at == address:
			return s
		case at.Addr().IsUnspecified() && (at.Addr().Is4() == address.Addr().Is4() || found == nil && at.Addr().Is6()):
			found = s
		}
	}
	return found
}

// captureHalfOpen saves a client that is connected, though its listener has put off the end of the handshake: the queue
// was full, or TCP_DEFER_ACCEPT waits for data. The client still has all that it has sent, and comes back last in the queue.
func (c *Capture) captureHalfOpen(listener, client *tcpSocket, fd int) error {
	data, _, err := peekUnsent(fd)
	if err != nil {
		return err
	}
	if tcpInfo(fd).Bytes_acked > 1 {
		return notNow("a TCP connection that has only just been made")
	}
	p := &TCPSocket_Pending{Client: client.id, ClientContainer: listener.container.referenceTo(c), Local: client.Remote, Remote: client.Local, Finished: client.SentFin}
	client.Phase, listener.Pending = TCPSocket_PENDING, append(listener.Pending, p)
	client.lastHeard = time.Now() // the one side or the other is sending again and again
	p.UnreadBlob, err = c.saveBytes(data)
	return err
}

// capturePending saves the queue of a listener. Connections from outside are left alone, and do not come back.
func (c *Capture) capturePending(s *tcpSocket, fd int, byEnd map[end]*tcpSocket) error {
	inside, err := c.pendingAreInside(s, byEnd)
	if err != nil || !inside {
		return err
	}
	if locked, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_LOCK_FILTER); locked != 0 { // that cannot be taken back for a connection
		return notNow("a TCP listener with SO_LOCK_FILTER that has connections waiting")
	}
	type taken struct {
		pending *TCPSocket_Pending
		client  *tcpSocket
		data    []byte
	}
	var queue []taken
	err = nonblocking(fd, func() (failed error) {
		for range s.waiting {
			accepted, _, err := unix.Accept4(fd, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK)
			if err != nil {
				return errors.Join(failed, fmt.Errorf("accepting: %w", err))
			}
			p := &TCPSocket_Pending{Local: sockname(unix.SYS_GETSOCKNAME, accepted), Remote: sockname(unix.SYS_GETPEERNAME, accepted)}
			if p.Remote == nil {
				p.Remote, p.Aborted = lastPeer(accepted, len(p.Local)), true
			}
			// What was reset from outside cannot be made again.
			if way := p.route(); !p.Aborted || c.hostOf(way.local.Addr()) != nil && c.site().isOwn(way.remote.Addr()) {
				t := taken{pending: p}
				if !p.Aborted { // or its route may be another's by now
					t.client = byEnd[c.endOf(way)]
				}
				p.Inherited = inheritedOptions(accepted, fd, s.Family)
				t.data, err = takePending(p, accepted, t.client)
				if p.Aborted {
					p.makeRoom(accepted, len(t.data))
				}
				queue, failed = append(queue, t), errors.Join(failed, err)
			}
			abort(accepted)
		}
		return failed
	})
	// Whatever was taken out goes back, even after a failure. Outsiders may have taken the places meanwhile.
	err = errors.Join(err, unix.Listen(fd, int(s.Backlog)+len(queue)))
	for _, t := range queue {
		undo := lendOptions(fd, t.pending.Inherited)
		if t.client == nil {
			if t.pending.Aborted {
				c.avoidTakenRoute(t.pending, s.Family)
			}
			err = errors.Join(err, t.pending.redialClosed(cmp.Or(c.hostOf(t.pending.route().local.Addr()), c).sandbox.InitPID, t.data))
		} else {
			t.client.Phase, t.pending.Client, t.pending.ClientContainer = TCPSocket_PENDING, t.client.id, c.referenceTo(t.client.container)
			err = errors.Join(err, t.client.borrow(func(fd int) error {
				if err := nonblocking(fd, func() error { return t.pending.redial(fd, t.client.Family, t.data) }); err != nil || !t.client.ReadShut {
					return err
				}
				return unix.Shutdown(fd, unix.SHUT_RD)
			}))
		}
		undo()
	}
	err = errors.Join(err, unix.Listen(fd, int(s.Backlog)))
	for _, t := range queue {
		if err == nil {
			t.pending.UnreadBlob, err = c.saveBytes(t.data)
			s.Pending = append(s.Pending, t.pending)
		}
	}
	return err
}

// makeRoom lends a connection that was reset a buffer that takes its data at once, since no client stays to send the rest.
func (p *TCPSocket_Pending) makeRoom(accepted, size int) {
	if b := readBuffers(accepted); 4*size > b.receive {
		p.Inherited = append(p.Inherited, &Option{Level: unix.SOL_SOCKET, Name: unix.SO_BUF_LOCK, Value: ints(b.send, 4*size, b.locks)})
	}
}

// avoidTakenRoute leaves the client's port to the kernel, if another connection has had the same one since the reset.
func (c *Capture) avoidTakenRoute(p *TCPSocket_Pending, family int32) {
	for _, way := range []route{p.route(), p.route().reverse()} {
		if other, err := c.findTCP(way); other != nil || err != nil {
			p.Remote = rawAddress(family, netip.AddrPortFrom(p.route().local.Addr(), 0))
		}
	}
}

// staysWithListener reports whether an option is one that no connection inherits.
func (o *Option) staysWithListener() bool {
	return o.Level == unix.SOL_TCP && o.Name == unix.TCP_FASTOPEN
}

func (o *Option) isFilter() bool {
	return o.Level == unix.SOL_SOCKET && o.Name == unix.SO_ATTACH_FILTER
}

// isBuffers reports whether the value is a socket's buffers: both sizes, and then the locks.
func (o *Option) isBuffers() bool { return o.Level == unix.SOL_SOCKET && o.Name == unix.SO_BUF_LOCK }

// of returns the option as a socket has it. If that fails, it is empty on both sides.
func (o *Option) of(fd int) *Option {
	own := &Option{Level: o.Level, Name: o.Name}
	switch {
	case o.isFilter():
		filter, _ := captureFilter(fd)
		own.Value = programOf(filter)
	case o.isBuffers():
		b := readBuffers(fd)
		own.Value = ints(b.send, b.receive, b.locks)
	default:
		value := make([]byte, 16)
		n, _ := getsockopt(fd, int(o.Level), int(o.Name), value)
		own.Value = value[:min(n, len(value))]
	}
	return own
}

// lend may fail in silence: an option that the listener cannot have was not inherited.
func (o *Option) lend(listener int) {
	switch word := func(i int) int { return int(le.Uint32(o.Value[4*i:])) }; {
	case o.isFilter():
		_ = setFilter(listener, o.Value)
	case o.isBuffers() && len(o.Value) == 12:
		buffers{word(0), word(1), word(2)}.set(listener)
	default:
		_ = unix.SetsockoptString(listener, int(o.Level), int(o.Name), string(o.Value))
	}
}

// inheritedOptions returns the options of a connection that its listener no longer has.
func inheritedOptions(accepted, listener int, family int32) (differ []*Option) {
	all, _ := defaultOptions(socketKind{int(family), unix.SOCK_STREAM, unix.IPPROTO_TCP}) // known since the listener was captured
	all = append(slices.Clip(all), &Option{Level: unix.SOL_SOCKET, Name: unix.SO_ATTACH_FILTER})
	if readBuffers(accepted).locks|readBuffers(listener).locks != 0 { // otherwise the kernel tunes both
		all = append(all, &Option{Level: unix.SOL_SOCKET, Name: unix.SO_BUF_LOCK})
	}
	for _, o := range all {
		if own := o.of(accepted); !o.staysWithListener() && !bytes.Equal(own.Value, o.of(listener).Value) {
			differ = append(differ, own)
		}
	}
	return differ
}

// lendOptions sets options on a listener, for the connections that come before undo.
func lendOptions(listener int, options []*Option) (undo func()) {
	set := func(options []*Option) {
		for _, o := range options {
			o.lend(listener)
		}
	}
	var own []*Option
	for _, o := range options {
		own = append(own, o.of(listener))
	}
	set(options)
	return func() { set(own) }
}

// route is the client's.
func (p *TCPSocket_Pending) route() route {
	return route{parseAddress(p.Remote), parseAddress(p.Local)}
}

func (c *Capture) pendingAreInside(s *tcpSocket, byEnd map[end]*tcpSocket) (bool, error) {
	const states = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT
	answers, err := c.diagnose(inetRequest(s.Family, unix.IPPROTO_TCP, states, route{local: s.route.local}), true)
	if err != nil {
		return false, err
	}
	var inside, outside int
	for _, answer := range answers {
		entry := parseTCPEntry(answer)
		if entry.held || entry.route.local.Port() != s.route.local.Port() {
			continue
		}
		if byEnd[c.endOf(entry.route.reverse())] != nil {
			inside++
			continue
		}
		client, err := c.findTCP(entry.route.reverse())
		if err != nil {
			return false, err
		}
		if c.hostOf(entry.route.remote.Addr()) != nil && (client == nil || !client.held) {
			inside++ // and closed
		} else {
			outside++
		}
	}
	if inside > 0 && outside > 0 {
		return false, notNow("a TCP listener with connections waiting from both inside and outside")
	}
	return outside == 0, nil
}

func takePending(p *TCPSocket_Pending, accepted int, client *tcpSocket) (data []byte, err error) {
	if ready(accepted)&unix.POLLPRI != 0 {
		data = takeUpToMark(accepted)
		p.UrgentEnd = uint64(len(data)) + 1
	}
	if p.Aborted {
		p.Finished = readsAsEnded(accepted)
	} else if p.Finished = client == nil || client.SentFin; client == nil && !hasReceivedFin(accepted) {
		err = pullRest(accepted)
	}
	rest, _, failed := unread(accepted, client)
	return append(data, rest...), errors.Join(err, failed)
}

// takeUpToMark reads what comes before an urgent byte, and leaves that byte in the stream. No peek goes past it otherwise.
func takeUpToMark(fd int) []byte {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 0) // any socket takes either value
	size, _ := ioctlInt(fd, unix.SIOCINQ)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	data := make([]byte, size)
	if size > 0 {
		size, _, _, _, _ = recvmsg(fd, data, nil, 0) // it is there
	}
	return data[:max(size, 0)]
}

// abort closes a socket with a reset.
func abort(fd int) {
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	unix.Close(fd)
}

// redial connects a socket that does not block, from the client's port, and sends the data.
func (p *TCPSocket_Pending) redial(fd int, family int32, data []byte) error {
	r := p.route()
	_ = sockcall(unix.SYS_CONNECT, fd, make([]byte, unix.SizeofSockaddrInet4)) // AF_UNSPEC ends any old connection
	_, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)              // and this forgets its reset
	err := inRepair(fd, func() error { return sockcall(unix.SYS_BIND, fd, rawAddress(family, r.local)) })
	if err != nil && !errors.Is(err, unix.EINVAL) { // it may still be bound
		return fmt.Errorf("binding to %v: %w", r.local, err)
	}
	// The closed client's old connection may take a moment to go.
	await(func() bool {
		err = sockcall(unix.SYS_CONNECT, fd, rawAddress(family, r.remote))
		return err != unix.EADDRNOTAVAIL
	})
	// A second connect would tell as well, but the client may have been about to make that one itself.
	if err == unix.EINPROGRESS && await(func() bool { return ready(fd) != 0 }) && ready(fd)&unix.POLLERR == 0 {
		err = nil
	}
	if err != nil {
		return fmt.Errorf("connecting to %v: %w", r.remote, err)
	}
	defer widen(fd).set(fd)
	if end := p.UrgentEnd; end > 0 && end <= uint64(len(data)) {
		if err := cmp.Or(writeAll(fd, data[:end-1]), unix.Send(fd, data[end-1:end], unix.MSG_OOB|unix.MSG_NOSIGNAL)); err != nil {
			return err
		}
		data = data[end:]
	}
	if err := writeAll(fd, data); err != nil || !p.Finished {
		return err
	}
	return unix.Shutdown(fd, unix.SHUT_WR)
}

// redialClosed is redial for a client that has been closed.
func (p *TCPSocket_Pending) redialClosed(initPID int, data []byte) error {
	family := familyOf(p.route().local)
	fd, err := socketIn(initPID, int(family), unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	if !p.Aborted {
		defer unix.Close(fd)
		return p.redial(fd, family, data)
	}
	defer abort(fd)
	if err = p.redial(fd, family, data); err == nil {
		await(func() bool { // the reset drops what has not been sent; an acknowledgement would take 40 ms
			unsent, _ := ioctlInt(fd, unix.SIOCOUTQNSD)
			return unsent <= 0
		})
	}
	return err
}

func (r *Restorer) restorePending(p *TCPSocket_Pending) {
	data, err := r.loadBytes(p.UnreadBlob)
	r.fail(err)
	if !p.Aborted {
		r.claim(p.route())
	}
	if p.Client == 0 {
		r.do(func() error { return p.redialClosed(cmp.Or(r.hostOf(p.route().local.Addr()), r).initPID, data) })
		return
	}
	client := r.referredTo(p.ClientContainer)
	r.do(func() error {
		return borrow(client.initPID, client.FD(p.Client), func(fd int) error { return p.redial(fd, client.file(p.Client).GetTcp().Family, data) })
	})
}

// steerTo has the connections that f makes go to a listener, and not to others that share its port. The kernel prefers
// the one that names the processor on which a connection arrives, which on loopback is that of its client.
func steerTo(listener int, f func() error) error {
	if shared, _ := unix.GetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_REUSEPORT); shared == 0 {
		return f()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, one unix.CPUSet
	before, err := unix.GetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_INCOMING_CPU)
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return err
	}
	var cpu int
	for !allowed.IsSet(cpu) {
		cpu++
	}
	one.Set(cpu)
	if err := errors.Join(unix.SchedSetaffinity(0, &one), unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_INCOMING_CPU, cpu)); err != nil {
		return errors.Join(err, unix.SchedSetaffinity(0, &allowed))
	}
	return errors.Join(f(), unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_INCOMING_CPU, before), unix.SchedSetaffinity(0, &allowed))
}
