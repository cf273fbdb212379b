package host

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/wire"
)

type dialStream = connect.BidiStream[api.DialRequest, api.DialResponse]

// halfClosedFor is how long a connection stays once its program has ended its data and its caller is silent. The program has usually
// closed it, which only a write would show, and a sandbox with a connection is never idle. Linux's tcp_fin_timeout is as long.
const halfClosedFor = time.Minute

func (g guest) Dial(ctx context.Context, stream *dialStream) error {
	req, err := stream.Receive()
	if err != nil {
		return err
	}
	if req.Incarnation != "" && req.Incarnation != string(g.self.ID) {
		return errMoved
	}
	_, err = g.call(ctx, req.Target, func(in *instance) error {
		conn, err := in.Dial(ctx, req.Port, req.Target)
		if err != nil {
			return err
		}
		in.Sandbox.Commands().Numbers.Skip()
		conn = &forwarded{Conn: conn, beforeClose: sync.OnceFunc(func() {
			if gatewayIsGone(ctx) {
				in.Sandbox.Commands().NoteCut()
				in.Sandbox.Commands().Harm("a connection to one of its ports was cut with its gateway")
			}
		})}
		if req.Checks != nil {
			conn = checked{conn.(*forwarded), command.WatchPort(in.Sandbox.Commands(), req.Checks)}
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		passed := make(chan struct{}, 1)
		var beats *beatWatch
		if req.Beats {
			beats = watchBeats(in.Sandbox.Commands())
		}
		go passToPort(conn, req, func() (*api.DialRequest, error) { return beats.receive(stream.Receive) }, passed)
		if err := g.passFromPort(ctx, stream, conn, beats); err != nil || !req.HalfClose {
			return err
		}
		if err := stream.Send(&api.DialResponse{End: true}); err != nil {
			return err
		}
		for more := true; more; {
			select {
			case _, more = <-passed:
			case <-time.After(halfClosedFor):
				more = false
			}
		}
		return nil
	})
	return err
}

// A forwarded is a connection whose end is looked into before its program can notice that.
type forwarded struct {
	net.Conn
	beforeClose func()
}

func (f *forwarded) Close() error {
	f.beforeClose()
	return f.Conn.Close()
}

func (f *forwarded) CloseWrite() error { return f.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// A checked is a connection that passes on nothing, not even its end, that a fault may have changed.
type checked struct {
	*forwarded
	watch *command.PortWatch
}

func (c checked) Write(data []byte) (int, error) {
	if len(data) > 0 {
		c.watch.NoteRequest()
	}
	return c.forwarded.Write(data)
}

func (c checked) Read(buffer []byte) (int, error) {
	n, err := c.forwarded.Read(buffer)
	if err == nil || errors.Is(err, io.EOF) {
		if verdict := c.watch.CheckAnswer(err != nil); verdict != nil {
			return 0, verdict
		}
	}
	return n, err
}

// gatewayIsGone tells a call whose whole connection has ended from one that its caller has cancelled.
func gatewayIsGone(ctx context.Context) (gone bool) {
	socket := wire.PeerSocket(ctx)
	if socket == nil {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { gone = hostend.Poll(int(fd), unix.POLLRDHUP) != 0 })
	}
	return gone || err != nil
}

// passToPort copies what the caller sends. It signals passed for each piece, and closes it at the end.
func passToPort(conn net.Conn, first *api.DialRequest, receive func() (*api.DialRequest, error), passed chan<- struct{}) {
	defer close(passed)
	var err error
	whole := !first.MarksEnd
	for req := first; err == nil; req, err = receive() {
		whole = whole || req.End
		if _, err := conn.Write(req.Data); err != nil {
			return
		}
		select {
		case passed <- struct{}{}:
		default:
		}
	}
	if half, ok := conn.(interface{ CloseWrite() error }); ok && whole && errors.Is(err, io.EOF) {
		_ = half.CloseWrite() // the other direction reports any failure
	} else {
		_ = conn.Close()
	}
}

// passFromPort copies what the program sends, after an empty message that says it is connected. It returns nil at the end of the data.
func (g guest) passFromPort(ctx context.Context, stream *dialStream, conn net.Conn, beats *beatWatch) (err error) {
	buffer := make([]byte, 32<<10)
	for n := 0; ; {
		if err := g.mayAnswer(ctx); err != nil {
			return err
		}
		if err := stream.Send(&api.DialResponse{Data: buffer[:n]}); err != nil {
			return err
		}
		n, err = conn.Read(buffer)
		beats.programSpoke()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
