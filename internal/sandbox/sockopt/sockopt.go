// Package sockopt lists the socket options that a sandbox may set. The seccomp policy and the capture both work from
// this list, so that nothing can be set that a snapshot would lose.
package sockopt

import "golang.org/x/sys/unix"

// A Level is the options of one protocol.
type Level struct {
	Level int
	// Kept are those whose value can be read and set again.
	Kept []int
	// Others are saved in ways of their own, are aliases, or fail by themselves for want of a capability.
	Others []int
	// Hints change only timing, and the kernel overwrites them as it goes. They are not kept.
	Hints []int
}

const passRights, localPortRange = 83, 51 // SO_PASSRIGHTS, IP_LOCAL_PORT_RANGE

// Levels is all that may be set. SO_ZEROCOPY must stay out: a send queue would keep whole huge pages of a base alive.
var Levels = []Level{{
	Level: unix.SOL_SOCKET,
	Kept: []int{unix.SO_REUSEADDR, unix.SO_REUSEPORT, unix.SO_KEEPALIVE, unix.SO_BROADCAST, unix.SO_LINGER,
		unix.SO_OOBINLINE, unix.SO_DONTROUTE, unix.SO_NO_CHECK, unix.SO_RCVLOWAT, unix.SO_RCVTIMEO, unix.SO_SNDTIMEO,
		unix.SO_PASSCRED, unix.SO_PASSSEC, unix.SO_PASSPIDFD, passRights, unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS,
		unix.SO_TIMESTAMP_NEW, unix.SO_TIMESTAMPNS_NEW, unix.SO_PRIORITY, unix.SO_PEEK_OFF, unix.SO_RXQ_OVFL,
		unix.SO_BUSY_POLL, unix.SO_MAX_PACING_RATE, unix.SO_BINDTODEVICE, unix.SO_LOCK_FILTER},
	Others: []int{unix.SO_SNDBUF, unix.SO_RCVBUF, unix.SO_ATTACH_FILTER, unix.SO_DETACH_FILTER,
		unix.SO_RCVTIMEO_NEW, unix.SO_SNDTIMEO_NEW, unix.SO_BSDCOMPAT, unix.SO_DEBUG, unix.SO_SNDBUFFORCE, unix.SO_RCVBUFFORCE},
	Hints: []int{unix.SO_INCOMING_CPU},
}, {
	Level: unix.SOL_IP,
	Kept: []int{unix.IP_TOS, unix.IP_TTL, unix.IP_MINTTL, unix.IP_PKTINFO, unix.IP_RECVERR, unix.IP_RECVTOS, unix.IP_RECVTTL,
		unix.IP_RECVOPTS, unix.IP_RETOPTS, unix.IP_RECVORIGDSTADDR, unix.IP_RECVFRAGSIZE, unix.IP_MTU_DISCOVER, unix.IP_FREEBIND,
		unix.IP_MULTICAST_TTL, unix.IP_MULTICAST_LOOP, unix.IP_MULTICAST_IF, unix.IP_MULTICAST_ALL, unix.IP_BIND_ADDRESS_NO_PORT, localPortRange},
	Others: []int{unix.IP_DROP_MEMBERSHIP},
}, {
	Level: unix.SOL_IPV6,
	Kept: []int{unix.IPV6_V6ONLY, unix.IPV6_TCLASS, unix.IPV6_RECVPKTINFO, unix.IPV6_RECVERR, unix.IPV6_RECVTCLASS,
		unix.IPV6_RECVHOPLIMIT, unix.IPV6_RECVORIGDSTADDR, unix.IPV6_RECVPATHMTU, unix.IPV6_MTU_DISCOVER, unix.IPV6_DONTFRAG,
		unix.IPV6_UNICAST_HOPS, unix.IPV6_MINHOPCOUNT, unix.IPV6_ADDR_PREFERENCES, unix.IPV6_2292PKTINFO, unix.IPV6_FREEBIND,
		unix.IPV6_MULTICAST_LOOP, unix.IPV6_MULTICAST_HOPS, unix.IPV6_MULTICAST_IF, unix.IPV6_MULTICAST_ALL},
	Others: []int{unix.IPV6_DROP_MEMBERSHIP},
}, {
	Level: unix.SOL_TCP,
	Kept: []int{unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT, unix.TCP_SYNCNT,
		unix.TCP_DEFER_ACCEPT, unix.TCP_USER_TIMEOUT, unix.TCP_NOTSENT_LOWAT, unix.TCP_FASTOPEN, unix.TCP_INQ, unix.TCP_LINGER2,
		unix.TCP_THIN_LINEAR_TIMEOUTS, unix.TCP_CONGESTION},
	Others: []int{unix.TCP_REPAIR},
	Hints:  []int{unix.TCP_QUICKACK, unix.TCP_MAXSEG, unix.TCP_WINDOW_CLAMP},
}, {
	Level: unix.SOL_UDP,
	Kept:  []int{unix.UDP_CORK, unix.UDP_SEGMENT, unix.UDP_GRO},
}, {
	Level: unix.SOL_NETLINK,
	Kept: []int{unix.NETLINK_PKTINFO, unix.NETLINK_NO_ENOBUFS, unix.NETLINK_BROADCAST_ERROR, unix.NETLINK_CAP_ACK,
		unix.NETLINK_EXT_ACK, unix.NETLINK_GET_STRICT_CHK},
	Others: []int{unix.NETLINK_ADD_MEMBERSHIP, unix.NETLINK_DROP_MEMBERSHIP},
}}
