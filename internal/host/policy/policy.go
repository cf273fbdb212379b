// Package policy makes a host's decisions on memory, disk and CPU (rule 7): what to offload, park, hold or move to
// storage, and which requests run, wait or are refused. Package governor measures the host and carries them out.
//
// It is pure. It has no clock, goroutine or system call, and imports nothing of ours, so the same calls always give
// the same decisions. The scripts in testdata show them case by case.
//
// Memory is judged on one scale, a share of what is available, with the four marks in Settings. Three readings are
// put on it:
//
//	used         all of the host's memory, page cache included
//	working set  the part of it that is in use, whether or not it has just been evicted
//	pinned       the sandboxes' private memory, which only offloading or parking frees, of the capacity for that
//
//	           used                        working set                pinned
//	Low        drop second copies          offload idle sandboxes     park idle sandboxes
//	                                                                  reclaim file names
//	High       drop unattached files       drop cached file names     refuse forks; move to storage if the disk is spent
//	Critical   drop files, idle families   park the long idle;        park busy sandboxes; commands and wakes take turns
//	           commands wait for offloads  refuse new groups
//	(halfway)  offload at once             offloads wait for the disk
//	Emergency                                                         pauses capture one sandbox at a time
//
// Invariants:
//   - A sandbox has at most one slow action under way, and what that will free is not asked for a second time.
//   - Requests for memory are granted in order: those of sandboxes that exist first, then branches, then new groups, and
//     within each of the three by arrival. Only a resume, which takes little, may pass a sandbox that waits for a turn.
//   - A command that cannot begin holds no slot, and the oldest waiting command goes ahead in the end (way_out.go).
//   - No sandbox keeps its memory for more than a turn while others wait, if it can be parked or moved to storage.
//     If none can, commands still go on, one at a time.
//   - A sandbox is ended only if it cannot be captured, and the host has been frozen for Settings.EndAfter.
//
// A Policy is not safe for concurrent use, and has no locks.
package policy

import (
	"math"
	"time"
)

// A Policy remembers what it needs of earlier samples, and the requests that are waiting or have been granted.
type Policy struct {
	settings Settings
	sample   Sample
	memory   memoryState
	growth   growthState
	replays  replayState
	names    namesState
	disk     diskState
	queue    queue
	history  map[ID]*history
}

// history is what a Policy remembers of one sandbox.
type history struct {
	// seen is the last sample that had it.
	seen time.Duration
	// run is forgotten when the sandbox wakes.
	run runHistory
	// smallest is its least size since room became short, or nil. heldAt is when it was last held.
	smallest *size
	heldAt   time.Duration
	cpu      cpuHistory
	slots    slotHistory
	growth   growthHistory
	// private is as last sampled, and evictedBytes what that was when it was last parked for memory.
	private, evictedBytes uint64
	turn                  turn
	// leaving is its part of memoryState.leaving.
	leaving uint64
	// hindered and stopped are as last sampled.
	hindered time.Duration
	stopped  bool
	// commands counts those that are under way.
	commands int
	// spent is how long its commands have taken in all, with their waits and that for its start.
	spent time.Duration
}

type runHistory struct {
	since time.Duration
	tried [verbCount]attempt
	// filesWritten is the size of its files when they were last written back.
	filesWritten uint64
}

// An attempt is when an action began and was last under way, and which of the sandbox's calls it followed.
type attempt struct {
	made            bool
	began, at, call time.Duration
}

// New returns a Policy. It grants nothing before its first Step.
func New(settings Settings) *Policy {
	return &Policy{
		settings: settings,
		history:  map[ID]*history{},
		growth:   growthState{families: map[string]*family{}},
		queue: queue{
			granted: map[Ticket]*request{}, slowFamilies: map[string]bool{}, slowTexts: map[uint64]bool{}, sleepers: byText[time.Duration]{},
			longIdle: settings.FirstLongIdle,
		},
	}
}

// A Plan is what to do about one Sample.
type Plan struct {
	// Reclaim is for the host as a whole. Do these in order, each until used memory is down to its Bytes or it frees no more.
	Reclaim []Action
	// Actions may all run at once.
	Actions []Action
	// Granted are waiting requests that may now go ahead.
	Granted []Ticket

	// Capacity is the private memory at which sandboxes must be frozen, to leave a pause what it needs.
	Capacity uint64
	// MostUnwritten is how far Memory.Unwritten may grow. Beyond that, offloads wait for the disk.
	MostUnwritten uint64
	// CoresBusy says that commands want nearly all the cores, so that those are better spared than the disk.
	CoresBusy bool
	// Pauses is how many sandboxes there is memory to capture for a pause at once.
	Pauses int
	// Shared says that several sandboxes have lately been called, so that one's flood of output could delay another.
	Shared bool
	// Watch says what must be measured closely for the next Step.
	Watch Watch
	// Readings are for operators.
	Readings Readings
}

// Watch names what is too costly to measure all the time.
type Watch struct {
	// Memory is each sandbox's memory. That of one whose command has run for a while is always measured.
	Memory bool
	// Closely is the host at every tick, and also the memory of sandboxes that have not run.
	Closely bool
	// Cores is what sandboxes want of those, at every tick.
	Cores bool
	// Growth is each sandbox's size, at every measurement of the disk.
	Growth bool
	// ActiveWithin is how lately a family must have been called to count towards Memory.SharedInUse.
	ActiveWithin time.Duration
}

// Readings are the host's memory on the policy's scale, and the share of recent time that it was stalled for memory.
type Readings struct {
	Used, WorkingSet, Pinned, Stall float64
}

