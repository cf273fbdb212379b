package jail

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Command is a program to start in a jail.
type Command struct {
	// Paths are tried in turn, until one exists that the user may run.
	Paths []string
	// An empty Argv[0] stands for the last part of the path that is run.
	Argv, Env []string
	Dir       string
	// Files become its standard input, output and error. The caller closes them.
	Files [3]int
	// TTY makes its standard input its controlling terminal.
	TTY       bool
	UID, GID  uint32
	Groups    []uint32
	OpenFiles uint64
	// Limits come after OpenFiles.
	Limits []Limit
	// DroppedCapabilities has the bit of each that the program can never have.
	DroppedCapabilities uint64
	NoNewPrivileges     bool
	// OnStart is told the pid before OnExit can be, even if Spawn has given up
	// waiting. It must not wait for any call on the jail.
	OnStart func(pid int)
	// OnStuck, if set, is called before OnStart if the command is killed as a program keeps it from starting.
	OnStuck func()
}

// A Limit is as setrlimit(2) takes it.
type Limit struct {
	Resource   int
	Soft, Hard uint64
}

// raisableOpenFiles is how far a program may raise its own limit on descriptors, as servers do. A restore must set
// the same limit again, so it is far below what hosts usually have. The descriptors count towards the sandbox's memory.
const raisableOpenFiles = 65536

// NullInput, as a Command's first file, stands for the jail's /dev/null.
const NullInput = -1

// The steps of Spawn that a caller's mistake can fail, as CallError.What has them.
const (
	StepFork  = "fork"
	StepLimit = "set a limit"
	StepChdir = "chdir"
	StepExec  = "exec"
)

