package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/wire"
)

const (
	callsPerConn = 128
	dialTimeout  = 3 * time.Second
	redialAfter  = time.Second
	// A dead machine sends no reset, so a connection that stays silent through a ping is dropped.
	pingAfter   = 2 * tick
	pingTimeout = 7*time.Second - pingAfter
)

var errClosed = errors.New("the client is closed")

// pool spreads requests over HTTP/2 connections to the gateways that answer.
// http.Transport will not do: under a burst it dials once for each waiting
// request, and it keeps sending to a gateway that accepts and then says nothing.
type pool struct {
	key      string
	tls      *tls.Config
	gateways []*gateway
	turn     atomic.Uint64
	wallet   wallet
}

func newPool(urls, key string, config *tls.Config) (*pool, error) {
	p := &pool{key: key, tls: config}
	for raw := range strings.SplitSeq(urls, ",") {
		u, err := url.Parse(strings.TrimRight(strings.TrimSpace(raw), "/"))
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("gateway %q is not a URL like http://host:port", raw)
		}
		p.gateways = append(p.gateways, &gateway{pool: p, url: u})
	}
	return p, nil
}

// RoundTrip implements http.RoundTripper.
func (p *pool) RoundTrip(req *http.Request) (*http.Response, error) {
	g := p.pick()
	req = req.Clone(req.Context())
	req.URL.Scheme, req.URL.Host, req.URL.Path, req.Host = g.url.Scheme, g.url.Host, g.url.Path+req.URL.Path, ""
	req.Header.Set(api.KeyHeader, p.key)
	return g.sendDated(req)
}

func (g *gateway) send(req *http.Request) (*http.Response, error) {
	conn, err := g.connect(req)
	if err != nil {
		return nil, err
	}
	return g.sendOn(conn, req)
}

// connect returns a connection for req. If it fails it closes the body, as a RoundTripper must.
func (g *gateway) connect(req *http.Request) (*conn, error) {
	conn, err := g.reserve(req.Context())
	if err == nil {
		return conn, nil
	}
	closeBody(req)
	if g.pool.allMisconfigured() {
		return nil, api.Errorf(api.Unauthenticated, "gateway %s: %v; check the URL, and FORKYARD_CA for a private authority", g.url, cmp.Or(wire.Misconfigured(err), err))
	}
	return nil, fmt.Errorf("gateway %s: %w", g.url, err)
}

func closeBody(req *http.Request) {
	if req.Body != nil {
		_ = req.Body.Close()
	}
}

func (g *gateway) sendOn(conn *conn, req *http.Request) (*http.Response, error) {
	res, err := conn.roundTrip(req)
	if err == nil {
		g.heed(res)
		g.pool.wallet.offer(res.Header.Get(api.TicketHeader))
	}
	return res, err
}

// allMisconfigured reports whether the last dial of every gateway failed for a reason that no retry can cure.
func (p *pool) allMisconfigured() bool {
	return !slices.ContainsFunc(p.gateways, func(g *gateway) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return wire.Misconfigured(g.dialErr) == nil
	})
}

// pick takes turns among the gateways that are up and want calls. Failing those it takes any that answers, and then any at all.
func (p *pool) pick() *gateway {
	first, n := p.turn.Add(1), uint64(len(p.gateways))
	for _, willDo := range []func(*gateway) bool{(*gateway).up, (*gateway).heard} {
		for i := range n {
			if g := p.gateways[(first+i)%n]; willDo(g) {
				return g
			}
		}
	}
	return p.gateways[first%n]
}

func (p *pool) close() {
	for _, g := range p.gateways {
		g.mu.Lock()
		conns := g.conns
		g.closed, g.conns = true, nil
		g.mu.Unlock()
		for _, conn := range conns {
			_ = conn.Close()
		}
	}
}

// conn is one connection to a gateway.
type conn struct {
	*http.ClientConn
	*pulse
}

func (c *conn) usable() bool { return c.Err() == nil && c.left.Err() == nil }

// gateway holds the connections to one gateway, and makes one at a time.
type gateway struct {
	pool *pool
	url  *url.URL

	mu       sync.Mutex
	conns    []*conn
	current  int           // the connection that last had room
	dialing  chan struct{} // closed when the dial under way ends
	dialedAt time.Time
	dialErr  error
	closed   bool
	resting  time.Time // until when it has asked to be passed over
}

// heed notes for how long a gateway that has lost etcd wants no calls.
func (g *gateway) heed(res *http.Response) {
	if seconds, err := strconv.ParseUint(res.Header.Get("Retry-After"), 10, 16); err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.resting = time.Now().Add(time.Duration(seconds) * time.Second)
	}
}

// up reports whether g wants calls and has just been heard from. If it has no connection, it tries for one in the background.
func (g *gateway) up() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	connected := slices.ContainsFunc(g.conns, (*conn).usable)
	if !connected && !g.closed && time.Since(g.dialedAt) > redialAfter {
		g.dialLocked()
	}
	return g.heardLocked() && !time.Now().Before(g.resting)
}

// reserve returns a connection with room set aside for one request.
func (g *gateway) reserve(ctx context.Context) (*conn, error) {
	for waited := false; ; waited = true {
		g.mu.Lock()
		conn, err := g.reserveLocked(), g.dialErr
		if g.closed {
			waited, err = true, errClosed
		}
		if conn != nil {
			g.mu.Unlock()
			return conn, nil
		}
		if waited && err != nil {
			g.mu.Unlock()
			return nil, err
		}
		dialed := g.dialLocked()
		g.mu.Unlock()
		select {
		case <-dialed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (g *gateway) reserveLocked() *conn {
	for range g.conns {
		g.current %= len(g.conns)
		if conn := g.conns[g.current]; conn.left.Err() == nil && conn.InFlight() < callsPerConn && conn.Reserve() == nil {
			return conn
		}
		g.current++
	}
	return nil
}

func (g *gateway) dialLocked() <-chan struct{} {
	if g.dialing != nil {
		return g.dialing
	}
	g.dialing = make(chan struct{})
	go func() {
		made, err := g.dial()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.conns = slices.DeleteFunc(g.conns, func(c *conn) bool { return c.Err() != nil })
		if err == nil && g.closed {
			_ = made.Close()
		} else if err == nil {
			g.current, g.conns = len(g.conns), append(g.conns, made)
			go g.pool.watch(g, made)
		}
		close(g.dialing)
		g.dialing, g.dialedAt, g.dialErr = nil, time.Now(), err
	}()
	return g.dialing
}

// dial connects, and waits for any answer: the kernel accepts even for a stopped process.
func (g *gateway) dial() (*conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	port := g.url.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[g.url.Scheme]
	}
	pulse := newPulse()
	transport := &http.Transport{
		TLSClientConfig:    g.pool.tls.Clone(),
		DialContext:        pulse.dial,
		DisableCompression: true,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: pingAfter + pingTimeout},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	c, err := transport.NewClientConn(ctx, g.url.Scheme, net.JoinHostPort(g.url.Hostname(), port))
	if err != nil {
		return nil, err
	}
	res, err := c.RoundTrip(readiness(*g.url).WithContext(ctx))
	if err != nil {
		_ = c.Close()
		// Not wrapped: the deadline that passed is the dial's, not the caller's.
		return nil, errors.New("no answer: " + err.Error())
	}
	g.pool.wallet.offer(res.Header.Get(api.TicketHeader))
	return &conn{c, pulse}, res.Body.Close()
}
