package jail

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"github.com/forkyard/forkyard/internal/lab"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Config configures a Factory.
type Config struct {
	// Parent is the group whose children jails are; see cgroup.Group.Memory for why
	// nothing lies between. A new Factory kills and removes all that it has.
	Parent *cgroup.Group
	// Fenced, if set, reports whether the host has lost the right to run its jails, which may not be frozen yet.
	Fenced func() bool
	// Pool is how many jails are kept ready.
	Pool int
	// Notify is given the seccomp listener of all jails, and must serve and
	// close it. If it is nil, the calls that it would hear of just go through.
	Notify func(listener int)
}

// A Factory makes jails. It is safe for concurrent use.
type Factory struct {
	group    *cgroup.Group
	fenced   func() bool
	ids      *idAllocator
	key      uint64
	notify   func(listener int)
	serial   atomic.Uint64
	cost     atomic.Uint64
	spares   cgroup.Spares
	quotas   quotas
	starting sync.Map // by first id
	// connections counts those of all jails with the outside.
	connections egress.Host

	// zygoteMu guards the zygote, which is replaced if it dies.
	zygoteMu  sync.Mutex
	zygote    *control
	zygotePID int
	machines  *machines // on the zygote's stage
	// locksCores says that the zygote keeps the host's helper from its jails' core files.
	locksCores bool
	closed     bool

	reserve Reserve
	ready   chan *Jail
	wanted  chan time.Time // for each jail that the pool lacks, when it was taken
	low     chan struct{}  // see awaitLull
	stop    context.CancelFunc
	fillers sync.WaitGroup
}

// victimScore has the kernel, at the host's limit, kill in a jail rather than among the host's own processes.
// It is above this process's own score, which the zygote has too: a supervisor may have raised that.
var victimScore = sync.OnceValue(func() string {
	text, _ := os.ReadFile("/proc/self/oom_score_adj") // or else it counts as the usual zero
	own, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return strconv.Itoa(min(max(own, 0)+500, 1000))
})

// poolFillers is low so that refilling takes little from the sandboxes just started.
const poolFillers = 2

// NewFactory starts the zygote and begins to fill the pool.
func NewFactory(ctx context.Context, cfg Config) (_ *Factory, err error) {
	if err := raiseTerminalLimit(); err != nil {
		slog.Warn("jail: a few dozen sandboxes can use up this machine's terminals", "err", err)
	}
	if err := cfg.Parent.Clear(ctx); err != nil {
		return nil, err
	}
	var key [8]byte
	_, _ = rand.Read(key[:]) // never fails
	f := &Factory{group: cfg.Parent, fenced: cfg.Fenced, key: le.Uint64(key[:]), ready: make(chan *Jail, cfg.Pool), wanted: make(chan time.Time, cfg.Pool)}
	f.notify, f.low = cfg.Notify, make(chan struct{}, poolFillers)
	f.reserve.factory = f
	f.quotas.wanted = map[*cgroup.Group]float64{}
	// No group has the name of one that an earlier Factory made, and whose jail may still be closing.
	f.serial.Store(uint64(time.Now().UnixMicro()))
	background, stop := context.WithCancel(context.Background())
	f.stop = stop
	defer func() {
		if err != nil {
			err = errors.Join(err, f.Close())
		}
	}()
	_ = f.group.KeepFreezerOn() // going without only costs time
	if f.ids, err = newIDAllocator(); err != nil {
		return nil, err
	}
	if _, _, err := f.liveZygote(ctx); err != nil {
		return nil, err
	}
	for range cfg.Pool {
		f.wanted <- time.Time{}
	}
	for range poolFillers {
		f.fillers.Go(func() { f.fill(background) })
	}
	f.fillers.Go(func() { f.spares.Trim(background) })
	return f, nil
}

// liveZygote returns the zygote, and first starts one if there is none or it has died. Jails outlive the one that forked them.
func (f *Factory) liveZygote(ctx context.Context) (*control, *machines, error) {
	f.zygoteMu.Lock()
	defer f.zygoteMu.Unlock()
	if f.closed {
		return nil, nil, ErrGone
	}
	if f.zygote != nil {
		select {
		case <-f.zygote.gone:
			slog.Warn("the zygote has died; starting another")
			f.dismissZygoteLocked()
		default:
			if f.locksCores || !hostTakesCores() {
				return f.zygote, f.machines, nil
			}
			slog.Info("core_pattern now names a helper; starting a zygote that keeps sandboxes from it")
			f.dismissZygoteLocked()
		}
	}
	f.locksCores = hostTakesCores()
	err := f.startZygote()
	if err == nil {
		err = f.prepareZygote(ctx, f.notify)
	}
	if err != nil {
		f.dismissZygoteLocked()
		return nil, nil, fmt.Errorf("start the zygote: %w", err)
	}
	return f.zygote, f.machines, nil
}

