package command

import (
	"cmp"
	"context"
	"crypto/rand"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
)

const (
	defaultMaxOutput = 256 << 20
	defaultPath      = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	maxPathEntries   = 96
	// maxScript leaves the environment some of the MiB that init has for a command.
	maxScript = 900 << 10
	// Input waits while a command has this much that it has not read.
	maxPendingInput = 4 << 20
	endOfFile       = 4 // control-D
)

var shells = []string{"/bin/bash", "/usr/bin/bash", "/usr/local/bin/bash", "/bin/sh"}

// Exec starts a command, unless its key has started one, and sends its events.
// Ending ctx leaves the command running.
func (t *Table) Exec(ctx context.Context, req *api.ExecRequest, send func(*api.ExecEvent) error) error {
	if err := checkBound(req); err != nil {
		return err
	}
	return t.Sandbox.Call(ctx, func(ctx context.Context) error {
		id := req.Target.GetKey()
		if id == "" {
			id = rand.Text()
		}
		// A command that runs for long can outlast its key.
		c := t.find(id)
		if c == nil || !c.Keyed {
			done, err := t.awaitShell(ctx, id, req)
			if err != nil {
				return err
			}
			defer done()
			if err := t.CatchUp(ctx); err != nil {
				return err
			}
			if err := t.Once(ctx, execKey(id), func(r *Run) error { return t.spawnKeyed(r, id, req) }); err != nil {
				return err
			}
			done()
			c = t.find(id)
		} else {
			if err := t.Sandbox.Wake(ctx); err != nil {
				return err
			}
			t.mu.Lock()
			t.Numbers.recallLocked(ctx, t.keys, hashKey(execKey(id)))
			t.mu.Unlock()
		}
		if c == nil || !c.Keyed {
			return resultForgotten(id)
		}
		if err := t.checkRequest(c, req); err != nil {
			return err
		}
		t.rebind(c, req)
		if req.CheckKey {
			send = t.withFed(send)
		}
		r := &reader{offsets: [2]uint64{req.StdoutOffset, req.StderrOffset}, owner: true, resumes: req.Begun}
		if req.Background {
			return send(t.started(c, r))
		}
		return t.stream(ctx, c, r, send)
	})
}

func execKey(id string) string { return "exec " + id }

func resultForgotten(id string) error {
	return api.Errorf(api.Interrupted, "command %s has run, but its result is no longer kept", id)
}

// HasStarted reports whether an Exec with that key would find its command, and start none.
func (t *Table) HasStarted(key string) bool {
	c := t.find(key)
	return c != nil && c.Keyed
}

// Attach sends the events of a command that is running or has lately ended.
func (t *Table) Attach(ctx context.Context, req *api.AttachRequest, send func(*api.ExecEvent) error) error {
	err := t.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		if req.Leave {
			t.leave(c, req.MayReturn)
			return send(t.started(c, &reader{leaves: req.TellsCaller}))
		}
		r := &reader{offsets: [2]uint64{req.StdoutOffset, req.StderrOffset}, fromNow: req.FromNow, cut: req.Cut}
		return t.stream(ctx, c, r, func(event *api.ExecEvent) error {
			if err := send(event); err != nil || event.GetStarted() == nil {
				return err
			}
			return t.Sandbox.Wake(ctx) // only now, so that Started never waits for memory
		})
	})
	if api.KindOf(err) == api.NotFound && t.knows(execKey(req.Command)) {
		return resultForgotten(req.Command)
	}
	return err
}

func (t *Table) stream(ctx context.Context, c *command, r *reader, send func(*api.ExecEvent) error) error {
	t.attach(c, r)
	defer t.detach(c, r)
	if err := send(t.started(c, r)); err != nil {
		return err
	}
	return t.follow(ctx, c, r, func(event *api.ExecEvent) error {
		if err := cmp.Or(t.Sandbox.CheckDisk(), t.Sandbox.CheckOverrun()); err != nil {
			return err
		}
		return send(event)
	})
}

func (t *Table) withCommand(ctx context.Context, id string, f func(context.Context, *command) error) error {
	return t.Sandbox.Call(ctx, func(ctx context.Context) error {
		c := t.find(id)
		if c == nil {
			return api.Errorf(api.NotFound, "the sandbox has no command %q", id)
		}
		return f(ctx, c)
	})
}

func resize(terminal *os.File, size *api.Window) error {
	window := unix.Winsize{Row: uint16(cmp.Or(size.GetRows(), 24)), Col: uint16(cmp.Or(size.GetCols(), 80))}
	return hostend.Try(terminal, func(fd int) error { return unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &window) })
}

