package client

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

// Conn is a TCP connection to a port inside a sandbox. It has no deadlines: Close it instead.
type Conn struct {
	stream *connect.BidiStreamForClientSimple[api.DialRequest, api.DialResponse]
	life   context.Context
	cancel context.CancelFunc
	addr   net.Addr
	// closed ends with Close or Abort.
	closed context.Context
	close  context.CancelFunc
	// received is closed at the stream's end, once that is in receiveErr.
	received   chan *api.DialResponse
	receiveErr error
	writing    atomic.Int32
	// sending is held for a Write, and for the mark of the data's end, which ending says is due.
	sending sync.Mutex
	ending  atomic.Bool

	unread []byte
	// ended says that the program sends no more.
	ended bool
}

// Dial connects to a port on the sandbox's loopback. The context bounds only the dialling.
// While that is unavailable, it makes as many tries as there are gateways.
func (s *Sandbox) Dial(ctx context.Context, port uint16) (conn *Conn, err error) {
	s.history.noteExposure()
	for range s.client.pool.gateways {
		if conn, err = s.dial(ctx, port); err == nil || api.KindOf(err) != api.Unavailable || ctx.Err() != nil {
			break
		}
	}
	return conn, err
}

func (s *Sandbox) dial(ctx context.Context, port uint16) (*Conn, error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	stream, err := s.client.Guest.Dial(life)
	if err != nil {
		cancel()
		return nil, err
	}
	conn := &Conn{stream: stream, life: life, cancel: cancel, addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)}}
	conn.closed, conn.close = context.WithCancel(life)
	conn.received = make(chan *api.DialResponse)
	first := &api.DialRequest{Target: s.Target(), Port: uint32(port), HalfClose: true, MarksEnd: true, Checks: s.portChecks.Load()}
	_ = stream.Send(first) // if it fails, Receive says why
	if _, err := stream.Receive(); err != nil {
		s.noteLoss(err)
		conn.Abort()
		return nil, err
	}
	go conn.receiveAll()
	return conn, nil
}

// receiveAll goes on after Close, to learn when the program has read all. Data for a closed Conn resets it, as in TCP.
func (c *Conn) receiveAll() {
	defer close(c.received)
	for {
		res, err := c.stream.Receive()
		if c.receiveErr = err; err != nil {
			context.AfterFunc(c.closed, c.Abort)
			return
		}
		select {
		case c.received <- res:
		case <-c.closed.Done():
			if len(res.Data) > 0 {
				c.receiveErr = net.ErrClosed
				time.AfterFunc(closeGrace, c.Abort)
				return
			}
		}
	}
}

func (c *Conn) receive() (*api.DialResponse, error) {
	select {
	case res, more := <-c.received:
		if !more {
			return nil, c.receiveErr
		}
		return res, nil
	case <-c.closed.Done():
		return nil, net.ErrClosed
	}
}

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.ended {
			return 0, io.EOF
		}
		res, err := c.receive()
		if errors.Is(err, io.EOF) {
			return 0, io.EOF
		} else if err != nil {
			return 0, err
		}
		c.unread, c.ended = res.Data, res.End
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *Conn) Write(p []byte) (n int, err error) {
	c.writing.Add(1)
	defer c.writing.Add(-1)
	c.sending.Lock()
	defer c.sending.Unlock()
	if c.ending.Load() {
		return 0, net.ErrClosed
	}
	for n < len(p) {
		piece := p[n:min(n+writeSize, len(p))]
		if err := c.stream.Send(&api.DialRequest{Data: piece}); err != nil {
			return n, err
		}
		n += len(piece)
	}
	return n, nil
}

// CloseWrite tells the other end that nothing more will be written.
func (c *Conn) CloseWrite() error {
	if !c.ending.Swap(true) {
		go func() { // the mark waits behind what the program has not read
			c.sending.Lock()
			defer c.sending.Unlock()
			_ = c.stream.Send(&api.DialRequest{End: true}) // if these fail, Read and Wait say why
			_ = c.stream.CloseRequest()
		}()
	}
	return nil
}

// Wait is for after Read has returned io.EOF, when the program may still be reading. It returns once all that was
// written before CloseWrite has been passed on, or nothing more can be.
func (c *Conn) Wait() error {
	_, err := c.receive()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

const (
	// closeLinger is how long a program may take to read what was written before Close. It has only closeGrace once it has
	// sent what nobody will read, or if a Write is still under way.
	closeLinger = 2 * time.Minute
	closeGrace  = time.Second
)

// Close ends any Read, and returns at once. What was written still arrives while this process lives; CloseWrite and Wait say when.
func (c *Conn) Close() error {
	linger := closeLinger
	if c.writing.Load() > 0 {
		linger = closeGrace
	}
	timer := time.AfterFunc(linger, c.Abort)
	context.AfterFunc(c.life, func() { timer.Stop() })
	defer c.close()
	return c.CloseWrite()
}

// Abort ends the connection, and any Read or Write under way. Unless it has had the end of the data, the other end sees a reset.
func (c *Conn) Abort() {
	c.cancel()
	_ = c.stream.CloseResponse() // HTTP/2 does not see the cancellation while a Write waits for the other end to read
	_ = c.stream.CloseRequest()
}

func (c *Conn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (c *Conn) RemoteAddr() net.Addr             { return c.addr }
func (c *Conn) SetDeadline(time.Time) error      { return os.ErrNoDeadline }
func (c *Conn) SetReadDeadline(time.Time) error  { return os.ErrNoDeadline }
func (c *Conn) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }

// Relay passes a local connection on to a port of the sandbox, and closes it at the end. After a failure it is reset.
func (s *Sandbox) Relay(ctx context.Context, outer *net.TCPConn, port uint16) error {
	defer outer.Close()
	_ = outer.SetLinger(0) // only a reset tells half of an answer from a whole one
	inner, err := s.Dial(ctx, port)
	if err != nil {
		return err
	}
	defer inner.Abort()
	go func() {
		if _, err := io.Copy(inner, outer); err != nil && !errors.Is(err, io.EOF) { // which says that the other end has finished
			inner.Abort()
		}
		_ = inner.CloseWrite()
	}()
	if _, err = io.Copy(outer, inner); err != nil {
		return err
	}
	_ = outer.SetLinger(-1)
	_ = outer.CloseWrite() // if the client has gone, the other direction notices
	return inner.Wait()
}
