package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// CaptureOptions says where a capture goes.
type CaptureOptions struct {
	// Reader must be able to read what Sink is given, the last capture, and the Image that was restored.
	Reader snapshot.Reader
	Sink   pack.Sink
	// LaterSink, if set, takes Sink's place for the memory that is left at Draft. It may be slower, as the sandbox no longer waits.
	LaterSink pack.Sink
	// External holds the caller's ends of pipes and its pty masters, by ids that Restore gives back.
	External map[uint64]*os.File
	// FailedReads, if set, counts the host's failures to read inherited files.
	FailedReads func(context.Context) (int64, error)
	// RunsOn says that the sandbox will be thawed, so that it pays to track its writes for the next capture.
	RunsOn bool
	// Ends says that the sandbox stays frozen until Finish, and is then killed if Pending.Consumed, whatever else fails.
	Ends bool
	// Unshared, if set, reports whether a pack is kept for this sandbox alone.
	Unshared func(pack.ID) bool
}

// Pending is a capture that no longer needs the sandbox to be frozen.
type Pending struct {
	// NextTimer is how long the sandbox would have done nothing, or Never. It is zero unless Idle said yes and no
	// thread has run since.
	NextTimer time.Duration
	// Sessions are those that have processes.
	Sessions []uint32
	// BusySessions are those with a thread that was not asleep.
	BusySessions []uint32
	// WallDeadlines has the first time on the wall clock that a process of each session, or a descendant of one, waits for.
	WallDeadlines map[uint32]int64
	// Consumed says that Finish has taken something from the processes, so that they must not run again.
	Consumed bool

	capture *captures
	blobs   []snapshot.Blob
	draft   *Image
}

// captures are those of all containers.
type captures struct {
	*Frozen
	ctx        context.Context
	options    CaptureOptions
	containers []*capture
	state      *state.State // the first container's, which has the others
	files      fds.Captures
	store      *store
	smaps      allMappings
	deltaBytes int // in the views so far
	// pinnedBytes is what the threads' lists of robust mutexes will cost a restore.
	pinnedBytes uint64

	untranslated *UncapturableError
}

// A capture is that of one container.
type capture struct {
	*Frozen     // its own processes
	all         *captures
	ctx         context.Context
	options     CaptureOptions
	state       *state.State
	files       *fds.Capture
	clocks      offsets
	init        tracee.Fields // its status
	initNumbers procNumbers
	count       *memoryCount // nil unless State.counted_bytes is wanted
	// descendants are those that each process had at its restore.
	descendants map[*state.Process][]stubs.Descendant

	live   fds.Sandbox
	saved  map[*frozenProcess]*state.Process
	steps  []step
	spaces map[*frozenProcess]*addressSpace
}

// Capture copies the sandbox's state out. The caller should Thaw or Kill it, and must then Draft or Finish the
// result before the next capture. ctx must last until then.
func (f *Frozen) Capture(ctx context.Context, options CaptureOptions) (*Pending, error) {
	c := &captures{Frozen: f, ctx: ctx, options: options, store: newStore(ctx, f.sandbox, options)}
	for _, container := range f.sandbox.containers {
		c.containers = append(c.containers, &capture{
			Frozen: f.partOf(container), all: c, ctx: ctx, options: options, state: &state.State{Version: stateVersions[f.sandbox.level]},
			descendants: map[*state.Process][]stubs.Descendant{},
		})
	}
	c.state = c.containers[0].state
	for _, other := range c.containers[1:] {
		c.state.Others = append(c.state.Others, other.state)
	}
	pending := &Pending{capture: c, NextTimer: Never, WallDeadlines: map[uint32]int64{}}
	err := f.tracer.Do(func() (err error) {
		if pending.blobs, err = c.run(); err != nil {
			return c.unlessKilled(err)
		}
		for _, one := range c.containers {
			pending.NextTimer = min(pending.NextTimer, one.nextTimer())
			pending.Sessions, pending.BusySessions = append(pending.Sessions, one.sessions()...), append(pending.BusySessions, one.busySessions()...)
			maps.Copy(pending.WallDeadlines, one.wallDeadlines())
		}
		return nil
	})
	if err != nil {
		c.store.abandon()
		return nil, c.explain(err)
	}
	return pending, nil
}

