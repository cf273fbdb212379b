package policy

import (
	"cmp"
	"slices"
	"time"
)

// A Kind says what a Request is for.
type Kind int

// The kinds of request.
const (
	// Command starts a command in a sandbox that is here.
	Command Kind = iota
	// Wake gives a parked sandbox its memory back.
	Wake
	// Resume brings sandboxes back from storage. They cannot finish otherwise, so it queues with those two.
	Resume
	// Branch forks a rollout that is running.
	Branch
	// Group makes any other new sandboxes.
	Group
)

func (k Kind) String() string { return [...]string{"command", "wake", "resume", "branch", "group"}[k] }

// rank orders the queue.
func (k Kind) rank() Kind { return max(k, Resume) }

// A Request asks for room, or for a turn.
type Request struct {
	Kind Kind
	// Sandbox is for a Command or a Wake.
	Sandbox ID
	// Family names the snapshot or the image that a Command's sandbox came from.
	Family string
	// Gap is how long a Command's sandbox has been idle, or zero if this is its first.
	Gap time.Duration
	// Spent, for a sandbox's first Command on this host, is how long its rollout's commands had taken before.
	Spent time.Duration
	// Text is a hash of a Command's script or arguments, or zero.
	Text uint64
	// Bounded says that a Command has a bound on the time that it may lose. CPUs is how many cores its sandbox is owed.
	Bounded bool
	CPUs    int
	// Replayed says that a Command repeats one that was lost.
	Replayed bool
	// Bytes is the private memory that a Wake's sandbox had when it was parked.
	Bytes uint64
	// Count is how many sandboxes the other kinds bring.
	Count int
	// Displaced says that a Resume's sandboxes were moved to storage by this host. Files is then the size that theirs had.
	Displaced bool
	Files     uint64
	// OpenFiles is what starting a Resume's sandboxes is known to write to the disk.
	OpenFiles uint64
	// Queues says that the caller will wait, because no other host had room.
	Queues bool
	// Waited is how long the caller has waited already, here or at other hosts. It keeps its place by that.
	Waited time.Duration
	// Within, unless it is zero, is how soon the caller wants its sandboxes started. It would rather be refused than wait longer.
	Within time.Duration
}

// A Ticket names a Request from Ask until Finish.
type Ticket uint64

type request struct {
	Request
	ticket Ticket
	// since orders the queue.
	since                          time.Duration
	askedAt, grantedAt, finishedAt time.Duration
	// movedAt is when a sibling last went ahead that had waited for longer, and for the same reason.
	movedAt     time.Duration
	finished    bool
	why         Reason
	pledge      pledge
	reservation reservation
	// A Command counts as using a core until its sandbox has been measured, or at most until unmeasuredUntil, which is then zero.
	unmeasuredUntil time.Duration
	// long says that a Command has run for long enough to be no longer recent.
	long bool
	// express says that a Command has one of the slots that are kept for quick ones.
	express bool
	// cameWithLongOne says that a Command which asked at about the same time has proved to be long.
	cameWithLongOne bool
}

// A pledge is room that has been granted and does not show in samples yet.
type pledge struct {
	memory, workingSet, disk uint64
	sandboxes                int
}

func (a *pledge) add(b pledge) {
	a.memory += b.memory
	a.workingSet += b.workingSet
	a.disk += b.disk
	a.sandboxes += b.sandboxes
}

type queue struct {
	lastTicket Ticket
	// waiting is in the order of service.
	waiting []*request
	// granted keeps a request for room until its pledge has lapsed, and a command until it has finished.
	granted map[Ticket]*request
	pledged pledge
	// slots is what commands have of those, and starting counts the sandboxes that have been granted and do not run yet.
	slots    slotUse
	starting int
	// largestReservation is the most cores that one sandbox had reserved at the last sample.
	largestReservation float64
	// These have the families and the texts of the long commands that compute.
	slowFamilies map[string]bool
	slowTexts    map[uint64]bool
	// sleepers has the longest sleep after which each bounded command has computed.
	sleepers byText[time.Duration]
	wayOut   wayOut
	// protected is the memory of the sandboxes whose turn it is, as they are expected to hold it.
	protected uint64
	// lastTurn is when a turn was last given.
	lastTurn time.Duration
	// overloadedUntil is when new groups stop being charged a working set in advance.
	overloadedUntil time.Duration
	// behindUntil is a Window after the queue was last too long. See isTooLong.
	behindUntil time.Duration
	// served counts the commands that have gone ahead in their turn after a wait, fading over a Window. It is as of servedAt.
	served   float64
	servedAt time.Duration
	// callsWait says that grant has left a command or a wake waiting.
	callsWait bool
	// longIdle estimates Settings.LongIdleQuantile of the gaps between commands.
	longIdle time.Duration
}

