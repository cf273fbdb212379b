package policy

import "time"

// Each rule that keeps a command waiting rests on a guess about it, or about those that run. So all have one way out: once a
// command's part of the queue has stood still for long enough, it goes ahead whatever the rule says. One does so at a time,
// so a wrong guess costs little either way. See journal/way-out.md.
//
// Turns are not among those rules. They are given in order, and end by themselves.

// A wayOut is the last command that has gone ahead for having waited.
type wayOut struct {
	taken *request
	// freeAt is when the next may follow, if that one has not ended.
	freeAt time.Duration
}

// patience is how long a command waits for something that may well be free.
func (p *Policy) patience() time.Duration { return 2 * p.settings.MaxWait }

// patienceOf is longer for a command that would certainly take from those that run.
func (p *Policy) patienceOf(r *request) time.Duration {
	switch {
	case r.why == CoresBusy && (r.Bounded || p.queue.slots.demand >= float64(p.sample.Cores)), r.why == Growth && p.isKnownToGrow(r):
		return p.settings.LongestWait
	}
	return p.patience()
}

// overdue returns the command that is to take the way out, or nil.
func (p *Policy) overdue(now time.Duration) (oldest *request) {
	if now < p.queue.wayOut.freeAt {
		return nil
	}
	for _, r := range p.queue.waiting {
		if now-r.movedAt < p.patience() || r.Kind != Command || r.why == Pausing || r.why == PinnedMemory {
			continue
		}
		if p.queue.wouldInterrupt(r, p.sample.Cores) {
			continue
		}
		if now-r.movedAt >= p.patienceOf(r) && (oldest == nil || r.askedAt < oldest.askedAt) {
			oldest = r
		}
	}
	return oldest
}

// noteProgress is for a request that has been granted. The queue has moved for the siblings that waited behind it for the same,
// and after a bounded command for all others.
func (p *Policy) noteProgress(r, overdue *request) {
	if r == overdue {
		p.queue.wayOut = wayOut{taken: r, freeAt: r.grantedAt + p.patienceOf(r)}
		return
	}
	if r.Kind != Command || r.why == NoReason {
		return
	}
	for _, other := range p.queue.waiting {
		if other.why == r.why && (other.askedAt >= r.askedAt && other.Family == r.Family || other.Bounded && r.Bounded) {
			other.movedAt = r.grantedAt
		}
	}
}

func (w *wayOut) leave(r *request) {
	if w.taken == r {
		*w = wayOut{}
	}
}
