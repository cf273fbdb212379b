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
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
)

var (
	// Resolver is where a jail with egress finds DNS.
	Resolver = netip.MustParseAddr("127.0.0.11")

	loopback     = netip.MustParseAddr("127.0.0.1")
	resolverAddr = netip.AddrPortFrom(Resolver, dnsPort)
	// relayAddr is on a port that no program is likely to want.
	relayAddr = netip.AddrPortFrom(Resolver, 1)
)

const (
	connectTimeout = 30 * time.Second
	fencePoll      = 100 * time.Millisecond
)

// SetPolicy replaces what the jail may reach, and resets the connections that
// it may no longer have. Calls must not overlap.
func (n *Network) SetPolicy(e Policy) (err error) {
	switch r := n.relay; {
	case r == nil && e.isClosed():
	case r == nil:
		n.relay, err = startRelay(n, &e)
	case e.isClosed():
		n.relay = nil
		r.close()
		err = n.config.Enter(func() error { return stopIntercepting(n.address) })
	default:
		r.policy.Store(&e)
		r.mu.Lock()
		defer r.mu.Unlock()
		for ends, f := range r.flows {
			if !e.permits(r.describe(ends.to)) {
				f.cut()
			}
		}
	}
	return err
}

type relay struct {
	network *Network
	policy  atomic.Pointer[Policy]
	life    context.Context
	close   func()
	queue   *synQueue

	// refreshing is held during refreshNames, and guards the next two.
	refreshing   sync.Mutex
	refreshed    time.Time
	refreshedFor *Policy

	mu    sync.Mutex
	flows map[ends]*flow
}

type ends struct{ from, to netip.AddrPort }

// A flow is one connection, from its first SYN.
type flow struct {
	cut       context.CancelFunc
	connected atomic.Bool
	inner     chan net.Conn // receives the jail's side
}

func startRelay(n *Network, e *Policy) (*relay, error) {
	life, cancel := context.WithCancel(n.life)
	r := &relay{network: n, life: life, flows: map[ends]*flow{}}
	r.policy.Store(e)
	var (
		sockets     []io.Closer
		connections net.Listener
		dnsUDP      net.PacketConn
	)
	keep := func(socket io.Closer, err error) error {
		if err == nil {
			sockets = append(sockets, socket)
		}
		return err
	}
	err := n.config.Enter(func() error {
		var errs [3]error
		config := net.ListenConfig{KeepAlive: -1, Control: transparent}
		config.SetMultipathTCP(false)
		connections, errs[0] = config.Listen(life, "tcp4", relayAddr.String())
		dnsUDP, errs[1] = config.ListenPacket(life, "udp4", resolverAddr.String())
		r.queue, errs[2] = openQueue()
		if err := errors.Join(keep(connections, errs[0]), keep(dnsUDP, errs[1]), keep(r.queue, errs[2])); err != nil {
			return err
		}
		return intercept(n.address)
	})
	r.close = sync.OnceFunc(func() {
		cancel()
		for _, socket := range sockets {
			_ = socket.Close() // nothing is buffered in these
		}
	})
	if err != nil {
		r.close()
		return nil, fmt.Errorf("open egress: %w", err)
	}
	context.AfterFunc(life, r.close)
	r.start(func() { r.queue.serve(r.decide) })
	r.start(func() { r.accept(connections) })
	r.start(func() { r.resolveUDP(dnsUDP) })
	return r, nil
}

// start runs f in a goroutine. The relay parses what a sandbox sends, and a panic over that closes only this one's egress.
func (r *relay) start(f func()) {
	go func() {
		defer panics.Recover(func(error) { r.close() })
		f()
	}()
}

// transparent lets a socket answer under any address.
func transparent(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TRANSPARENT, 1), unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	})
	return errors.Join(closed, err)
}

func (r *relay) accept(l net.Listener) {
	for r.life.Err() == nil {
		if conn, err := l.Accept(); err == nil {
			r.pair(conn)
		} else if r.life.Err() == nil {
			time.Sleep(fencePoll) // short of descriptors
		}
	}
}

