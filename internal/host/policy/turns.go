package policy

import "time"

// When the sandboxes that want to run do not fit in memory, they take turns. A turn promises a sandbox the memory that
// it is expected to need, and protects it from being parked for a while. A turn begins only once its memory is
// free, so that most calls end within theirs. Sandboxes whose turn it is not are parked to free it.

// A turn is a sandbox's claim on memory.
type turn struct {
	began, until time.Duration
	// overtime is how much later it ends because its sandbox was hindered.
	overtime time.Duration
	// bytes is what it is expected to hold.
	bytes uint64
	// active is false once its commands have ended. Until the turn is over, its next command need not queue.
	active bool
}

func (h *history) protected(now time.Duration) bool { return h.turn.active && now < h.turn.until }

// young reports whether a command may still start in a turn. One that starts late would be parked halfway.
func (t turn) young(now time.Duration) bool { return now < (t.began+t.overtime+t.until)/2 }

// overfull reports whether pinned memory has reached Critical, and sandboxes have been parked for it ever since.
func (p *Policy) overfull() bool { return p.sample.Now < p.memory.overfullUntil }

// noteEviction ends a sandbox's turn.
func (p *Policy) noteEviction(s *Sandbox) {
	h := p.history[s.ID]
	h.turn = turn{}
	h.evictedBytes = s.Private
	p.noteSize(s.Private)
	if p.overfull() {
		p.memory.overfullUntil = p.sample.Now + p.settings.OverfullFor
	}
}

// noteSize learns how large sandboxes grow. It is quick to rise and slow to fall, since one that is parked in the
// middle of a call has not finished growing, and too low a guess costs more parks.
func (p *Policy) noteSize(bytes uint64) {
	if typical := &p.memory.typical; bytes > *typical {
		*typical += (bytes - *typical) / 2
	} else {
		*typical -= (*typical - bytes) / 16
	}
}

// expected is the memory that a Command's or a Wake's sandbox will hold. It comes back with little, as its pages are on
// the disk or in the store, so on an overfull host it is taken to grow as it has before, or as others have.
func (p *Policy) expected(r *request) uint64 {
	if !p.overfull() || p.isSpared(r.Sandbox) {
		return r.Bytes
	}
	return max(r.Bytes, p.historyOf(r.Sandbox).evictedBytes, p.memory.typical)
}

// need is what a request would add to pinned memory.
func (p *Policy) need(r *request) uint64 {
	if r.Kind == Command || r.Kind == Wake {
		return less(p.expected(r), p.historyOf(r.Sandbox).private)
	}
	return r.pledge.memory
}

// judgeTurn judges a Command, a Wake or a Resume by memory. ahead is why an earlier one waits, if any does.
func (p *Policy) judgeTurn(now time.Duration, r *request, ahead Reason) Reason {
	if r.Kind == Command && !p.overfull() {
		return NoReason
	}
	// The guard lets such sandboxes run too.
	if r.Kind != Resume && p.isSpared(r.Sandbox) && p.sample.Memory.Private < p.sample.Memory.Ceiling {
		return NoReason
	}
	spent := p.sample.Memory.Private > p.ofCapacity(Critical)
	if r.Kind != Resume && p.overfull() && !spent {
		if turn := p.historyOf(r.Sandbox).turn; now < turn.until && (r.Kind == Wake || turn.young(now)) {
			return NoReason
		}
	}
	// Some sandboxes cannot be parked, and some requests never fit. So the first goes ahead if nobody has for a while.
	patience := p.settings.Interval
	if p.memory.evicting || p.queue.protected > 0 {
		patience = 2 * p.settings.Turn
	}
	overdue := now >= max(p.queue.lastTurn, r.askedAt)+patience
	switch {
	case spent && r.Kind == Command && overdue: // it may be the one that frees memory
	case spent && overdue && p.stuck() && p.memory.ranAt == p.sample.Now: // waiting will bring no room
	case spent || ahead != NoReason:
		return PinnedMemory
	case p.pinned()+p.need(r) > p.ofCapacity(Critical) && !overdue:
		return PinnedMemory
	}
	if r.Kind != Resume || overdue {
		p.queue.lastTurn = now
	}
	return NoReason
}

