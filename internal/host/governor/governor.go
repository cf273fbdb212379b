// Package governor keeps a host within its memory, disk and cores (rule 7). One loop measures the host, asks package
// policy what to do, and does it. Requests for room wait here until the policy grants them. Every action and every
// wait is counted in metrics by its reason.
//
// It decides nothing itself, and knows nothing of the cluster: a sandbox that must move to storage is handed to
// whoever reads Displacements.
//
// Invariants:
//   - The loop never waits for an action, for the store or for etcd.
//   - A sandbox has at most one slow action under way.
//   - Every wait ends before its caller's deadline, with a refusal that gives the reason.
//
// Lock order: diskAccount.measuring, then either diskAccount.mu or Governor.mu. Nothing but the policy is called under
// Governor.mu. A member's holding is taken with none of them.
package governor

import (
	"cmp"
	"context"
	"github.com/forkyard/forkyard/internal/lab"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// A host is sampled at every tick while it is short of something (but see crowding), and otherwise every calmInterval.
	// While all its sandboxes rest, that is restInterval.
	calmInterval, restInterval = 200 * time.Millisecond, time.Second
	// warnEvery is the least time between two log lines that say the same.
	warnEvery = 10 * time.Second
)

// Config is what a Governor measures and acts on.
type Config struct {
	// Dir is on the host's own disk.
	Dir string
	// Whole is the host's group. Beneath it, Services has the host's own processes and Sandboxes the rest.
	// Make the Governor before the sandbox.Runtime, which raises the limit of Sandboxes.
	Whole, Services, Sandboxes *cgroup.Group
	Files                      *lazyfs.Client
	Chunks                     *cache.Cache
	Scratch                    *pack.Scratch
	// Record, if set, names a file that is given one policy.Sample a second, as lines of JSON.
	Record string
}

// A Governor is safe for concurrent use.
type Governor struct {
	config   Config
	settings policy.Settings
	began    time.Time
	// limits has those parts of a sample that never change.
	limits policy.Sample
	disk   *diskAccount

	// These are set by Start.
	life    context.Context
	runtime *sandbox.Runtime

	displacements chan Displacement
	// refreshes has channels for the loop to close after its next step.
	refreshes chan chan struct{}
	store     atomic.Int32 // a policy.Store
	storeUsed atomic.Uint64
	// starting counts the sandboxes of all reservations.
	starting atomic.Int64
	// sharedInUse is for policy.Memory.
	sharedInUse atomic.Uint64
	// Each of these is set while that work is under way.
	reclaiming, reclaimingNames, droppingCopies, yielding, measuringShared atomic.Bool

	mu       sync.Mutex
	policy   *policy.Policy
	busyness policy.Busyness
	// last is the latest sample, without its sandboxes, and plan what followed from it.
	last    policy.Sample
	plan    policy.Plan
	members map[*sandbox.Sandbox]*member
	// ordered has the members by id, or is nil if they have changed. Its array never changes.
	ordered []*member
	lastID  policy.ID
	waiters map[policy.Ticket]*waiter
	// reservations are by their ids.
	reservations map[string]reservation
	// draining is closed once the host takes no more sandboxes.
	draining chan struct{}
	// displaced has the sandboxes that were lately moved to storage, by name.
	displaced map[string]displaced
	// pauses counts the captures for a pause that are under way.
	pauses int
}

// A Displacement asks that a sandbox be paused to storage. Call Done once it has been, or that has failed.
type Displacement struct {
	Sandbox string
	// OrEnd, if set, is the loss to record, with its files alone, if it cannot be captured.
	OrEnd *api.Failure
	Done  func(error)
}