// dismissZygoteLocked makes the zygote exit. It is reaped in the background, as it may be frozen with the jails.
func (f *Factory) dismissZygoteLocked() {
	if f.zygote != nil {
		f.zygote.close()
	}
	if pid := f.zygotePID; pid != 0 {
		go func() { _, _ = unix.Wait4(pid, nil, 0, nil) }() // only to reap it
	}
	f.zygote, f.zygotePID = nil, 0
}

func (f *Factory) startZygote() error {
	program, err := initProgram()
	if err != nil {
		return err
	}
	defer closeAll(program)
	// A signalfd reports the signals of whoever reads it, so all inits share one.
	signals, err := unix.Signalfd(-1, &unix.Sigset_t{Val: [16]uint64{initSignals}}, unix.SFD_NONBLOCK|unix.SFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer closeAll(signals)
	var theirs int
	if f.zygote, theirs, err = newControl(false); err != nil {
		return err
	}
	defer closeAll(theirs)
	const closed = ^uintptr(0)
	f.zygotePID, err = syscall.ForkExec("/proc/self/fd/5", []string{"init"}, &syscall.ProcAttr{
		Files: []uintptr{closed, closed, closed, controlFD: uintptr(theirs), signalFD: uintptr(signals), uintptr(program)},
		Sys:   &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWNS},
	})
	return err
}

func (f *Factory) prepareZygote(ctx context.Context, notify func(int)) error {
	// Whatever the daemon inherited must not show in sandboxes.
	t := f.newTable()
	defaultAction := t.word(make([]byte, 32))
	for signal := 1; signal <= 64; signal++ {
		t.call("reset signal", unix.SYS_RT_SIGACTION, signal, defaultAction, 0, 8).tolerate(unix.EINVAL)
	}
	t.call("block signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, t.words(initSignals), 0, 8)
	t.call("umask", unix.SYS_UMASK, 0)
	t.setSlice(0)
	t.call("set timer slack", unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, tracee.UsualSlack)
	t.call("set name", unix.SYS_PRCTL, unix.PR_SET_NAME, "init")
	t.call("drop groups", unix.SYS_SETGROUPS, 0, 0)
	t.call("keep capabilities", unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, secureNoSetuidFixup)
	t.call("hide signalfd", unix.SYS_FCNTL, signalFD, unix.F_SETFD, unix.FD_CLOEXEC)
	t.setLimit(unix.RLIMIT_NOFILE, MaxOpenFiles(), MaxOpenFiles())
	// Zero would still let a crash start the host's core_pattern helper. One does not.
	t.setLimit(unix.RLIMIT_CORE, 1, highestCoreLimit()).tolerate(unix.EPERM)
	if _, err := f.zygote.run(ctx, t, nil); err != nil {
		return err
	}

	group, err := f.group.Child("zygote")
	if err != nil {
		return err
	}
	if err := errors.Join(group.SetCPUWeight(1000), group.Add(f.zygotePID)); err != nil {
		return err
	}
	template, err := newTemplate()
	if err != nil {
		return err
	}
	defer closeAll(template)
	if f.machines, err = newMachines(); err != nil {
		return err
	}
	t = f.newTable()
	t.enterTemplate(t.pass(template))
	t.attachMachines(t.pass(int(f.machines.mount.Fd())))
	t.installFilter(policy(f.key, notify != nil))
	t.giveBack(2)
	listener, err := f.zygote.fetch(ctx, t, 1)
	if err != nil {
		return err
	}
	if notify == nil {
		closeAll(listener...)
	} else {
		notify(listener[0])
	}
	return nil
}

const secureNoSetuidFixup = 1 << 2

// MaxOpenFiles is the highest limit on descriptors that a command can have.
func MaxOpenFiles() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // cannot fail
	return limit.Max
}

func (f *Factory) newTable() *table { return &table{key: f.key} }

func (t *table) setLimit(resource int, soft, hard uint64) *record {
	return t.call("set limit "+strconv.Itoa(resource), unix.SYS_SETRLIMIT, resource, t.words(soft, hard))
}

func (f *Factory) fill(ctx context.Context) {
	for {
		select {
		case taken := <-f.wanted:
			f.awaitLull(taken)
		case <-ctx.Done():
			return
		}
		j, err := f.build(ctx, nil)
		if err == nil {
			f.ready <- j
			continue
		}
		f.wanted <- time.Time{}
		select {
		case <-time.After(time.Second):
			slog.Warn("cannot refill the pool of jails", "err", err)
		case <-ctx.Done():
			return
		}
	}
}

