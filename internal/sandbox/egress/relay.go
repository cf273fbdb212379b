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

	loopback = netip.MustParseAddr("127.0.0.1")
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
		err = n.config.Enter(stopIntercepting)
	default:
		r.policy.Store(&e)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.followLookups(&e)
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
	known   knownNames

	mu    sync.Mutex
	flows map[ends]*flow
	// anyLookup lasts while the policy lets any name be looked up, and is otherwise nil.
	anyLookup  context.Context
	endLookups context.CancelFunc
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
	r.followLookups(e)
	var (
		sockets             []io.Closer
		connections, dnsTCP net.Listener
		dnsUDP              net.PacketConn
	)
	keep := func(socket io.Closer, err error) error {
		if err == nil {
			sockets = append(sockets, socket)
		}
		return err
	}
	err := n.config.Enter(func() error {
		var errs [4]error
		config := net.ListenConfig{KeepAlive: -1, Control: transparent}
		config.SetMultipathTCP(false)
		dns := netip.AddrPortFrom(Resolver, dnsPort).String()
		connections, errs[0] = config.Listen(life, "tcp4", relayAddr.String())
		dnsTCP, errs[1] = config.Listen(life, "tcp4", dns)
		dnsUDP, errs[2] = config.ListenPacket(life, "udp4", dns)
		r.queue, errs[3] = openQueue()
		if err := errors.Join(keep(connections, errs[0]), keep(dnsTCP, errs[1]), keep(dnsUDP, errs[2]), keep(r.queue, errs[3])); err != nil {
			return err
		}
		return intercept()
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
	r.start(func() { r.accept(connections, r.pair) })
	r.start(func() { r.accept(dnsTCP, r.resolveTCP) })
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

func (r *relay) accept(l net.Listener, handle func(net.Conn)) {
	for r.life.Err() == nil {
		if conn, err := l.Accept(); err == nil {
			handle(conn)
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
	uncount, err := r.network.countConnection()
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
		reached := r.carry(ctx, f, e.to, answer)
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

// describe gathers what the policy needs to know of an address.
func (r *relay) describe(to netip.AddrPort) destination {
	return destination{AddrPort: to, names: r.known.of(to.Addr()), onThisMachine: onThisMachine(to.Addr())}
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
func (r *relay) carry(ctx context.Context, f *flow, to netip.AddrPort, answer func(fate)) bool {
	if !r.permits(ctx, to) {
		return false
	}
	outer, err := r.dial(ctx, "tcp", to)
	if err != nil {
		return false
	}
	f.connected.Store(true)
	answer(steer)
	select {
	case inner := <-f.inner:
		r.join(ctx, inner, outer)
	case <-time.After(dialTimeout):
		reset(outer)
	case <-ctx.Done():
		reset(outer)
	}
	return true
}

// pair gives a connection from the jail to the flow that expects it.
func (r *relay) pair(inner net.Conn) {
	address := func(a net.Addr) netip.AddrPort {
		p := a.(*net.TCPAddr).AddrPort()
		return netip.AddrPortFrom(p.Addr().Unmap(), p.Port())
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

// join copies both ways until both have ended. If either breaks, both are reset.
func (r *relay) join(ctx context.Context, inner, outer net.Conn) {
	ctx, broken := context.WithCancel(ctx)
	defer broken()
	r.network.joined.Add(1)
	defer r.network.joined.Add(-1)
	defer r.network.config.Host.onReset(func() {
		r.network.tellFenceReset()
		broken()
	})()
	keep := context.AfterFunc(ctx, func() { reset(inner); reset(outer) })
	var both sync.WaitGroup
	for _, way := range [][2]net.Conn{{inner, outer}, {outer, inner}} {
		both.Go(func() {
			if r.copy(ctx, way[0], way[1]) != nil {
				broken()
			}
		})
	}
	both.Wait()
	awaitDelivery(ctx, outer.(*net.TCPConn))
	if keep() {
		_, _ = inner.Close(), outer.Close() // both have sent their last byte
	}
}

// awaitDelivery returns once the peer has acknowledged all that was sent, or the connection has failed.
// Closing earlier would discard the rest.
func awaitDelivery(ctx context.Context, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	for delay := time.Millisecond; err == nil && ctx.Err() == nil; delay = min(2*delay, fencePoll) {
		closed := true
		err = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
			closed = err != nil || info.State == unix.BPF_TCP_CLOSE
		})
		if closed {
			return
		}
		time.Sleep(delay)
	}
}

func (r *relay) copy(ctx context.Context, from, to net.Conn) error {
	buf := make([]byte, 32<<10)
	for {
		n, err := from.Read(buf)
		if r.network.config.Fenced() {
			r.network.tellFenceReset()
			return errFenced
		}
		if errors.Is(err, io.EOF) {
			return to.(*net.TCPConn).CloseWrite()
		}
		if err == nil {
			_, err = to.Write(buf[:n])
		}
		if err != nil {
			return err
		}
	}
}
