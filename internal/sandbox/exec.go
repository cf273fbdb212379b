package sandbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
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
func (s *Sandbox) Exec(ctx context.Context, req *api.ExecRequest, send func(*api.ExecEvent) error) error {
	return s.call(ctx, func(ctx context.Context) error {
		id := req.Target.GetKey()
		if id == "" {
			id = rand.Text()
		}
		// A command that runs for long can outlast its key.
		c := s.commands.find(id)
		if c == nil || !c.Keyed {
			if err := s.catchUp(ctx); err != nil {
				return err
			}
			if err := s.once(ctx, execKey(id), func(r *run) error { return s.spawn(r, id, req) }); err != nil {
				return err
			}
			c = s.commands.find(id)
		} else if err := s.Wake(ctx); err != nil {
			return err
		}
		if c == nil || !c.Keyed {
			return resultForgotten(id)
		}
		r := &reader{offsets: [2]uint64{req.StdoutOffset, req.StderrOffset}, owner: true}
		if req.Background {
			return send(s.commands.started(c, r))
		}
		return s.stream(ctx, c, r, send)
	})
}

func execKey(id string) string { return "exec " + id }

func resultForgotten(id string) error {
	return api.Errorf(api.Interrupted, "command %s has run, but its result is no longer kept", id)
}

// HasStarted reports whether an Exec with that key would find its command, and start none.
func (s *Sandbox) HasStarted(key string) bool {
	c := s.commands.find(key)
	return c != nil && c.Keyed
}

// Attach sends the events of a command that is running or has lately ended.
func (s *Sandbox) Attach(ctx context.Context, req *api.AttachRequest, send func(*api.ExecEvent) error) error {
	err := s.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		r := &reader{offsets: [2]uint64{req.StdoutOffset, req.StderrOffset}, fromNow: req.FromNow, cut: req.Cut}
		return s.stream(ctx, c, r, func(event *api.ExecEvent) error {
			if err := send(event); err != nil || event.GetStarted() == nil {
				return err
			}
			return s.Wake(ctx) // only now, so that Started never waits for memory
		})
	})
	if api.KindOf(err) == api.NotFound && s.commands.knows(execKey(req.Command)) {
		return resultForgotten(req.Command)
	}
	return err
}

func (s *Sandbox) stream(ctx context.Context, c *command, r *reader, send func(*api.ExecEvent) error) error {
	t := s.commands
	t.attach(c, r)
	defer t.detach(c, r)
	if err := send(t.started(c, r)); err != nil {
		return err
	}
	return t.follow(ctx, c, r, func(event *api.ExecEvent) error {
		if err := cmp.Or(s.checkDisk(), s.checkOverrun()); err != nil {
			return err
		}
		return send(event)
	})
}

func (s *Sandbox) withCommand(ctx context.Context, id string, f func(context.Context, *command) error) error {
	return s.call(ctx, func(ctx context.Context) error {
		c := s.commands.find(id)
		if c == nil {
			return api.Errorf(api.NotFound, "the sandbox has no command %q", id)
		}
		return f(ctx, c)
	})
}

// spawn does not heed the caller's context: a command has started or it has not.
func (s *Sandbox) spawn(r *run, id string, req *api.ExecRequest) (err error) {
	entry := s.beginLogEntry(req)
	defer func() {
		if err != nil { // a disk that has lost a write can fail it in any way
			err = cmp.Or(s.checkDisk(), err)
		}
		s.commands.logFailedStart(entry, err)
	}()
	if err := s.commands.checkRoom(); err != nil {
		return err
	}
	s.reviewStandstill()
	program, err := s.describe(req)
	if err != nil {
		return err
	}
	if req.RemoveIpc {
		if err := r.jail.RemoveIPC(); err != nil {
			return err
		}
	}
	shown := req.Argv
	if req.Script != "" {
		shown = []string{"bash", "-c", req.Script}
	}
	t := s.commands
	c := t.newCommand(&CommandState{
		Info:  &api.CommandInfo{Command: id, Argv: shown, Env: req.Env, Workdir: program.Dir, Tag: req.Tag, Pty: req.Pty != nil},
		Entry: entry, Keyed: true, Background: req.Background, Followed: !req.Background, Awaited: true,
		MaxOutput: cmp.Or(req.MaxOutput, defaultMaxOutput),
		Stdout:    &OutputState{}, Stderr: &OutputState{}, Stdin: &InputState{Pending: req.Stdin, Closing: !req.KeepStdin && req.Pty == nil},
	})
	t.mu.Lock()
	c.oomKills, c.refusedForks = t.kills(), t.forks.refused
	t.mu.Unlock()
	var theirs []int
	if req.Pty != nil {
		theirs, err = c.openTerminal(s.life, r.jail, &program, req.Pty)
	} else {
		theirs, err = c.openPipes(&program)
	}
	if err == nil {
		var stuck atomic.Bool
		program.OnStuck = func() { stuck.Store(true) }
		ownDelay, started := r.jail.TimeOwnDelay()
		defer started()
		program.OnStart = func(pid int) {
			c.Stalled = &api.Stalled{OwnUs: ownDelay().Microseconds()}
			if stuck.Load() {
				c.Failure = &api.Failure{Kind: api.CommandTimeout, Message: "the command was killed, as another process of the sandbox kept it from starting"}
			}
			c.Info.Pid = uint32(pid)
			// Only now: a frozen sandbox may have kept the start waiting.
			c.StartedNs = s.commands.now()
			if timeout := int64(req.Timeout.AsDuration()); timeout > 0 && timeout < math.MaxInt64-c.StartedNs {
				c.DeadlineNs = c.StartedNs + timeout
			}
			s.commands.add(c)
		}
		_, err = r.jail.Spawn(s.life, program)
	}
	t.mu.Lock()
	t.closeLocked(func() { closeAll(theirs...) })
	if err != nil {
		t.closeInputLocked(c)
		t.closeFileLocked(c.outputs[0].file)
		t.closeFileLocked(c.outputs[1].file)
	}
	t.mu.Unlock()
	return s.spawnError(r, shown[0], program.Dir, err)
}

