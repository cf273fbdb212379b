package policy

import (
	"cmp"
	"slices"
	"time"
)

// Sandboxes read their files through the page cache, and among hundreds of cgroups the kernel frees that more slowly than they
// fill it. So the host frees memory before the kernel has to, and takes first what is cheapest to have back.

// memoryState is what follows from the samples so far.
type memoryState struct {
	// capacity is what pinned memory is a share of.
	capacity uint64
	// usedUntil is when used memory stops counting as above each mark.
	usedUntil [watermarkCount]time.Duration
	// busyUntil is a Window after there were last as many calls as cores.
	busyUntil time.Duration
	// stall is the share of recent time for which sandboxes stood still.
	stall float64
	// offloadable is the memory of idle sandboxes that is about to be offloaded, or could be.
	offloadable uint64
	// leaving is the memory that offloads and the disk are about to free.
	leaving uint64
	// allowed is how many more commands need not wait for that, and passedAt when the last one went ahead.
	allowed  float64
	passedAt time.Duration
	// perSandbox is the working set of the average sandbox that has been called lately.
	perSandbox    uint64
	droppedCopies time.Duration
	// overfullUntil is for overfull. typical is about how large sandboxes grow on an overfull host.
	overfullUntil time.Duration
	typical       uint64
	// spentUntil is a Window after pinned memory was last Critical, or a sandbox waited for it. Between two turns a
	// host can look as if it had room.
	spentUntil time.Duration
	// roomAt is when pinned memory was last not Critical, and ranAt when sandboxes were last not mostly frozen for that.
	roomAt, ranAt time.Duration
	// A sandbox that has less than small is so beside the large ones. smallOnesAreFew says that memory is short, but not for those.
	small           uint64
	smallOnesAreFew bool
	// evicting says that a park, or a move to storage, is under way.
	evicting bool
}

func (p *Policy) readMemory(previous Sample) {
	now, m, state := p.sample.Now, p.sample.Memory, &p.memory
	for mark := range watermarkCount {
		if m.Used > p.ofLimit(mark) {
			state.usedUntil[mark] = now + p.settings.Window
		}
	}
	if elapsed := now - previous.Now; elapsed > 0 {
		kept := fade(elapsed, p.settings.Window)
		stalled := min(1, (m.Stalled-previous.Memory.Stalled).Seconds()/elapsed.Seconds())
		state.stall = kept*state.stall + (1-kept)*stalled
	}

	var largest, active, activeBytes uint64
	var calls int
	state.offloadable, state.leaving = 0, m.Unwritten
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		largest = max(largest, s.Private)
		p.history[s.ID].leaving = 0
		if s.Acting == Offload {
			p.noteLeaving(s)
		}
		if s.InCall || s.Queued {
			calls++
		}
		if !s.InCall {
			state.offloadable += s.Offloadable
		}
		if p.idleFor(s) < p.activeWithin() {
			active++
			activeBytes += s.Private
		}
	}
	if calls >= p.sample.Cores {
		state.busyUntil = now + p.settings.Window
	}
	state.small, state.smallOnesAreFew = max(largest, state.typical)/16, p.overfull() || m.Private > p.ofCapacity(Low)
	if state.smallOnesAreFew {
		state.smallOnesAreFew = p.heldBySmallOnes() < max(m.Private, p.ofCapacity(Low))/4
	}
	state.perSandbox = (m.SharedInUse + activeBytes) / max(active, 1)

	// The reserve gives way to one large sandbox, which could otherwise never reach its own limit.
	reserve := min(p.settings.PauseReserve, m.Limit/8)
	forLargest := uint64(float64(largest) / p.settings.Watermarks[High])
	state.capacity = min(m.Ceiling, max(less(m.Limit, m.Services+reserve), min(m.Ceiling, m.Limit)/2, forLargest))
	if m.Private > p.ofCapacity(Critical) {
		state.overfullUntil = now + p.settings.OverfullFor
		state.spentUntil = now + p.settings.Window
	} else {
		state.roomAt = now
	}
	if state.roomAt == now || state.stall < 0.5 {
		state.ranAt = now
	}
}

func (p *Policy) heldBySmallOnes() (bytes uint64) {
	for i := range p.sample.Sandboxes {
		if s := &p.sample.Sandboxes[i]; s.Private < p.memory.small {
			bytes += s.Private
		}
	}
	return bytes
}

