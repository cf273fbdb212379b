package egress

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	mnetlink "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Everything here runs in a jail's network namespace, and goes away with it.

const (
	loopbackIndex = 1
	refusedMark   = 1
)

var (
	be         = binary.BigEndian
	relayTable = &nftables.Table{Name: "relay", Family: nftables.TableFamilyIPv4}
)

// relayRoutes turn packets for the outside back into the jail's own stack. Each covers half of all
// addresses, so together they overrule the default route, which programs still see.
func relayRoutes(own netip.Addr) (routes []*netlink.Route) {
	for _, first := range []net.IP{{0, 0, 0, 0}, {128, 0, 0, 0}} {
		routes = append(routes, &netlink.Route{
			LinkIndex: loopbackIndex, Src: own.AsSlice(), Scope: netlink.SCOPE_LINK,
			Dst: &net.IPNet{IP: first, Mask: net.CIDRMask(1, 32)},
		})
	}
	return routes
}

// intercept installs those routes and these rules, for packets to addresses that are not the jail's own:
//
//	hold:   TCP SYN                -> queue
//	steer:  TCP marked as refused  -> reset
//	        other TCP              -> the relay's listener
//	        ICMP                   -> drop, or the jail itself would answer a ping of any address
func intercept(own netip.Addr) error {
	err := addRules(own, &expr.Queue{})
	if errors.Is(err, unix.ENOENT) { // some kernels have only iptables' way to queue
		err = addRules(own, &expr.Target{Name: "NFQUEUE", Info: &xt.Unknown{0, 0}})
	}
	if err != nil {
		return fmt.Errorf("add nftables rules: %w", err)
	}
	for _, route := range relayRoutes(own) {
		if err := netlink.RouteReplace(route); err != nil {
			return fmt.Errorf("add route: %w", err)
		}
	}
	return nil
}

func addRules(own netip.Addr, queue expr.Any) error {
	outbound := []expr.Any{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 1, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{127}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: own.AsSlice()},
	}
	forProtocol := func(protocol byte, rule ...expr.Any) []expr.Any {
		return append([]expr.Any{
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{protocol}},
		}, rule...)
	}
	conn := &nftables.Conn{}
	conn.AddTable(relayTable)
	conn.FlushTable(relayTable)
	chain := func(name string, priority nftables.ChainPriority, rules ...[]expr.Any) {
		c := conn.AddChain(&nftables.Chain{
			Name: name, Table: relayTable, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: &priority,
		})
		for _, rule := range rules {
			conn.AddRule(&nftables.Rule{Table: relayTable, Chain: c, Exprs: slices.Concat(outbound, rule)})
		}
	}
	const syn, ack = 0x02, 0x10
	chain("hold", -2, forProtocol(unix.IPPROTO_TCP,
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 13, Len: 1, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{syn | ack}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{syn}},
		queue,
	))
	chain("steer", -1, forProtocol(unix.IPPROTO_TCP,
		&expr.Meta{Key: expr.MetaKeyMARK, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, refusedMark)},
		&expr.Reject{Type: unix.NFT_REJECT_TCP_RST},
	), forProtocol(unix.IPPROTO_TCP,
		&expr.Immediate{Register: 1, Data: relayAddr.Addr().AsSlice()},
		&expr.Immediate{Register: 2, Data: be.AppendUint16(nil, relayAddr.Port())},
		&expr.TProxy{Family: unix.NFPROTO_IPV4, TableFamily: unix.NFPROTO_IPV4, RegAddr: 1, RegPort: 2},
	), forProtocol(unix.IPPROTO_ICMP,
		&expr.Verdict{Kind: expr.VerdictDrop},
	))
	steerPort(conn, relayTable, dnsPort, relayAddr)
	return conn.Flush()
}

// steerPort gives the connections for one of the jail's own addresses to a transparent listener on another port.
// Listening on that port itself would keep programs from listening on all addresses.
func steerPort(conn *nftables.Conn, table *nftables.Table, port uint16, listener netip.AddrPort) {
	chain := conn.AddChain(&nftables.Chain{
		Name: "port", Table: table, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFilter,
	})
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: listener.Addr().AsSlice()},
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: be.AppendUint16(nil, port)},
		&expr.Immediate{Register: 1, Data: listener.Addr().AsSlice()},
		&expr.Immediate{Register: 2, Data: be.AppendUint16(nil, listener.Port())},
		&expr.TProxy{Family: unix.NFPROTO_IPV4, TableFamily: unix.NFPROTO_IPV4, RegAddr: 1, RegPort: 2},
	}})
}

