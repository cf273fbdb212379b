package docker

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/wire"
)

// The kinds of frame in a stream of output. That of a terminal has no frames.
const stdoutFrame, stderrFrame, errorFrame = 1, 2, 3

type frames struct {
	to   io.Writer
	kind byte
}

func (f frames) Write(p []byte) (int, error) {
	_, err := f.to.Write(append(binary.BigEndian.AppendUint32([]byte{f.kind, 0, 0, 0}, uint32(len(p))), p...))
	return len(p), err
}

// output returns where a command's output goes.
func output(to io.Writer, tty, stdout, stderr bool) client.Output {
	out := client.Output{Stdout: io.Discard, Stderr: io.Discard}
	if stdout && tty {
		out.Stdout = to
	} else if stdout {
		out.Stdout = frames{to, stdoutFrame}
	}
	if stderr && !tty {
		out.Stderr = frames{to, stderrFrame}
	}
	return out
}

// abort ends an answer that has begun, so that its reader gets an error.
func abort(w http.ResponseWriter) {
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

// A stream is a connection that has left HTTP. Its end is all that tells a client that the output is whole,
// so unless finish says so it ends in a reset, also if the gateway dies.
type stream struct {
	conn   net.Conn
	socket *net.TCPConn
	input  io.Reader
	tty    bool
	// needsMark is for mark.
	needsMark bool
	// broken says that the client has left.
	broken bool
	// drained is closed once the client has sent all that it will.
	drained chan struct{}
}

// lastWords is how long a client may go on sending after the output has ended.
const lastWords = time.Minute

func isDockerPy(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "docker-sdk-python") }

func isCLI(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Docker-Client") }

var errNoHijack = unsupported("this call in HTTP/2")

func (s *stream) hijack(w http.ResponseWriter, r *http.Request, tty bool) error {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return errNoHijack
	}
	*s = stream{
		conn: conn, socket: wire.Socket(conn), input: buffered, tty: tty, drained: make(chan struct{}),
		needsMark: r.TLS == nil && isDockerPy(r),
	}
	_ = s.socket.SetLinger(0)
	status, kind := "200 OK", "multiplexed"
	if r.Header.Get("Upgrade") != "" {
		status = "101 UPGRADED\r\nConnection: Upgrade\r\nUpgrade: tcp"
	}
	if tty {
		kind = "raw"
	}
	// If this fails, so does the next write.
	_, _ = io.WriteString(conn, "HTTP/1.1 "+status+"\r\nContent-Type: application/vnd.docker."+kind+"-stream\r\n\r\n")
	return nil
}

func (s *stream) Write(p []byte) (n int, err error) {
	if s.conn == nil {
		return 0, errNoHijack
	} else if s.needsMark {
		s.needsMark, err = false, s.mark()
	}
	if err == nil {
		n, err = s.conn.Write(p)
	}
	s.broken = err != nil
	return n, err
}

// mark keeps the output apart from the headers. docker-py reads those through a buffer, which it then throws away with
// any output that was in it. No read goes past an urgent byte, nor does it return one. Under TLS, records do the same.
func (s *stream) mark() (err error) {
	raw, err := s.socket.SyscallConn()
	if err != nil {
		return err
	}
	waitErr := raw.Write(func(fd uintptr) bool {
		err = unix.Sendto(int(fd), []byte{0}, unix.MSG_OOB|unix.MSG_NOSIGNAL, nil)
		return !errors.Is(err, unix.EAGAIN)
	})
	return errors.Join(waitErr, err)
}

// feed passes the client's input to send, which may be nil, until either fails or ends.
func (s *stream) feed(send func(data []byte, last bool) error) {
	defer close(s.drained)
	for send != nil {
		data := make([]byte, 256<<10)
		n, err := s.input.Read(data)
		if send(data[:n], err != nil) != nil || err != nil {
			break
		}
	}
	_, _ = io.Copy(io.Discard, s.input)
}

// inputOf returns what feed needs for a command's input.
func (c *container) inputOf(ctx context.Context, command string, closes bool) func([]byte, bool) error {
	return func(data []byte, last bool) error { return c.Input(ctx, command, data, last && closes) }
}

// flush returns once all that was written has reached the client's machine.
func (s *stream) flush() error {
	raw, err := s.socket.SyscallConn()
	if err != nil {
		return err
	}
	return poll(context.Background(), func() (bool, error) { // TCP finds out if the client has gone
		var info *unix.TCPInfo
		if closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }); closed != nil || err != nil {
			return false, errors.Join(closed, err)
		}
		if info.State == unix.BPF_TCP_CLOSE {
			s.broken = true
			return false, net.ErrClosed
		}
		return info.Unacked == 0 && info.Notsent_bytes == 0, nil
	})
}

// finish ends the stream. Without a fault, feed must have been started.
func (s *stream) finish(fault error) {
	defer s.socket.Close()
	if fault != nil {
		var to io.Writer = s
		if !s.tty {
			to = frames{s, errorFrame}
		}
		_ = s.conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = io.WriteString(to, statusOf(fault).message+"\n")
		return
	}
	_ = s.socket.SetLinger(-1)
	_ = s.conn.(interface{ CloseWrite() error }).CloseWrite()
	_ = s.flush() // the kernel gives up on the reader of a socket that has been closed
	// Closing with input unread would be a reset.
	select {
	case <-s.drained:
	case <-time.After(lastWords):
	}
}