// gathersLines is false for a terminal that passes each key on at once.
func gathersLines(terminal *os.File) bool {
	var modes *unix.Termios
	if terminal != nil {
		_ = hostend.Try(terminal, func(fd int) (err error) { modes, err = unix.IoctlGetTermios(fd, unix.TCGETS); return err }) // a closed one gathers none
	}
	return modes != nil && modes.Lflag&unix.ICANON != 0
}

// Input queues bytes for a command's standard input, and waits if much is queued already.
// Closing a terminal's input types control-D, and twice after part of a line, which the first only sends.
func (t *Table) Input(ctx context.Context, req *api.InputRequest) error {
	return t.withCommand(ctx, req.Command, func(ctx context.Context, c *command) (err error) {
		if err := t.reviewLateInput(c, req); err != nil {
			return err
		}
		if err := t.catchUpForInput(ctx, c, req); err != nil {
			return err
		}
		key := t.inputKey(req)
		err = t.AwaitWith(ctx, &req.Data, func() error {
			err := t.Sandbox.Wake(ctx)
			t.mu.Lock()
			defer t.mu.Unlock()
			// A repeat must not wait behind its own bytes, as its key may be forgotten meanwhile.
			for err == nil && c.unfed() >= maxPendingInput && !slices.Contains(t.keys, hashKey(key)) {
				err = t.awaitProgramLocked(ctx)
			}
			return err
		})
		if err != nil {
			return err
		}
		return t.Once(ctx, key, func(*Run) error {
			t.host.spool.MakeRoom()
			defer t.host.spool.MakeRoom()
			t.mu.Lock()
			defer t.mu.Unlock()
			data, err := t.newInputLocked(req)
			if err != nil {
				return err
			}
			if c.Stdin.Closing && len(data) > 0 {
				return api.Errorf(api.Invalid, "the input of command %s is closed", req.Command)
			}
			if len(data) > 0 && c.wantsInput() {
				c.relievedAt = time.Now()
			}
			c.pending.Append(data)
			if len(data) > 0 {
				last := data[len(data)-1]
				c.Stdin.MidLine = c.Info.Pty && (last >= ' ' || last == '\t') && gathersLines(c.input)
			}
			if req.Close && c.Info.Pty && !c.Stdin.Closing {
				if c.pending.Append([]byte{endOfFile}); c.Stdin.MidLine {
					c.pending.Append([]byte{endOfFile})
				}
				c.Stdin.MidLine = false
			} else if req.Close {
				c.Stdin.Closing = true
			}
			t.feedLocked(c)
			return nil
		})
	})
}

// Signal signals a command's process group. It does nothing to a command that has ended.
func (t *Table) Signal(ctx context.Context, req *api.SignalRequest) error {
	if req.EndsContainer {
		return t.endContainer(ctx, req)
	}
	if req.Signal < 1 || req.Signal > 64 {
		return api.Errorf(api.Invalid, "there is no signal %d", req.Signal)
	}
	return t.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		if err := t.CatchUp(ctx); err != nil {
			return err
		}
		return t.Once(ctx, req.Target.KeyFor("signal"), func(r *Run) error {
			if unix.Signal(req.Signal) == unix.SIGKILL {
				return t.killInside(t.Life, r, c, false)
			}
			return t.signal(t.Life, r, c, unix.Signal(req.Signal), req.Alone)
		})
	})
}

// Resize sets the size of a command's terminal.
func (t *Table) Resize(ctx context.Context, req *api.ResizeRequest) error {
	return t.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		return t.Once(ctx, req.Target.KeyFor("resize"), func(*Run) error {
			t.mu.Lock()
			defer t.mu.Unlock()
			if !c.Info.Pty {
				return api.Errorf(api.Invalid, "command %s has no terminal", req.Command)
			}
			if c.Exit != nil || c.outputs[0].file == nil {
				return nil
			}
			return resize(c.outputs[0].file, req.Window)
		})
	})
}

// ListCommands returns the commands that are still running, oldest first.
func (t *Table) ListCommands(ctx context.Context) (running []*api.CommandInfo, err error) {
	if err := t.Sandbox.Wake(ctx); err != nil {
		return nil, err
	}
	if err := t.Sandbox.Call(ctx, t.CatchUp); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		if c.Exit == nil {
			info := proto.CloneOf(c.Info)
			info.Abandoned = len(c.readers) == 0
			running = append(running, info)
		}
	}
	return running, nil
}
