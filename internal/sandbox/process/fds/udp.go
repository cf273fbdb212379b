package fds

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

func (c *Capture) captureUDP(d *description, fd int, k socketKind) (err error) {
	s := &UDPSocket{Family: int32(k.family), Local: sockname(unix.SYS_GETSOCKNAME, fd), Remote: sockname(unix.SYS_GETPEERNAME, fd)}
	s.Protocol = int32(k.protocol)
	d.file.Kind = &File_Udp{s}
	if s.Options, err = captureOptions(fd, k); err != nil {
		return err
	}
	if corked, _ := ioctlInt(fd, unix.SIOCOUTQ); corked > 0 {
		return notNow("a UDP datagram that is half written")
	}
	events := ready(fd)
	if k.isPing() {
		if _, err := unix.GetsockoptInt(fd, unix.SOL_IP, unix.IP_MTU); err == nil && s.Remote == nil {
			return refuse("a ping socket that is connected without a port, which hides its peer")
		}
		return c.captureEchoes(s, fd, events)
	}
	if s.Shutdown, err = c.udpShutdown(d, s); err != nil {
		return err
	}
	if events&unix.POLLERR != 0 {
		s.Refused = c.hostOf(parseAddress(s.Remote).Addr()) != nil
	}
	if events&(unix.POLLERR|unix.POLLIN) == unix.POLLERR && hasErrorQueue(fd) {
		return notNow("a UDP socket with IP_RECVERR whose errors have not all been read")
	}
	if err := c.refuseEmpties(d, fd); err != nil || events&unix.POLLIN == 0 {
		return err
	}
	if events&unix.POLLERR != 0 {
		return c.putOffRefused(d, fd)
	}
	return c.peekUDP(d, fd)
}

// putOffRefused leaves the queue of a socket that has an error to report for Consume, since a peek would take the error.
func (c *Capture) putOffRefused(d *description, fd int) error {
	corks, _ := unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_CORK)
	canRaiseAgain := d.file.GetUdp().Refused && corks == 0 && !hasErrorQueue(fd)
	// A snapshot does not park for it: the parent's datagrams would lose their timestamps, TTL and TOS.
	if !c.sandbox.Ends || !canRaiseAgain || d.file.Holder == 0 {
		return notNow("a UDP socket with both data and an error to report")
	}
	c.refused = append(c.refused, d)
	return c.spend(readBuffers(fd).receive)
}

// hasErrorQueue reports whether POLLERR may stand for something that only MSG_ERRQUEUE reads.
func hasErrorQueue(fd int) bool {
	return slices.ContainsFunc([][2]int{
		{unix.SOL_IP, unix.IP_RECVERR}, {unix.SOL_IPV6, unix.IPV6_RECVERR},
		{unix.SOL_SOCKET, unix.SO_TIMESTAMPING}, {unix.SOL_SOCKET, unix.SO_ZEROCOPY},
	}, func(option [2]int) bool {
		on, err := unix.GetsockoptInt(fd, option[0], option[1])
		return err == nil && on != 0
	})
}

func (c *Capture) peekUDP(d *description, fd int) error {
	s := d.file.GetUdp()
	for _, option := range [][2]int{
		{unix.SOL_IP, unix.IP_RECVORIGDSTADDR}, {unix.SOL_IP, unix.IP_RECVTTL}, {unix.SOL_IP, unix.IP_RECVTOS},
		{unix.SOL_IPV6, unix.IPV6_RECVHOPLIMIT}, {unix.SOL_IPV6, unix.IPV6_RECVTCLASS},
	} {
		_, restore := lendOption(fd, option[0], option[1])
		defer restore()
	}
	return withPeekOffset(fd, func(seek func(int) error) error {
		buf, control := make([]byte, 64<<10), make([]byte, 4096)
		for offset := 0; seek(peekOffset(s.Queue, offset)) == nil; {
			n, from, got, _, err := recvmsg(fd, buf, control, unix.MSG_PEEK)
			if err == unix.EAGAIN || err == nil && len(from) == 0 {
				return nil
			} else if err != nil {
				return err
			}
			c.notePeeked(d, len(s.Queue), n)
			s.Queue, offset = append(s.Queue, s.datagrams(buf[:n], from, got)...), offset+n
		}
		return refuse("a UDP queue, on a kernel that cannot peek at one")
	})
}