// refillAfter is about how long a group of siblings takes to start and answer. See journal/overlapping-waits.md.
const refillAfter = 100 * time.Millisecond

func (f *Factory) isLow() bool { return len(f.ready) < cap(f.ready)/2 }

// awaitLull leaves the cores to a sandbox that has just taken a jail, unless the pool runs low.
func (f *Factory) awaitLull(taken time.Time) {
	for lull := time.After(refillAfter - time.Since(taken)); !f.isLow(); {
		select {
		case <-lull:
			return
		case <-f.low:
		}
	}
}

// take returns an empty jail, from the reserve or the pool if they have one. returning is as in Options.
func (f *Factory) take(ctx context.Context, returning bool) (*Jail, error) {
	if j := f.takeReady(returning); j != nil {
		if j.locksCores || !hostTakesCores() {
			return j, nil
		}
		go j.Close()
	}
	return f.build(ctx, nil)
}

func (f *Factory) takeReady(returning bool) *Jail {
	if j := f.reserve.takeBeyond(0); j != nil {
		return j
	}
	// Forks can empty any pool, and builds then queue in the kernel. See journal/tails-of-a-full-host.md.
	const siblings = 16
	if !returning && !lab.On("P") && len(f.ready) <= (cap(f.ready)-siblings)/4 {
		return nil
	}
	select {
	case j := <-f.ready:
		f.wanted <- time.Now()
		if f.isLow() {
			select {
			case f.low <- struct{}{}:
			default:
			}
		}
		return j
	default:
		return nil
	}
}

// build makes a jail that lacks only its disk, limits and clocks.
func (f *Factory) build(ctx context.Context, owner *Owner) (_ *Jail, err error) {
	j := &Jail{factory: f, ids: f.ids, freezer: new(freezer)}
	j.life, j.end = context.WithCancel(context.Background())
	j.network = egress.NewNetwork(j.life, egress.Config{Enter: j.inNetwork, Fenced: f.isFenced, Host: &f.connections})
	if owner != nil {
		j.ids, j.firstID = owner.ids, owner.firstID
		j.ids.share(j.firstID)
	} else if j.firstID, err = f.ids.claim(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			go j.Close()
		}
	}()
	if j.group, err = f.spares.Child(f.group, strconv.FormatUint(f.serial.Add(1), 10)); err != nil {
		return nil, err
	}
	if err := f.makeInit(ctx, j); err != nil {
		return nil, err
	}
	f.noteCost(j.group.CPUMicros())
	return j, nil
}

