package mux

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

// A clientConn is the end of a connection that makes calls.
type clientConn struct {
	*link

	callsMu sync.Mutex
	calls   map[uint64]*call // nil once the connection has ended
	last    uint64
	held    int64
}

var errReset = errors.New("the server has given the call up")

// run returns when the connection has ended, and all its calls with it.
func (c *clientConn) run() {
	c.close(c.read(c.receive))
	c.callsMu.Lock()
	calls := c.calls
	c.calls = nil
	c.callsMu.Unlock()
	for _, call := range calls {
		call.finish(context.Cause(c.life))
	}
}

// add returns a new call, or nil if the connection takes no more.
func (c *clientConn) add(bodyBytes int64) *call {
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	if c.life.Err() != nil || c.held >= maxHeld {
		return nil
	}
	c.last++
	added := &call{conn: c, number: c.last, holds: callBytes + bodyBytes}
	c.held += added.holds
	added.changed.L = &added.mu
	c.calls[c.last] = added
	return added
}

// remove reports whether the call was open.
func (c *clientConn) remove(number uint64) bool {
	c.callsMu.Lock()
	defer c.callsMu.Unlock()
	removed, ok := c.calls[number]
	if ok {
		c.held -= removed.holds
		delete(c.calls, number)
	}
	return ok
}

func (c *clientConn) receive(k kind, number uint64, payload []byte) error {
	c.callsMu.Lock()
	to := c.calls[number]
	c.callsMu.Unlock()
	if to == nil { // a pong, or the rest of a call that was cancelled
		return nil
	}
	if err := to.receive(k, payload); err != nil {
		return err
	}
	if k == end || k == reset {
		c.remove(number)
	}
	return nil
}

// A call is also the body of its answer.
type call struct {
	conn   *clientConn
	number uint64
	holds  int64
	// unwatch forgets the request's context.
	unwatch func() bool

	mu       sync.Mutex
	changed  sync.Cond
	response *http.Response
	unread   queue
	// owed is what has been read since the last credit.
	owed int
	// err comes after unread.
	err error
}

func (c *call) roundTrip(req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	c.unwatch = context.AfterFunc(ctx, func() { c.giveUp(ctx.Err()) })
	if err := c.open(req); err != nil {
		c.giveUp(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.response == nil && c.err == nil {
		c.changed.Wait()
	}
	if c.response == nil {
		c.unwatch()
		return nil, c.err
	}
	return c.response, nil
}

func (c *call) open(req *http.Request) error {
	defer req.Body.Close()
	payload := pieces.get()
	defer pieces.put(payload)
	*payload = appendHead(*payload, req.URL.Path, req.Header)
	at, size := len(*payload), int(req.ContentLength)
	*payload = slices.Grow(*payload, size)[:at+size]
	if _, err := io.ReadFull(req.Body, (*payload)[at:]); err != nil {
		return err
	}
	if err := c.conn.awaitRoom(req.Context()); err != nil {
		return err
	}
	// Under the lock, so that no cancellation gets ahead of it.
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.conn.send(open, c.number, *payload)
	}
	return nil
}

func (c *call) receive(k kind, payload []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.changed.Broadcast()
	switch {
	case c.err != nil:
	case k == head && c.response == nil:
		first, header, _, _ := cutHead(payload) // without one there is no status
		status, err := strconv.Atoi(first)
		if err != nil {
			return errProtocol
		}
		c.response = &http.Response{Status: first, StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: header, Body: c, ContentLength: -1}
	case k == data && c.response != nil && c.unread.size+len(payload) <= window:
		c.unread.write(payload)
	case k == end && c.response != nil:
		c.err = io.EOF
	case k == reset:
		c.err = errReset
	default:
		return errProtocol
	}
	return nil
}

func (c *call) finish(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = err
		c.changed.Broadcast()
	}
}

func (c *call) giveUp(err error) {
	if c.finish(err); c.conn.remove(c.number) {
		c.conn.send(cancel, c.number, nil)
	}
}

func (c *call) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.unread.size == 0 {
		if c.err != nil {
			return 0, c.err
		}
		c.changed.Wait()
	}
	n := c.unread.read(p)
	// Credit comes for each piece, as a host takes a caller who reads none for some seconds for a stuck one.
	if c.owed += n; c.owed >= maxBody && c.err == nil {
		c.conn.send(credit, c.number, binary.BigEndian.AppendUint32(nil, uint32(c.owed)))
		c.owed = 0
	}
	return n, nil
}

func (c *call) Close() error {
	c.unwatch()
	c.giveUp(http.ErrBodyReadAfterClose)
	return nil
}