func (t *commands) checkRoom() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	open := 0
	for _, c := range t.list {
		if c.open() {
			open++
		}
	}
	if open >= maxOpenCommands {
		return api.Errorf(api.LimitExceeded, "%d commands are running, or have left processes that hold their output", open)
	}
	return nil
}

func (s *Sandbox) spawnError(r *run, name, dir string, err error) error {
	var failed *jail.CallError
	switch {
	case errors.Is(err, jail.ErrGone):
		s.endWithInit(r)
		return err
	case !errors.As(err, &failed):
		return err
	case failed.Errno == unix.ENOMEM && r.kills.AtOwnLimit():
		return api.Errorf(api.OutOfMemory, "cannot run %s, as the sandbox is at its memory limit", name)
	case failed.What == jail.StepFork && failed.Errno == unix.EAGAIN && r.jail.Cgroup().Threads() >= uint64(s.limits.Processes)/2:
		// Far below its own limit it has met the host's, and is refused.
		return api.Errorf(api.LimitExceeded, "the sandbox has as many processes as it may")
	case isAny(err, unix.EIO, unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE):
		return api.Errorf(api.Unavailable, "cannot run %s, as its host could not read a file: %v", name, failed.Errno)
	case failed.What == jail.StepChdir:
		return api.Errorf(api.Invalid, "cannot work in %s: %v", dir, failed.Errno)
	case failed.What == jail.StepExec && failed.Errno != unix.ENOMEM, failed.Errno == unix.E2BIG:
		return api.Errorf(api.Invalid, "cannot run %s: %v", name, failed.Errno)
	}
	return err
}

// describe works out what to run, as whom and where.
func (s *Sandbox) describe(req *api.ExecRequest) (jail.Command, error) {
	if (req.Script == "") == (len(req.Argv) == 0) {
		return jail.Command{}, api.Errorf(api.Invalid, "a command needs either a script or argv")
	}
	if len(req.Script) > maxScript {
		return jail.Command{}, api.Errorf(api.Invalid, "a script has at most %d KiB: write it to a file, and run that", maxScript>>10)
	}
	u, err := s.rootFS().LookUpUser(cmp.Or(req.User, s.spec.User))
	if err != nil {
		return jail.Command{}, err
	}
	env := map[string]string{"PATH": defaultPath, "HOME": u.Home, "USER": u.Name, "HOSTNAME": jail.Hostname}
	if req.Pty != nil {
		env["TERM"] = "xterm-256color"
	}
	maps.Copy(env, s.spec.Env)
	maps.Copy(env, req.Env)
	program := jail.Command{
		Argv: req.Argv, Dir: files.Absolute(s.spec.Workdir, req.Workdir), TTY: req.Pty != nil,
		UID: u.UID, GID: u.GID, Groups: u.Groups, OpenFiles: uint64(s.limits.OpenFiles),
	}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		program.Env = append(program.Env, name+"="+env[name])
	}
	if req.KeepPath {
		program.Argv = keepingPath(req.Argv, env["PATH"])
	}
	switch {
	case req.Script != "":
		program.Paths, program.Argv = shells, shellArguments(req.Script)
	case !strings.Contains(req.Argv[0], "/"):
		dirs := strings.Split(env["PATH"], ":")
		for _, dir := range dirs[:min(len(dirs), maxPathEntries)] {
			program.Paths = append(program.Paths, path.Join(cmp.Or(dir, "."), req.Argv[0]))
		}
	}
	if slices.ContainsFunc(slices.Concat(program.Argv, program.Env, []string{program.Dir}), func(s string) bool { return strings.Contains(s, "\x00") }) {
		return jail.Command{}, api.Errorf(api.Invalid, "a command cannot contain a NUL byte")
	}
	return program, nil
}