// Draft hashes and stores the memory that was copied out. It takes nothing from the processes, so if Consumes, its Image
// lacks what only that can read. The next capture builds on it.
func (p *Pending) Draft() (*Image, error) {
	if p.draft != nil {
		return p.draft, nil
	}
	c := p.capture
	blobs, err := c.store.finish(p.blobs)
	if err != nil {
		return nil, err
	}
	for saved := range statesOf(c.state) {
		c.state.Needs = withTimerNeeds(c.state.Needs, saved.Processes)
	}
	image := &Image{Memory: blobs, Needs: c.state.Needs, Untranslated: c.untranslated, Room: c.files.Room()}
	if image.State, err = c.encode(); err != nil {
		return nil, err
	}
	image.RestoreBytes = restoreBytes(c.state, blobs) + c.pinnedBytes
	c.store.commit(c.containers)
	p.draft = image
	return image, nil
}

// Consumes reports whether Finish will take something from the processes.
func (p *Pending) Consumes() bool { return p.capture.files.Consumes() }

// Finish returns the whole Image.
func (p *Pending) Finish() (*Image, error) {
	c := p.capture
	draft, err := p.Draft()
	if err != nil || !p.Consumes() {
		return draft, err
	}
	if err := c.explain(c.tracer.Do(func() (err error) {
		p.Consumed, err = c.files.Consume()
		return err
	})); err != nil {
		return nil, err
	}
	image := *draft
	if image.State, err = c.encode(); err != nil {
		return nil, err
	}
	return &image, nil
}

func (c *captures) encode() ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(c.state)
}

func (c *captures) explain(err error) error {
	if refusal := (*fds.Error)(nil); errors.As(err, &refusal) {
		named := &UncapturableError{PID: refusal.PID, What: refusal.What, Transient: refusal.Transient, UnlessEnded: refusal.UnlessEnded}
		one := c.containers[refusal.Container]
		for _, p := range one.state.Processes {
			if int(p.Pid) == refusal.PID {
				named.Command = string(p.Threads[0].Name)
			}
		}
		return one.sandbox.blame(named)
	}
	if errors.Is(err, tracee.ErrGone) {
		return diedMeanwhile(err)
	}
	return err
}

func (c *captures) run() (blobs []snapshot.Blob, err error) {
	if err := c.refuseSharing(); err != nil {
		return nil, err
	}
	if err := c.refuseClockReaders(); err != nil {
		return nil, err
	}
	if err := c.each((*capture).readInit, (*capture).installStubs); err != nil {
		return nil, err
	}
	c.state.Searched, c.smaps = c.sandbox.searched.save(), c.startSmaps(c.ctx)
	if err := c.each((*capture).saveTree); err != nil {
		return nil, err
	}
	var all tie
	for _, t := range c.threads {
		all = tie{all.vdso || t.tie.vdso, all.vendor || t.tie.vendor}
	}
	var live []fds.Sandbox
	for _, one := range c.containers {
		if live = append(live, one.live); len(one.live.Processes) > 0 {
			one.state.Vdso, c.state.Needs = hostVDSO(), all.needs()
		}
	}
	c.files = fds.NewCaptures(c.ctx, live, c.options.Reader, c.options.Sink)
	defer func() { err = errors.Join(err, c.files.Close()) }()
	for i, one := range c.containers {
		one.files = c.files[i]
	}
	if err := c.files.Begin(); err != nil {
		return nil, err
	}
	// Whatever may be refused comes before memory, which costs the most.
	if err := c.each((*capture).saveProcesses); err != nil {
		return nil, err
	}
	if blobs, err = c.files.Finish(); err != nil {
		return nil, err
	}
	for _, one := range c.containers {
		one.state.Files, one.state.FileBlobs = one.files.State(), uint32(len(blobs))
	}
	if err := c.each((*capture).saveAndCountMemory); err != nil {
		return nil, err
	}
	// A process that was killed meanwhile may have been read as empty.
	return blobs, cmp.Or(c.findKilled(), c.ctx.Err())
}

// each is inStep, and says in which container a step was refused.
func (c *captures) each(steps ...func(*capture) error) error {
	var last *capture
	for _, step := range steps {
		if err := inStep(c.containers, func(one *capture) error { last = one; return step(one) }); err != nil {
			return last.sandbox.blame(last.files.Blame(err))
		}
	}
	return nil
}

