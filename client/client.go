// Package client is Forkyard's Go SDK.
//
//	yard, err := client.FromEnv()
//	box, err := yard.Create(ctx, "base")
//	result, err := box.Run(ctx, "pytest -q")
//	snap, err := box.Snapshot(ctx)
//	children, err := snap.Fork(ctx, 16)
//
// Every call that changes something carries a key, and is repeated with that
// key, on any of the gateways, for as long as the answer is api.Unavailable and
// the context lasts. Other errors come back at once; api.KindOf tells them apart.
// A fork that is given up is undone as soon as the cluster answers, unless the client is closed first.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

// Client talks to one cluster. It and its handles are safe for concurrent use.
type Client struct {
	// Yard, Guest and Compose are the raw stubs, which add no keys and never retry. See Call.
	Yard    apiconnect.YardClient
	Guest   apiconnect.GuestClient
	Compose apiconnect.ComposeClient

	pool         *pool
	caFile       string
	trust        *tls.Config
	patience     time.Duration
	etcdPatience time.Duration
	onRetry      func(error)
	warn         warner
	interceptors []connect.Interceptor

	feeds       feeds
	silentHosts silentHosts
	surplus     surplus

	acceptsInterrupted bool
	uncheckedKeys      bool
	plainHTTP          bool
	withoutRecovery    bool
	replayIgnores      *regexp.Regexp
	// abandoning counts the forks that are being undone or destroyed in the background, and the commands that are being left.
	abandoning atomic.Int32
}

// Option configures a Client.
type Option func(*Client)

// WithCA trusts the certificates in a PEM file, in place of the system's.
func WithCA(file string) Option { return func(c *Client) { c.caFile = file } }

// PlainHTTP lets the key go to an http:// URL beyond this machine. It is off, as anybody on the way could read the key.
// Turn it on where the network itself is encrypted. See journal/no-keys-in-the-clear.md.
func PlainHTTP() Option { return func(c *Client) { c.plainHTTP = true } }

// WithPatience ends a call that has been unavailable for d, even if its context goes on.
func WithPatience(d time.Duration) Option { return func(c *Client) { c.patience = d } }

// WithEtcdPatience lets a call wait up to d for an outage of etcd, before WithPatience begins to count.
func WithEtcdPatience(d time.Duration) Option { return func(c *Client) { c.etcdPatience = d } }

// WithRetryHook calls f with each error that is about to be retried.
func WithRetryHook(f func(error)) Option { return func(c *Client) { c.onRetry = f } }

// AcceptInterrupted is for callers that score nothing. A command that was interrupted
// then ends as any other, and only its Exit.Stalled says so.
// It is off, as a trainer would then score our faults as the program's. It saves the caller running such commands again, which was not
// measured. Turn it on for interactive use and for tools. See journal/lost-time.md.
func AcceptInterrupted() Option { return func(c *Client) { c.acceptsInterrupted = true } }

// UncheckedKeys has Exec give the first result of a key, whatever command a later call with that key asks for.
// It is off, as a key that is used twice by mistake would give a wrong result. Turn it on if all your keys are random. Hosts then
// keep results for four minutes and not ten, and note less of each command, which was not measured. See journal/trainer-sdk.md.
func UncheckedKeys() Option { return func(c *Client) { c.uncheckedKeys = true } }

// WithInterceptor passes every try of every call through i, say to trace or record it.
func WithInterceptor(i connect.Interceptor) Option {
	return func(c *Client) { c.interceptors = append(c.interceptors, i) }
}

// New returns a client of the gateways in urls, which are separated by commas.
// It makes no call.
func New(urls, key string, options ...Option) (*Client, error) {
	c := &Client{onRetry: func(error) {}, warn: logWarning, feeds: feeds{all: map[feedKey]*feed{}}}
	for _, option := range options {
		option(c)
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.caFile != "" {
		pem, err := os.ReadFile(c.caFile)
		if err != nil {
			return nil, fmt.Errorf("read CA: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", c.caFile)
		}
	}
	c.trust = config.Clone()
	var err error
	if c.pool, err = newPool(urls, key, config); err != nil {
		return nil, err
	}
	for _, g := range c.pool.gateways {
		if key != "" && !c.plainHTTP && g.url.Scheme == "http" && !isThisMachine(g.url.Hostname()) {
			return nil, api.Errorf(api.Invalid, "the API key would reach %s in the clear: use https, or set FORKYARD_PLAIN_HTTP=1", g.url)
		}
	}
	// The pool replaces this host with a gateway's. Compression costs more than it saves in a data centre.
	const base = "http://gateway"
	web, plain := &http.Client{Transport: c.pool}, connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(codec{}))
	c.interceptors = append(c.interceptors, c.warn)
	c.Yard = apiconnect.NewYardClient(web, base, plain, connect.WithInterceptors(c.interceptors...))
	c.Guest = apiconnect.NewGuestClient(web, base, plain, connect.WithInterceptors(c.interceptors...))
	c.Compose = apiconnect.NewComposeClient(web, base, plain, connect.WithInterceptors(c.interceptors...))
	return c, nil
}

func isThisMachine(host string) bool {
	if addr, err := netip.ParseAddr(host); err == nil {
		return addr.IsLoopback() || addr.IsUnspecified()
	}
	return strings.HasSuffix("."+strings.ToLower(host), ".localhost")
}