// isSpared reports whether a sandbox is small on a host that large ones have filled. Its family has run commands, and none of
// it has been seen to be large. Parking it would hardly help, and it takes nothing to speak of from those that wait for a turn.
func (p *Policy) isSpared(id ID) bool {
	f := p.historyOf(id).growth.family
	return p.memory.smallOnesAreFew && f != nil && !f.isGuess && max(f.largest, f.growth) < p.memory.small
}

func (p *Policy) hysteresis() uint64 {
	return uint64(p.settings.Hysteresis * float64(p.memory.capacity))
}

func (p *Policy) ofLimit(mark Watermark) uint64 {
	return uint64(p.settings.Watermarks[mark] * float64(p.sample.Memory.Limit))
}

func (p *Policy) ofCapacity(mark Watermark) uint64 {
	return uint64(p.settings.Watermarks[mark] * float64(p.memory.capacity))
}

// usedLately is true for a while after used memory was above a mark, since freeing some does not end the shortage.
func (p *Policy) usedLately(mark Watermark) bool { return p.sample.Now < p.memory.usedUntil[mark] }

func (p *Policy) activeWithin() time.Duration { return 2 * p.queue.longIdle }

// pinned includes what has been granted and does not show yet.
func (p *Policy) pinned() uint64 { return p.sample.Memory.Private + p.queue.pledged.memory }

// workingSet is what the host would hold if it had evicted nothing that is in use.
func (p *Policy) workingSet() uint64 {
	m := p.sample.Memory
	return m.Services + m.Private + m.SharedInUse
}

// hotSet is the working set once every idle sandbox has been offloaded to the disk. If this does not fit, nothing can help.
func (p *Policy) hotSet() uint64 {
	return less(p.workingSet(), p.memory.offloadable+p.sample.Memory.Unwritten) + p.queue.pledged.workingSet
}

// overloaded reports whether the hot set leaves too little for files and for what is on its way to the disk. A family
// counts in full for the sake of one slow rollout, so this needs calls to be piling up too: a host with idle cores can
// afford to read things again.
func (p *Policy) overloaded() bool {
	return p.hotSet() > p.ofLimit(Critical) && p.sample.Now < p.memory.busyUntil
}

// stalled reports whether sandboxes spend much of their time waiting for the host's memory. The kernel also counts
// one that waits at its own limit, which must not keep others out, so the host must be full and busy as well.
func (p *Policy) stalled() bool {
	return p.memory.stall > p.settings.MaxStall && p.usedLately(Critical) && p.sample.Now < p.memory.busyUntil
}

// short reports whether memory is worth disturbing sandboxes for even if they hold little.
func (p *Policy) short() bool { return p.workingSet() > p.ofLimit(High) || p.usedLately(Critical) }

func (p *Policy) readings() Readings {
	limit := float64(p.sample.Memory.Limit)
	return Readings{
		Used:       float64(p.sample.Memory.Used) / limit,
		WorkingSet: float64(p.workingSet()) / limit,
		Pinned:     float64(p.pinned()) / float64(p.memory.capacity),
		Stall:      p.memory.stall,
	}
}

// pauses is at least one, since a pause is what frees memory in the end.
func (p *Policy) pauses() int {
	m := p.sample.Memory
	return max(1, int(less(p.ofLimit(Emergency), m.Private+m.Services)/p.settings.PauseCost))
}

// reclaim returns the actions that free page cache for the host as a whole, cheapest first.
//
// The memory of a family in use is not among them. Without it each sibling's offload writes whole pages in place of
// deltas, and each call and each pause reads the family's memory again (journal/full-host-again.md).
func (p *Policy) reclaim() (actions []Action) {
	for _, rung := range []struct {
		verb  Verb
		above Watermark
	}{{DropUnused, High}, {DropIdleFamily, Critical}, {DropFiles, Critical}} {
		if target := p.ofLimit(rung.above); p.sample.Memory.Used > target {
			actions = append(actions, Action{Verb: rung.verb, Why: UsedMemory, Bytes: target})
		}
	}
	return actions
}

// workers is how many actions of one kind may run at once. They must leave cores for the sandboxes.
func (p *Policy) workers() int { return max(2, p.sample.Cores/2) }

