package fds

import (
	"encoding/binary"
	"net/netip"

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

// bindInet binds a socket to its old address, if it had one. The address of the way out differs from jail to
// jail, so that one need not exist.
func (r *Restorer) bindInet(slot int, raw []byte) {
	a := parseAddress(raw)
	if a.Port() == 0 {
		return
	}
	if !a.Addr().IsLoopback() && !a.Addr().IsUnspecified() {
		r.setOption(slot, unix.SOL_IP, unix.IP_FREEBIND, 1)
	}
	r.call(unix.SYS_BIND, slot, raw, len(raw)).Label("binding to " + a.String())
}