// shellArguments leaves the first empty for the shell's own name, which BusyBox
// goes by. A script that is too long for one argument is put together from several.
func shellArguments(script string) []string {
	const longest = 128<<10 - 1
	if len(script) <= longest {
		return []string{"", "-c", script}
	}
	argv, whole := []string{"", "-c", "", "sh"}, ""
	for i := 1; script != ""; i++ {
		n := min(len(script), longest)
		argv, script, whole = append(argv, script[:n]), script[n:], whole+fmt.Sprintf("${%d}", i)
	}
	argv[2] = `eval "set --; ` + whole + `"`
	return argv
}

// openPipes returns the command's ends, for the caller to close.
func (c *command) openPipes(program *jail.Command) (theirs []int, err error) {
	program.Files[0] = jail.NullInput
	for i, ours := range []**os.File{&c.input, &c.outputs[0].file, &c.outputs[1].file} {
		// Some programs, such as ripgrep, behave differently when their input is a pipe.
		if i == 0 && c.Stdin.Closing && c.unfed() == 0 {
			continue
		}
		var ends [2]int
		if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
			return theirs, err
		}
		if i == 0 {
			ends[0], ends[1] = ends[1], ends[0]
		}
		program.Files[i], theirs = ends[1], append(theirs, ends[1])
		if *ours, err = hostEnd(ends[0]); err != nil {
			return theirs, err
		}
	}
	return theirs, nil
}

func (c *command) openTerminal(ctx context.Context, j *jail.Jail, program *jail.Command, size *api.Window) (theirs []int, err error) {
	master, slave, err := j.OpenPTY(ctx)
	if errors.Is(err, unix.ENOSPC) {
		return nil, api.Errorf(api.LimitExceeded, "no terminal is free")
	} else if err != nil {
		return nil, err
	}
	program.Files = [3]int{slave, slave, slave}
	if c.input, err = hostEnd(master); err == nil {
		c.outputs[0].file = c.input
		err = resize(c.input, size)
	}
	return []int{slave}, err
}

func resize(terminal *os.File, size *api.Window) (err error) {
	window := unix.Winsize{Row: uint16(cmp.Or(size.GetRows(), 24)), Col: uint16(cmp.Or(size.GetCols(), 80))}
	closed := control(terminal, func(fd uintptr) { err = unix.IoctlSetWinsize(int(fd), unix.TIOCSWINSZ, &window) })
	return cmp.Or(closed, err)
}

// gathersLines is false for a terminal that passes each key on at once.
func gathersLines(terminal *os.File) bool {
	var modes *unix.Termios
	if terminal != nil {
		_ = control(terminal, func(fd uintptr) { modes, _ = unix.IoctlGetTermios(int(fd), unix.TCGETS) }) // a closed one gathers none
	}
	return modes != nil && modes.Lflag&unix.ICANON != 0
}

// Input queues bytes for a command's standard input, and waits if much is queued already.
// Closing a terminal's input types control-D, and twice after part of a line, which the first only sends.
func (s *Sandbox) Input(ctx context.Context, req *api.InputRequest) error {
	return s.withCommand(ctx, req.Command, func(ctx context.Context, c *command) (err error) {
		t, key := s.commands, req.Target.KeyFor("input")
		err = s.AwaitWith(ctx, &req.Data, func() error {
			err := s.Wake(ctx)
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
		return s.once(ctx, key, func(*run) error {
			s.rt.spool.MakeRoom()
			defer s.rt.spool.MakeRoom()
			t.mu.Lock()
			defer t.mu.Unlock()
			if c.Stdin.Closing && len(req.Data) > 0 {
				return api.Errorf(api.Invalid, "the input of command %s is closed", req.Command)
			}
			c.pending.Append(req.Data)
			if len(req.Data) > 0 {
				last := req.Data[len(req.Data)-1]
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
func (s *Sandbox) Signal(ctx context.Context, req *api.SignalRequest) error {
	if req.Signal < 1 || req.Signal > 64 {
		return api.Errorf(api.Invalid, "there is no signal %d", req.Signal)
	}
	return s.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		return s.once(ctx, req.Target.KeyFor("signal"), func(r *run) error {
			if unix.Signal(req.Signal) == unix.SIGKILL {
				return s.commands.killInside(s.life, r, c, false)
			}
			return s.commands.signal(s.life, r, c, unix.Signal(req.Signal))
		})
	})
}

// Resize sets the size of a command's terminal.
func (s *Sandbox) Resize(ctx context.Context, req *api.ResizeRequest) error {
	return s.withCommand(ctx, req.Command, func(ctx context.Context, c *command) error {
		return s.once(ctx, req.Target.KeyFor("resize"), func(*run) error {
			s.commands.mu.Lock()
			defer s.commands.mu.Unlock()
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
func (s *Sandbox) ListCommands(ctx context.Context) (running []*api.CommandInfo, err error) {
	if err := s.Wake(ctx); err != nil {
		return nil, err
	}
	s.commands.mu.Lock()
	defer s.commands.mu.Unlock()
	for _, c := range s.commands.list {
		if c.Exit == nil {
			running = append(running, proto.CloneOf(c.Info))
		}
	}
	return running, nil
}