// datagrams makes packets of one read and its control messages. Those that UDP_GRO has joined are parted, as any kernel may leave them.
func (s *UDPSocket) datagrams(data, from, control []byte) (packets []*Packet) {
	header, size := &Packet{From: from}, len(data)
	parts, _ := unix.ParseSocketControlMessage(control) // it comes from the kernel
	for _, part := range parts {
		switch [2]int32{part.Header.Level, part.Header.Type} {
		case [2]int32{unix.SOL_IP, unix.IP_ORIGDSTADDR}:
			if parseAddress(s.Local).Addr().IsUnspecified() {
				header.To = part.Data
			}
		case [2]int32{unix.SOL_IP, unix.IP_TTL}, [2]int32{unix.SOL_IPV6, unix.IPV6_HOPLIMIT}:
			header.HopLimit = uint32(part.Data[0])
		case [2]int32{unix.SOL_IP, unix.IP_TOS}, [2]int32{unix.SOL_IPV6, unix.IPV6_TCLASS}:
			header.TrafficClass = uint32(part.Data[0])
		case [2]int32{unix.SOL_UDP, unix.UDP_GRO}:
			size = max(int(le.Uint32(part.Data)), 1)
		}
	}
	for ; packets == nil || len(data) > 0; data = data[min(size, len(data)):] {
		packet := proto.CloneOf(header)
		packet.Data = slices.Clone(data[:min(size, len(data))])
		packets = append(packets, packet)
	}
	return packets
}

// refuseSharedQueues is for sockets that share a port. A datagram can be steered to one of those only by sending it to the
// address that a connect to its sender chooses, so it is refused if its socket would not take it there, or asks where it was sent.
func (c *Capture) refuseSharedQueues() error {
	sockets := map[uint16]int{}
	for _, other := range c.containers {
		for _, d := range other.all {
			if s := d.file.GetUdp(); s.GetProtocol() == unix.IPPROTO_UDP && other.site() == c.site() {
				sockets[parseAddress(s.Local).Port()]++
			}
		}
	}
	asks := func(o *Option) bool {
		return o.Level == unix.SOL_IP && (o.Name == unix.IP_PKTINFO || o.Name == unix.IP_RECVORIGDSTADDR) ||
			o.Level == unix.SOL_IPV6 && (o.Name == unix.IPV6_RECVPKTINFO || o.Name == unix.IPV6_2292PKTINFO)
	}
	moves := func(p *Packet) bool {
		from := parseAddress(p.From).Addr()
		if from.IsLoopback() {
			from = loopback4
		}
		return p.To != nil && c.hostOf(from) != nil && parseAddress(p.To).Addr() != from
	}
	for _, d := range c.all {
		s := d.file.GetUdp()
		local := parseAddress(s.GetLocal())
		if len(s.GetQueue()) == 0 || sockets[local.Port()] < 2 {
			continue
		}
		if c.site().isBroadcast(local.Addr()) || local.Addr().IsUnspecified() && slices.ContainsFunc(s.Options, asks) && slices.ContainsFunc(s.Queue, moves) {
			return d.blame(notNow("an unread datagram to a broadcast or other address, on a UDP port that sockets share"))
		}
	}
	return nil
}

// captureEchoes empties a ping socket and fills it again, since it cannot be peeked at past its first reply.
func (c *Capture) captureEchoes(s *UDPSocket, fd int, events int16) error {
	if events&unix.POLLIN == 0 {
		return nil
	} else if events&unix.POLLERR != 0 {
		return notNow("a ping socket with both replies and an error to report")
	}
	for buf := make([]byte, 64<<10); ; {
		n, from, _, _, err := recvmsg(fd, buf, nil, 0)
		if err != nil || len(from) == 0 {
			break
		}
		s.Queue = append(s.Queue, &Packet{Data: slices.Clone(buf[:n]), From: from})
	}
	return s.fill(fd, c.sandbox.InitPID, c.site(), nil)
}