// Ask queues a request. It returns the requests that may now go ahead, which may include this one.
func (p *Policy) Ask(now time.Duration, asked Request) (ticket Ticket, granted []Ticket) {
	q := &p.queue
	q.lastTicket++
	r := &request{Request: asked, ticket: q.lastTicket, askedAt: now, movedAt: now, since: now - asked.Waited}
	switch r.Kind {
	case Command:
		h := p.historyOf(r.Sandbox)
		r.since -= min(h.spent+r.Spent, p.settings.MaxHeadStart)
		h.spent += r.Spent + r.Waited
		p.noteGap(r.Gap)
		p.joinFamily(now, r)
	case Resume, Branch, Group:
		r.pledge = pledge{memory: uint64(r.Count) * p.settings.StartCost, disk: max(r.Files, r.OpenFiles), sandboxes: r.Count}
	}
	at, _ := slices.BinarySearchFunc(q.waiting, r, func(a, b *request) int {
		return cmp.Or(cmp.Compare(a.Kind.rank(), b.Kind.rank()), cmp.Compare(a.since, b.since), cmp.Compare(a.ticket, b.ticket))
	})
	q.waiting = slices.Insert(q.waiting, at, r)
	return r.ticket, p.grant(now)
}

// Finish ends a request, whether it was granted or has been given up. It returns those that may now go ahead.
func (p *Policy) Finish(now time.Duration, ticket Ticket) (granted []Ticket) {
	q := &p.queue
	switch r := q.granted[ticket]; {
	case r == nil:
		q.waiting = slices.DeleteFunc(q.waiting, func(r *request) bool { return r.ticket == ticket })
	case r.Kind == Command:
		h := p.historyOf(r.Sandbox)
		h.spent += now - r.askedAt
		h.commands = max(h.commands-1, 0)
		h.turn.active = h.turn.active && h.commands > 0
		p.endGrowth(now, h)
		p.endReplay(r)
		p.freeSlot(now, r)
		q.wayOut.leave(r)
		delete(q.granted, ticket)
	case !r.finished:
		q.starting -= r.Count
		r.finished = true
		r.finishedAt = now
	}
	return p.grant(now)
}

// Why returns the reason for which a request waits, or last waited.
func (p *Policy) Why(ticket Ticket) Reason {
	if r := p.queue.granted[ticket]; r != nil {
		return r.why
	}
	for _, r := range p.queue.waiting {
		if r.ticket == ticket {
			return r.why
		}
	}
	return NoReason
}

// Waiting returns how many requests wait.
func (p *Policy) Waiting() int { return len(p.queue.waiting) }

// noteGap moves longIdle by steps that balance where the wanted share of the gaps is shorter.
func (p *Policy) noteGap(gap time.Duration) {
	const step = 0.05
	q, quantile := &p.queue, p.settings.LongIdleQuantile
	switch {
	case gap == 0:
	case gap > q.longIdle:
		q.longIdle += time.Duration(float64(q.longIdle) * step * quantile)
	default:
		q.longIdle = max(p.settings.MinLongIdle, q.longIdle-time.Duration(float64(q.longIdle)*step*(1-quantile)))
	}
}

// settle lets lapse the pledges that a new sample shows, and counts turns and slots afresh.
func (p *Policy) settle(elapsed time.Duration) {
	q, now := &p.queue, p.sample.Now
	q.pledged = pledge{}
	for ticket, r := range q.granted {
		left := r.pledge
		if r.finished && r.finishedAt < now {
			left = pledge{}
			if now-r.finishedAt < p.settings.Window {
				left.workingSet = r.pledge.workingSet
			}
			if left == (pledge{}) {
				delete(q.granted, ticket)
			}
		}
		q.pledged.add(left)
	}
	p.settleGrowth()
	p.settleTurns()
	p.settleSlots(elapsed)
}

// grant lets waiting requests go ahead, in order. Nobody passes one that waits for something that both need.
func (p *Policy) grant(now time.Duration) (granted []Ticket) {
	q := &p.queue
	if p.memory.capacity == 0 {
		return nil
	}
	// These are the reasons of the first that wait for a turn, and for room to start.
	var turns, starts Reason
	q.callsWait = false
	q.served, q.servedAt = q.served*fade(max(now-q.servedAt, 0), p.settings.Window), max(now, q.servedAt)
	if p.isTooLong(now) {
		q.behindUntil = now + p.settings.Window
	}
	var admitted []*request
	overdue, reserving := p.overdue(now), false
	q.waiting = slices.DeleteFunc(q.waiting, func(r *request) bool {
		var why Reason
		r.express = false
		switch {
		case r.Kind <= Wake && p.historyOf(r.Sandbox).stopped: // if the pause failed, all such commands would begin at once
			why = Pausing
		case r.Kind == Command:
			why = p.judgeCommand(now, r, r == overdue, &reserving)
		}
		switch {
		case why != NoReason:
		case r.Kind == Command || r.Kind == Wake:
			why = p.judgeTurn(now, r, turns)
			turns = cmp.Or(turns, why)
			if why != NoReason {
				p.memory.spentUntil = now + p.settings.Window
			}
		default:
			why = cmp.Or(starts, p.judgeHost(r))
			if why == NoReason {
				why = p.judgeMemory(now, r, turns)
			}
			if p.couldEverFit(r) {
				starts = why
			}
			if why == NoReason && !p.startsInTime(now, r) { // others may have longer to wait, so they can pass
				why = StartsBusy
			}
		}
		if why != NoReason {
			r.why = why
			q.callsWait = q.callsWait || p.waitsForHost(r)
			return false
		}
		p.admit(now, r)
		admitted = append(admitted, r)
		return true
	})
	for _, r := range admitted {
		p.noteProgress(r, overdue)
		granted = append(granted, r.ticket)
	}
	return granted
}