func (c *capture) readInit() (err error) {
	s := c.sandbox
	if c.clocks, err = s.readOffsets(); err != nil {
		return err
	}
	if c.init, err = tracee.ReadFields(s.init, "status"); err != nil {
		return err
	}
	c.initNumbers, err = readProcNumbers(s.init)
	return err
}

// saveTree begins the record of each process.
func (c *capture) saveTree() (err error) {
	s := c.sandbox
	c.live = fds.Sandbox{InitPID: s.init, Site: s.site, External: c.options.External, Empties: s.empties, Run: c.runIn, Ends: c.options.Ends}
	c.live.FailedReads, c.live.Level = c.options.FailedReads, s.level
	s.mu.Lock()
	c.live.Previous = s.lastFiles
	s.mu.Unlock()
	c.saved = map[*frozenProcess]*state.Process{}
	for _, p := range c.processes {
		saved, err := c.saveKin(p, c.saved[p.parent])
		if err != nil {
			return err
		}
		c.saved[p], c.state.Processes = saved, append(c.state.Processes, saved)
		if p.threads != nil {
			c.live.Processes = append(c.live.Processes, fds.Process{HostPID: p.pid, PID: int(saved.Pid)})
		} else {
			c.live.Zombies = append(c.live.Zombies, saved.Pid)
		}
	}
	c.countReaped()
	c.steps, err = planTree(c.state.Processes)
	return err
}

// saveProcesses completes those records, but for descriptors and the contents of memory.
func (c *capture) saveProcesses() (err error) {
	c.spaces = map[*frozenProcess]*addressSpace{}
	for _, p := range c.processes {
		if p.threads == nil {
			continue
		}
		saved := c.saved[p]
		if c.spaces[p], err = c.saveProcess(p, c.all.smaps, saved); err != nil {
			return fmt.Errorf("process %d: %w", saved.Pid, err)
		}
		if saved.LeaderExited {
			if err := addDeadLeader(p, saved); err != nil {
				return err
			}
		}
	}
	if err := c.saveBearers(c.saved, c.steps); err != nil || c.state.LastPid != 0 {
		return err
	}
	return c.askInitForLastPID()
}

func (c *capture) saveAndCountMemory() error {
	if c.mayShareMuch(c.spaces) {
		c.count = new(memoryCount)
	}
	if err := c.saveMemory(c.spaces); err != nil {
		return err
	}
	if c.count != nil {
		c.state.CountedBytes = max(less(c.count.total(), c.sandbox.unshared.Load()), 1)
	}
	return nil
}

// refuseSharing checks that threads share all that a clone of ours will, and that processes share nothing.
func (f *Frozen) refuseSharing() error {
	for kind, name := range map[int]string{sameMemory: "address space", sameDescriptors: "descriptor table", sameDirectories: "working directory"} {
		var leaders []*thread
		for _, p := range f.processes {
			for i, t := range p.threads {
				if i == 0 {
					leaders = append(leaders, t)
				} else if kind != sameMemory && compareKernel(p.pid, t.TID, kind) != 0 {
					return uncapturable(t.status, "a thread has its own %s", name)
				}
			}
		}
		order := func(a, b *thread) int { return compareKernel(a.TID, b.TID, kind) }
		slices.SortFunc(leaders, order)
		for i := 1; i < len(leaders); i++ {
			if order(leaders[i-1], leaders[i]) == 0 {
				return transient(leaders[i].status, "it shares its "+name+" with another process")
			}
		}
	}
	return nil
}

// allMappings gives each process's mappings, waiting for them if need be.
type allMappings map[*frozenProcess]func() ([]tracee.Mapping, error)

// startSmaps reads the mappings of every process in the background, as that walks all their page tables.
func (f *Frozen) startSmaps(ctx context.Context) allMappings {
	const readers = 3
	results := allMappings{}
	queue := make(chan func() ([]tracee.Mapping, error), len(f.processes))
	defer close(queue)
	var total atomic.Int64
	for _, p := range f.processes {
		results[p] = sync.OnceValues(func() ([]tracee.Mapping, error) { return readSmaps(ctx, p, &total) })
		queue <- results[p]
	}
	for range min(readers, len(queue)) {
		go func() {
			for read := range queue {
				_, _ = read()
			}
		}()
	}
	return results
}

