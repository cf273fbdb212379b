package wire

import (
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A connection is a stranger's until a request on it has shown a key or a token. Until then all that it makes us hold is
// counted, whichever handler gets its requests, and whether or not it lets us answer them.
const (
	// strangersBytes is for all strangers of a port together. Beyond it the oldest are cut off, since a caller with a key
	// is a stranger only for a moment.
	strangersBytes = 64 << 20
	// strangerBytes is for one.
	strangerBytes = strangersBytes / 2
	// About what these take in goroutines and buffers, and in a header's map.
	connectionBytes, requestBytes, headerBytes = 8 << 10, 16 << 10, 64
	// maxHeader bounds a request's headers, and readAhead what the server reads beyond them.
	maxHeader, readAhead = 64 << 10, 4 << 10
	// headerGrowth is how much larger than their text short headers are once parsed. Bytes that have been read may be such,
	// until a request or a handshake accounts for them.
	headerGrowth = 24
)

// ServePublic is Serve for a port that anybody can reach. Its handlers call Trust.
func ServePublic(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	if config != nil {
		config = config.Clone()
		choose := config.GetConfigForClient
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			publicConnOf(hello.Conn).change(func(c *publicConn) { c.unexplained = 0 })
			if choose == nil {
				return nil, nil
			}
			return choose(hello)
		}
	}
	server := newServer(config, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := connOf(r.Context()); c.counted.Load() {
			r = c.countRequest(r)
		}
		handler.ServeHTTP(w, r)
	}))
	// A connection can make the server set these aside by sending a few bytes.
	server.MaxHeaderBytes, server.HTTP2.MaxReadFrameSize = maxHeader, 64<<10
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, publicConnOf(c))
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateHijacked { // the server buffers nothing more
			publicConnOf(c).forget()
		}
	}
	return serve(ctx, server, &publicListener{Listener: listener})
}

// Trust notes that a request has shown a key or a token, so that its connection is no stranger's.
func Trust(r *http.Request) {
	if c := connOf(r.Context()); c != nil {
		c.forget()
	}
}

type connKey struct{}

func connOf(ctx context.Context) *publicConn {
	c, _ := ctx.Value(connKey{}).(*publicConn)
	return c
}

func publicConnOf(c net.Conn) *publicConn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*publicConn)
}

// Socket returns what lies beneath a connection that a handler of ServePublic, or of a plain TCP listener, has hijacked.
func Socket(c net.Conn) *net.TCPConn {
	if plain, ok := c.(*net.TCPConn); ok {
		return plain
	}
	return publicConnOf(c).Conn.(*net.TCPConn)
}

type publicListener struct {
	net.Listener

	mu        sync.Mutex
	strangers list.List // of *publicConn, oldest first
	held      int
}

func (l *publicListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &publicConn{Conn: conn, listener: l}
	c.counted.Store(true)
	l.mu.Lock()
	c.place = l.strangers.PushBack(c)
	l.mu.Unlock()
	c.count(connectionBytes)
	return c, nil
}

type publicConn struct {
	net.Conn
	listener *publicListener
	counted  atomic.Bool // it is among the strangers; cleared under listener.mu

	place *list.Element
	// bytes are those that it is known to hold, and unexplained those read that may be headers. Guarded by listener.mu.
	bytes, unexplained int
}

func (c *publicConn) heldLocked() int {
	return c.bytes + headerGrowth*min(c.unexplained, maxHeader+readAhead)
}

// count adds to the bytes that c holds.
func (c *publicConn) count(bytes int) { c.change(func(c *publicConn) { c.bytes += bytes }) }

// countRead is count for bytes that the server has read, or if they are negative, has passed on.
func (c *publicConn) countRead(bytes int) {
	c.change(func(c *publicConn) { c.bytes, c.unexplained = c.bytes+bytes, max(0, c.unexplained+bytes) })
}

// change changes what a stranger holds, and cuts off whoever is then too much.
func (c *publicConn) change(apply func(*publicConn)) {
	if !c.counted.Load() {
		return
	}
	var cut []*publicConn
	l := c.listener
	l.mu.Lock()
	if c.counted.Load() {
		l.held -= c.heldLocked()
		apply(c)
		l.held += c.heldLocked()
		if c.heldLocked() > strangerBytes {
			c.forgetLocked()
			cut = append(cut, c)
		}
	}
	for l.held > strangersBytes {
		oldest := l.strangers.Front().Value.(*publicConn)
		oldest.forgetLocked()
		cut = append(cut, oldest)
	}
	l.mu.Unlock()
	for _, stranger := range cut {
		_ = stranger.Conn.Close()
	}
}

// countRequest counts r until it is over, and returns it with a body whose bytes no longer count once they are read.
func (c *publicConn) countRequest(r *http.Request) *http.Request {
	text, bytes := len(r.Method+r.RequestURI+r.Proto+r.Host)+len("  \r\nHost: \r\n\r\n"), requestBytes
	for key, values := range r.Header { // HTTP/2 can repeat a large one with a byte
		for _, value := range values {
			text += len(key) + len(": \r\n") + len(value)
			bytes += headerBytes
		}
	}
	bytes += text
	c.change(func(c *publicConn) {
		c.bytes, c.unexplained = c.bytes+bytes, min(max(0, c.unexplained-text), readAhead)
	})
	context.AfterFunc(r.Context(), func() { c.count(-bytes) })
	if r.Body == http.NoBody {
		return r
	}
	counted := *r
	counted.Body = countedBody{r.Body, c}
	return &counted
}

type countedBody struct {
	io.ReadCloser
	conn *publicConn
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.conn.countRead(-n)
	return n, err
}

func (c *publicConn) forget() {
	if c.counted.Load() {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.forgetLocked()
	}
}

func (c *publicConn) forgetLocked() {
	if c.counted.Swap(false) {
		c.listener.strangers.Remove(c.place)
		c.listener.held -= c.heldLocked()
	}
}

func (c *publicConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.countRead(n)
	return n, err
}

func (c *publicConn) Close() error {
	c.forget()
	return c.Conn.Close()
}

// CloseWrite lets the server end a refusal so that its caller can still read it.
func (c *publicConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
