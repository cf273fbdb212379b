package process

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// RestoreOptions says where an Image's memory is to be found.
type RestoreOptions struct {
	Reader snapshot.Reader
	// WasActive says that the sandbox was in use when it was paused, and so will probably be again at once. See FetchOwn.
	WasActive bool
	Occasion  Occasion
	// CapturedAt, if set, is the time on the sandbox's monotonic clock from which it has run for this restore. See rewindClocks.
	CapturedAt time.Duration
	// Rewound, if set, is told by how much the sandbox's clocks have been put back.
	Rewound func(by time.Duration)
	// Overran, if set, is told for how long the clocks of a tree with bearers have run since they could last be put back.
	Overran func(by time.Duration)
	// OpenMark, as the sixth argument of an open, spares it the round trip to ServeCopyUp.
	OpenMark uint64
	// ResetOutside is as in fds.Restorer.
	ResetOutside func(socket int) error
	// Spare, if set, is a mount of an empty disk with the sandbox's ids, and with room for Image.Room.Inherited.
	Spare *os.File
	// StatDir is where package procstat is mounted. Without it, start times and CPU times begin again.
	StatDir string
	// Run, if set, is the number by which that package asks for AbsentPages.
	Run uint64
	// WorkingSet is loaded once Fetched, if set, has waited for Prefetch. The programs wait for
	// that, or each of their faults would ask the store again for what is on its way.
	WorkingSet []snapshot.Hint
	Fetched    func() (guesses []snapshot.Hint)
	// Unsharing, if set, is told first how much memory may be copied into several processes. See UnsharedBytes.
	Unsharing func(most uint64)
	// Rebuilt, if set, is called last, before any program runs. Until then a restore has more processes than the Image:
	// a stand-in for each leader that is dead, and helpers.
	Rebuilt func() error
}

// An Occasion says who else may use an Image's memory, which decides what is shared and what is loaded at once.
type Occasion int

const (
	// Forking expects siblings, who share what they can.
	Forking Occasion = iota
	// Resuming expects none. Its changes are laid over the base that it shares with the siblings it once had.
	Resuming
	// Waking is Resuming from this host's disk, where copying a page costs less than a fault would.
	Waking
)

type restorer struct {
	sandbox *Sandbox
	ctx     context.Context
	options RestoreOptions
	state   *state.State
	blobs   []snapshot.Blob
	clocks  offsets

	plan   *plan
	copies *copyPlan

	init       tracee.Fields    // its status
	initKernel []tracee.Mapping // its vDSO and the like
	limits     []uint64         // its hard limits
	layouts    map[int32]*layout
	deltaBytes int64  // read so far
	used       []span // the addresses of init and of every process
	templates  span   // where init has those, if any
	// covering is what covers has returned.
	covering []procstat.File
	// passed are the descriptors that init has been given: the bases by their blobs' numbers, and some others.
	passed  map[uint32]int
	sources map[uint32]*pager.Source // the shared blobs, by their numbers
	own     map[int32]*pager.Source  // by pid
	spaces  map[int32]*pager.Space   // by pid
	hot     map[int32]pages          // by pid: the working set, known and guessed
	files   *fds.Restorer
	disk    stubs.Disk
	tasks   map[int32]*task  // by pid
	vdsos   map[int32]uint64 // by pid: where the kernel's vDSO goes
	bearers map[int32]*tracee.Thread
	keeper  *task // of init's descriptor table, if there are bearers
}

// restorers are those of all containers.
type restorers []*restorer

// Restore starts an Image's processes under an init that has had no children, and returns the caller's ends of
// their streams (see CaptureOptions.External). Timers and sleeps follow the clocks of init's time namespace.
// After a failure the sandbox must be destroyed.
func (s *Sandbox) Restore(ctx context.Context, image *Image, options RestoreOptions) (external map[uint64]*os.File, err error) {
	if len(image.State) == 0 {
		return map[uint64]*os.File{}, nil
	}
	all, err := s.newRestorers(ctx, image, options)
	if err != nil {
		return nil, err
	}
	if err := s.gate.enter(ctx); err != nil {
		return nil, err
	}
	defer func() {
		if err == nil && s.hasDebuggers() {
			s.bringInForDebugger()
		}
	}()
	s.gate.noteCaughtAll(true)
	tracer := tracee.NewTracer()
	defer s.gate.leave(func() {
		if err != nil {
			tracer.Close()
		} else {
			tracer.ReleaseAll() // which starts the programs
		}
	})
	s.ownCalls.Store(true)
	defer s.ownCalls.Store(false)
	err = tracer.Do(func() error {
		err := panics.Catch(func() (err error) {
			external, err = all.run(tracer)
			return err
		})
		if err != nil {
			// Some may still be privileged, or known only to the kernel. All die with init.
			for _, r := range all {
				_ = unix.Kill(r.sandbox.init, unix.SIGKILL)
				r.killAll()
			}
		}
		return err
	})
	if err != nil {
		for _, file := range external {
			_ = file.Close()
		}
		if errors.Is(err, fds.ErrInvalid) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("restoring processes: %w", err)
	}
	for _, r := range all {
		r.watchCPULimits()
	}
	return external, nil
}

