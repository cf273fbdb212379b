// Package warden is the first of a host's four processes. It starts the daemon,
// lazyfs and the backstop, and enforces the fence of rule 5.
//
// Invariants:
//   - Sandboxes run only until the last deadline that the daemon has sent. The
//     warden freezes them then, and alone thaws them.
//   - If the warden is itself stopped at the deadline, the kernel kills the
//     daemon Grace later (see backstop.go), and every sandbox dies with its daemon.
//   - The warden holds /dev/fuse, so a crash of lazyfs makes programs wait. They
//     are killed before the mount is aborted, and never see an error from it.
//   - The warden holds every userfaultfd, so a crash of the daemon makes programs
//     wait too. They are killed before those are closed, and never read a stale page.
//   - When either child dies or is wedged, nothing of that life is kept but its bequests: the
//     next daemon is a new incarnation, and its sandboxes' clients are told of the loss.
package warden

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
)

// Config describes one host.
type Config struct {
	// Dir is the host's own directory. One warden at a time may use it.
	Dir string
	// Memory limits the whole host: its processes, sandboxes and page cache.
	Memory uint64
	// Processes limits the sandboxes' threads.
	Processes uint64
	// Listener is the daemon's port. It outlives any one daemon.
	Listener *os.File
	// Daemon, Files and Backstop are the arguments that make this program each child.
	Daemon, Files, Backstop []string
	// WedgedAfter is how long the daemon or lazyfs may make no progress before both are replaced.
	WedgedAfter time.Duration
	// Quit, once closed, stops the host without saving anything.
	Quit <-chan struct{}
}

// DefaultWedgedAfter is long, since replacing a host that is merely slow loses its sandboxes.
const DefaultWedgedAfter = time.Minute

// A stopping host whose daemons keep failing tries to salvage for salvageShare times WedgedAfter.
const salvageShare = 10

// Run keeps a host running until ctx ends. It then lets the daemon save its
// sandboxes, or another salvage their files, and leaves no process, mount or cgroup.
func Run(ctx context.Context, config Config) (err error) {
	// The mount namespace and the children's death signal belong to this thread.
	runtime.LockOSThread()
	jail.Hasten()
	if err := privateMounts(); err != nil {
		return err
	}
	lock, err := lockDir(config.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := LockCode("/proc/self/exe"); err != nil {
		slog.Warn("cannot lock the host's code in memory, so a busy disk can interrupt commands", "error", err)
	}

	own, err := cgroup.Own()
	if err != nil {
		return err
	}
	// The name is fixed so that whatever a killed warden left behind is found.
	name := fmt.Sprintf("forkyard-%.6x", sha256.Sum256([]byte(config.Dir)))
	if err := errors.Join(os.Setenv(ownVariable, own.Name()), os.Setenv(nameVariable, name)); err != nil {
		return err
	}
	lineage, err := newLineage()
	if err != nil {
		return err
	}
	defer lineage.file.Close()
	defer func() { err = errors.Join(err, removeImagesGroup(own, name)) }()
	defer lineage.dropBequests()
	var stoppingSince time.Time
	for {
		started := time.Now()
		err := live(ctx, config, own, name, lineage)
		if ctx.Err() != nil && len(lineage.Bequests) == 0 || errors.Is(err, errSetUp) || errors.Is(err, errQuit) {
			return err
		}
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == ExitRefused {
			return errRefused
		}
		slog.Warn("starting the host afresh", "why", err)
		select {
		case <-config.Quit:
			return errQuit
		case <-time.After(time.Second - time.Since(started)):
		}
		if ctx.Err() != nil {
			if len(lineage.Bequests) == 0 {
				return nil
			}
			if stoppingSince = cmp.Or(stoppingSince, time.Now()); time.Since(stoppingSince) > salvageShare*config.WedgedAfter {
				return fmt.Errorf("no daemon has started, so the files of the host's lost sandboxes were not salvaged: %w", err)
			}
			slog.Warn("the host stops once it has salvaged the files of its lost sandboxes")
			lineage.Note(Drained, true)
		}
	}
}

var (
	// errSetUp marks a failure that starting again would only repeat.
	errSetUp   = errors.New("cannot set the host up (try `forkyard doctor`)")
	errQuit    = errors.New("told to quit without saving")
	errRefused = errors.New("the host cannot join this cluster, for the reason above")
)

// ExitRefused is the exit code of a part that cannot join its cluster until the operator acts. The host then exits too.
const ExitRefused = 78

func privateMounts() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("%w: new mount namespace: %w", errSetUp, err)
	}
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another host is using %s: %w", dir, err), lock.Close())
	}
	return lock, nil
}

// MountDir is where a host's snapshots appear as files.
func MountDir(dir string) string { return filepath.Join(dir, "mnt") }

