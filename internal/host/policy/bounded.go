package policy

import (
	"math"
	"slices"
	"time"
)

// Commands with a bound on lost time all have a raised CPU weight, so they would take time from each other, and be interrupted.
// A bound counts any shortfall from the cores that a sandbox is owed, and a test suite wants those only after a serial start.
// So such a command reserves them all, and waits until the others that have a bound leave it that many (journal/max-lost.md).
//
// One that sleeps for longer than it has computed gives them back. If the same command has wanted them again after a sleep, it
// keeps them for twice as long as that was. After LongestWait it keeps only those that it uses.

// A reservation is a bounded command's claim on cores.
type reservation struct {
	// credit is how long it may sleep and keep its cores. slept is for how long it has had none left.
	credit, slept time.Duration
}

// owed is how many cores a bounded command reserves.
func (p *Policy) owed(r *request) int { return max(min(r.CPUs, p.sample.Cores), 1) }

// waitsForReservation is told whether an earlier command does, which a smaller one must not pass.
func (p *Policy) waitsForReservation(r *request, ahead bool) bool {
	// A sandbox that has the raised weight already takes no more from the others, and its commands may wait for each other.
	if !r.Bounded || slices.ContainsFunc(p.historyOf(r.Sandbox).slots.holders, func(other *request) bool { return other.Bounded }) {
		return false
	}
	return ahead || int(math.Round(p.queue.slots.bounded))+p.owed(r) > max(p.sample.Cores, 1)
}

// wouldInterrupt says that the reservations leave a bounded command too few cores, if it uses as many as the largest of them has.
func (q *queue) wouldInterrupt(r *request, cores int) bool {
	uses := max(min(int(math.Round(q.largestReservation)), r.CPUs), 1)
	return r.Bounded && int(math.Round(q.slots.bounded))+uses > max(cores, 1)
}

// reserved is how many cores a sandbox keeps from other bounded commands. The raised weight is the whole sandbox's.
func (p *Policy) reserved(now time.Duration, h *slotHistory) (cores float64) {
	for _, r := range h.holders {
		age := now - r.grantedAt
		if !r.Bounded || age >= p.settings.LongestGrade {
			continue
		}
		// One that wants every core must leave room for another.
		owed := p.owed(r)
		cores = max(cores, min(h.demand, float64(max(p.sample.Cores-owed, owed))))
		mayWant := r.reservation.credit > 0 || !h.blocked && (r.unmeasuredUntil != 0 || r.reservation.slept < 2*p.queue.sleepers[r.Text])
		if mayWant && age < p.settings.LongestWait {
			cores = max(cores, float64(owed))
		}
	}
	return cores
}

// followReservation is for a bounded command that has been measured.
func (p *Policy) followReservation(r *request, demand float64, elapsed time.Duration) {
	claim := &r.reservation
	if math.Round(demand) == 0 {
		claim.credit, claim.slept = max(claim.credit-elapsed, 0), claim.slept+max(elapsed-claim.credit, 0)
		return
	}
	claim.credit = min(claim.credit+elapsed, p.settings.Turn)
	if claim.slept > p.queue.sleepers[r.Text] && claim.credit >= p.settings.GrowthPause && r.Text != 0 {
		p.queue.sleepers.set(r.Text, claim.slept)
	}
}

// byText has what is known of commands, by Request.Text. It forgets them all when it has many.
type byText[T any] map[uint64]T

func (m byText[T]) set(text uint64, value T) {
	const most = 256
	if _, known := m[text]; !known && len(m) >= most {
		clear(m)
	}
	m[text] = value
}