// judgeCommand judges by everything but turns. reserving says whether an earlier command waits to reserve cores.
func (p *Policy) judgeCommand(now time.Duration, r *request, overdue bool, reserving *bool) Reason {
	switch {
	case overdue:
	case p.waitsForReservation(r, *reserving):
		*reserving = true
		return CoresBusy
	case !p.slotIsFree(r) && !p.expressIsFree(now, r):
		return CoresBusy
	case p.waitsForOffloads(now, r):
		return OffloadsBehind
	case p.waitsForReplays(now, r):
		return Replays
	case p.waitsForGrowth(now, r):
		return Growth
	}
	return NoReason
}

func (p *Policy) admit(now time.Duration, r *request) {
	q := &p.queue
	r.grantedAt = now
	if r.Kind == Command {
		p.takeSlot(r)
		if r.why != NoReason && !r.express {
			q.served++
		}
		p.historyOf(r.Sandbox).commands++
		p.beginGrowth(now, r)
		p.beginReplay(now, r)
	}
	if r.Kind == Command || r.Kind == Wake {
		p.beginTurn(now, r)
	}
	// A group's working set shows only after some seconds. All who have waited would otherwise be let in at once.
	if r.Kind == Group && now < q.overloadedUntil {
		r.pledge.workingSet = uint64(r.Count) * p.memory.perSandbox
	}
	q.granted[r.ticket] = r
	q.starting += r.Count
	q.pledged.add(r.pledge)
}

// judgeHost judges a request that brings sandboxes, by everything but memory.
func (p *Policy) judgeHost(r *request) Reason {
	sample, coming := &p.sample, p.queue.pledged.sandboxes+r.Count
	switch {
	case r.Kind != Resume && sample.Store != StoreHasRoom:
		return StorageShort
	case len(sample.Sandboxes)+coming > sample.MaxSandboxes:
		return DescriptorsShort
	case sample.Threads+uint64(coming)*p.settings.StartThreads > sample.MaxThreads*9/10:
		return ThreadsShort
	case p.diskShortfall(r) > 0:
		return DiskShort
	}
	return NoReason
}

// judgeMemory judges a request that brings sandboxes. turns is why a sandbox that is here waits, if any does.
func (p *Policy) judgeMemory(now time.Duration, r *request, turns Reason) Reason {
	if r.Kind == Resume && r.Queues {
		return p.judgeTurn(now, r, NoReason)
	}
	// A pause may have taken away those who had spent the memory, and their resume can follow at once.
	lately := now < p.memory.spentUntil && (r.Kind != Resume || p.wantedBack() > p.ofCapacity(High))
	if turns != NoReason || lately || p.pinned()+r.pledge.memory > p.ofCapacity(High) {
		return PinnedMemory
	}
	// Offloading keeps pinned memory low however much work there is. A branch adds little to the working set, as it
	// shares its family's, and saved sandboxes cannot finish unless they come back.
	why := NoReason
	switch {
	case r.Kind != Group:
	case p.overloaded():
		why = WorkingSet
	case p.stalled():
		why = MemoryStall
	case p.behind(now):
		why = Backlog
	}
	if why != NoReason {
		p.queue.overloadedUntil = now + p.settings.Window
	}
	return why
}

// isTooLong reports whether a call has waited for MaxWait, and serving all that wait would take as long. The first alone proves little:
// new sandboxes go last, so they wait for that long on a host that is only just busy. Holding a group back there would make it the slowest.
func (p *Policy) isTooLong(now time.Duration) bool {
	var calls float64
	var overdue bool
	for _, r := range p.queue.waiting {
		if !p.waitsForHost(r) {
			continue
		}
		late := now-r.askedAt > p.settings.MaxWait
		if late && r.Kind == Wake {
			return true
		}
		calls, overdue = calls+1, overdue || late
	}
	return overdue && calls > p.queue.served*p.settings.MaxWait.Seconds()/p.settings.Window.Seconds()
}

// behind reports whether commands have lately queued for too long. On a host with memory to spare, that is over once none waits.
// On a full one it is not, since no reading shows the memory that their sandboxes will want back.
func (p *Policy) behind(now time.Duration) bool {
	return now < p.queue.behindUntil && (p.usedLately(Low) || p.queue.callsWait)
}

// couldEverFit is false for a request that an empty host would refuse. Nobody need wait behind that.
func (p *Policy) couldEverFit(r *request) bool {
	return r.Count <= p.sample.MaxSandboxes &&
		uint64(r.Count)*p.settings.StartThreads <= p.sample.MaxThreads*9/10 &&
		r.pledge.memory <= p.ofCapacity(High) && p.openFilesCouldFit(r)
}
