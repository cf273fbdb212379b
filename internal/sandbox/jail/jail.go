package jail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// Hostname is what every jail calls itself.
const Hostname = "sandbox"

// teardownTimeout bounds the wait for killed processes. One that waits for
// FUSE outlives SIGKILL until it is answered.
var teardownTimeout = 30 * time.Second

// Clocks are readings of the two clocks that a time namespace shifts.
type Clocks struct{ Monotonic, Boottime time.Duration }

// HostClocks reads this machine's clocks.
func HostClocks() Clocks {
	read := func(clock int32) time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(clock, &now) // these clocks always exist
		return time.Duration(now.Nano())
	}
	return Clocks{read(unix.CLOCK_MONOTONIC), read(unix.CLOCK_BOOTTIME)}
}

// Add returns c shifted by d.
func (c Clocks) Add(d Clocks) Clocks {
	return Clocks{c.Monotonic + d.Monotonic, c.Boottime + d.Boottime}
}

// Sub returns the shift from d to c.
func (c Clocks) Sub(d Clocks) Clocks {
	return Clocks{c.Monotonic - d.Monotonic, c.Boottime - d.Boottime}
}

// Options describe one jail. A limit of zero is none.
type Options struct {
	// ID becomes its NIS domain name, which costs a start no mount and no file. A process that was forked reads its new id there.
	ID string
	// Hostname replaces the usual one, and Remounts are made last. A jail that holds containers has neither.
	Hostname string
	Remounts []Remount
	// Root is a detached mount whose ids are the jail's own, from zero.
	// Start idmaps and attaches it; the caller closes the descriptor.
	Root int
	// Owner, if set, supplies the jail's ids, and Root has been mapped to them already.
	Owner *Owner
	// Returning says that its sandbox is being woken or resumed. The last of the pool's jails are kept for those.
	Returning bool
	// Offsets are added to the host's clocks, for all processes but init.
	Offsets Clocks

	MemoryBytes, Processes, CPUWeight uint64

	// Shown is the size that programs are shown. The zero value shows the host's processors.
	Shown Machine
	// Live has files to mount over some of /proc and /sys, such as "proc/stat". No other jail may be given the same.
	Live map[string]string

	// OnExit hears of every child that init reaps, orphans included, in order.
	// It must not wait for any call on the jail.
	OnExit OnExit

	// Containers, if there are any, each get a jail, whose Live and OnExit take the place of these. Nothing runs in the one that holds them.
	Containers []Container
}

// A Jail is a set of namespaces and a cgroup, with an init to keep them.
// It is safe for concurrent use.
type Jail struct {
	factory        *Factory
	ids            *idAllocator
	firstID        int
	group          *cgroup.Group
	control        *control
	pid            int
	pidfd          *os.File
	programsKilled atomic.Bool
	freezer        *freezer
	machines       *machines
	shown          Machine // zero until its files are held
	network        *egress.Network
	// locksCores is as its zygote's, or false.
	locksCores bool

	// members are the jails that it holds.
	members []*Jail
	// mountNamespace keeps their volumes mounted after a kill. Or else a call on files that is under way would see what lies beneath.
	mountNamespace *os.File
	// These are a container's.
	holder    *Jail
	container Container
	view      view

	life   context.Context // ends when the jail is killed
	end    context.CancelFunc
	killed sync.Once
	closed sync.Once
}

// Start returns a jail in which only init runs.
func (f *Factory) Start(ctx context.Context, opts Options) (*Jail, error) {
	j, err := f.takeFor(ctx, opts.Owner, opts.Returning)
	if err != nil {
		return nil, err
	}
	f.starting.Store(j.firstID, nil)
	defer f.starting.Delete(j.firstID)
	if err := j.furnish(ctx, opts); err != nil {
		go j.Close()
		return nil, fmt.Errorf("start a jail: %w", err)
	}
	return j, nil
}

// IsStarting reports whether Start is at work on the jail with that FirstID.
func (f *Factory) IsStarting(firstID int) bool {
	_, ok := f.starting.Load(firstID)
	return ok
}

