package client

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

// Conn is a TCP connection to a port inside a sandbox. It has no deadlines: Close it instead.
type Conn struct {
	stream *connect.BidiStreamForClientSimple[api.DialRequest, api.DialResponse]
	cancel context.CancelFunc
	addr   net.Addr
	unread []byte
	// ended says that the program sends no more.
	ended bool
}

// Dial connects to a port on the sandbox's loopback. The context bounds only the dialling.
// While that is unavailable, it makes as many tries as there are gateways.
func (s *Sandbox) Dial(ctx context.Context, port uint16) (conn *Conn, err error) {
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
	conn := &Conn{stream: stream, cancel: cancel, addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)}}
	_ = stream.Send(&api.DialRequest{Target: s.Target(), Port: uint32(port), HalfClose: true}) // if it fails, Receive says why
	if _, err := stream.Receive(); err != nil {
		s.noteLoss(err)
		conn.Abort()
		return nil, err
	}
	return conn, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.ended {
			return 0, io.EOF
		}
		res, err := c.stream.Receive()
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
func (c *Conn) CloseWrite() error { return c.stream.CloseRequest() }

// Wait is for after Read has returned io.EOF, when the program may still be reading. It returns once all that was
// written before CloseWrite has been passed on, or nothing more can be.
func (c *Conn) Wait() error {
	_, err := c.stream.Receive()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// closeGrace is how long the end of the data has to arrive.
const closeGrace = time.Second

// Close is CloseWrite, and Abort a moment later.
func (c *Conn) Close() error {
	time.AfterFunc(closeGrace, c.Abort)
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