// udpShutdown asks sock_diag, since polling does not show a socket that is shut only for sending.
func (c *Capture) udpShutdown(d *description, s *UDPSocket) (uint32, error) {
	const headerSize, inodeOffset, attrShutdown = 72, 68, 8
	local := parseAddress(s.Local)
	if local.Port() == 0 {
		return 0, nil
	}
	answers, err := c.diagnose(inetRequest(s.Family, unix.IPPROTO_UDP, ^uint32(0), route{local: local}), true)
	for _, answer := range answers {
		if uint64(le.Uint32(answer[inodeOffset:])) != d.info.Uint("ino", 10) {
			continue
		}
		for kind, value := range attributesIn(answer[headerSize:]) {
			if kind == attrShutdown {
				return uint32(value[0]), nil
			}
		}
	}
	return 0, err
}

// openRefusedUDP provokes each error again, before anything can be listening.
func (r *Restorer) openRefusedUDP() { r.openUDPSockets(true) }

func (r *Restorer) openUDP() {
	r.openUDPSockets(false)
	r.takeBackOptions()
}

func (r *Restorer) openUDPSockets(refused bool) {
	var connects, ends []func()
	for slot, file := range r.files {
		if s := file.GetUdp(); s != nil && s.Refused == refused {
			r.lent = append(r.lent, r.openUDPSocket(slot, s))
			connects = append(connects, func() { r.connectUDP(slot, s) })
			ends = append(ends, func() { r.settleUDP(slot, s) })
		}
	}
	// Not before all are filled: one that is connected would take its neighbours' datagrams.
	// And no error before all are connected: one that is not would take the datagram that provokes it.
	for _, step := range append(connects, ends...) {
		step()
	}
}

func (r *Restorer) openUDPSocket(slot int, s *UDPSocket) (undo func()) {
	r.keep(r.socket(s.Family, unix.SOCK_DGRAM, s.Protocol), slot)
	r.own(slot)
	r.setOptions(slot, s.Options)
	local := s.Local
	if r.leftToConnect(s) {
		local = slices.Concat(local[:4], make([]byte, len(local)-4)) // the family and the port
	}
	undo = r.bindInet(slot, unix.SOCK_DGRAM, local, s.Options)
	if len(s.Queue) > 0 {
		var isInside func(netip.Addr) bool
		if s.Protocol == unix.IPPROTO_UDP && r.udpSocketsOn(parseAddress(s.Local).Port()) > 1 {
			isInside = func(addr netip.Addr) bool { return r.hostOf(addr) != nil }
		}
		r.borrow(slot, func(fd int) error { return s.fill(fd, r.initPID, r.Site, isInside) })
	}
	return undo
}

// leftToConnect reports whether a socket's address looks like the choice of a connect. Binding to it would keep it
// after a disconnect, and would shut an IPv6 socket to IPv4.
func (r *Restorer) leftToConnect(s *UDPSocket) bool {
	const firstAutomaticPort = 32768
	local, remote := parseAddress(s.Local), parseAddress(s.Remote)
	if s.Remote == nil || s.Protocol != unix.IPPROTO_UDP || !r.Site.isOwn(local.Addr()) || r.hostOf(remote.Addr()) == nil {
		return false
	}
	if local.Addr().Is4() != remote.Addr().Is4() {
		return true // nothing else leads to that
	}
	isAlias := local.Addr().Is4() && local.Addr().IsLoopback() && local.Addr() != loopback4 // no connect chooses 127.0.0.2
	chosen := local.Addr() == remote.Addr() || !r.Site.isOwn(remote.Addr())
	return chosen && !isAlias && local.Port() >= firstAutomaticPort && r.udpSocketsOn(local.Port()) == 1
}

func (r *Restorer) udpSocketsOn(port uint16) int {
	return r.sharedPorts()[binding{unix.AF_INET, unix.SOCK_DGRAM, port}] + r.sharedPorts()[binding{unix.AF_INET6, unix.SOCK_DGRAM, port}]
}