// readSmaps adds the size of a process's smaps to total. A mapping costs a sandbox far less than its text costs us.
func readSmaps(ctx context.Context, p *frozenProcess, total *atomic.Int64) (maps []tracee.Mapping, err error) {
	const mostText, textOfEach = 256 << 20, 800
	if p.threads == nil {
		return nil, nil
	}
	if total.Load() <= mostText {
		maps, err = tracee.ReadSmapsWithin(p.pid, func(bytes int) error { return budget.Spend(ctx, bytes) })
	}
	for i := range maps {
		total.Add(int64(textOfEach + len(maps[i].Path)))
	}
	if errors.Is(err, unix.EFBIG) {
		total.Add(mostText + 1)
	}
	if total.Load() > mostText {
		return nil, uncapturable(p.threads[0].status, "the sandbox has too many mappings")
	}
	return maps, err
}

// A question is a Batch that reads state, and what to do with the answers.
type question struct {
	tracee.Batch
	answers []func() error
}

func (q *question) then(answer func() error) { q.answers = append(q.answers, answer) }

func (q *question) ask(t *thread, scratch *tracee.Scratch) error {
	if err := scratch.Run(t.Thread, &q.Batch); err != nil {
		return err
	}
	return q.hear()
}

func (q *question) hear() error {
	for _, answer := range q.answers {
		if err := answer(); err != nil {
			return err
		}
	}
	return nil
}

// askThreads asks several of one process at once.
func (c *capture) askThreads(threads []*thread, out []*state.Thread, scratch *tracee.Scratch) error {
	for some := range slices.Chunk(threads, sideBySide) {
		questions, jobs := make([]question, len(some)), make([]tracee.Job, len(some))
		for i, t := range some {
			c.askThread(&questions[i], t, out[i])
			jobs[i] = tracee.Job{Thread: t.Thread, Scratch: scratch, Batch: &questions[i].Batch}
		}
		if _, err := tracee.RunAll(jobs); err != nil {
			return err
		}
		for i := range questions {
			if err := questions[i].hear(); err != nil {
				return err
			}
		}
		out = out[len(some):]
	}
	return nil
}

// runIn runs a batch in a process that has been saved.
func (c *capture) runIn(pid int, b *tracee.Batch) error {
	t := c.threads[pid].Thread
	maps, err := tracee.ReadMaps(pid)
	if err != nil {
		return err
	}
	scratch, err := tracee.Install(t, maps)
	if err != nil {
		return err
	}
	return errors.Join(scratch.Run(t, b), scratch.Remove(t))
}

// saveProcess saves all of a live process but its descriptors and the contents of its memory.
func (c *capture) saveProcess(p *frozenProcess, smaps allMappings, out *state.Process) (space *addressSpace, err error) {
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	leader := p.threads[0]
	maps, err := smaps[p]()
	if err != nil {
		return nil, err
	}
	ids := []*fds.ID{&out.Exe, &out.Cwd, &out.Root}
	for i, name := range []string{"exe", "cwd", "root"} {
		if *ids[i], err = c.files.Link(p.pid, name); err != nil {
			return nil, err
		}
	}
	for i, t := range p.threads {
		if err := c.saveThread(t, out.Threads[i]); err != nil {
			return nil, err
		}
	}
	scratch, err := c.installScratch(p, smaps)
	if refusal := (*tracee.CallError)(nil); errors.As(err, &refusal) {
		return nil, uncapturable(leader.status, "its limits leave no room for a page of ours (%v)", refusal.Errno)
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scratch.Remove(leader.Thread)) }()
	paged, err := c.findPaged(maps, scratch)
	if err != nil {
		return nil, err
	}
	if space, err = c.saveAreas(p, maps, paged, out); err != nil {
		return nil, err
	}
	if c.options.RunsOn {
		if err := space.startTracking(leader.Thread, scratch); err != nil {
			return nil, err
		}
	}
	if err := c.askThreads(p.threads[1:], out.Threads[1:], scratch); err != nil {
		return nil, err
	}
	q := new(question)
	c.askThread(q, leader, out.Threads[0])
	askActions(q, out)
	askLandmarks(q, p.pid, out.Memory)
	c.askAttributes(q, leader, scratch, out)
	c.askStops(q, out)
	if c.state.LastPid == 0 {
		c.askLastPID(q)
	}
	if err := c.saveTimersAndSignals(q, p, scratch, out); err != nil {
		return nil, err
	}
	return space, c.saveExitWords(p.pid, out)
}