// FromEnv returns a client of the cluster named by FORKYARD_URL, FORKYARD_API_KEY and, for a private authority, FORKYARD_CA.
// FORKYARD_PLAIN_HTTP=1 stands for PlainHTTP.
func FromEnv(options ...Option) (*Client, error) {
	urls := os.Getenv("FORKYARD_URL")
	if urls == "" {
		return nil, errors.New("FORKYARD_URL is not set: start a cluster with `forkyard up`, and source the env file that it writes")
	}
	if os.Getenv("FORKYARD_PLAIN_HTTP") == "1" {
		options = append([]Option{PlainHTTP()}, options...)
	}
	return New(urls, os.Getenv("FORKYARD_API_KEY"), append([]Option{WithCA(os.Getenv("FORKYARD_CA"))}, options...)...)
}

// closePatience is how long Close waits for forks that were given up to be undone, and for commands to be left.
const closePatience = 3 * time.Second

// Close drops every connection. Sandboxes and their commands carry on.
func (c *Client) Close() {
	for began := time.Now(); c.abandoning.Load() > 0 && time.Since(began) < closePatience; {
		time.Sleep(firstBackoff)
	}
	c.pool.close()
}

// TLSConfig returns what the client trusts, for a caller that makes its own connections to a gateway.
func (c *Client) TLSConfig() *tls.Config { return c.trust.Clone() }

// NewKey returns a fresh idempotency key.
func NewKey() string { return rand.Text() }

// withKey returns a copy of req that has a fresh key, if it takes one and has none.
func withKey[Req any](req *Req) *Req {
	m, ok := any(req).(interface {
		proto.Message
		GetKey() string
	})
	if !ok || req == nil || m.GetKey() != "" {
		return req
	}
	keyed := proto.Clone(m).ProtoReflect()
	keyed.Set(keyed.Descriptor().Fields().ByName("key"), protoreflect.ValueOfString(NewKey()))
	return any(keyed.Interface()).(*Req)
}

// Call repeats a raw unary call while it is unavailable. It gives the request a key, if it has that field and has left it empty:
//
//	image, err := client.Call(ctx, c, c.Yard.GetImage, &api.GetRequest{Id: "base"})
func Call[Req, Res any](ctx context.Context, c *Client, method func(context.Context, *Req) (*Res, error), req *Req) (*Res, error) {
	var res *Res
	// Only the sandbox knows whether these have happened, and a refusal to resume it does not ask.
	_, changes := any(res).(*api.GuestResponse)
	switch any(req).(type) {
	case *api.RollbackRequest, *api.UpdateRequest, *api.NameImageRequest:
		changes = true
	}
	req, tries := withKey(req), 0
	input, _ := any(req).(*api.InputRequest)
	heldSince := time.Now().Add(-time.Duration(input.GetHeldUs()) * time.Microsecond)
	err := c.retry(ctx, func(func()) (err error) {
		if input != nil && tries > 0 {
			input.HeldUs = time.Since(heldSince).Microseconds()
		}
		res, err = method(ctx, req)
		if failure := api.FailureOf(err); failure.GetOnHold() || failure.GetOwn() {
			heldSince = time.Now().Add(max(failure.RetryAfter.AsDuration(), lastBackoff))
		}
		if tries++; tries > 1 && changes && api.KindOf(err) == api.Refused {
			return api.Errorf(api.Unavailable, "an earlier try may have been carried out, and now %s", api.FailureOf(err).Message)
		}
		return err
	})
	return res, err
}

// Status describes the cluster. A quick one uses what hosts and janitors last
// reported, and does not say whether the store is replicated.
func (c *Client) Status(ctx context.Context, quick bool) (*api.StatusResponse, error) {
	return Call(ctx, c, c.Yard.Status, &api.StatusRequest{Quick: quick})
}

// Collect runs one whole cycle of expiry, compaction and garbage collection.
func (c *Client) Collect(ctx context.Context) (*api.CollectResponse, error) {
	return Call(ctx, c, c.Yard.Collect, &api.CollectRequest{})
}

// Evict empties the caches of the named host, or of all hosts if the name is empty.
func (c *Client) Evict(ctx context.Context, host string) error {
	_, err := Call(ctx, c, c.Yard.Evict, &api.EvictRequest{Host: host})
	return err
}

const (
	firstBackoff = 10 * time.Millisecond
	lastBackoff  = time.Second
)

// localError is a failure of the caller's own writer or callback. It looks
// unavailable, as any untyped error does, but no retry can cure it.
type localError struct{ error }

// retry runs try until it ends in anything but Unavailable. A stream calls
// progressed when it has got further, which renews the client's patience.
func (c *Client) retry(ctx context.Context, try func(progressed func()) error) error {
	var first, since time.Time
	backoff := firstBackoff
	progressed := func() { since, backoff = time.Time{}, firstBackoff }
	for {
		err := try(progressed)
		if local, ok := errors.AsType[localError](err); ok {
			return local.error
		}
		failure := api.FailureOf(err)
		if failure.GetKind() != api.Unavailable && failure.GetKind() != api.Moved || ctx.Err() != nil || errors.Is(err, errClosed) {
			return err
		}
		if since.IsZero() || failure.OnHold { // a hold is no outage
			first, since = time.Now(), time.Now()
		} else if failure.EtcdAway && time.Since(first) < c.etcdPatience {
			since = time.Now()
		}
		if c.patience > 0 && time.Since(since) > c.patience {
			return err
		}
		c.onRetry(err)
		select {
		case <-time.After(max(failure.GetRetryAfter().AsDuration(), backoff/2+mathrand.N(backoff/2))):
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
		backoff = min(2*backoff, lastBackoff)
	}
}

// receive hands each message of a stream to each, and closes the stream.
func receive[T any](stream *connect.ServerStreamForClient[T], each func(*T) error) error {
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		if err := each(stream.Msg()); err != nil {
			return localError{err}
		}
	}
	return stream.Err()
}