// makeInit gives a jail that has its ids and its group an init, and the namespaces and mounts that do not depend on its disk.
func (f *Factory) makeInit(ctx context.Context, j *Jail) error {
	if err := f.forkInit(ctx, j); err != nil {
		return err
	}
	ids := idMapText(j.firstID)
	if err := errors.Join(writeFile(j.proc("uid_map"), ids), writeFile(j.proc("gid_map"), ids),
		writeFile(j.proc("oom_score_adj"), victimScore())); err != nil {
		return err
	}

	t := f.newTable()
	defer func() { closeAll(t.files...) }()
	if err := t.joinV1(j.group); err != nil {
		return err
	}
	t.call("become root", unix.SYS_SETRESGID, 0, 0, 0)
	t.call("become root", unix.SYS_SETRESUID, 0, 0, 0)
	t.call("forbid tracing", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	t.call("setsid", unix.SYS_SETSID)
	t.setSlice(shortSlice)
	// These are made here, not by the zygote, so that jails are built in parallel and pay for their own.
	namespaces := unix.CLONE_NEWNS | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWTIME
	if j.networkOwner() == j {
		namespaces |= unix.CLONE_NEWNET
	}
	t.privileged("make namespaces", unix.SYS_UNSHARE, namespaces)
	hostname := cmp.Or(j.container.Hostname, Hostname)
	t.privileged("set host name", unix.SYS_SETHOSTNAME, hostname, len(hostname))
	t.beginProc()
	begun, err := j.control.fetch(ctx, t, 1)
	if err != nil {
		return fmt.Errorf("prepare a jail: %w", err)
	}
	defer closeAll(begun...)
	proc, err := finishProc(begun[0])
	if err != nil {
		return err
	}
	closeAll(t.files...)
	t = f.newTable()
	t.attachProc(t.pass(proc))
	nodes, err := newDevices()
	if err != nil {
		return err
	}
	t.attachDevices(t.pass(nodes))
	if err := j.connect(t); err != nil {
		return err
	}
	t.stageMounts()
	// Init keeps its own. The bounding set is what root gets from execve.
	for c := range unix.CAP_LAST_CAP + 4 {
		if !slices.Contains(capabilities, c) {
			t.call("drop capability", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, c).tolerate(unix.EINVAL)
		}
	}
	if _, err := j.control.run(ctx, t, nil); err != nil {
		return fmt.Errorf("prepare a jail: %w", err)
	}
	return nil
}

// Cost returns the microseconds of CPU that an init has lately taken to build its jail. That is
// the same work on every machine, and of the kind that sandboxes do, so it shows how slow this one is.
func (f *Factory) Cost() uint64 { return f.cost.Load() }

// noteCost may lose one of two samples that come at once.
func (f *Factory) noteCost(micros uint64) {
	mean := cmp.Or(f.cost.Load(), micros)
	f.cost.Store((31*mean + min(micros, 3*mean)) / 32)
}

// forkInit gives j its init, in new user and pid namespaces.
func (f *Factory) forkInit(ctx context.Context, j *Jail) (err error) {
	var theirs int
	if j.control, theirs, err = newControl(true); err != nil {
		return err
	}
	t := f.newTable()
	defer func() { closeAll(t.files...) }()
	socket := t.pass(theirs)
	flags, group := unix.CLONE_NEWUSER|unix.CLONE_NEWPID, 0
	dir, err := j.group.OpenForClone()
	if err != nil {
		return err
	}
	if dir >= 0 {
		flags, group = flags|unix.CLONE_INTO_CGROUP, t.pass(dir)
	}
	if owner := j.networkOwner(); owner != j { // init could not enter it later, from a user namespace of its own
		if err := t.enterNetwork(owner.proc("ns/net")); err != nil {
			return err
		}
		defer func() { go f.bringZygoteHome() }()
	}
	// The namespace's owner is charged for inotify instances, pending signals
	// and the like. If that were root, all jails would share one allowance.
	t.call("take the jail's uid", unix.SYS_SETRESUID, -1, j.firstID, -1)
	args := t.words(flags, 0, 0, 0, int(unix.SIGCHLD), 0, 0, 0, 0, 0, group)
	t.fork("fork init", unix.SYS_CLONE3, args, len(args))
	t.call("take control socket", unix.SYS_DUP3, socket, controlFD, unix.O_CLOEXEC)
	j.locksCores = hostTakesCores() // first, so that the zygote does if this says so
	zygote, machines, err := f.liveZygote(ctx)
	if err != nil {
		return err
	}
	j.machines = machines
	r, err := zygote.run(ctx, t, nil)
	if err != nil {
		return err
	}
	j.pid = r.pid
	return j.openPIDFD()
}

// enterNetwork takes a namespace's link in /proc.
func (t *table) enterNetwork(link string) error {
	namespace, err := unix.Open(link, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a network namespace: %w", err)
	}
	t.privileged("enter a network", unix.SYS_SETNS, t.pass(namespace), unix.CLONE_NEWNET)
	return nil
}

// bringZygoteHome keeps the zygote from holding on to a jail's network. Until then it does no harm, as every init leaves the zygote's.
func (f *Factory) bringZygoteHome() {
	t := f.newTable()
	defer func() { closeAll(t.files...) }()
	if zygote, _, err := f.liveZygote(context.Background()); err == nil && t.enterNetwork("/proc/thread-self/ns/net") == nil {
		_, _ = zygote.run(context.Background(), t, nil) // one that has died holds nothing
	}
}

// joinV1 has init move itself into group. Moving another process takes a lock
// that waits for an RCU grace period, some 25 ms; moving oneself does not.
func (t *table) joinV1(group *cgroup.Group) error {
	files, err := group.OpenTasks()
	if err != nil {
		return err
	}
	for _, tasks := range files {
		fd := t.pass(tasks)
		t.call("join cgroup", unix.SYS_WRITE, fd, "0", 1)
		t.call("close tasks", unix.SYS_CLOSE, fd)
	}
	return nil
}

// Close kills every jail, and removes their groups.
func (f *Factory) Close() error {
	f.stop()
	f.fillers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), teardownTimeout)
	defer cancel()
	f.zygoteMu.Lock()
	f.closed = true
	f.dismissZygoteLocked()
	f.zygoteMu.Unlock()
	var pooled sync.WaitGroup
	for len(f.ready) > 0 {
		pooled.Go((<-f.ready).Close)
	}
	f.reserve.Trim(0)
	pooled.Wait()
	if err := f.group.Clear(ctx); err != nil {
		return err
	}
	if f.ids != nil {
		f.ids.close()
	}
	return nil
}

// ReclaimNames frees the kernel's records of files that closed jails have left.
func (f *Factory) ReclaimNames() { f.spares.ReclaimNames() }