func (s *Sandbox) newRestorers(ctx context.Context, image *Image, options RestoreOptions) (all restorers, err error) {
	first, err := planOf(image, options.Occasion)
	if err != nil {
		return nil, err
	}
	if len(first.containers) != len(s.containers) {
		return nil, corrupt("it has %d containers, and the sandbox %d", len(first.containers), len(s.containers))
	}
	for i, plan := range first.containers {
		r := &restorer{sandbox: s.containers[i], ctx: ctx, options: options, blobs: image.Memory, plan: plan, layouts: plan.layouts, tasks: map[int32]*task{},
			vdsos: map[int32]uint64{}, bearers: map[int32]*tracee.Thread{}, spaces: map[int32]*pager.Space{}, hot: map[int32]pages{}}
		if r.init, err = tracee.ReadFields(r.sandbox.init, "status"); err != nil {
			return nil, err
		}
		if r.clocks, err = r.sandbox.readOffsets(); err != nil {
			return nil, err
		}
		if r.state, err = plan.stateFor(r.init.Uint("CapBnd", 16)); err != nil {
			return nil, err
		}
		if err := checkStubs(ctx, r.state, image.Memory, options.Reader); err != nil {
			return nil, err
		}
		if r.disk, err = s.mountedDisk(); err != nil {
			return nil, err
		}
		s.noteOldStubs(r.state)
		all = append(all, r)
	}
	s.searched.load(all[0].state.Searched)
	s.formerDevice.Store(showsFormerDevice(all[0].state))
	return all, nil
}

func (r *restorer) killAll() {
	// First those that a debugger holds, as its death lets them go.
	r.sandbox.mu.Lock()
	for tid := range r.sandbox.tracings {
		if namespace, _ := namespaceOf(tid); namespace == r.sandbox.namespace { // the jail may have been killed, and the id freed
			_ = unix.Kill(tid, unix.SIGKILL)
		}
	}
	r.sandbox.mu.Unlock()
	for _, t := range r.tasks {
		if slices.ContainsFunc(t.threads, (*tracee.Thread).Stopped) { // the first may have exited
			_ = unix.Kill(t.threads[0].TID, unix.SIGKILL)
		}
	}
}

func (all restorers) run(tracer *tracee.Tracer) (map[uint64]*os.File, error) {
	options := all[0].options
	if err := inStep(all, func(r *restorer) error { return r.prepareInit(tracer) }); err != nil {
		return nil, fmt.Errorf("init: %w", err)
	}
	warmed := make(chan struct{})
	go func() {
		defer close(warmed)
		if options.Fetched != nil {
			guesses := options.Fetched()
			for _, r := range all {
				r.warm(guesses)
			}
		}
	}()
	files, err := all.beginFiles()
	if err != nil {
		return nil, err
	}
	if err := all.shareCopies(); err != nil {
		return nil, err
	}
	early := slices.ContainsFunc(all, (*restorer).hasBearers) // which are threads
	if early {
		if err := all.rewindClocks(warmed); err != nil {
			return nil, err
		}
	}
	if err := inStep(all, (*restorer).buildLiving, (*restorer).coverStats); err != nil {
		return nil, err
	}
	if err := files.Open(all.taskForFiles); err != nil {
		return nil, err
	}
	if err := inStep(all, (*restorer).settleTree, func(r *restorer) error { return r.eachCrew(r.loadMemory) }); err != nil {
		return nil, err
	}
	if !early {
		if err := all.rewindClocks(warmed); err != nil {
			return nil, err
		}
	}
	primed := all.prime()
	defer func() { _ = primed() }() // after another failure
	if err := inStep(all, func(r *restorer) error { return r.eachCrew(r.loadProcesses) }); err != nil {
		return nil, err
	}
	external, err := files.Finish()
	if err != nil {
		return nil, err
	}
	if err := inStep(all, (*restorer).finishAll, func(r *restorer) error { return r.each(r.giveToDebuggers) }, (*restorer).tidyInit); err != nil {
		return external, err
	}
	if err := errors.Join(primed(), inStep(all, (*restorer).remember, (*restorer).countUnshared)); err != nil {
		return external, err
	}
	if early && options.Overran != nil {
		options.Overran(all[0].elapsed())
	}
	if options.Rebuilt != nil {
		return external, options.Rebuilt()
	}
	return external, nil
}

