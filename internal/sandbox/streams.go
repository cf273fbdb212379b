package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

const (
	// A command waits once it is this far ahead of its slowest caller.
	window = 1 << 20
	// Output is kept this far back, for a caller whose connection broke with bytes in flight.
	foregroundReplay = 8 << 20
	backgroundReplay = 1 << 20
	savedReplay      = 1 << 20
	// callerGrace is how long a command waits for a caller that has gone, before it runs on and drops output.
	callerGrace = time.Minute

	readSize  = 64 << 10
	eventSize = 256 << 10
	// maxDrain is the most that a program can make a pipe hold.
	maxDrain = 1 << 20
	// floodPause after each read slows a leftover process that floods output which nobody will see. On a host that
	// serves others it also slows a command beyond floodAfter, as carrying output costs far more than writing it.
	floodPause = 2 * time.Millisecond
	floodAfter = 8 << 20
)

var (
	le          = binary.LittleEndian
	readBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}
)

// An output is a command's stdout or stderr. Bytes of Data never change, so
// they can be sent without the table's lock.
type output struct {
	*OutputState
	file  *os.File
	atEOF bool
}

func (o *OutputState) end() uint64 { return o.Start + uint64(len(o.Data)) }

func (o *OutputState) dropBefore(offset uint64) {
	if offset >= o.end() {
		o.Start, o.Data = o.end(), nil
	} else if offset > o.Start {
		o.Start, o.Data = offset, o.Data[offset-o.Start:]
	}
}

func (c *command) dropOutput() {
	c.Stdout.dropBefore(c.Stdout.end())
	c.Stderr.dropBefore(c.Stderr.end())
}

func (c *command) allSent() bool {
	return c.Stdout.Sent >= c.Stdout.end() && c.Stderr.Sent >= c.Stderr.end()
}

// A reader is a caller's place in a command's two outputs.
type reader struct {
	offsets [2]uint64
	// owner is set for Exec. Its retry takes its place, as it may be stuck on a dead connection.
	owner bool
}

// needed returns the first offset of o that some caller has yet to be sent.
func (c *command) needed(o *output) uint64 {
	needed := o.end()
	if len(c.readers) == 0 && time.Now().Before(c.awaited) {
		needed = o.Sent
	}
	for r := range c.readers {
		if o == &c.outputs[0] {
			needed = min(needed, r.offsets[0])
		} else {
			needed = min(needed, r.offsets[1])
		}
	}
	return min(needed, o.end())
}

// pump reads one output for as long as file is its pipe. After the command has
// ended it reads on and discards, so that what was left running never blocks.
func (t *commands) pump(c *command, o *output, file *os.File) {
	raw, _ := file.SyscallConn() // fails only for a nil file
	for {
		// Only wait here. Closing a file waits for this callback, and is done under the lock.
		if raw.Read(func(fd uintptr) bool { return poll(fd, unix.POLLIN) != 0 }) != nil {
			return
		}
		t.mu.Lock()
		for o.file == file && (t.held || c.Exit == nil && o.end()-c.needed(o) >= window) {
			ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(c.awaited), callerGrace/4))
			_ = t.waitLocked(ctx) // a caller's grace runs out with no change to tell of it
			cancel()
		}
		if o.file != file {
			t.mu.Unlock()
			return
		}
		flooding := t.readLocked(c, o) > 0 && (c.Exit != nil || o.end() > floodAfter && t.sandbox.rt.slowFloods.Load())
		c.closeIfSpent(o)
		done := o.atEOF
		t.mu.Unlock()
		if done {
			return
		}
		if flooding {
			time.Sleep(floodPause)
		}
	}
}

// readLocked reads what o's pipe holds, up to readSize, without waiting.
func (t *commands) readLocked(c *command, o *output) int {
	buf := readBuffers.Get().(*[readSize]byte)
	defer readBuffers.Put(buf)
	n, err := tryIO(o.file, unix.Read, buf[:])
	if n <= 0 {
		o.atEOF = !errors.Is(err, unix.EAGAIN) // a terminal says EIO
		return 0
	}
	if c.Exit != nil {
		return n
	}
	room := c.MaxOutput - min(c.MaxOutput, c.Stdout.end()+c.Stderr.end())
	if uint64(n) > room {
		t.condemnLocked(c, api.LimitExceeded, fmt.Sprintf("the command was killed for writing more than %d bytes of output", c.MaxOutput))
	}
	o.Data = append(o.Data, buf[:min(uint64(n), room)]...)
	replay := uint64(foregroundReplay)
	if c.Background {
		replay = backgroundReplay
	}
	o.dropBefore(min(c.needed(o), o.end()-min(o.end(), replay)))
	t.notifyLocked()
	return n
}

// drainLocked takes what a command wrote before it ended.
func (t *commands) drainLocked(c *command, o *output) {
	for total := 0; o.file != nil && total < maxDrain; {
		n := t.readLocked(c, o)
		if n == 0 {
			return
		}
		total += n
	}
}

// closeIfSpent closes an output that nothing writes to. A terminal stays open
// while its command runs, as closing it would hang the command up.
func (c *command) closeIfSpent(o *output) {
	if o.atEOF && (!c.Info.Pty || c.Exit != nil) {
		closeFile(o.file)
		o.file, o.Stream = nil, 0
	}
}

func (c *command) closeInput() {
	if !c.Info.Pty {
		closeFile(c.input)
	}
	c.input, c.feeding, c.Stdin = nil, false, &InputState{Closing: true}
}

// feedLocked sees to it that a command's pending input is written.
func (t *commands) feedLocked(c *command) {
	if c.input != nil && !c.feeding && (len(c.Stdin.Pending) > 0 || c.Stdin.Closing) {
		c.feeding = true
		go t.feed(c, c.input)
	}
}