// fill is given isInside, which tells the sandbox's addresses, if the socket shares its port.
func (s *UDPSocket) fill(fd, initPID int, site Site, isInside func(netip.Addr) bool) (err error) {
	sharesPort := isInside != nil
	defer widen(fd).set(fd)
	// It may have been bound to its device since.
	if device, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX); device != 0 {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, 0); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, device)) }()
	}
	local := parseAddress(s.Local)
	for _, packet := range s.Queue {
		// Among those that share a port, the kernel prefers the one that is connected to the sender.
		steers := sharesPort && isInside(parseAddress(packet.From).Addr()) && sockcall(unix.SYS_CONNECT, fd, packet.From) == nil
		to := local
		if steers {
			to = parseAddress(sockname(unix.SYS_GETSOCKNAME, fd))
		} else if asked := parseAddress(packet.To).Addr(); !sharesPort && (site.isOwn(asked) || site.isBroadcast(asked)) {
			to = netip.AddrPortFrom(asked, local.Port())
		}
		if sharesPort && site.isBroadcast(to.Addr()) {
			continue // the others would get it too; only an old save has such a one
		}
		if err = inject(initPID, int(s.Protocol), site, packet, to); steers {
			err = errors.Join(err, sockcall(unix.SYS_CONNECT, fd, make([]byte, len(packet.From)))) // AF_UNSPEC disconnects
		}
		if err != nil {
			return fmt.Errorf("filling a UDP socket: %w", err)
		}
	}
	return nil
}

func (r *Restorer) connectUDP(slot int, s *UDPSocket) {
	if r.leftToConnect(s) { // the first connect chooses the address, whatever follows
		r.call(unix.SYS_CONNECT, slot, s.Local, len(s.Local))
	}
	if s.Remote != nil {
		if call := r.call(unix.SYS_CONNECT, slot, s.Remote, len(s.Remote)); r.hostOf(parseAddress(s.Remote).Addr()) == nil {
			call.MayFail() // there may be no way out any more
		}
	}
}

func (r *Restorer) settleUDP(slot int, s *UDPSocket) {
	if s.Refused {
		r.call(unix.SYS_SENDTO, slot, nil, 0, 0, nil, 0)
	}
	r.shutdown(slot, s.Shutdown)
}

// inject delivers a datagram from its old sender, which may be gone or outside, through a raw socket.
func inject(initPID, protocol int, site Site, packet *Packet, to netip.AddrPort) error {
	const headerSize, checksumOffset = 8, 6
	from := parseAddress(packet.From)
	family := familyOf(from)
	fd, err := socketIn(initPID, int(family), unix.SOCK_RAW, protocol)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	target, hops := to.Addr(), cmp.Or(int(packet.HopLimit), -1) // the default
	if family == unix.AF_INET {
		err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BROADCAST, 1),
			unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TTL, hops), unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TOS, int(packet.TrafficClass)))
		if target.IsUnspecified() {
			target = loopback4
		}
	} else {
		err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_TRANSPARENT, 1),
			unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, hops), unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_TCLASS, int(packet.TrafficClass)))
		if protocol == unix.IPPROTO_UDP {
			err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_CHECKSUM, checksumOffset))
		}
		if target.IsUnspecified() {
			target = netip.IPv6Loopback()
		}
	}
	if err != nil || !site.isOwn(target) && !site.isBroadcast(target) {
		return err // what came by the way out is lost, as any datagram may be
	}
	var header []byte // the reply to a ping is read with its own
	if protocol == unix.IPPROTO_UDP {
		header, _ = binary.Append(nil, binary.BigEndian, []uint16{from.Port(), to.Port(), uint16(headerSize + len(packet.Data)), 0}) // fixed sizes always encode
	}
	return errors.Join(
		sockcall(unix.SYS_BIND, fd, rawAddress(family, netip.AddrPortFrom(from.Addr(), 0))),
		sockcall(unix.SYS_CONNECT, fd, rawAddress(family, netip.AddrPortFrom(target, 0))),
		writeAll(fd, append(header, packet.Data...)))
}

// shutReceive is a bit of the kernel's sk_shutdown, whose value is one more than the argument of shutdown.
const shutReceive = 1

func (r *Restorer) shutdown(slot int, bits uint32) {
	if bits != 0 {
		r.call(unix.SYS_SHUTDOWN, slot, bits-1).MayFail() // it takes effect even on a socket that is not connected
	}
}