// Step decides what to do about a new sample, which it keeps until the next.
func (p *Policy) Step(sample Sample) Plan {
	previous := p.sample
	p.sample = sample
	p.remember()
	p.settle(sample.Now - previous.Now)
	p.readMemory(previous)
	p.allowCommands()

	step := newStep(p)
	step.holdGrowers()
	step.relieveDisk()
	step.reclaimNames()
	step.unfreeze()
	step.park()
	step.offload()
	step.dropCaches()
	step.prioritise(sample.Now - previous.Now)

	p.memory.evicting = step.count[ParkIdle]+step.count[ParkBusy]+step.count[Displace] > 0
	step.plan.Granted = p.grant(sample.Now)
	step.plan.Reclaim = p.reclaim()
	step.plan.Capacity = p.memory.capacity
	step.plan.MostUnwritten = p.mostUnwritten()
	step.plan.CoresBusy = p.coresAreBusy()
	step.plan.Pauses = p.pauses()
	step.plan.Shared = p.shared()
	step.plan.Readings = p.readings()
	step.plan.Watch = Watch{
		Memory:       p.usedLately(Low) || p.overfull() || p.readings().Pinned > p.settings.Watermarks[Low]/2 || len(p.queue.waiting) > 0,
		Closely:      p.usedLately(High) || p.overfull() || p.readings().Pinned > p.settings.Watermarks[High] || step.freeing > 0 || len(p.queue.waiting) > 0,
		Cores:        p.coresAreBusy(),
		Growth:       p.roomIsShort(),
		ActiveWithin: p.activeWithin(),
	}
	return step.plan
}

// remember starts a history for each new sandbox, and forgets those that have left.
func (p *Policy) remember() {
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		h := p.historyOf(s.ID)
		h.seen, h.stopped = p.sample.Now, s.Stopped
		if h.run.since != s.ResidentSince {
			h.run = runHistory{since: s.ResidentSince}
		}
	}
	for id, h := range p.history {
		if h.seen != p.sample.Now {
			delete(p.history, id)
		}
	}
}

func (p *Policy) historyOf(id ID) *history {
	h := p.history[id]
	if h == nil {
		h = &history{}
		p.history[id] = h
	}
	return h
}

// fade returns how much is left, after a time, of something that fades with the given time constant.
func fade(after, constant time.Duration) float64 {
	return math.Exp(-after.Seconds() / constant.Seconds())
}

// A step is one Plan in the making.
type step struct {
	*Policy
	plan Plan
	// acting has each sandbox's slow action, whether under way or just planned, and count how many there are of each.
	acting map[ID]Verb
	count  [verbCount]int
	// freeing is the private memory that those will free, and diskFree the disk that they will leave.
	freeing, diskFree uint64
	// displacing is the scratch that the sandboxes on their way to storage take.
	displacing uint64
	// urgent says that memory is worth moving a sandbox to storage for.
	urgent bool
}

func newStep(p *Policy) *step {
	st := &step{Policy: p, acting: map[ID]Verb{}, diskFree: p.sample.DiskFree}
	for i := range p.sample.Sandboxes {
		if s := &p.sample.Sandboxes[i]; s.Acting != NoVerb {
			st.account(s, s.Acting)
			p.history[s.ID].run.tried[s.Acting].at = p.sample.Now
		}
	}
	return st
}

func (st *step) account(s *Sandbox, verb Verb) {
	st.acting[s.ID] = verb
	st.count[verb]++
	var bytes uint64
	switch verb {
	case Offload:
		bytes = s.Offloadable
	case ParkIdle, ParkBusy, Displace, End:
		if !s.Uncapturable || verb == End { // or else it will probably fail again
			bytes = s.Private
		}
	}
	if verb == Displace {
		st.displacing += s.Private + s.Offloaded + s.Files
	}
	st.freeing += bytes
	st.diskFree = less(st.diskFree, bytes)
}

// start plans a slow action.
func (st *step) start(s *Sandbox, verb Verb, why Reason) {
	st.account(s, verb)
	st.history[s.ID].run.tried[verb] = attempt{made: true, began: st.sample.Now, at: st.sample.Now, call: s.LastCall}
	st.plan.Actions = append(st.plan.Actions, Action{Verb: verb, Sandbox: s.ID, Why: why})
}

// candidates returns the sandboxes that have no slow action and pass a test.
func (st *step) candidates(pass func(*Sandbox) bool) (found []*Sandbox) {
	for i := range st.sample.Sandboxes {
		if s := &st.sample.Sandboxes[i]; st.acting[s.ID] == NoVerb && pass(s) {
			found = append(found, s)
		}
	}
	return found
}

// doneSinceCall reports whether an action has been begun since the sandbox's last call.
func (p *Policy) doneSinceCall(s *Sandbox, verb Verb) bool {
	tried := p.history[s.ID].run.tried[verb]
	return tried.made && tried.call == s.LastCall
}

// triedLately reports whether an action that has evidently failed, or was declined, should not be repeated yet.
func (p *Policy) triedLately(s *Sandbox, verb Verb) bool {
	tried := p.history[s.ID].run.tried[verb]
	return tried.made && p.sample.Now-tried.at < p.settings.RetryAfter
}

func (p *Policy) idleFor(s *Sandbox) time.Duration {
	if s.InCall || s.Queued {
		return 0
	}
	return p.sample.Now - s.LastCall
}

// betweenCalls is also true of a sandbox whose next command waits for its turn.
func (p *Policy) betweenCalls(s *Sandbox) bool {
	return !s.InCall && p.sample.Now-s.LastCall >= p.settings.SettleTime
}

// less is a-b, or zero.
func less(a, b uint64) uint64 { return a - min(a, b) }
