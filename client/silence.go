package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api/apiconnect"
)

// Calls leave a silent connection only while another answers. If all are silent the fault may be ours, or the
// gateways may be overloaded, and repeating every call would add to that.

// Silence is counted in ticks, so that time for which this process stands still does not count.
const (
	tick = 250 * time.Millisecond
	// doubtAfter is a ping's wait and as long again. Other connections are then made, to have somewhere to go.
	doubtAfter = 5
	leaveAfter = 8
)

var errHangs = errors.New("the gateway has been silent for 2 s, while another answers")

// A pulse is how long a connection has been silent.
type pulse struct {
	ticks atomic.Int32
	// left ends when the connection's calls are to go elsewhere. It takes no more.
	left  context.Context
	leave context.CancelFunc
}

func newPulse() *pulse {
	p := new(pulse)
	p.left, p.leave = context.WithCancel(context.Background())
	return p
}

// dial makes the connection whose pulse this is.
func (p *pulse) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return heardConn{conn, p}, nil
}

type heardConn struct {
	net.Conn
	pulse *pulse
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pulse.ticks.Store(0)
	return n, err
}

// roundTrip ends the call if the connection is left. One that could not carry on elsewhere stays until the connection is dropped.
func (c *conn) roundTrip(req *http.Request) (*http.Response, error) {
	if req.ContentLength < 0 || strings.HasSuffix(req.URL.Path, apiconnect.GuestReadArchiveProcedure) {
		return c.RoundTrip(req)
	}
	ctx, cancel := context.WithCancel(req.Context())
	body := &leavingBody{left: c.left, cancel: cancel, stop: context.AfterFunc(c.left, cancel)}
	res, err := c.RoundTrip(req.WithContext(ctx))
	if err != nil {
		body.release()
		return nil, body.explain(err)
	}
	body.ReadCloser, res.Body = res.Body, body
	return res, nil
}

type leavingBody struct {
	io.ReadCloser
	left   context.Context
	cancel context.CancelFunc
	stop   func() bool
}

func (b *leavingBody) explain(err error) error {
	if errors.Is(err, context.Canceled) && b.left.Err() != nil {
		return errHangs
	}
	return err
}

func (b *leavingBody) release() {
	b.stop()
	b.cancel()
}

func (b *leavingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	return n, b.explain(err)
}

func (b *leavingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// watch counts c's silence for as long as it lasts.
func (p *pool) watch(g *gateway, c *conn) {
	for c.Err() == nil {
		time.Sleep(tick)
		switch silence := c.ticks.Add(1); {
		case c.left.Err() != nil:
			if c.InFlight() == 0 {
				_ = c.Close()
			}
		case silence >= leaveAfter && slices.ContainsFunc(p.gateways, (*gateway).heard):
			c.leave()
		case silence >= doubtAfter:
			for _, other := range p.gateways {
				other.up()
			}
			g.doubt()
		}
	}
}

// heard reports whether g has just answered on a connection that takes calls.
func (g *gateway) heard() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.heardLocked()
}

func (g *gateway) heardLocked() bool {
	return slices.ContainsFunc(g.conns, func(c *conn) bool { return c.usable() && c.ticks.Load() < doubtAfter })
}

// doubt dials once more, since a load balancer may have other gateways behind the same address.
func (g *gateway) doubt() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed && !g.heardLocked() {
		g.dialLocked()
	}
}
