package governor

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

const (
	// actionTimeout ends an action that can be taken up again. A park cannot, and has its own limit, on silence.
	actionTimeout = time.Minute
	// scratchAge is how long a capture may stay in memory only, in case it is uploaded or woken by then.
	scratchAge = 500 * time.Millisecond
	// pauseScratchAge replaces it during a pause, which captures no more than it is about to upload.
	pauseScratchAge = 3 * time.Second
)

// carryOut starts a plan's actions, and waits for none.
func (l *loop) carryOut(plan policy.Plan, members []*member) {
	l.runtime.LimitMemory(plan.Capacity)
	l.runtime.LimitUnwritten(plan.MostUnwritten)
	l.runtime.SpareCores(plan.CoresBusy)
	l.runtime.SlowFloods(plan.Shared)
	if len(plan.Reclaim) > 0 && !l.reclaiming.Swap(true) {
		go func() {
			defer l.reclaiming.Store(false)
			l.reclaim(plan.Reclaim, plan.Watch.ActiveWithin)
		}()
	}
	for _, action := range plan.Actions {
		var m *member
		if i, ok := slices.BinarySearchFunc(members, action.Sandbox, func(m *member, id policy.ID) int { return cmp.Compare(m.id, id) }); ok {
			m = members[i]
		}
		switch action.Verb {
		case policy.DropCopies:
			l.once(&l.droppingCopies, action, func() {
				l.config.Chunks.DropPages()
				l.config.Scratch.DropPages(l.scratchAge())
			})
		case policy.ReclaimNames:
			l.once(&l.reclaimingNames, action, func() { l.runtime.ReclaimNames(action.Bytes) })
		case policy.YieldCache:
			l.once(&l.yielding, action, func() { l.config.Chunks.Yield(action.Bytes) })
		case policy.Hold:
			countAction(action, outcomeDone)
			slog.Warn("holding a sandbox that is growing", "sandbox", m.name, "why", action.Why)
			blind := action.Why == policy.StorageShort && l.storeUsed.Load() == math.MaxUint64
			m.setHold(&hold{why: action.Why, selfInflicted: action.SelfInflicted, blind: blind, over: make(chan struct{})})
		case policy.Release:
			countAction(action, outcomeDone)
			m.setHold(nil)
		case policy.CallOff:
			if callOff := m.callOffPark.Load(); callOff != nil {
				countAction(action, outcomeDone)
				(*callOff)()
			}
		case policy.SetPriority:
			countAction(action, outcomeDone)
			m.Resources.SetPriority(priorities[action.Priority])
		default:
			m.acting.Store(int32(action.Verb))
			go l.act(m, action)
		}
	}
}

func (g *Governor) scratchAge() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pauses > 0 {
		return pauseScratchAge
	}
	return scratchAge
}

// once does an action on the host in the background, unless the last of its kind is still under way.
func (g *Governor) once(underWay *atomic.Bool, action policy.Action, do func()) {
	if underWay.Swap(true) {
		return
	}
	go func() {
		defer underWay.Store(false)
		do()
		countAction(action, outcomeDone)
	}()
}

// reclaim frees the host's page cache, a piece at a time.
func (g *Governor) reclaim(actions []policy.Action, activeWithin time.Duration) {
	for _, action := range actions {
		for g.config.Whole.MemoryTotal() > action.Bytes && g.reclaimPiece(action.Verb, activeWithin) {
			countAction(action, outcomeDone)
		}
	}
}

// reclaimPiece reports whether it freed anything.
func (g *Governor) reclaimPiece(verb policy.Verb, activeWithin time.Duration) bool {
	if verb == policy.DropUnused || verb == policy.DropFiles {
		return g.config.Files.Free(g.life, verb == policy.DropFiles)
	}
	return g.runtime.DropShared(activeWithin) > 0
}

// act does a slow action on one sandbox.
func (g *Governor) act(m *member, action policy.Action) {
	defer m.acting.Store(int32(policy.NoVerb))
	defer m.changed.Store(true)
	ctx, cancel := context.WithTimeout(g.life, actionTimeout)
	defer cancel()
	var done bool
	err := panics.Catch(func() (err error) {
		done, err = g.do(ctx, m, action)
		return err
	})
	switch {
	case err != nil:
		countAction(action, outcomeFailed)
		slog.Debug("an action has failed", "action", action.Verb, "sandbox", m.name, "error", err)
	case done:
		countAction(action, outcomeDone)
	default:
		countAction(action, outcomeDeclined)
	}
}

// do reports false if the sandbox has declined.
func (g *Governor) do(ctx context.Context, m *member, action policy.Action) (done bool, err error) {
	switch action.Verb {
	case policy.DropCache:
		m.Disks.DropCache(ctx)
	case policy.WriteBack:
		m.Disks.WriteBack()
	case policy.DropNames:
		m.Disks.DropNames()
	case policy.Offload:
		return m.offload(ctx)
	case policy.ParkIdle:
		return m.ParkIfIdle(g.life)
	case policy.ParkBusy:
		err = g.parkBusy(m)
	case policy.Displace:
		err = g.displace(m, action.Why, nil)
		if api.KindOf(err) == api.Uncapturable {
			m.uncapturable.Store(true)
		}
	case policy.End:
		err = g.displace(m, action.Why, m.ending())
	}
	return true, err
}

