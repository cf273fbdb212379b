package mux

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/forkyard/forkyard/api"
)

// Server is Handler, and also serves its calls at Path.
type Server struct {
	Handler http.Handler
	// Offered says whether a request may learn of Path, or open it.
	Offered func(*http.Request) bool
	// Admit guards Path. Each call is then given the credentials that passed it, for Handler to check again.
	Admit func(http.Handler) http.Handler
	// Silence, unless it is zero, ends a connection on which nothing comes for that long.
	Silence time.Duration
}

type lifeKey struct{}

// Until returns a base context for an http.Server, which forgets the connections that become WebSockets. Ours then end with life.
func Until(life context.Context) context.Context {
	return context.WithValue(context.Background(), lifeKey{}, life)
}

var credentials = []string{http.CanonicalHeaderKey(api.KeyHeader), "Authorization"}

func (s Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == Path && s.Offered(r) {
		s.Admit(http.HandlerFunc(s.upgrade)).ServeHTTP(w, r)
		return
	}
	if strings.HasPrefix(r.URL.Path, callPrefix) && s.Offered(r) {
		w.Header().Set(offerHeader, version)
	}
	s.Handler.ServeHTTP(w, r)
}

func (s Server) upgrade(w http.ResponseWriter, r *http.Request) {
	socket, err := (&websocket.Upgrader{ReadBufferSize: readBuffer, WriteBufferSize: writeBuffer}).Upgrade(w, r, nil)
	if err != nil {
		return // it has answered
	}
	c := &serverConn{link: newLink(socket), handler: s.Handler, opener: r, values: context.WithoutCancel(r.Context()), answers: map[uint64]*answer{}}
	if life, ok := r.Context().Value(lifeKey{}).(context.Context); ok {
		defer context.AfterFunc(life, func() { c.close(http.ErrServerClosed) })()
	}
	if s.Silence > 0 {
		go c.watch(s.Silence, func() {})
	}
	// The calls are cancelled only then, so that nothing that they say of it is sent.
	c.close(c.read(c.receive))
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	for _, a := range c.answers {
		a.cancel()
	}
}

type serverConn struct {
	*link
	handler http.Handler
	opener  *http.Request
	values  context.Context

	callsMu sync.Mutex
	answers map[uint64]*answer
	held    int // by all of those
}

func (c *serverConn) receive(k kind, call uint64, payload []byte) error {
	if k == ping {
		c.send(pong, 0, nil)
		return c.awaitRoom(c.life)
	}
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	switch a := c.answers[call]; {
	case k == open && a == nil && len(c.answers) < 2*maxCalls:
		return c.openLocked(call, payload)
	case k == credit && len(payload) == 4:
		if a != nil {
			a.grant(binary.BigEndian.Uint32(payload))
		}
	case k == cancel:
		if a != nil {
			a.cancel()
		}
	default:
		return errProtocol
	}
	return nil
}

func (c *serverConn) openLocked(call uint64, payload []byte) error {
	cost := headCost(payload)
	if cost > maxHead {
		return errProtocol
	}
	path, header, body, err := cutHead(payload)
	holds := len(body) + max(cost-usualHead, 0)
	if c.held += holds; err != nil || !strings.HasPrefix(path, callPrefix) || len(body) > maxBody || c.held > 2*(maxHeld+maxBody) {
		return errProtocol
	}
	for _, name := range credentials {
		if values, ok := c.opener.Header[name]; ok {
			header[name] = values
		}
	}
	a := &answer{conn: c, call: call, holds: holds, header: http.Header{}, granted: make(chan struct{}, 1)}
	a.ctx, a.cancel = context.WithCancel(c.values)
	a.window.Store(window)
	c.answers[call] = a
	request := http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: path}, RequestURI: path, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: header, Body: &requestBody{bytes.Clone(body)}, ContentLength: int64(len(body)),
		Host: c.opener.Host, RemoteAddr: c.opener.RemoteAddr, TLS: c.opener.TLS,
	}
	go a.serve(request.WithContext(a.ctx))
	return nil
}

// A requestBody lets go of its bytes once they are read, as its call may then wait for long.
type requestBody struct{ unread []byte }

