package command

import (
	"cmp"
	"context"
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

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// spawn does not heed the caller's context: a command has started or it has not.
func (t *Table) spawn(r *Run, id string, req *api.ExecRequest) (err error) {
	if err := t.earlierFailure(id, req); err != nil {
		return err
	}
	in, err := t.Containers.placeOf(req.Target)
	if err != nil {
		return err
	}
	j, entry := r.jailOf(in.index), t.beginLogEntry(req, in)
	defer func() {
		if err != nil { // a disk that has lost a write can fail it in any way
			err = cmp.Or(t.Sandbox.CheckDisk(), err)
		}
		t.logFailedStart(entry, err)
		t.keepFailedStart(id, err)
		if api.KindOf(err) == api.Invalid {
			t.NoteFailure(startKey(id, req), 0)
		}
	}()
	if err := cmp.Or(t.checkRoom(), checkKeep(req.Keep), t.Containers.checkRunning(in)); err != nil {
		return err
	}
	t.Sandbox.ReviewStandstill()
	program, err := t.programFor(in, req)
	if err != nil {
		return err
	}
	if req.RemoveIpc {
		if err := j.RemoveIPC(); err != nil {
			return err
		}
	}
	if req.EmptyTmpfs {
		if err := t.Sandbox.EmptyTmpfs(); err != nil {
			return err
		}
	}
	tag := req.Tag
	if req.Shell != "" {
		shell := in.shellTag(req.Shell, program.UID)
		isNew, own := !t.shellHasRun(shell), shellFiles(req.Shell, program.UID)
		if tag = cmp.Or(tag, shell); isNew {
			if err := t.Sandbox.LeaveKey(shellKey(shell)); err != nil {
				return api.Errorf(api.Unavailable, "cannot note the shell: %v", err)
			}
			defer func() {
				if err == nil {
					t.noteShell(shell)
				}
			}()
		}
		failed := j.MakePrivate(t.Life, program.UID, program.GID, own...)
		if failed == nil && isNew { // the trace that checkState looks for, as the script may be overtaken or killed before it leaves one
			failed = j.Resize(t.Life, own[len(own)-1], 1)
		}
		if failed != nil {
			return t.spawnError(r, "a shell", program.Dir, failed)
		}
	}
	shown := req.Argv
	if req.Script != "" {
		shown = []string{"bash", "-c", req.Script}
	}
	c := t.newCommand(&CommandState{
		Info:  &api.CommandInfo{Command: id, Argv: shown, Env: req.Env, Workdir: program.Dir, Tag: tag, Pty: req.Pty != nil, Container: in.name},
		Entry: entry, Container: in.index, Keyed: true, Background: req.Background, Followed: !req.Background, Awaited: true,
		MaxOutput: maxOutputOf(req), Keep: req.Keep, Request: requestHash(req), Bound: boundOf(req),
		Stdout: &OutputState{}, Stderr: &OutputState{}, Stdin: &InputState{Pending: req.Stdin, Closing: !req.KeepStdin && req.Pty == nil},
	})
	t.mu.Lock()
	c.oomKills, c.refusedForks = t.kills(), t.forks.refused
	t.mu.Unlock()
	var theirs []int
	if req.Pty != nil {
		theirs, err = c.openTerminal(t.Life, j, &program, req.Pty)
	} else {
		theirs, err = c.openPipes(&program)
	}
	if err == nil {
		var stuck atomic.Bool
		program.OnStuck = func() { stuck.Store(true) }
		ownDelay, started := j.TimeOwnDelay()
		defer started()
		program.OnStart = func(pid int) {
			c.Stalled = &api.Stalled{OwnUs: ownDelay().Microseconds()}
			if stuck.Load() {
				c.Failure = &api.Failure{Kind: api.CommandTimeout, Message: "the command was killed, as another process of the sandbox kept it from starting"}
			}
			c.Info.Pid = uint32(pid)
			// Only now: a frozen sandbox may have kept the start waiting.
			c.StartedNs = t.now()
			if timeout := int64(req.Timeout.AsDuration()); timeout > 0 && timeout < math.MaxInt64-c.StartedNs {
				c.DeadlineNs = c.StartedNs + timeout
			}
			t.add(c)
		}
		_, err = j.Spawn(t.Life, program)
	}
	t.mu.Lock()
	t.closeLocked(func() { closeAll(theirs...) })
	if err != nil {
		t.closeInputLocked(c)
		t.closeFileLocked(c.outputs[0].file)
		t.closeFileLocked(c.outputs[1].file)
	}
	t.mu.Unlock()
	return t.spawnError(r, shown[0], program.Dir, err)
}

func (t *Table) checkRoom() error {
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

func (t *Table) spawnError(r *Run, name, dir string, err error) error {
	var failed *jail.CallError
	switch {
	case errors.Is(err, jail.ErrGone):
		t.Sandbox.EndWithInit()
		return err
	case errors.Is(err, jail.ErrNotPrivate):
		return api.Errorf(api.Invalid, "cannot run %s: %v", name, err)
	case !errors.As(err, &failed):
		return err
	case failed.Errno == unix.ENOMEM && r.Limiter.OOM.AtOwnLimit():
		return api.Errorf(api.OutOfMemory, "cannot run %s, as the sandbox is at its memory limit", name)
	case failed.What == jail.StepFork && failed.Errno == unix.EAGAIN && r.Jail.Cgroup().Threads() >= uint64(t.Limits.Processes)/2:
		// Far below its own limit it has met the host's, and is refused.
		return api.Errorf(api.LimitExceeded, "the sandbox has as many processes as it may")
	case slices.Contains([]unix.Errno{unix.EIO, unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE}, failed.Errno):
		return api.Errorf(api.Unavailable, "cannot run %s, as its host could not read a file: %v", name, failed.Errno)
	case failed.What == jail.StepMakeFile && failed.Errno != unix.ENOMEM:
		return api.Errorf(api.Invalid, "cannot run %s, as its state has no place in %s: %v", name, devices.MemoryDir, failed.Errno)
	case failed.What == jail.StepLimit:
		return api.Errorf(api.Invalid, "cannot run %s, as a ulimit is higher than its host allows", name)
	case failed.What == jail.StepChdir:
		return api.Errorf(api.Invalid, "cannot work in %s: %v", dir, failed.Errno)
	case failed.What == jail.StepExec && failed.Errno != unix.ENOMEM, failed.Errno == unix.E2BIG:
		return api.Errorf(api.Invalid, "cannot run %s: %v", name, failed.Errno)
	}
	return err
}

// programFor works out what to run, as whom and where.
func (t *Table) programFor(in place, req *api.ExecRequest) (jail.Command, error) {
	if (req.Script == "") == (len(req.Argv) == 0) {
		return jail.Command{}, api.Errorf(api.Invalid, "a command needs either a script or argv")
	}
	if len(req.Script) > maxScript {
		return jail.Command{}, api.Errorf(api.Invalid, "a script has at most %d KiB: write it to a file, and run that", maxScript>>10)
	}
	u, err := t.Sandbox.LookUpUser(int(in.index), cmp.Or(req.User, in.user))
	if err != nil {
		return jail.Command{}, err
	}
	env := map[string]string{"PATH": defaultPath, "HOME": u.Home, "USER": u.Name, "HOSTNAME": in.hostname}
	if req.Pty != nil {
		env["TERM"] = "xterm-256color"
	}
	maps.Copy(env, in.env)
	maps.Copy(env, req.Env)
	program := jail.Command{
		Argv: req.Argv, Dir: files.Absolute(in.workdir, req.Workdir), TTY: req.Pty != nil,
		UID: u.UID, GID: u.GID, Groups: u.Groups, OpenFiles: uint64(t.Limits.OpenFiles),
		DroppedCapabilities: t.Spec.GetRestrictions().GetDroppedCapabilities(), NoNewPrivileges: t.Spec.GetRestrictions().GetNoNewPrivileges(),
	}
	for _, limit := range t.Spec.GetRunOptions().GetUlimits() {
		program.Limits = append(program.Limits, jail.Limit{Resource: int(limit.Resource), Soft: limit.Soft, Hard: limit.Hard})
	}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		program.Env = append(program.Env, name+"="+env[name])
	}
	if req.KeepPath {
		program.Argv = keepingPath(req.Argv, env["PATH"])
	}
	switch {
	case req.Shell != "" && req.Script == "":
		return jail.Command{}, api.Errorf(api.Invalid, "a shell runs a script, and no argv")
	case req.Shell != "":
		script := inShell(req, u.UID, in.env)
		if t.shellHasRun(in.shellTag(req.Shell, u.UID)) {
			script = checkState(shellFiles(req.Shell, u.UID)[0]) + script
		}
		program.Paths, program.Argv = shells, shellArguments(script)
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
		if *ours, err = hostend.New(ends[0]); err != nil {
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
	if c.input, err = hostend.New(master); err == nil {
		c.outputs[0].file = c.input
		err = resize(c.input, size)
	}
	return []int{slave}, err
}
