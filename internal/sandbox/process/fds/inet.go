package fds

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

var loopback4 = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// parseAddress reads a sockaddr. IPv4 is the same whichever family of socket it is seen through.
func parseAddress(raw []byte) netip.AddrPort {
	var ip netip.Addr
	switch {
	case len(raw) >= unix.SizeofSockaddrInet6:
		ip = netip.AddrFrom16([16]byte(raw[8:])).Unmap()
	case len(raw) >= unix.SizeofSockaddrInet4:
		ip = netip.AddrFrom4([4]byte(raw[4:]))
	default:
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(raw[2:]))
}

// rawAddress makes a sockaddr for a socket of a family.
func rawAddress(family int32, a netip.AddrPort) []byte {
	raw := binary.BigEndian.AppendUint16(le.AppendUint16(nil, uint16(family)), a.Port())
	ip := a.Addr().As16()
	if family == unix.AF_INET {
		return append(append(raw, ip[12:]...), ints(0, 0)...)
	}
	return append(append(append(raw, ints(0)...), ip[:]...), ints(0)...)
}

func familyOf(a netip.AddrPort) int32 {
	if a.Addr().Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// A binding is what decides whether two sockets can be bound at once.
type binding struct {
	family, kind int
	port         uint16
}

// sharedPorts counts the sockets that have to be bound to each port.
func (r *Restorer) sharedPorts() map[binding]int {
	if r.ports != nil {
		return r.ports
	}
	counts := map[binding]int{}
	r.ports = counts
	var files []*File
	for _, other := range r.containers {
		if other.Site == r.Site {
			files = append(files, other.state.Files...)
		}
	}
	for _, file := range files {
		if udp := file.GetUdp(); udp != nil {
			counts[binding{int(udp.Family), unix.SOCK_DGRAM, parseAddress(udp.Local).Port()}]++
		} else if tcp := file.GetTcp(); tcp != nil && tcp.Phase <= TCPSocket_LISTENING {
			counts[binding{int(tcp.Family), unix.SOCK_STREAM, parseAddress(tcp.Local).Port()}]++
		}
	}
	return counts
}

// bindInet binds a socket to its old address, if it had one. That may take an option that the program has since
// cleared. undo clears those again, once
// all sockets are bound and listen.
func (r *Restorer) bindInet(slot, kind int, raw []byte, options []*Option) (undo func()) {
	a := parseAddress(raw)
	if a.Port() == 0 {
		return func() {}
	}
	var lent []*Option
	lend := func(level, name int32) {
		if !slices.ContainsFunc(options, func(o *Option) bool { return o.Level == level && o.Name == name }) {
			r.setOptions(slot, []*Option{{Level: level, Name: name, Value: ints(1)}})
			lent = append(lent, &Option{Level: level, Name: name, Value: ints(0)})
		}
	}
	if !r.Site.isOwn(a.Addr()) && !a.Addr().IsUnspecified() {
		lend(unix.SOL_IP, unix.IP_FREEBIND)
	}
	if r.sharedPorts()[binding{int(le.Uint16(raw)), kind, a.Port()}] > 1 {
		lend(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	}
	r.call(unix.SYS_BIND, slot, raw, len(raw)).Label("binding to " + a.String())
	return func() { r.setOptions(slot, lent) }
}

// takeBackOptions calls what bindInet has returned so far.
func (r *Restorer) takeBackOptions() {
	for _, undo := range r.lent {
		undo()
	}
	r.lent = nil
}

// inetRequest makes a struct inet_diag_req_v2.
func inetRequest(family int32, protocol byte, states uint32, r route) []byte {
	p := append([]byte{byte(family), protocol, 0, 0}, ints(states)...)
	for _, a := range []netip.AddrPort{r.local, r.remote} {
		p = append(p, byte(a.Port()>>8), byte(a.Port()))
	}
	for _, a := range []netip.AddrPort{r.local, r.remote} {
		p = append(p, append(a.Addr().AsSlice(), make([]byte, 16)...)[:16]...)
	}
	return append(p, ints(0, -1, -1)...)
}