// park frees pinned memory, and parks what is worth parking for other reasons.
func (st *step) park() {
	wanted, forTurns, waitingSince := st.wanted()
	wanted += st.wantedForGrowth()
	st.urgent = st.overfull() || st.pinned()+wanted > st.ofCapacity(High)
	if st.count[ParkBusy] > 0 && st.pinned()+wanted <= st.ofCapacity(High) {
		st.callOffParks()
	}
	if st.pinned()+wanted > st.ofCapacity(Low) {
		st.parkIdle(st.pinned() + wanted + st.hysteresis() - st.ofCapacity(Low))
	}
	if st.overfull() || forTurns > 0 {
		st.parkBusy(less(st.pinned()+forTurns, st.ofCapacity(Critical)), st.sample.Now-waitingSince)
	}
	tooHot := st.hotSet() > st.ofLimit(Critical)
	if !tooHot && !slices.ContainsFunc(st.sample.Sandboxes, func(s Sandbox) bool { return s.WantsCompaction }) {
		return // which spares a calm host the sorting of all its sandboxes
	}
	for _, s := range st.idleByWorth() {
		why := NoReason
		switch {
		case s.WantsCompaction:
			why = Compaction
		// A park writes again all that has been offloaded, to free only the little that is left.
		case tooHot && st.idleFor(s) > st.queue.longIdle:
			why = LongIdle
		}
		// These are not urgent, so they leave workers for the parks that are.
		if why != NoReason && st.count[ParkIdle] < st.workers()/2 && st.diskFits(s.Private+s.Offloaded) {
			st.start(s, ParkIdle, why)
		}
	}
}

// callOffParks is for a shortage that has ended. It lets a quick park end, as only the wake that follows can hide its stop.
func (st *step) callOffParks() {
	for i := range st.sample.Sandboxes {
		s := &st.sample.Sandboxes[i]
		if run := &st.history[s.ID].run; s.Acting == ParkBusy && (s.InCall || s.Queued) && st.sample.Now-run.tried[ParkBusy].began > st.patience() {
			run.tried[ParkBusy].began = st.sample.Now
			st.plan.Actions = append(st.plan.Actions, Action{Verb: CallOff, Sandbox: s.ID, Why: RoomAgain})
		}
	}
}

// idleByWorth returns the sandboxes that may be parked as idle. The larger and the longer idle come first.
func (st *step) idleByWorth() []*Sandbox {
	idle := st.candidates(func(s *Sandbox) bool {
		declined := st.doneSinceCall(s, ParkIdle) && st.triedLately(s, ParkIdle)
		worthIt := s.Private >= st.settings.MinPark || s.WantsCompaction
		return !s.Parked && !s.Queued && st.betweenCalls(s) && worthIt && !declined
	})
	worth := func(s *Sandbox) float64 { return float64(s.Private) * st.idleFor(s).Seconds() }
	slices.SortStableFunc(idle, func(a, b *Sandbox) int { return cmp.Compare(worth(b), worth(a)) })
	return idle
}

func (st *step) parkIdle(need uint64) {
	for _, s := range st.idleByWorth() {
		if st.freeing >= need {
			return
		}
		if !st.isSpared(s.ID) {
			st.evict(s, ParkIdle)
		}
	}
}

// parkBusy frees memory for requests that have waited that long for a turn, or because it is spent. It ends a turn early
// only if sandboxes have grown beyond what was expected, and then the latest, so that the earlier ones finish.
func (st *step) parkBusy(forTurns uint64, waited time.Duration) {
	const (
		betweenCalls = iota
		turnIsOver
		small // it has probably only just come back, and waits for its turn
		inItsTurn
		connected
		refuses
	)
	class := func(s *Sandbox) int {
		switch {
		case s.Uncapturable:
			return refuses
		case st.history[s.ID].protected(st.sample.Now):
			return inItsTurn
		case s.Private < st.settings.MinOffload:
			return small
		case s.Connected && !s.InCall:
			return connected
		case s.InCall:
			return turnIsOver
		}
		return betweenCalls
	}
	busy := st.candidates(func(s *Sandbox) bool {
		return !s.Parked && s.Private >= st.settings.MinPark && !st.triedLately(s, ParkBusy) && !st.isSpared(s.ID)
	})
	slices.SortStableFunc(busy, func(a, b *Sandbox) int {
		byAge := cmp.Compare(st.history[a.ID].turn.began, st.history[b.ID].turn.began)
		if class(a) == inItsTurn {
			byAge = -byAge
		}
		return cmp.Or(cmp.Compare(class(a), class(b)), byAge)
	})
	var spent uint64
	if over := less(st.sample.Memory.Private, st.ofCapacity(Critical)); over > 0 {
		spent = over + st.hysteresis()
	}
	for i, s := range busy {
		need := spent
		// A command that is parked loses time, so it has a while to end by itself.
		if class(s) == betweenCalls || (class(s) == turnIsOver || class(s) == connected) && waited >= st.settings.Turn {
			need = max(need, forTurns)
		}
		// Unless it is in somebody's way one goes on, whatever it holds.
		last := i == len(busy)-1 && (class(s) == inItsTurn || forTurns == 0 && st.queue.protected == 0)
		if st.freeing >= need || last && !st.anyUncapturable(s) {
			return
		}
		if class(s) == connected && st.offloadInstead(s) {
			continue
		}
		if !st.evict(s, ParkBusy) && st.count[ParkBusy]+st.count[Displace] > 0 {
			return // it is next, when a worker is free
		}
	}
}