func (b *requestBody) Read(p []byte) (int, error) {
	n := copy(p, b.unread)
	if b.unread = b.unread[n:]; len(b.unread) > 0 {
		return n, nil
	}
	b.unread = nil
	return n, io.EOF
}

func (*requestBody) Close() error { return nil }

// An answer is the http.ResponseWriter of one call.
type answer struct {
	conn    *serverConn
	call    uint64
	holds   int
	ctx     context.Context
	cancel  context.CancelFunc
	window  atomic.Int64
	granted chan struct{}

	header http.Header

	// mu is held while the handler or the timer sends, which may wait.
	mu      sync.Mutex
	hasHead bool
	// head and body are what has yet to be sent, or nil.
	head, body *[]byte
	// timer sets lingered.
	timer    *time.Timer
	lingered bool
}

// linger is how long an answer's first flushes wait, so that a short command's start, output and end leave in one write.
const linger = 5 * time.Millisecond

func (a *answer) serve(r *http.Request) {
	last := reset
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler {
			slog.Error("a call has panicked", "path", r.URL.Path, "panic", value, "stack", string(debug.Stack()))
		}
		a.finish(last)
	}()
	growStack(0)
	a.conn.handler.ServeHTTP(a, r)
	a.WriteHeader(http.StatusOK)
	last = end
}

func (a *answer) finish(last kind) {
	a.mu.Lock()
	if a.timer != nil {
		a.timer.Stop()
	}
	// Until there is room it counts as open, which bounds what a client that never reads makes us hold.
	_ = a.sendLocked(last) // nobody is left to tell
	a.cancel()
	a.mu.Unlock()
	a.conn.callsMu.Lock()
	defer a.conn.callsMu.Unlock()
	delete(a.conn.answers, a.call)
	a.conn.held -= a.holds
}

// growStack gives a new goroutine the stack that a call needs, while there is next to nothing to copy.
//
//go:noinline
func growStack(i int) byte {
	var frame [12 << 10]byte
	return frame[i]
}

func (a *answer) grant(bytes uint32) {
	a.window.Add(int64(bytes))
	select {
	case a.granted <- struct{}{}:
	default:
	}
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.writeHeaderLocked(status)
}

func (a *answer) writeHeaderLocked(status int) {
	if !a.hasHead {
		a.hasHead, a.head = true, pieces.get()
		*a.head = appendHead(*a.head, strconv.Itoa(status), a.header)
	}
}

func (a *answer) Write(p []byte) (written int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.writeHeaderLocked(http.StatusOK); written < len(p) && err == nil; {
		if a.body == nil {
			a.body = pieces.get()
		}
		n := min(len(p)-written, maxBody-len(*a.body))
		*a.body = append(*a.body, p[written:written+n]...)
		if written += n; len(*a.body) == maxBody {
			err = a.sendLocked(0)
		}
	}
	return written, err
}

func (a *answer) Flush() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.writeHeaderLocked(http.StatusOK); a.lingered {
		_ = a.sendLocked(0) // the call's context says so too
	} else if a.timer == nil {
		a.timer = time.AfterFunc(linger, a.stopLingering)
	}
}

func (a *answer) stopLingering() {
	a.mu.Lock()
	a.lingered = true
	a.mu.Unlock()
	a.Flush()
}

// sendLocked sends what has been written, and then last unless that is zero.
// It fails only for good: the call is cancelled, or the connection has ended.
func (a *answer) sendLocked(last kind) error {
	frames := make([]frame, 0, 3)
	if a.head != nil {
		frames = append(frames, frame{head, *a.head})
	}
	if a.body != nil {
		frames = append(frames, frame{data, *a.body})
		a.spendWindow(int64(len(*a.body)))
	}
	if last != 0 {
		frames = append(frames, frame{kind: last})
	}
	if err := a.conn.awaitRoom(a.ctx); err != nil {
		return err
	}
	a.conn.sendAll(a.call, frames...)
	for _, sent := range [...]*[]byte{a.head, a.body} {
		if sent != nil {
			pieces.put(sent)
		}
	}
	a.head, a.body = nil, nil
	return nil
}

func (a *answer) spendWindow(size int64) {
	for a.window.Load() < size && a.ctx.Err() == nil {
		select {
		case <-a.granted:
		case <-a.ctx.Done():
		}
	}
	a.window.Add(-size)
}