// parkBusy also notes a refusal. Whoever stood still meanwhile did so for that, whatever its own growth (rule 13).
func (g *Governor) parkBusy(m *member) error {
	blamed, frozen := m.Resources.CauseOf(sandbox.MemoryShortage) == stall.Growth, g.runtime.Frozen()
	ctx, callOff := context.WithCancel(g.life)
	defer callOff()
	m.callOffPark.Store(&callOff)
	err := m.Park(ctx)
	if ctx.Err() != nil { // which says nothing of the sandbox
		return err
	}
	refused := api.KindOf(err) == api.Uncapturable
	if !m.uncapturable.Swap(refused) {
		m.blamed.Store(blamed)
	}
	if refused && g.runtime.Frozen()-frozen > stall.Tolerated {
		g.interruptOthers()
	}
	return err
}

// interruptOthers is for a freeze that a sandbox which refuses to be parked has prolonged.
func (g *Governor) interruptOthers() {
	for _, m := range g.list() {
		if !m.uncapturable.Load() {
			m.Stalls().Interrupt("its host was short of memory, and could not park another sandbox")
		}
	}
}

// anyUncapturable reports whether a sandbox has refused its last park.
func (g *Governor) anyUncapturable() bool {
	return slices.ContainsFunc(g.list(), func(m *member) bool { return m.uncapturable.Load() })
}

// watchFreeze calls interruptOthers for a freeze beside a sandbox that had refused before it began.
func (l *loop) watchFreeze() {
	before := l.frozen
	if l.frozen = l.runtime.Frozen(); l.frozen == before || !l.anyUncapturable() {
		l.freezeBegan = l.frozen
	} else if l.frozen-l.freezeBegan > stall.Tolerated {
		l.interruptOthers()
	}
}

// ending is what the callers of a sandbox are told if it is ended for freezing its host. Its own growth is scored (rule 13).
func (m *member) ending() *api.Failure {
	if m.blamed.Load() {
		return &api.Failure{Kind: api.OutOfMemory, Message: "it grew until its host was frozen, and could not be parked"}
	}
	return &api.Failure{Kind: api.SandboxLost, Message: "its host was frozen for want of memory, and it could not be parked"}
}

func (m *member) offload(ctx context.Context) (tried bool, err error) {
	if tried, err = m.Offload(ctx); tried {
		m.kept.Store(m.Resources.WrittenBytes())
	}
	return tried, err
}

// displaced is what the host remembers of a sandbox that it has moved to storage, for rememberDisplaced.
type displaced struct {
	at    time.Time
	files uint64
	// waitingSince is when its call began to wait, if it had one. That call keeps its place.
	waitingSince time.Time
}

const rememberDisplaced = 10 * time.Minute

// displace has no time limit, as the store may be slow. The pause has its own.
func (g *Governor) displace(m *member, why policy.Reason, orEnd *api.Failure) error {
	// First, since its call may ask to resume it before the pause has returned.
	record := displaced{at: time.Now(), files: m.DiskBytes()}
	if m.Activity().InCall {
		record.waitingSince = record.at
	}
	g.mu.Lock()
	for _, w := range g.waiters {
		if w.Sandbox == m.id && (record.waitingSince.IsZero() || w.since.Before(record.waitingSince)) {
			record.waitingSince = w.since
		}
	}
	maps.DeleteFunc(g.displaced, func(_ string, d displaced) bool { return time.Since(d.at) > rememberDisplaced })
	g.displaced[m.name] = record
	g.mu.Unlock()

	result := make(chan error, 1)
	select {
	case g.displacements <- Displacement{Sandbox: m.name, OrEnd: orEnd, Done: func(err error) { result <- err }}:
	case <-g.life.Done():
		return g.life.Err()
	}
	err := <-result
	if err != nil {
		slog.Warn("cannot move a sandbox to storage", "sandbox", m.name, "why", why, "error", err)
	} else {
		slog.Warn("moved a sandbox to storage", "sandbox", m.name, "why", why)
	}
	return err
}

// A hold freezes a sandbox that would otherwise use up room which a pause needs.
type hold struct {
	why           policy.Reason
	selfInflicted bool
	// blind says that the store may have room, and the host cannot ask for it. No growth causes that.
	blind bool
	// over is closed when it is released.
	over                  chan struct{}
	endStall, endPatience func()
}

// longestWait is how long a call waits for the programs of a sandbox that is held.
const longestWait = 2 * time.Minute

// overdue is what it is then told. A hold that the sandbox has brought on itself is no excuse.
func (h *hold) overdue() error {
	kind := api.Interrupted
	if h.selfInflicted {
		kind = api.LimitExceeded
	}
	return api.Errorf(kind, "the sandbox has been throttled for over %v, as %s; its commands continue once there is capacity", longestWait, h)
}

func (h *hold) String() string {
	if h.why == policy.StorageShort {
		return "storage is short"
	}
	return "its host's disk is short"
}

// setHold does not wait, since a thaw can take seconds.
func (m *member) setHold(h *hold) {
	m.wantsHold.Store(h)
	go func() {
		m.holding.Lock()
		defer m.holding.Unlock()
		was, want := m.held.Load(), m.wantsHold.Load()
		if was == want {
			return
		}
		// Writes from outside wait at once. Then it is frozen, so that whoever is told of a hold finds it in force.
		since := time.Now()
		m.held.Store(want)
		m.Resources.Hold(want != nil)
		if want != nil {
			cause := m.Resources.CauseOf(sandbox.StorageShortage)
			if want.selfInflicted {
				cause = stall.Own
			} else if want.blind {
				cause = stall.Host
			}
			want.endStall = m.Stalls().BeginAt(since, cause, want.String())
			want.endPatience = m.Commands().FailWaitsAfter(longestWait, want.overdue())
		}
		if was != nil {
			was.endStall()
			was.endPatience()
			close(was.over)
		}
	}()
}
