// Package wire is how roles reach each other: HTTP/2, under mutual TLS unless
// the cluster runs without keys.
package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/wire/mux"
)

// MaxMessage bounds every request: 8 MiB of file, as base64 in JSON, and room to spare.
const MaxMessage = 16 << 20

// A peer that is cut off sends no reset, so silence is probed.
const (
	pingAfter   = 2 * time.Second
	pingTimeout = 8 * time.Second
	dialTimeout = 5 * time.Second
	redialAfter = time.Second
	peerIdle    = 30 * time.Second

	callerPingAfter, callerPingTimeout = 15 * time.Second, time.Minute
)

// idleTimeout ends a connection on which no call is under way.
const idleTimeout = 5 * time.Minute

// Serve answers HTTP/1.1 and HTTP/2 on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	server := newServer(config, handler)
	server.ConnContext = withSocket
	return serve(ctx, server, listener)
}

func newServer(config *tls.Config, handler http.Handler) *http.Server {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         config,
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: time.Minute,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 4096,
			// Each stream may leave 1 MiB unread, as when a sandbox does not read its port. Those must not use up the
			// window that all of a gateway's calls share.
			MaxReceiveBufferPerConnection: 1 << 30,
			SendPingTimeout:               callerPingAfter,
			PingTimeout:                   callerPingTimeout,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

func serve(ctx context.Context, server *http.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	server.BaseContext = func(net.Listener) context.Context { return mux.Until(ctx) }

	var err error
	if server.TLSConfig != nil {
		err = server.ServeTLS(listener, "", "")
	} else {
		err = server.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// ForGateways is a host's handler, which also takes gateways' calls over one connection each.
func ForGateways(keys *Keys, handler http.Handler) http.Handler {
	return mux.Server{
		Handler: handler,
		Offered: func(*http.Request) bool { return true },
		Admit:   func(next http.Handler) http.Handler { return keys.Admit(next, Gateway) },
		Silence: callerPingAfter + callerPingTimeout,
	}
}

// HandlerOptions are those of every service. classify gives errors their kind.
func HandlerOptions(classify func(error) *api.Failure) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxMessage),
		connect.WithInterceptors(tracing...),
		connect.WithInterceptors(meter{}, api.Classify(classify)),
		// Compressing costs more than it saves inside a data centre.
		connect.WithCompression("gzip", nil, nil),
	)
}

// Dialer makes clients of other roles. They share its connections.
type Dialer struct {
	HTTP    *http.Client
	inTurns *http.Client
	scheme  string
	keys    *Keys
	routes  sync.Map // address -> *mux.Route
	sockets *sockets
}

// NewDialer returns a Dialer that authenticates with keys.
func NewDialer(keys *Keys) *Dialer { return newDialer(keys, 0) }

// NewPeerDialer is NewDialer for one host's reads from others. It closes idle
// connections, since pinging them all grows with the square of the hosts.
func NewPeerDialer(keys *Keys) *Dialer { return newDialer(keys, peerIdle) }

func newDialer(keys *Keys, idle time.Duration) *Dialer {
	sockets := &sockets{open: map[net.Conn]bool{}}
	transport := &http.Transport{
		DialContext:         sockets.keeping(failingFast((&net.Dialer{Timeout: dialTimeout}).DialContext)),
		TLSClientConfig:     keys.Mutual(),
		TLSHandshakeTimeout: pingTimeout,
		Protocols:           new(http.Protocols),
		DisableCompression:  true,
		IdleConnTimeout:     idle,
		// Else a burst of first calls opens one connection each.
		MaxConnsPerHost: 2,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}
	d := &Dialer{HTTP: &http.Client{Transport: transport}, inTurns: &http.Client{Transport: &inTurns{Transport: transport}}, scheme: "https://", keys: keys, sockets: sockets}
	if keys == nil {
		transport.Protocols.SetUnencryptedHTTP2(true)
		d.scheme = "http://"
	} else {
		transport.Protocols.SetHTTP2(true)
	}
	return d
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// failingFast repeats a dial's timeout, for a moment, to those that queued behind it.
// They would otherwise wait out one each, two at a time.
func failingFast(dial dialFunc) dialFunc {
	var timedOut sync.Map // address -> error
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if err, ok := timedOut.Load(addr); ok {
			return nil, err.(error)
		}
		conn, err := dial(ctx, network, addr)
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && ctx.Err() == nil {
			timedOut.Store(addr, err)
			time.AfterFunc(redialAfter, func() { timedOut.Delete(addr) })
		}
		return conn, err
	}
}

// Ping returns once the role at addr has answered anything.
func (d *Dialer) Ping(ctx context.Context, addr string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, d.URL(addr), nil)
	if err != nil {
		return err
	}
	res, err := d.HTTP.Do(req)
	if err != nil {
		return err
	}
	return res.Body.Close()
}

// URL returns the base URL of the role at addr.
func (d *Dialer) URL(addr string) string { return d.scheme + addr }

// Host returns a client of the host at addr.
func (d *Dialer) Host(addr string) apiconnect.HostClient { return d.HostWith(addr) }

// HostWith is Host, with interceptors that see each call first.
func (d *Dialer) HostWith(addr string, first ...connect.Interceptor) apiconnect.HostClient {
	return apiconnect.NewHostClient(d.HTTP, d.URL(addr), connect.WithInterceptors(first...), connect.WithInterceptors(tracing...))
}

// Guest returns a client of the sandboxes on the host at addr.
func (d *Dialer) Guest(addr string) apiconnect.GuestClient {
	route, _ := d.routes.LoadOrStore(addr, &mux.Route{URL: d.URL(addr), TLS: d.keys.Mutual(), Plain: d.inTurns, Silence: pingAfter + pingTimeout})
	return apiconnect.NewGuestClient(route.(*mux.Route), d.URL(addr), connect.WithInterceptors(tracing...))
}

// Janitor returns a client of the janitor at addr.
func (d *Dialer) Janitor(addr string) apiconnect.JanitorClient {
	return apiconnect.NewJanitorClient(d.HTTP, d.URL(addr), connect.WithInterceptors(tracing...))
}

// IsLoopback reports whether only this machine can reach listener.
func IsLoopback(listener net.Listener) bool {
	addr, ok := listener.Addr().(*net.TCPAddr)
	return ok && addr.IP.IsLoopback()
}