// decide answers a held SYN, now or later.
func (r *relay) decide(e ends, answer func(fate)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.flows[e]; f != nil { // a SYN sent again
		if f.connected.Load() {
			answer(steer)
		} else {
			answer(drop)
		}
		return
	}
	uncount, err := r.countOutgoing()
	if err != nil {
		answer(refuse)
		return
	}
	ctx, cut := context.WithCancel(r.life)
	f := &flow{cut: cut, inner: make(chan net.Conn, 1)}
	r.flows[e] = f
	r.start(func() {
		defer uncount()
		defer cut()
		reached := r.carry(ctx, f, e, answer)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.flows, e)
		if !reached {
			answer(refuse)
		}
		if len(f.inner) > 0 {
			reset(<-f.inner)
		}
	})
}

// countOutgoing is countConnection for a program, which cannot be told that a refusal is its host's fault.
func (r *relay) countOutgoing() (func(), error) {
	uncount, err := r.network.countConnection()
	if tell := r.policy.Load().OnShortage; tell != nil && errors.Is(err, ErrHostIsShort) {
		tell()
	}
	return uncount, err
}

// describe gathers what the policy needs to know of an address.
func (r *relay) describe(to netip.AddrPort) destination {
	return destination{AddrPort: to, names: r.policy.Load().Known.of(to.Addr()), onThisMachine: onThisMachine(to.Addr())}
}

// onThisMachine counts an address that the host has no route to as its own.
func onThisMachine(addr netip.Addr) bool {
	routes, err := netlink.RouteGet(addr.AsSlice())
	return err != nil || len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST
}

func (r *relay) permits(ctx context.Context, to netip.AddrPort) bool {
	policy := r.policy.Load()
	if policy.permits(r.describe(to)) {
		return true
	}
	if len(policy.Names) == 0 {
		return false
	}
	r.refreshNames(ctx, policy)
	return r.policy.Load().permits(r.describe(to))
}

// carry connects a flow and copies its bytes, or reports that it cannot connect.
func (r *relay) carry(ctx context.Context, f *flow, e ends, answer func(fate)) bool {
	if !r.permits(ctx, e.to) {
		return false
	}
	outer, err := r.dial(ctx, "tcp", e.to)
	if err != nil {
		return false
	}
	f.connected.Store(true)
	answer(steer)
	select {
	case inner := <-f.inner:
		r.join(ctx, e, &side{TCPConn: inner.(*net.TCPConn)}, &side{TCPConn: outer.(*net.TCPConn)})
	case <-time.After(dialTimeout):
		reset(outer)
	case <-ctx.Done():
		reset(outer)
	}
	return true
}

// pair gives a connection from the jail to the resolver, or to the flow that expects it.
func (r *relay) pair(inner net.Conn) {
	address := func(a net.Addr) netip.AddrPort {
		p := a.(*net.TCPAddr).AddrPort()
		return netip.AddrPortFrom(p.Addr().Unmap(), p.Port())
	}
	if address(inner.LocalAddr()) == resolverAddr {
		r.resolveTCP(inner)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.flows[ends{address(inner.RemoteAddr()), address(inner.LocalAddr())}]; f != nil && len(f.inner) == 0 {
		f.inner <- inner
	} else {
		reset(inner)
	}
}

func (r *relay) dial(ctx context.Context, network string, to netip.AddrPort) (net.Conn, error) {
	if err := r.awaitThaw(ctx); err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, to.String())
	if stream, ok := conn.(*net.TCPConn); ok {
		// If the daemon dies, the kernel must not go on sending what is buffered: the sandbox may soon run elsewhere.
		_ = stream.SetLinger(0) // fails only for a closed socket
	}
	return conn, err
}

var errFenced = errors.New("the host is fenced")

// awaitThaw holds new connections back while the host is fenced: the sandbox may by now run elsewhere.
func (r *relay) awaitThaw(ctx context.Context) error {
	for r.network.config.Fenced() && ctx.Err() == nil {
		time.Sleep(fencePoll)
	}
	return ctx.Err()
}