func (j *Jail) furnish(ctx context.Context, opts Options) error {
	errs := []error{j.group.SetMemory(cmp.Or(opts.MemoryBytes, 1<<60))}
	if opts.Processes != 0 {
		errs = append(errs, j.group.SetProcesses(opts.Processes+1+uint64(len(opts.Containers)))) // and the inits
	}
	if opts.CPUWeight != 0 && opts.CPUWeight != 100 {
		errs = append(errs, j.group.SetCPUWeight(opts.CPUWeight))
		j.changeFreezer(func(s *freezer) { s.weight = opts.CPUWeight })
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if len(opts.Containers) > 0 {
		return j.hold(ctx, opts)
	}
	return j.moveIn(ctx, opts)
}

// moveIn gives a jail in which programs are to run its clocks and its files.
func (j *Jail) moveIn(ctx context.Context, opts Options) error {
	j.control.mu.Lock()
	j.control.onExit = opts.OnExit
	j.control.mu.Unlock()
	if err := writeFile(j.proc("timens_offsets"), "monotonic "+offset(opts.Offsets.Monotonic)+"boottime "+offset(opts.Offsets.Boottime)); err != nil {
		return err
	}
	if err := j.MapMount(opts.Root, opts.Owner != nil); err != nil {
		return err
	}
	shown := cmp.Or(opts.Shown, hostMachine())
	if err := j.machines.acquire(shown); err != nil {
		return err
	}
	j.shown = shown
	t := j.factory.newTable()
	t.privileged("set the id", unix.SYS_SETDOMAINNAME, opts.ID, len(opts.ID))
	if opts.Hostname != "" {
		t.privileged("set the host name", unix.SYS_SETHOSTNAME, opts.Hostname, len(opts.Hostname))
	}
	t.showMachine(shown)
	disk := t.pass(opts.Root)
	closeLive, err := t.cover(opts.Live)
	defer closeLive()
	if err != nil {
		return err
	}
	t.call("close files", unix.SYS_CLOSE_RANGE, disk+1, controlFD-1, 0) // enterDisk opens the one after the disk's
	// Images send their logs to the first process's output, so /proc/1/fd is covered with links to /dev/null.
	t.mount(ownDir+initStreamsDir, "proc/1/fd", "", unix.MS_BIND, "")
	if err := j.ownDevices(); err != nil {
		return err
	}
	t.enterDisk(disk)
	t.remount(opts.Remounts)
	_, err = j.run(ctx, t, nil)
	return err
}

// cover mounts files of the host over paths of the jail, as in Options.Live. closeFiles follows the table's run, or an error.
func (t *table) cover(live map[string]string) (closeFiles func(), err error) {
	var files []int
	closeFiles = func() { closeAll(files...) }
	for path, source := range live {
		file, err := unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return closeFiles, fmt.Errorf("open the jail's /%s: %w", path, err)
		}
		files = append(files, file)
		t.privileged("attach /"+path, unix.SYS_MOVE_MOUNT, t.pass(file), "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
	return closeFiles, nil
}

// Cover adds to Options.Live, with absolute paths, in a jail that has started.
func (j *Jail) Cover(ctx context.Context, live map[string]string) error {
	t := j.factory.newTable()
	closeFiles, err := t.cover(live)
	defer closeFiles()
	if err == nil {
		_, err = j.run(ctx, t, nil)
	}
	return err
}

// offset formats d for timens_offsets, whose nanoseconds cannot be negative.
func offset(d time.Duration) string {
	ts := unix.NsecToTimespec(int64(d))
	return fmt.Sprintf("%d %d\n", ts.Sec, ts.Nsec)
}

func (j *Jail) proc(file string) string { return "/proc/" + strconv.Itoa(j.pid) + "/" + file }

func (j *Jail) openPIDFD() error {
	fd, err := unix.PidfdOpen(j.pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return fmt.Errorf("open init's pidfd: %w", err)
	}
	j.pidfd = os.NewFile(uintptr(fd), "init")
	return nil
}

// PID returns init's pid on the host.
func (j *Jail) PID() int { return j.pid }

// SpokeSince reports whether init may have sent anything that had not been read by then.
func (j *Jail) SpokeSince(since time.Time) bool { return j.control.spokeSince(since) }

// FirstID returns the host's uid and gid for the jail's root.
func (j *Jail) FirstID() int { return j.firstID }

// Cgroup returns the group that holds the jail, with any other containers of its sandbox, and nothing else.
func (j *Jail) Cgroup() *cgroup.Group { return j.group }

// Gone is closed once init has exited or the jail is killed. A holder's init exits when any container's does.
func (j *Jail) Gone() <-chan struct{} { return j.control.gone }

// Sync returns once OnExit has heard of every child that was dead before the call.
func (j *Jail) Sync(ctx context.Context) error {
	for _, c := range j.Containers() {
		if _, err := c.run(ctx, j.factory.newTable(), nil); err != nil {
			return err
		}
	}
	return nil
}

// Kill kills every process of the jail. When it returns, none will run another
// instruction, though they may not yet be gone. OnExit hears of none of them.
// Containers are killed and closed only through their holder.
func (j *Jail) Kill() { j.killed.Do(j.kill) }

// NoteProgramsKilled says that every process but init has been killed while it was stopped. Kill then needs no freezer,
// which on cgroup v1 patches the kernel's text twice, on every core.
func (j *Jail) NoteProgramsKilled() { j.programsKilled.Store(true) }

func (j *Jail) kill() {
	if j.control == nil {
		return
	}
	inits := j.withInits()
	for _, c := range inits {
		c.control.mu.Lock()
		c.control.onExit = nil
		c.control.mu.Unlock()
	}
	j.changeFreezer(func(s *freezer) { s.wrap, s.keptThawed, s.spared = nil, s.keptThawed+1, s.spared+1 }) // for good
	if j.network != nil {
		j.network.Doom()
	}
	// Init's exit would kill the rest too, but only once init is scheduled.
	if !j.programsKilled.Load() || slices.ContainsFunc(inits, func(c *Jail) bool { return !c.killInit() }) {
		if _, err := j.group.SignalKill(); err != nil {
			slog.Error("cannot kill a jail's group", "init", j.pid, "err", err)
		}
	}
	for _, c := range inits {
		c.control.close()
	}
	j.end()
}

func (j *Jail) killInit() (killed bool) {
	raw, err := j.pidfd.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { killed = unix.PidfdSendSignal(int(fd), unix.SIGKILL, nil, 0) == nil })
	}
	return killed
}