// New returns a Governor, which grants nothing until Start.
func New(config Config) *Governor {
	g := &Governor{
		config:        config,
		settings:      policy.Defaults(),
		began:         time.Now(),
		limits:        readLimits(config),
		displacements: make(chan Displacement),
		refreshes:     make(chan chan struct{}),
		members:       map[*sandbox.Sandbox]*member{},
		waiters:       map[policy.Ticket]*waiter{},
		reservations:  map[string]reservation{},
		displaced:     map[string]displaced{},
		draining:      make(chan struct{}),
	}
	if lab.On("s") {
		g.settings.SlotsPerCore, g.settings.ExpressShare = 1, 2
	}
	if lab.On("e") {
		g.settings.ExpressShare = 2
	}
	if lab.On("a") {
		g.settings.Follow = 1.5
	}
	if lab.On("A") {
		g.settings.Follow = 2.5
	}
	if lab.On("h") {
		g.settings.MaxHeadStart = 24 * time.Second
	}
	g.policy = policy.New(g.settings)
	g.disk = &diskAccount{governor: g}
	return g
}

// Start takes the first sample, and goes on governing until ctx ends.
func (g *Governor) Start(ctx context.Context, runtime *sandbox.Runtime) {
	g.life = ctx
	g.runtime = runtime
	l := &loop{Governor: g, runQueue: openRunQueue(), recorder: openRecorder(g.config.Record)}
	l.step()
	go l.run()
}

// Displacements must be read for as long as the Governor runs.
func (g *Governor) Displacements() <-chan Displacement { return g.displacements }

// Add has a sandbox that has just started governed, under a name for logs and Displacements. family is as in policy.Request.
func (g *Governor) Add(name, family string, s *sandbox.Sandbox) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastID++
	g.members[s] = &member{Sandbox: s, id: g.lastID, name: name, family: family, waitingSince: g.displaced[name].waitingSince}
	g.ordered = nil
	delete(g.displaced, name)
}

// Remove undoes Add.
func (g *Governor) Remove(s *sandbox.Sandbox) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.members, s)
	g.ordered = nil
}

// member returns a stand-in for a sandbox that has been removed, whose calls are about to fail anyway.
func (g *Governor) member(s *sandbox.Sandbox) *member {
	g.mu.Lock()
	defer g.mu.Unlock()
	if m := g.members[s]; m != nil {
		return m
	}
	return &member{Sandbox: s}
}

// list returns the members by id. The caller must not change the result.
func (g *Governor) list() []*member {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ordered == nil {
		g.ordered = slices.SortedFunc(maps.Values(g.members), func(a, b *member) int { return cmp.Compare(a.id, b.id) })
	}
	return g.ordered
}

// SetStore says whether the store has room for what a pause would write.
func (g *Governor) SetStore(state policy.Store) { g.store.Store(int32(state)) }

// SetStoreUsed says how much of a store that is short the whole cluster has.
func (g *Governor) SetStoreUsed(bytes uint64) { g.storeUsed.Store(bytes) }