// wanted returns the memory that waiting requests would take: all of them, and those that busy sandboxes must make way
// for. A long queue must not have everything parked for it at once, so it counts only the first few.
func (p *Policy) wanted() (all, turns uint64, since time.Duration) {
	since = p.sample.Now
	for _, r := range p.queue.waiting {
		if r.why != PinnedMemory || !p.couldEverFit(r) || all > p.memory.capacity/8 {
			continue
		}
		all += p.need(r)
		if r.Kind.rank() == Resume {
			turns = all
			since = min(since, r.askedAt)
		}
	}
	return all, turns, since
}

// wantedBack is the memory of the sandboxes that are staying, with what those that were parked for it had.
func (p *Policy) wantedBack() (bytes uint64) {
	for i := range p.sample.Sandboxes {
		if s := &p.sample.Sandboxes[i]; !s.Stopped {
			bytes += max(s.Private, p.historyOf(s.ID).evictedBytes)
		}
	}
	return bytes
}

// turnLength gives a large sandbox longer, as it takes longer to move out and to bring back.
func (p *Policy) turnLength(bytes uint64) time.Duration {
	return max(p.settings.Turn, time.Duration(float64(bytes)/float64(p.settings.TurnRate)*float64(time.Second)))
}

func (p *Policy) beginTurn(now time.Duration, r *request) {
	h, q := p.historyOf(r.Sandbox), &p.queue
	if h.protected(now) {
		q.protected = less(q.protected, max(h.turn.bytes, h.private))
		q.pledged.memory = less(q.pledged.memory, less(h.turn.bytes, h.private))
	}
	// A command that has queued starts a new turn.
	if now >= h.turn.until || r.Kind == Command && !h.turn.young(now) {
		h.turn = turn{began: now}
	}
	h.turn.active = true
	h.turn.bytes = max(h.turn.bytes, p.expected(r))
	h.turn.until = h.turn.began + h.turn.overtime + p.turnLength(h.turn.bytes)
	q.countTurn(h)
}

func (q *queue) countTurn(h *history) {
	q.protected += max(h.turn.bytes, h.private)
	q.pledged.memory += less(h.turn.bytes, h.private)
}

// settleTurns counts the turns afresh for a new sample.
func (p *Policy) settleTurns() {
	p.queue.protected = 0
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		h := p.history[s.ID]
		if s.Private > h.private && p.overfull() && s.Private > p.memory.typical {
			p.noteSize(s.Private)
		}
		h.private = s.Private
		if s.Stopped || s.Parked && !s.Waking && h.commands == 0 && h.turn.began < p.sample.Now {
			h.turn.active = false
		}
		if h.protected(p.sample.Now) {
			p.lengthenTurn(s, h)
			p.queue.countTurn(h)
		}
		h.hindered = s.Hindered
	}
}

// lengthenTurn gives a turn back the time that its sandbox could not use. Parks and wakes take cores too, so on a host
// that is short of them, turns by the clock would leave ever less for the commands (journal/turns-short-of-cores.md).
func (p *Policy) lengthenTurn(s *Sandbox, h *history) {
	if s.Uncapturable || s.Held != NoReason { // more time would spare no park
		return
	}
	t := &h.turn
	more := max(min(s.Hindered-h.hindered, min(p.sample.Now-t.began, p.settings.MaxOvertime)-t.overtime), 0)
	t.overtime += more
	t.until += more
	// Nobody is overdue for having waited through that, unless memory is spent: then sandboxes may only be frozen.
	if more > 0 && p.overfull() && p.sample.Memory.Private <= p.ofCapacity(Critical) {
		p.queue.lastTurn = max(p.queue.lastTurn, t.began+t.overtime)
	}
}
