package policy

import (
	"cmp"
	"time"
)

// Most sandboxes compute in short bursts that a trainer waits for. An equal share for one that computes without end
// would make all of those late, so it runs in the background until it has rested. It can still use every idle core.

type cpuHistory struct {
	// total and refusals are as last sampled. recent and refused are their increases, fading.
	total    time.Duration
	recent   time.Duration
	refusals uint64
	refused  float64
	// commands counts those that it has begun, fading likewise.
	commands float64
	// unattended is for how long it has waited for cores well after its last call, fading over a Window. hindered is as last sampled.
	unattended, hindered time.Duration
}

// isQuick reports whether a sandbox's commands have lately used little CPU. That holds for one that has just started, or has rested.
func (p *Policy) isQuick(id ID) bool {
	const forItsStart = 3
	h := &p.historyOf(id).cpu
	return float64(h.recent) <= (h.commands+forItsStart)*float64(p.settings.QuickCPU)
}

func (st *step) prioritise(elapsed time.Duration) {
	kept, keptLately, lowered := fade(elapsed, st.settings.CPUWindow), fade(elapsed, st.settings.Window), st.givingWay()
	for i := range st.sample.Sandboxes {
		s := &st.sample.Sandboxes[i]
		h := &st.history[s.ID].cpu
		burst := st.settings.CPUBurst * time.Duration(cmp.Or(s.Weight, 100)) / 100
		// No more than two bursts count, so that even a long build is forgotten in about one CPUWindow.
		h.recent = min(time.Duration(kept*float64(h.recent))+max(s.CPU-h.total, 0), 2*burst)
		h.refused = kept*h.refused + float64(less(s.RefusedForks, h.refusals))
		h.commands *= kept
		h.unattended = time.Duration(keptLately * float64(h.unattended))
		if st.idleFor(s) > st.settings.GrowthPause {
			h.unattended += min(s.Hindered-h.hindered, st.settings.Window)
		}
		h.hindered = s.Hindered
		h.total = max(h.total, s.CPU)
		h.refusals = s.RefusedForks

		priority, why := Normal, Rested
		switch {
		case h.refused > st.settings.ForkBomb && s.ManyThreads:
			priority, why = Throttled, ForkBomb
		case h.recent > burst, s.Priority >= Background && h.recent > burst*3/4:
			priority, why = Background, LongJob
		case lowered[s.ID]:
			priority, why = Lowered, CoresBusy
		}
		if priority != s.Priority && !s.Parked {
			st.plan.Actions = append(st.plan.Actions, Action{Verb: SetPriority, Sandbox: s.ID, Why: why, Priority: priority})
		}
	}
}

// shared looks back for long enough to outlast the thinking between two turns.
func (p *Policy) shared() bool {
	called := 0
	for i := range p.sample.Sandboxes {
		if p.idleFor(&p.sample.Sandboxes[i]) < 2*p.settings.CPUWindow {
			called++
		}
	}
	return called > 1
}

// Busyness estimates how many times slower than on an idle host new sandboxes would be. Gateways place by it.
//
// A group of siblings keeps every core busy for a while, and then again at each turn. It should not meet another,
// nor go to a machine that is slow for any other reason. The machine's run queue shows both (journal/placement.md).
type Busyness struct {
	// now and recent are from 0, for an idle machine, to 1.
	now, recent float64
	// admitted is work that was lately admitted and does not show yet.
	admitted float64
	// warm rises from 0 to 1.
	warm float64
}

const (
	// The run queue is averaged over a moment, for what runs now, and over longer, for what will run again.
	moment, lately = 150 * time.Millisecond, 3 * time.Second
	// fullQueue is the runnable threads for each core beyond which more make no difference.
	fullQueue = 3
	// admittedFor is how long admitted sandboxes count as work to come.
	admittedFor = time.Second
	// A host that has just started has empty pools and no image in memory, yet being empty it would be sent all the
	// sandboxes that were lost in its last life. So it counts as coldCost times slower at first.
	coldCost, coldFor = 3, 20 * time.Second
)

// Note adds a reading of the runnable threads for each core, taken that long after the last.
func (b *Busyness) Note(runnable float64, elapsed time.Duration) {
	queue := min(runnable/fullQueue, 1)
	b.now = queue + (b.now-queue)*fade(elapsed, moment)
	b.recent = queue + (b.recent-queue)*fade(elapsed, lately)
	b.admitted *= fade(elapsed, admittedFor)
	b.warm = 1 - (1-b.warm)*fade(elapsed, coldFor)
}

// Admit adds work to come, in the units of Level.
func (b *Busyness) Admit(work float64) { b.admitted += work }

// Level returns the estimate, which is 1 for an idle host.
func (b *Busyness) Level() float64 {
	return (1+1.5*b.now+3*b.recent)*(1+coldCost*(1-b.warm)) + b.admitted
}