// Spawn starts c as a child of init, in a session of its own, and returns its
// pid in the jail. By then it has left init's code, and so can be captured.
func (j *Jail) Spawn(ctx context.Context, c Command) (int, error) {
	t := j.factory.newTable()
	for _, fd := range c.Files {
		if fd == NullInput {
			fd = c.Files[1] // keeps the place
		}
		t.pass(fd)
	}
	// Not CLONE_VM: the child is about to lose the privileges that guard init's memory.
	t.fork(StepFork, unix.SYS_CLONE, unix.CLONE_VFORK|int(unix.SIGCHLD))
	t.call("setsid", unix.SYS_SETSID)
	if c.Files[0] == NullInput {
		t.call("close input", unix.SYS_CLOSE, 0)
		t.call("open /dev/null", unix.SYS_OPEN, "/dev/null", unix.O_RDONLY)
	}
	if c.TTY {
		t.call("take terminal", unix.SYS_IOCTL, 0, unix.TIOCSCTTY, 0)
		t.call("own terminal", unix.SYS_FCHOWN, 0, c.UID, -1)
	}
	files := min(cmp.Or(c.OpenFiles, 4096), MaxOpenFiles())
	t.setLimit(unix.RLIMIT_NOFILE, files, max(files, min(raisableOpenFiles, MaxOpenFiles())))
	for _, limit := range c.Limits {
		t.call(StepLimit, unix.SYS_SETRLIMIT, limit.Resource, t.words(limit.Soft, limit.Hard))
	}
	t.call("umask", unix.SYS_UMASK, 0o022)
	for _, capability := range capabilities { // while it still has SETPCAP
		if c.DroppedCapabilities>>capability&1 != 0 {
			t.call("drop capability", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
		}
	}
	if c.NoNewPrivileges {
		t.call("no new privileges", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
	if c.UID != 0 || c.GID != 0 || len(c.Groups) > 0 {
		groups, _ := binary.Append(nil, le, c.Groups) // fixed-size values always encode
		t.call("setgroups", unix.SYS_SETGROUPS, len(c.Groups), groups)
		t.call("setgid", unix.SYS_SETRESGID, c.GID, c.GID, c.GID)
		t.call("setuid", unix.SYS_SETRESUID, c.UID, c.UID, c.UID)
	}
	if c.UID == 0 && c.DroppedCapabilities != 0 {
		t.suspendCapabilities(c.DroppedCapabilities)
	}
	t.call(StepChdir, unix.SYS_CHDIR, cmp.Or(c.Dir, "/"))
	t.call("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, t.words(0), 0, 8)
	argv, env := t.strings(c.Argv), t.vector(t.strings(c.Env))
	paths := c.Paths
	if len(paths) == 0 {
		paths = c.Argv[:1]
	}
	for i, file := range paths {
		if c.Argv[0] == "" {
			argv[0] = t.word(path.Base(file))
		}
		if r := t.call(StepExec, unix.SYS_EXECVE, file, t.vector(argv), env); i < len(paths)-1 {
			r.tolerate(unix.ENOENT, unix.ENOTDIR, unix.EACCES)
		}
	}
	t.watch = func() (done func()) { return j.killStuckChild(c.OnStuck) }
	r, err := j.run(ctx, t, c.OnStart)
	if err != nil {
		return 0, err
	}
	return r.pid, nil
}

// suspendCapabilities keeps root from using them to enter its directory or to open its program. They stay permitted until the exec,
// so that no program can trace a child that still has a copy of init's memory.
func (t *table) suspendCapabilities(dropped uint64) {
	const all = ^uint32(0)
	// Each half is the effective, permitted and inheritable set.
	sets, _ := binary.Append(nil, le, [2][3]uint32{{^uint32(dropped), all}, {^uint32(dropped >> 32), all}}) // fixed-size values always encode
	t.call("suspend capabilities", unix.SYS_CAPSET, t.words(unix.LINUX_CAPABILITY_VERSION_3), sets)
}

// killStuckChild kills any child that a program keeps from its exec, until done is called.
// Init would wait for it and do nothing else, and it cannot be captured while it has init's privileges.
func (j *Jail) killStuckChild(onStuck func()) (done func()) {
	const every = time.Second
	var over atomic.Bool
	timer := time.AfterFunc(every, func() {
		for looks := 1; !over.Load(); looks++ {
			own, _ := os.Readlink(j.proc("exe")) // a dead init has no children either
			children, _ := os.ReadFile(j.proc("task/" + strconv.Itoa(j.pid) + "/children"))
			for child := range strings.FieldsSeq(string(children)) {
				pid, _ := strconv.Atoi(child)
				process, _ := os.FindProcess(pid) // holds a pidfd, and never fails
				if exe, _ := os.Readlink("/proc/" + child + "/exe"); exe == own && FirstIDOf(pid) == j.firstID && isStuck(child, looks) {
					if onStuck != nil {
						onStuck()
					}
					_ = process.Kill() // it may be gone
				}
				_ = process.Release()
			}
			time.Sleep(every)
		}
	})
	return func() { over.Store(true); timer.Stop() }
}

// stuckPatience is how many looks a program may keep a child waiting for.
const stuckPatience = 3

// isStuck reports whether a process has been stopped, or is still waiting in an open for a lease to be
// given up or for the other end of a FIFO. Its other waits are for us, or for the disk.
func isStuck(pid string, looks int) bool {
	status, _ := os.ReadFile("/proc/" + pid + "/status") // one that has ended is not stuck
	function, _ := os.ReadFile("/proc/" + pid + "/wchan")
	sleepsIn := func(name string) bool { return bytes.Contains(function, []byte(name)) }
	return bytes.Contains(status, []byte("\nState:\tT")) ||
		looks >= stuckPatience && (sleepsIn("break_lease") || sleepsIn("wait_for_partner") || sleepsIn("fifo_open"))
}

// Signal sends a signal as kill(2) in the jail would: a negative pid is a group.
func (j *Jail) Signal(ctx context.Context, pid int, signal unix.Signal) error {
	t := j.factory.newTable()
	t.call("kill", unix.SYS_KILL, pid, int(signal))
	_, err := j.run(ctx, t, nil)
	return err
}

// OpenPTY returns both ends of a new terminal of the jail. The master does not block.
func (j *Jail) OpenPTY(ctx context.Context) (master, slave int, err error) {
	t := j.factory.newTable()
	t.call("open a terminal", unix.SYS_OPEN, "/dev/pts/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK)
	t.call("unlock terminal", unix.SYS_IOCTL, 0, unix.TIOCSPTLCK, t.words(0))
	t.call("open terminal's slave", unix.SYS_IOCTL, 0, unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY)
	t.giveBack(0, 1)
	defer j.KeepThawed()()
	fds, err := j.control.fetch(ctx, t, 2)
	if err != nil {
		return -1, -1, err
	}
	return fds[0], fds[1], nil
}