func (all restorers) beginFiles() (files fds.Restorers, err error) {
	for _, r := range all {
		r.files = fds.NewRestorer(r.ctx, r.state.Files, r.blobs[:r.state.FileBlobs], r.options.Reader, r.sandbox.init)
		r.files.OpenMark, r.files.Spare, r.files.Site = r.options.OpenMark, r.passed[spareKey], r.sandbox.site
		r.files.ResetOutside = r.options.ResetOutside
		files = append(files, r.files)
	}
	return files, files.Begin(all.taskForFiles)
}

func (all restorers) taskForFiles(container, pid int) fds.Task {
	if t := all[container].tasks[int32(pid)]; t != nil {
		return t.forFiles()
	}
	return fds.Task{}
}

// shareCopies gives each init the copied pages that its clones are to share.
func (all restorers) shareCopies() error {
	var most uint64
	for _, r := range all {
		if err := r.planCopies(r.tasks[initPID].scratch.Addr); err != nil {
			return err
		}
		most += r.mostUnshared()
	}
	if tell := all[0].options.Unsharing; most > 0 && tell != nil {
		tell(most)
	}
	if err := inStep(all, func(r *restorer) error { return r.mapTemplates(r.tasks[initPID]) }); err != nil {
		return fmt.Errorf("memory that processes share: %w", err)
	}
	return nil
}

// lastReaps returns where the steps begin that only reap. Leaders that are dead stand in until then, as a socket may remember them.
func (r *restorer) lastReaps() int {
	last := len(r.plan.steps)
	for last > 0 && r.plan.steps[last-1].kind == reap {
		last--
	}
	return last
}

// buildLiving makes every process, and leaves the stand-ins alive.
func (r *restorer) buildLiving() error { return r.buildTree(r.plan.steps[:r.lastReaps()]) }

// settleTree follows the opening of all descriptions.
func (r *restorer) settleTree() error {
	if err := r.buildTree(r.plan.steps[r.lastReaps():]); err != nil {
		return err
	}
	if err := r.each(r.endZombie); err != nil {
		return err
	}
	if err := r.each(r.stopJob); err != nil {
		return err
	}
	return r.leaveTableToKeeper()
}

// tidyInit takes back all that init was given.
func (r *restorer) tidyInit() error {
	init := r.tasks[initPID]
	r.dropTemplates(init.batch)
	for _, fd := range r.passed {
		init.batch.Call(unix.SYS_CLOSE, fd)
	}
	return errors.Join(init.flush(), init.scratch.Remove(init.threads[0]), r.ctx.Err())
}

// The keys of restorer.passed that are no blob's number. See also coverNumber.
const (
	lastPIDKey = 0
	deviceKey  = 1<<32 - 1
	spareKey   = 1<<32 - 2
)

// prepareInit stops init and gives it the files that its clones will map.
func (r *restorer) prepareInit(tracer *tracee.Tracer) error {
	files, err := r.shareBlobs()
	if err != nil {
		return onHost(err)
	}
	stats := map[uint32]int{}
	defer func() {
		for _, fd := range stats {
			_ = unix.Close(fd)
		}
	}()
	if err := r.openStats(stats); err != nil {
		return onHost(err)
	}
	maps.Copy(files, stats)
	// The sandbox's own copy of this file is read-only.
	lastPID, err := unix.Open(lastPIDFile, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return onHost(fmt.Errorf("%s: %w", lastPIDFile, err))
	}
	defer unix.Close(lastPID)
	files[lastPIDKey] = lastPID
	if r.options.Spare != nil {
		files[spareKey] = int(r.options.Spare.Fd())
	}

	ctx, cancel := context.WithTimeout(r.ctx, freezeTimeout)
	defer cancel()
	thread, err := tracer.Seize(ctx, r.sandbox.init)
	if err != nil {
		return onHost(err)
	}
	mappings, err := tracee.ReadMaps(thread.TID)
	if err != nil {
		return err
	}
	for _, m := range mappings {
		r.used = append(r.used, m.Range)
	}
	r.used = append(r.used, r.plan.used...)
	scratch, err := tracee.Install(thread, mappings, r.used...)
	if err != nil {
		return err
	}
	r.initKernel = slices.DeleteFunc(mappings, func(m tracee.Mapping) bool { return !isKernelArea(&m) })
	init := &task{[]*tracee.Thread{thread}, *scratch, new(tracee.Batch)}
	r.tasks[initPID] = init
	var limits []tracee.Buffer
	for resource := range resources {
		limits = append(limits, init.batch.Out(16))
		init.batch.Call(unix.SYS_GETRLIMIT, resource, limits[resource])
	}
	if r.passed, err = init.receive(files); err != nil {
		return err
	}
	for _, limit := range limits {
		r.limits = append(r.limits, limit.Word(1))
	}
	// Clones that choose their pids leave this alone.
	text := strconv.Itoa(int(r.state.LastPid))
	init.batch.Call(unix.SYS_WRITE, r.passed[lastPIDKey], text, len(text)).MayFail() // pid_max may be lower here
	return thread.TraceChildren()
}