// Close kills the jail, waits until its processes are gone, and frees it.
func (j *Jail) Close() {
	j.closed.Do(func() {
		j.Kill()
		if err := j.free(); err != nil {
			// Its ids stay claimed, as something may still run under them.
			slog.Error("cannot free a jail", "init", j.pid, "err", err)
			return
		}
		j.ids.release(j.firstID)
		for _, c := range j.Containers() {
			if c.shown != (Machine{}) {
				c.machines.release(c.shown)
			}
		}
	})
}

func (j *Jail) free() error {
	if j.group == nil {
		return nil
	}
	for _, c := range j.members {
		c.view.close()
	}
	_ = j.mountNamespace.Close() // it may be nil
	var err error
	for _, c := range j.withInits() {
		if c.pidfd != nil {
			// Init is the last of its namespace to exit.
			err = errors.Join(err, c.awaitInit())
			_ = c.pidfd.Close() // never written
		}
	}
	if err != nil {
		return err
	}
	return j.factory.spares.Release(j.group)
}

// awaitInit waits for a killed init to exit. On cgroup v1 it cannot while the fence has all jails frozen, so that time does not count.
func (j *Jail) awaitInit() error {
	const looks = 10
	raw, _ := j.pidfd.SyscallConn() // fails only for a nil file
	for left := looks; ; left-- {
		err := errors.Join(j.pidfd.SetReadDeadline(time.Now().Add(teardownTimeout/looks)), raw.Read(func(fd uintptr) bool {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return n > 0
		}))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if j.factory.group.Frozen() {
			left = looks + 1
		} else if left == 1 {
			return err
		}
	}
}