// offloadInstead reports whether a sandbox need not be parked, as an offload has begun or is next. That keeps its connections.
func (st *step) offloadInstead(s *Sandbox) bool {
	if s.Offloadable < s.Private/2 || st.triedLately(s, Offload) || !st.diskFits(s.Offloadable) {
		return false
	}
	if st.count[Offload] < st.workers() {
		st.start(s, Offload, PinnedMemory)
	} else {
		st.freeing += s.Offloadable
	}
	return true
}

// evict parks a sandbox for its memory, or if the disk has no room for that moves it to storage. It reports whether
// it could do either now.
func (st *step) evict(s *Sandbox, park Verb) bool {
	// One that has only just come back from storage holds little, and its call is on its way.
	worthMoving := s.Private >= st.settings.MinOffload || st.sample.Now-s.ResidentSince > st.settings.Turn && !s.Queued
	switch fits := st.diskFits(s.Private + s.Offloaded); {
	case fits && st.count[park] < st.workers():
		st.start(s, park, PinnedMemory)
	case !fits && st.urgent && worthMoving && st.mayDisplace(s):
		st.start(s, Displace, MemoryAndDiskShort)
	default:
		return false
	}
	st.noteEviction(s)
	return true
}

// offload moves to the disk what idle sandboxes have written, the largest first. The disk sets the pace, so it
// begins well before memory is short.
func (st *step) offload() {
	why, need := WorkingSet, less(st.workingSet(), st.ofLimit(Low))
	if over := less(st.sample.Memory.Used, st.ofLimit(Critical)); over > need {
		why, need = UsedMemory, over
	}
	if need == 0 {
		return
	}
	least := st.settings.MinOffload
	if st.usedLately(Critical) {
		least /= 2
	}
	written := st.candidates(func(s *Sandbox) bool {
		declined := st.doneSinceCall(s, Offload) && st.triedLately(s, Offload)
		worthIt := s.Offloadable > least
		return !s.Parked && (st.betweenCalls(s) || !s.InCall && st.nearLimit()) && worthIt && !declined
	})
	slices.SortStableFunc(written, func(a, b *Sandbox) int { return cmp.Compare(b.Offloadable, a.Offloadable) })
	for _, s := range written {
		if !st.diskFits(s.Offloadable) {
			continue
		}
		st.noteLeaving(s)
		if st.freeing < need && st.count[Offload] < st.workers() {
			st.start(s, Offload, why)
		}
	}
}

func (p *Policy) noteLeaving(s *Sandbox) {
	p.history[s.ID].leaving = s.Offloadable
	p.memory.leaving += s.Offloadable
}

// dropCaches frees second copies, and what each sandbox's last call has left in the kernel's caches, once for each call.
func (st *step) dropCaches() {
	if !st.usedLately(Low) {
		return
	}
	if st.sample.Now-st.memory.droppedCopies >= st.settings.Interval {
		st.memory.droppedCopies = st.sample.Now
		st.plan.Actions = append(st.plan.Actions, Action{Verb: DropCopies, Why: UsedMemory})
	}
	for _, s := range st.candidates(st.betweenCalls) {
		if st.count[DropCache]+st.count[WriteBack]+st.count[DropNames] > st.workers() {
			return
		}
		run := &st.history[s.ID].run
		grown := s.Files > run.filesWritten+st.settings.MinOffload/2
		readBack := min(s.Files, s.Cached) > st.settings.MinOffload && st.workingSet() > st.ofLimit(Low)
		// Writing back takes blocks for the file system's own records, and a held sandbox must not grow.
		held := s.Held != NoReason || st.history[s.ID].heldAt == st.sample.Now
		switch {
		case (grown || readBack) && !held && !st.doneSinceCall(s, WriteBack):
			run.filesWritten = s.Files
			st.start(s, WriteBack, UsedMemory)
		case !st.doneSinceCall(s, DropCache):
			st.start(s, DropCache, UsedMemory)
		case st.namesAreWorthDropping(s) && !st.doneSinceCall(s, DropNames):
			st.start(s, DropNames, UsedMemory)
		}
	}
}