func (t *commands) feed(c *command, file *os.File) {
	raw, _ := file.SyscallConn() // fails only for a nil file
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.notifyLocked()
	for c.input == file {
		in := c.Stdin
		switch {
		case t.held:
			_ = t.waitLocked(context.Background()) // fails only with its context
		case len(in.Pending) == 0 && in.Closing:
			c.closeInput()
		case len(in.Pending) == 0:
			in.Pending, c.feeding = nil, false
			return
		default:
			n, err := tryIO(file, unix.Write, in.Pending)
			if errors.Is(err, unix.EAGAIN) {
				t.mu.Unlock()
				var events int16
				_ = raw.Write(func(fd uintptr) bool { events = poll(fd, unix.POLLOUT); return events != 0 }) // the loop notices a close
				t.mu.Lock()
				if events == unix.POLLHUP && c.input == file && !t.held {
					c.closeInput()
				}
			} else if err != nil {
				c.closeInput() // nobody reads it any more
			} else {
				in.Pending = in.Pending[n:]
				t.notifyLocked()
			}
		}
	}
}

// follow sends a command's output from r's offsets on, and then its end.
func (t *commands) follow(ctx context.Context, c *command, r *reader, send func(*api.ExecEvent) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.detachLocked(c, r)
	for turn := 0; ; turn++ {
		event, i, err := c.next(r, turn%2)
		if err != nil {
			return err
		}
		if event == nil {
			if err := t.awaitProgramLocked(ctx); err != nil {
				return err
			}
			continue
		}
		t.mu.Unlock()
		err = send(event)
		t.mu.Lock()
		if err != nil || event.GetExit() != nil {
			return err
		}
		r.offsets[i] += uint64(len(event.GetStdout()) + len(event.GetStderr()))
		c.outputs[i].Sent = max(c.outputs[i].Sent, r.offsets[i])
		t.notifyLocked()
	}
}

// next returns r's next event and which output it is from, or nil if there is none yet.
func (c *command) next(r *reader, first int) (*api.ExecEvent, int, error) {
	for _, i := range []int{first, 1 - first} {
		o, at := c.outputs[i], r.offsets[i]
		if at < o.Start {
			return nil, 0, api.Errorf(api.LimitExceeded, "command %s has run, but its output is kept only from byte %d on, not from %d", c.Info.Command, o.Start, at)
		}
		if at >= o.end() {
			continue
		}
		data := o.Data[at-o.Start:]
		n := min(len(data), eventSize)
		if i == 0 {
			return &api.ExecEvent{Event: &api.ExecEvent_Stdout{Stdout: data[:n:n]}}, i, nil
		}
		return &api.ExecEvent{Event: &api.ExecEvent_Stderr{Stderr: data[:n:n]}}, i, nil
	}
	if c.Exit == nil {
		return nil, 0, nil
	}
	exit := proto.CloneOf(c.Exit)
	if c.Failure != nil {
		return nil, 0, api.Verdict(exit, c.Failure)
	}
	return &api.ExecEvent{Event: &api.ExecEvent_Exit{Exit: exit}}, 0, nil
}

// attach registers r, so that nothing that it has yet to be sent is dropped.
func (t *commands) attach(c *command, r *reader, fromNow bool) *api.Started {
	t.mu.Lock()
	defer t.mu.Unlock()
	if fromNow {
		r.offsets = [2]uint64{c.Stdout.end(), c.Stderr.end()}
	}
	if c.readers == nil {
		c.readers = map[*reader]bool{}
	}
	for other := range c.readers {
		if other.owner && r.owner {
			delete(c.readers, other)
		}
	}
	c.readers[r] = true
	t.notifyLocked()
	started := &api.Started{Command: c.Info.Command, Pid: c.Info.Pid}
	if c.Exit == nil {
		started.Stalled = c.stalled()
	}
	return started
}

func (t *commands) detachLocked(c *command, r *reader) {
	delete(c.readers, r)
	if !c.Background {
		c.awaited = time.Now().Add(callerGrace)
	}
	if c.Exit != nil {
		t.tidyLocked()
	}
	t.notifyLocked()
}

// tryIO reads or writes once, and never waits.
func tryIO(f *os.File, op func(int, []byte) (int, error), p []byte) (n int, err error) {
	closed := control(f, func(fd uintptr) {
		for n, err = op(int(fd), p); errors.Is(err, unix.EINTR); {
			n, err = op(int(fd), p)
		}
	})
	return n, errors.Join(closed, err)
}

func control(f *os.File, use func(fd uintptr)) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}

func poll(fd uintptr, events int16) int16 {
	p := []unix.PollFd{{Fd: int32(fd), Events: events}}
	for {
		if _, err := unix.Poll(p, 0); !errors.Is(err, unix.EINTR) {
			return p[0].Revents
		}
	}
}

// ready reports whether f, which may be nil, has that event.
func ready(f *os.File, event int16) (is bool) {
	_ = control(f, func(fd uintptr) { is = poll(fd, event)&event != 0 }) // a closed file has none
	return is
}

// hostEnd wraps the daemon's end of a pipe or terminal.
func hostEnd(fd int) (*os.File, error) {
	err := unix.SetNonblock(fd, true)
	if st := (unix.Stat_t{}); err == nil && unix.Fstat(fd, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFIFO {
		// Opening /dev/stdout opens the pipe anew, as any user.
		err = unix.Fchmod(fd, 0o666)
	}
	if err != nil {
		closeAll(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "stream"), nil
}

// adopt replaces f with a host end that the poller knows.
func adopt(f *os.File) (*os.File, error) {
	defer closeFile(f)
	fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return hostEnd(fd)
}

// closeFile closes f, which may be nil or closed already.
func closeFile(f *os.File) { _ = f.Close() }