// Refresh returns once the host has been sampled afresh, or ctx has ended.
func (g *Governor) Refresh(ctx context.Context) {
	done := make(chan struct{})
	select {
	case g.refreshes <- done:
		select {
		case <-done:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
}

// Load is what a host reports of itself.
type Load struct {
	// MemoryUsed is the sandboxes' private memory, and MemoryLimit the most that it is expected to reach.
	MemoryUsed, MemoryLimit uint64
	DiskFree                uint64
	MaxSandboxes            int
	// Busy is as policy.Busyness has it.
	Busy float64
	// Starting is how many sandboxes have been promised room, in groups that have yet to start.
	Starting int
	Draining bool
}

// Load is as of the last sample.
func (g *Governor) Load() Load {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Load{
		MemoryUsed:   g.last.Memory.Private,
		MemoryLimit:  sandbox.Stretched(g.limits.Memory.Ceiling),
		DiskFree:     g.last.DiskFree,
		MaxSandboxes: g.limits.MaxSandboxes,
		Busy:         g.busyness.Level(),
		Starting:     int(g.starting.Load()),
		Draining:     isClosed(g.draining),
	}
}

// ExpectWork counts work that is about to come, unless the host is busier than most, which may be zero for no limit.
// It returns how busy the host is.
func (g *Governor) ExpectWork(work, most float64) (busy float64, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if busy := g.busyness.Level(); most > 0 && busy > most {
		return busy, false
	}
	g.busyness.Admit(work)
	return g.busyness.Level(), true
}

// now is the policy's clock.
func (g *Governor) now() time.Duration { return time.Since(g.began) }

// loop is the state of the one goroutine that samples and acts.
type loop struct {
	*Governor
	runQueue *runQueue
	recorder *recorder
	watch    policy.Watch
	// These are when each was last done.
	stepped, measuredShared, measuredCPU, measuredOthers, warned time.Time
	activeAtStep                                                 bool
	// current is the policy's sample, and spare the array of the one before.
	current, spare []policy.Sandbox
	// leftByOthers is as last measured.
	leftByOthers uint64
	// nextDisk is when to measure the disk again.
	nextDisk time.Time
	// frozen is Runtime.Frozen at the last step, and freezeBegan what that was before the present freeze.
	frozen, freezeBegan time.Duration
	// cpuTotal is the sandboxes' CPU time when they were last all measured.
	cpuTotal time.Duration
}

func (l *loop) run() {
	defer l.runQueue.close()
	defer l.recorder.close()
	for last, next := time.Now(), tick.After(0); ; {
		select {
		case <-next:
			next = tick.After(0)
		case done := <-l.refreshes:
			l.step()
			close(done)
			continue
		case <-l.life.Done():
			return
		}
		runnable := l.runQueue.perCore()
		l.mu.Lock()
		l.busyness.Note(runnable, time.Since(last))
		last = time.Now()
		waiting := l.policy.Waiting()
		l.mu.Unlock()
		interval := l.interval()
		if waiting > 0 || l.watch.Closely || l.watch.Cores {
			interval = min(interval, (l.crowding()-1)*tick.Interval)
		}
		if time.Since(l.stepped) >= interval || time.Now().After(l.nextDisk) {
			l.step()
		}
	}
}

// crowding is the factor by which the closest watch is slowed, from 1 up. A step's cost grows with the sandboxes,
// and it takes that from the cores that requests are waiting for. See journal/starts-on-one-core.md.
func (l *loop) crowding() time.Duration {
	const sandboxesPerCore = 200
	return time.Duration(max(len(l.current)/(sandboxesPerCore*l.limits.Cores), 1))
}

// interval is the time between two steps on a host that is short of nothing.
func (l *loop) interval() time.Duration {
	if l.runtime.Idle() && !l.activeAtStep {
		return restInterval
	}
	return calmInterval - tick.Interval/2
}

func (l *loop) step() {
	l.stepped, l.activeAtStep = time.Now(), !l.runtime.Idle()
	sample, members := l.sample()

	l.mu.Lock()
	plan := l.policy.Step(sample)
	l.wakeLocked(plan.Granted)
	stalled := sample.Memory.Stalled > l.last.Memory.Stalled
	l.last, l.plan = sample, plan
	l.last.Sandboxes = nil
	waiting := l.policy.Waiting()
	l.mu.Unlock()

	l.recorder.record(sample)
	r, m := plan.Readings, sample.Memory
	lab.Note("starved %.2f open %.0f recent %.0f express %.0f waiting %d used %.2f private %d shared %d services %d unwritten %d evicted %d", r.Starved, r.Open, r.Recent, r.Express, waiting, r.Used, m.Private>>20, m.SharedInUse>>20, m.Services>>20, m.Unwritten>>20, m.SharedEvicted>>20)
	l.watch = plan.Watch
	l.carryOut(plan, members)
	l.watchFreeze()
	observe(sample, plan, waiting)
	if stalled && plan.Readings.Stall > l.settings.MaxStall && time.Since(l.warned) > warnEvery {
		l.warned = time.Now()
		slog.Warn("sandboxes are standing still for want of memory", "private_mib", sample.Memory.Private>>20,
			"capacity_mib", plan.Capacity>>20, "disk_free_mib", sample.DiskFree>>20, "waiting", waiting)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// sleep reports whether it lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// less is a-b, or zero.
func less(a, b uint64) uint64 { return a - min(a, b) }
