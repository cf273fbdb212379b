package jail

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ErrGone means that a jail's init has exited.
var ErrGone = errors.New("the sandbox's init has exited")

// A control is the daemon's end of the socket to the zygote or an init.
type control struct {
	file *os.File
	raw  syscall.RawConn
	turn chan struct{} // held from a request to its reply
	gone chan struct{}

	mu      sync.Mutex
	pending *request
	onExit  OnExit
	// heard is when the last message was taken from the socket.
	heard time.Time
}

// A request is a table on its way, and then its outcome.
type request struct {
	table *table
	// forked runs before any later message is read, even if the caller has left.
	forked func(pid int)
	done   chan struct{}

	pid       int
	files     []int
	err       error
	abandoned bool // guarded by control.mu
}

// newControl returns a control, and the descriptor for its other end. If
// greets, the other end begins with a reply that nobody asked for.
func newControl(greets bool) (*control, int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, -1, fmt.Errorf("make control socket: %w", err)
	}
	err = errors.Join(unix.SetNonblock(pair[0], true), unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, dataSize))
	if err != nil {
		closeAll(pair[:]...)
		return nil, -1, fmt.Errorf("set up control socket: %w", err)
	}
	c := &control{file: os.NewFile(uintptr(pair[0]), "control"), turn: make(chan struct{}, 1), gone: make(chan struct{})}
	c.raw, _ = c.file.SyscallConn() // fails only for a nil file
	if greets {
		c.turn <- struct{}{}
		c.pending = &request{table: &table{}, done: make(chan struct{})}
	}
	go c.listen()
	return c, pair[1], nil
}

// run has the other end execute t, and returns the outcome.
func (c *control) run(ctx context.Context, t *table, forked func(pid int)) (*request, error) {
	message, err := t.encode()
	if err != nil {
		return nil, err
	}
	select {
	case c.turn <- struct{}{}:
	case <-c.gone:
		return nil, ErrGone
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if t.watch != nil {
		defer t.watch()()
	}
	r := &request{table: t, forked: forked, done: make(chan struct{})}
	c.mu.Lock()
	c.pending = r
	c.mu.Unlock()
	if err := c.send(message, t.files); err != nil {
		<-c.turn
		return nil, err
	}
	select {
	case <-r.done:
		return r, r.err
	case <-c.gone:
		err = ErrGone
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.abandoned = true
	closeAll(r.files...)
	r.files = nil
	return nil, err
}

func (c *control) send(message []byte, files []int) (err error) {
	var rights []byte
	if len(files) > 0 {
		rights = unix.UnixRights(files...)
	}
	closed := c.raw.Write(func(fd uintptr) bool {
		err = unix.Sendmsg(int(fd), message, rights, nil, unix.MSG_NOSIGNAL)
		return !errors.Is(err, unix.EAGAIN)
	})
	if closed != nil || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		return ErrGone
	}
	return os.NewSyscallError("send to init", err)
}

func (c *control) listen() {
	defer close(c.gone)
	message, oob := make([]byte, messageSize), make([]byte, unix.CmsgSpace(8*4))
	for {
		var n, oobn int
		var err error
		closed := c.raw.Read(func(fd uintptr) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			if n, oobn, _, _, err = unix.Recvmsg(int(fd), message, oob, unix.MSG_CMSG_CLOEXEC); err == nil {
				c.heard = time.Now()
			}
			return !errors.Is(err, unix.EAGAIN)
		})
		if closed != nil || err != nil || n != messageSize {
			return
		}
		var files []int
		if messages, _ := unix.ParseSocketControlMessage(oob[:oobn]); len(messages) > 0 {
			files, _ = unix.ParseUnixRights(&messages[0]) // callers count what they got
		}
		c.handle(le.Uint64(message), le.Uint64(message[8:]), le.Uint64(message[16:]), usageOf(message[24:]), files)
	}
}

// spokeSince reports whether a message has been read since then, or waits to be.
func (c *control) spokeSince(since time.Time) bool {
	spoke := true
	_ = c.raw.Control(func(fd uintptr) { // fails once it is closed
		c.mu.Lock()
		defer c.mu.Unlock()
		waiting, err := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		spoke = err != nil || waiting > 0 || c.heard.After(since)
	})
	return spoke
}

func (c *control) handle(kind, a, b uint64, used Usage, files []int) {
	c.mu.Lock()
	r, onExit := c.pending, c.onExit
	if kind == msgFiles && r != nil && !r.abandoned {
		r.files, files = append(r.files, files...), nil
	}
	if kind == msgDone || kind == msgFailed {
		c.pending = nil
	}
	c.mu.Unlock()
	closeAll(files...)

	switch {
	case kind == msgExited && onExit != nil && !unix.WaitStatus(b).Stopped(): // a child can make init its tracer
		onExit(int(a), unix.WaitStatus(b), used)
	case kind == msgExited || kind == msgFiles || r == nil:
	case kind == msgChildFailed:
		r.err = r.table.failure(a, b)
	default:
		if kind == msgFailed {
			r.err = r.table.failure(a, b)
		} else if r.pid = int(a); r.err == nil && r.forked != nil {
			r.forked(r.pid)
		}
		close(r.done)
		<-c.turn
	}
}

// fetch runs a table that gives back n descriptors.
func (c *control) fetch(ctx context.Context, t *table, n int) ([]int, error) {
	r, err := c.run(ctx, t, nil)
	if err == nil && len(r.files) == n {
		return r.files, nil
	}
	if r != nil {
		closeAll(r.files...)
	}
	if err == nil {
		err = &CallError{"receive descriptors", unix.EMFILE}
	}
	return nil, err
}

// close makes the other end exit.
func (c *control) close() { _ = c.file.Close() } // nothing is buffered