// live runs one incarnation, from nothing to nothing.
func live(ctx context.Context, config Config, own *cgroup.Group, name string, lineage *Lineage) (err error) {
	groups, err := replaceGroups(own, name, config)
	if err != nil {
		return fmt.Errorf("%w: %w", errSetUp, err)
	}
	defer func() { err = errors.Join(err, groups.remove()) }()

	if err := os.MkdirAll(MountDir(config.Dir), 0o700); err != nil {
		return err
	}
	devices, err := lazyfs.Mount(MountDir(config.Dir))
	if err != nil {
		return fmt.Errorf("%w: %w", errSetUp, err)
	}
	daemonEnded, otherEnded := make(chan error, 1), make(chan error, 3)
	keeper, daemonKeeper, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return errors.Join(err, lazyfs.Unmount(MountDir(config.Dir), devices))
	}
	defer keeper.Close()
	defer daemonKeeper.Close()
	descriptors, err := hold(keeper, otherEnded)
	if err != nil {
		return errors.Join(err, lazyfs.Unmount(MountDir(config.Dir), devices))
	}
	defer func() { lineage.bury(descriptors.close(), err == nil) }() // after the kill that follows
	defer func() {
		// All at once: a daemon that saw its sandboxes die would report them lost while
		// the rest of this life was still there. A task waiting for FUSE outlives SIGKILL
		// until the mount is aborted.
		_ = kill(groups.whole, 200*time.Millisecond)
		err = errors.Join(err, lazyfs.Unmount(MountDir(config.Dir), devices))
	}()

	fence, daemonFence, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	defer fence.Close()
	defer daemonFence.Close()
	control, daemonControl, err := childrensPair()
	if err != nil {
		return err
	}
	defer control.Close()
	defer daemonControl.Close()

	backstop, err := startBackstop(config, groups)
	defer backstop.close()
	if err != nil {
		return err
	}
	files, err := spawnService("lazyfs", config.Files, groups, groups.heap/2, otherEnded, append([]*os.File{control}, devices...))
	if err != nil {
		return err
	}
	inheritance, err := lineage.handOver()
	if err != nil {
		return err
	}
	daemon, err := spawnService("daemon", config.Daemon, groups, groups.heap, daemonEnded, append([]*os.File{daemonControl, daemonFence, config.Listener, daemonKeeper, backstop.daemons, backstop.lifeline}, inheritance...))
	if err != nil {
		return err
	}
	go func() {
		otherEnded <- enforce(fence, backstop.wardens, groups.sandboxes, max(config.WedgedAfter, 2*PulseInterval))
	}()

	look, ending := time.NewTicker(lookEvery), false
	defer look.Stop()
	for stop := ctx.Done(); ; {
		if len(lineage.Bequests) > 0 && lineage.Holds(Inherited) {
			lineage.dropBequests()
		}
		mayStop := stop
		if len(lineage.Bequests) > 0 { // a daemon that is told to stop before it has them would leave without a salvage
			mayStop = nil
		}
		select {
		case <-look.C:
			was := ending
			if ending = isEnding(files.Pid); was && ending {
				return errors.New("lazyfs has been stopped, and is stuck in its own mount")
			}
		case <-mayStop:
			_ = daemon.Signal(unix.SIGTERM) // it may have just died
			// There is no limit: with the store away it keeps trying until we are killed.
			stop = nil
		case err := <-daemonEnded:
			return backstop.explain(err)
		case err := <-backstop.ended:
			return errors.Join(errBackstop, err)
		case err := <-otherEnded:
			return errors.Join(errors.New("lazyfs, the fence or the holding of descriptors has stopped"), err)
		case <-config.Quit:
			return errQuit
		}
	}
}

// lookEvery is how often to look for a lazyfs that cannot finish dying (see lazyfs.Abort), which Wait never reports.
const lookEvery = 500 * time.Millisecond

// isEnding reports whether a process has been killed or has begun to exit.
func isEnding(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // Wait reports one that is gone
	for line := range strings.Lines(string(status)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":\t"); name {
		case "State":
			if strings.HasPrefix(value, "Z") {
				return true
			}
		case "SigPnd", "ShdPnd":
			if pending, _ := strconv.ParseUint(value, 16, 64); pending&(1<<(unix.SIGKILL-1)) != 0 {
				return true
			}
		}
	}
	return false
}

func socketPair(kind int) (a, b *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket"), nil
}

// childrensPair returns sockets that only children use. They are not in this process's poller, which each message would wake.
func childrensPair() (a, b *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	a, b = os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket")
	if err := errors.Join(unix.SetNonblock(fds[0], true), unix.SetNonblock(fds[1], true)); err != nil {
		return nil, nil, errors.Join(err, a.Close(), b.Close())
	}
	return a, b, nil
}

// spawnService is spawn for a process whose memory counts as the host's.
//
// While any thread is in a system call, Go's monitor thread sleeps for only 20 µs at a time, which on one core took an eighth
// of such a process's CPU time. The timer slack that it inherits makes those sleeps longer. See journal/go-on-one-core.md.
func spawnService(name string, args []string, groups *groups, heap uint64, ended chan<- error, files []*os.File) (*os.Process, error) {
	if runtime.GOMAXPROCS(0) == 1 {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(250*time.Microsecond), 0, 0, 0) // going without only costs time
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()          // the default again
	}
	process, err := spawn(name, args, groups, heap, ended, files)
	if err != nil {
		return nil, err
	}
	if err := groups.services.Add(process.Pid); err != nil {
		return nil, errors.Join(err, process.Kill())
	}
	return process, nil
}

// spawn starts this program again with args, and reports its end.
func spawn(name string, args []string, groups *groups, heap uint64, ended chan<- error, files []*os.File) (*os.Process, error) {
	cmd := exec.Command("/proc/self/exe", args...)
	cmd.Args[0] = os.Args[0]
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, files
	cmd.Env = []string{fmt.Sprint("GOMEMLIMIT=", heap)}
	// With one, all goroutines wait whenever their thread blocks in the kernel, or loses a busy core (journal/standstills.md).
	if runtime.GOMAXPROCS(0) < 3 {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=3")
	}
	cmd.Env = append(cmd.Env, os.Environ()...) // an operator's win
	cmd.Env = append(cmd.Env, ceilingVariable+"="+groups.sandboxes.Name(), wholeVariable+"="+groups.whole.Name())
	cmd.Env = append(cmd.Env, servicesVariable+"="+groups.services.Name())
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Pdeathsig:  unix.SIGKILL,
		Cloneflags: unix.CLONE_NEWNS, // its mounts go with it
		Setpgid:    true,             // Ctrl-C is for the warden, which stops things in order
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		err := cmd.Wait()
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
		ended <- err
	}()
	return cmd.Process, nil
}