func stopIntercepting(own netip.Addr) (err error) {
	for _, route := range relayRoutes(own) {
		err = errors.Join(err, netlink.RouteDel(route))
	}
	conn := &nftables.Conn{}
	conn.FlushTable(relayTable)
	return errors.Join(err, conn.Flush())
}

// A fate is what becomes of a held SYN.
type fate int

const (
	drop fate = iota
	refuse
	steer
)

// From linux/netfilter/nfnetlink_queue.h.
const (
	queueVerdict = 1
	queueConfig  = 2

	configCommand = 1
	configParams  = 2
	commandBind   = 1
	copyPacket    = 2

	attrPacketHeader  = 1
	attrVerdictHeader = 2
	attrMark          = 3
	attrPayload       = 10
)

// A synQueue is the daemon's end of netfilter's queue 0.
type synQueue struct{ *mnetlink.Conn }

func queueMessage(kind int, flags mnetlink.HeaderFlags, attributes ...mnetlink.Attribute) mnetlink.Message {
	data, _ := mnetlink.MarshalAttributes(attributes) // they are short enough
	return mnetlink.Message{
		Header: mnetlink.Header{Type: mnetlink.HeaderType(unix.NFNL_SUBSYS_QUEUE<<8 | kind), Flags: mnetlink.Request | flags},
		Data:   append(make([]byte, 4), data...), // any family, version 0, queue 0
	}
}

func openQueue() (*synQueue, error) {
	conn, err := mnetlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	const headersAtMost = 64
	_, err = conn.Execute(queueMessage(queueConfig, mnetlink.Acknowledge,
		mnetlink.Attribute{Type: configCommand, Data: []byte{commandBind, 0, 0, 0}},
		mnetlink.Attribute{Type: configParams, Data: append(be.AppendUint32(nil, headersAtMost), copyPacket)}))
	// A SYN that overflows the socket is dropped, and sent again.
	if err := errors.Join(err, conn.SetOption(mnetlink.NoENOBUFS, true)); err != nil {
		return nil, errors.Join(fmt.Errorf("bind netfilter queue: %w", err), conn.Close())
	}
	return &synQueue{conn}, nil
}

// serve passes each SYN to decide, until the queue is closed. decide must answer each once.
func (q *synQueue) serve(decide func(ends, func(fate))) {
	for {
		messages, err := q.Receive()
		if errors.Is(err, unix.ENOENT) { // a verdict on a packet that has been flushed
			continue
		} else if err != nil {
			return
		}
		for _, m := range messages {
			attributes, _ := mnetlink.UnmarshalAttributes(m.Data[min(4, len(m.Data)):]) // the kernel's are well formed
			var id, packet []byte
			for _, a := range attributes {
				switch a.Type {
				case attrPacketHeader:
					id = a.Data[:4]
				case attrPayload:
					packet = a.Data
				}
			}
			answer := func(f fate) { q.answer(id, f) }
			if e, ok := parseEnds(packet); ok {
				decide(e, answer)
			} else if id != nil {
				answer(drop)
			}
		}
	}
}

func (q *synQueue) answer(id []byte, f fate) {
	var accept, mark uint32
	if f != drop {
		accept = 1
	}
	if f == refuse {
		mark = refusedMark
	}
	// This fails only once the queue is closed, which drops all that it holds.
	_, _ = q.Send(queueMessage(queueVerdict, 0,
		mnetlink.Attribute{Type: attrVerdictHeader, Data: append(be.AppendUint32(nil, accept), id...)},
		mnetlink.Attribute{Type: attrMark, Data: be.AppendUint32(nil, mark)}))
}

func parseEnds(packet []byte) (e ends, ok bool) {
	if len(packet) < 20 {
		return e, false
	}
	tcp := int(packet[0]&0xf) * 4
	if len(packet) < tcp+4 {
		return e, false
	}
	return ends{
		netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[12:])), be.Uint16(packet[tcp:])),
		netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[16:])), be.Uint16(packet[tcp+2:])),
	}, true
}
