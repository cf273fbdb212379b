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
// Lock order: relay.refreshing, then relay.mu, then KnownNames.mu or Host.mu.
package egress

import (
	"context"
	"errors"
	"fmt"
	"io"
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

var (
	// ErrTooManyConnections means that a jail has reached its own limit.
	ErrTooManyConnections = errors.New("too many connections with the outside")
	// ErrHostIsShort means that it has not, but its host has.
	ErrHostIsShort = errors.New("the host's sandboxes together have too many connections with the outside")
)

// A Host has the connections of all its jails. The zero value is ready for use.
type Host struct {
	used atomic.Int32

	mu     sync.Mutex
	resets map[*context.CancelFunc]struct{}
}

// ResetConnections resets every connection that a jail has made with the outside, and discards what has not been sent.
// A host calls it when it is fenced: the sandboxes may soon run elsewhere, and nothing of theirs may arrive after that.
func (h *Host) ResetConnections() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for reset := range h.resets {
		(*reset)()
	}
}

// onReset has ResetConnections call reset, until forget is called.
func (h *Host) onReset(reset context.CancelFunc) (forget func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.resets == nil {
		h.resets = map[*context.CancelFunc]struct{}{}
	}
	h.resets[&reset] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.resets, &reset)
	}
}

// Config says where a Network is.
type Config struct {
	// Enter runs a function on a thread that is in the jail's network namespace.
	Enter func(func() error) error
	// Fenced reports whether the host has lost the right to run its sandboxes.
	Fenced func() bool
	Host   *Host
}

// A Network is one jail's connections with the outside. It begins with egress closed.
type Network struct {
	config  Config
	life    context.Context
	address netip.Addr // the jail's own
	relay   *relay     // nil without egress
	*shared
}

// shared is what the Networks of one sandbox have in common.
type shared struct {
	connections atomic.Int32
	dooms       atomic.Int32
	// joined counts the connections that the relay is carrying, and inbound those that Dial has made.
	joined   atomic.Int32
	inbound  atomic.Int32
	onFenced atomic.Pointer[func()]
}

// NewNetwork returns a Network whose connections are all reset when life ends.
func NewNetwork(life context.Context, config Config) *Network {
	return &Network{config: config, life: life, address: Address, shared: new(shared)}
}

// Connections counts the jail's connections with the outside, DNS queries included.
func (n *Network) Connections() int { return int(n.connections.Load()) }

// Outbound counts the established connections that the jail's programs have made, and their unanswered lookups.
func (n *Network) Outbound() int { return int(n.joined.Load()) }

// OnFenceReset has tell called before one of those is reset for a fence. It must not wait.
func (n *Network) OnFenceReset(tell func()) { n.onFenced.Store(&tell) }

// Inbound counts the open connections that Dial has made.
func (n *Network) Inbound() int { return int(n.inbound.Load()) }

func (n *Network) tellFenceReset() {
	if tell := n.onFenced.Load(); tell != nil {
		(*tell)()
	}
}

// countConnection returns what uncounts it, which may be called again.
func (n *Network) countConnection() (func(), error) {
	own, all := n.connections.Add(1), n.config.Host.used.Add(1)
	uncount := sync.OnceFunc(func() {
		n.connections.Add(-1)
		n.config.Host.used.Add(-1)
	})
	if own > maxJailConnections {
		uncount()
		return nil, ErrTooManyConnections
	}
	if all > maxHostConnections || own > fewConnections && all > maxHostConnections*3/4 {
		uncount()
		return nil, ErrHostIsShort
	}
	return uncount, nil
}

// Dial connects to a TCP port on the jail's loopback, by IPv4 or else IPv6.
// The connection is reset when the jail is killed. So it is by a Close with no CloseWrite before it: the program must not take half for the whole.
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
	n.inbound.Add(1)
	closed := sync.OnceFunc(func() {
		n.inbound.Add(-1)
		uncount()
	})
	stop := context.AfterFunc(n.life, func() { reset(conn); closed() })
	dooms := n.dooms.Load()
	return &dialed{TCPConn: conn.(*net.TCPConn), forget: func() { stop(); closed() }, doomed: func() bool { return n.dooms.Load() != dooms }}, nil
}

// Doom says that the jail's programs are about to be killed. The kernel closes their sockets as if they had finished.
func (n *Network) Doom() { n.dooms.Add(1) }

type dialed struct {
	*net.TCPConn
	forget func()
	doomed func() bool
	whole  atomic.Bool
}

func (d *dialed) CloseWrite() error {
	d.whole.Store(true)
	return d.TCPConn.CloseWrite()
}

func (d *dialed) Read(p []byte) (int, error) {
	n, err := d.TCPConn.Read(p)
	if (errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET)) && d.doomed() {
		err = fmt.Errorf("%w, as its sandbox has been stopped", unix.ECONNRESET)
	}
	return n, err
}

func (d *dialed) Close() error {
	if d.forget(); !d.whole.Load() {
		_ = d.SetLinger(0) // which fails only if it is closed already
	}
	return d.TCPConn.Close()
}

// reset closes a TCP connection so that its peer cannot take that for the end of the data.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // these fail only if it is closed already
	_ = conn.Close()
}
