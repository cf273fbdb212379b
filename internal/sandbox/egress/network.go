// Package egress connects a jail's network namespace with the outside, in both directions.
//
// A jail has loopback and an eth0 that leads nowhere (device.go), so no packet ever leaves it. With
// egress, the daemon makes each TCP connection on its behalf:
//
//  1. The program's SYN is held in a queue (intercept.go).
//  2. The relay checks the address and connects to it from the host.
//  3. If that fails the SYN is refused. Otherwise it is steered to the relay's
//     listener, which answers under the remote address.
//  4. The relay copies bytes.
//
// So connect succeeds only if it would have without a relay. DNS is served at
// Resolver. Other UDP, ICMP and IPv6 do not get out.
//
// Lock order: relay.mu is the only lock, and nothing blocks while it is held.
package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Each connection costs the daemon up to two descriptors.
const (
	maxJailConnections = 256
	maxHostConnections = 2048
	// The last quarter of the host's is kept for jails that have few.
	fewConnections = 8
	dialTimeout    = 10 * time.Second
)

// ErrTooManyConnections means that a jail, or all together, may have no more with the outside.
var ErrTooManyConnections = errors.New("too many connections with the outside")

// A Limit counts the connections of all the jails of a host. The zero value is ready for use.
type Limit struct{ used atomic.Int32 }

// Config says where a Network is.
type Config struct {
	// Enter runs a function on a thread that is in the jail's network namespace.
	Enter func(func() error) error
	// Fenced reports whether the host has lost the right to run its sandboxes.
	Fenced func() bool
	Limit  *Limit
}

// A Network is one jail's connections with the outside. It begins with egress closed.
type Network struct {
	config      Config
	life        context.Context
	relay       *relay // nil without egress
	connections atomic.Int32
}

// NewNetwork returns a Network whose connections are all reset when life ends.
func NewNetwork(life context.Context, config Config) *Network {
	return &Network{config: config, life: life}
}

// Connections counts the jail's connections with the outside, DNS queries included.
func (n *Network) Connections() int { return int(n.connections.Load()) }

// countConnection returns what uncounts it, which may be called again.
func (n *Network) countConnection() (func(), error) {
	own, all := n.connections.Add(1), n.config.Limit.used.Add(1)
	uncount := sync.OnceFunc(func() {
		n.connections.Add(-1)
		n.config.Limit.used.Add(-1)
	})
	if own > maxJailConnections || all > maxHostConnections || own > fewConnections && all > maxHostConnections*3/4 {
		uncount()
		return nil, ErrTooManyConnections
	}
	return uncount, nil
}

// Dial connects to a TCP port on the jail's loopback, by IPv4 or else IPv6.
// The connection has CloseWrite, and is closed when the jail is killed.
func (n *Network) Dial(ctx context.Context, port uint16) (net.Conn, error) {
	uncount, err := n.countConnection()
	if err != nil {
		return nil, err
	}
	var conn net.Conn
	err = n.config.Enter(func() (err error) {
		dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
		conn, err = dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(loopback, port).String())
		if errors.Is(err, unix.ECONNREFUSED) {
			if v6, failed := dialer.DialContext(ctx, "tcp6", netip.AddrPortFrom(netip.IPv6Loopback(), port).String()); failed == nil {
				conn, err = v6, nil
			}
		}
		return err
	})
	if err != nil {
		uncount()
		return nil, err
	}
	stop := context.AfterFunc(n.life, func() { reset(conn); uncount() })
	return &dialed{conn.(*net.TCPConn), func() { stop(); uncount() }}, nil
}

type dialed struct {
	*net.TCPConn
	forget func()
}

func (d *dialed) Close() error {
	d.forget()
	return d.TCPConn.Close()
}

// reset closes a TCP connection so that its peer cannot take that for the end of the data.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // these fail only if it is closed already
	_ = conn.Close()
}
