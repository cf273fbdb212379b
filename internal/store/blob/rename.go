package blob

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A write goes at the pace of the slowest disk that gets a copy, and another try under the same name ends on the same disks.
// Only a new name places it elsewhere. That helps if one disk is slow, and doubles the load if all are. What tells the two
// apart is whether writes that began later finish much sooner. See journal/slow-storage-node.md.
const (
	// A write is late at lateFactor times what the quickest quarter of the last recentWrites took, and no sooner than leastLate.
	// Both are for each lateUnit of bytes, and once more for the request.
	recentWrites = 16
	leastLate    = 200 * time.Millisecond
	lateUnit     = 4 << 20
	// A write that nobody is waiting for yet is late no sooner than patientLate. A store that is merely busy has disks that are seconds apart.
	patientLate = 4 * tryTimeout
	// A new name costs one, and one more for each sizeUnit. Each stored write pays hedgeIncome of the debt, and each that is
	// overtaken earns twice its cost, up to mostCredit. The later a write is, the more debt it may make. Otherwise the many
	// that are a little late on a busy host would leave nothing for the few that are stuck.
	firstDebt, mostDebt, mostCredit = 3, 9, 40
)

// Renames decides which writes are made again under a new name. It has one budget for all that go through it, and they should be
// of one kind. The zero value is ready for use.
type Renames struct {
	mu sync.Mutex
	// recent has the store's time for each unit of the last writes.
	recent []time.Duration
	// spent is negative while overtaken writes have left a credit.
	spent   float64
	pending map[*renamable]bool
	// stirredAt is when a write last began or was stored. scouts counts the new names that were not paid for, since one was last stored.
	stirredAt time.Time
	scouts    int
}

// A renamable is one write that is under way.
type renamable struct {
	size     int
	began    time.Time
	progress *Progress
	// held says that it waits in this process, for its turn or after a failure. A new name would fare no better.
	held atomic.Bool
	// releasedAt is when that last ended.
	releasedAt atomic.Pointer[time.Time]
	// patient says that nobody is waiting for it yet.
	patient atomic.Bool
	// renamed says that its bytes are on their way under another name.
	renamed atomic.Bool
	// These are guarded by Renames.mu. beaten is the least time in which a later write shows that it could have been stored.
	beaten    time.Duration
	overtaken bool
}

type renamableKey struct{}

type patientKey struct{}

// PatientWhile returns a context for Watch, which asks patient now and then whether the write may take its time.
func PatientWhile(ctx context.Context, patient func() bool) context.Context {
	return context.WithValue(ctx, patientKey{}, patient)
}

// holdRename is for a Put of any kind.
func holdRename(ctx context.Context, held bool) {
	w, ok := ctx.Value(renamableKey{}).(*renamable)
	if !ok || w.held.Load() == held {
		return
	}
	if !held {
		w.releasedAt.Store(new(time.Now()))
	}
	w.held.Store(held)
}

// silence leaves out the time until it was last held.
func (w *renamable) silence() time.Duration {
	if at := w.releasedAt.Load(); at != nil {
		return min(w.progress.Silence(), time.Since(*at))
	}
	return w.progress.Silence()
}

func isRenamed(ctx context.Context) bool {
	w, ok := ctx.Value(renamableKey{}).(*renamable)
	return ok && w.renamed.Load()
}

func (w *renamable) cost() float64  { return 1 + float64(w.size)/sizeUnit }
func (w *renamable) units() float64 { return 1 + float64(w.size)/lateUnit }

// Watch runs put, which writes size bytes with the context that it is given. If those should also be written under a new name,
// it calls late, once and before it returns. The write goes on.
func (r *Renames) Watch(ctx context.Context, size int, late func(), put func(context.Context) error) error {
	w := &renamable{size: size, began: time.Now(), progress: NewProgress()}
	r.begin(w)
	done := make(chan error, 1)
	go func() { done <- put(context.WithValue(w.progress.Watch(ctx), renamableKey{}, w)) }()
	look := time.NewTimer(leastLate)
	defer look.Stop()
	for ; ; look.Reset(leastLate / 4) {
		select {
		case err := <-done:
			r.end(w, err == nil)
			return err
		case <-look.C:
			if patient, ok := ctx.Value(patientKey{}).(func() bool); ok {
				w.patient.Store(patient())
			}
			if r.judge(w) {
				late()
			}
		}
	}
}

func (r *Renames) begin(w *renamable) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending == nil {
		r.pending = map[*renamable]bool{}
	}
	r.pending[w], r.stirredAt = true, time.Now()
}

func (r *Renames) end(w *renamable, stored bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.pending, w)
	if !stored {
		r.noteOvertakenLocked(w)
		return
	}
	r.stirredAt, r.scouts = time.Now(), 0
	took := max(w.silence(), 1)
	for other := range r.pending {
		// A smaller write may have been quicker only for its size. Below leastKnocked, size costs nothing.
		beaten := time.Duration(float64(took) * max(1, float64(other.size)/float64(max(w.size, leastKnocked))))
		if other.began.Before(w.began) && (other.beaten == 0 || beaten < other.beaten) {
			other.beaten = beaten
		}
	}
	if r.spent > 0 {
		r.spent -= hedgeIncome
	}
	if !w.overtaken { // it would only say how slow one disk is
		r.recent = append(r.recent[max(len(r.recent)+1-recentWrites, 0):], time.Duration(float64(took)/w.units()))
	}
}

func (r *Renames) noteOvertakenLocked(w *renamable) {
	if !w.overtaken && w.beaten > 0 && !w.held.Load() && w.silence() >= max(lateFactor*w.beaten, r.lateLocked(w)) {
		w.overtaken, r.spent = true, max(r.spent-2*w.cost(), -mostCredit)
	}
}

func (r *Renames) lateLocked(w *renamable) time.Duration {
	late := leastLate
	if len(r.recent) > 0 {
		late = max(late, lateFactor*slices.Sorted(slices.Values(r.recent))[len(r.recent)/4])
	}
	late = time.Duration(float64(late) * w.units())
	if w.patient.Load() {
		return max(late, patientLate)
	}
	return late
}

// judge reports whether w is given a new name now.
func (r *Renames) judge(w *renamable) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteOvertakenLocked(w)
	lateness := float64(w.silence()) / float64(r.lateLocked(w))
	if w.renamed.Load() || w.held.Load() || lateness < 1 {
		return false
	}
	switch {
	case r.spent+w.cost() <= min(firstDebt*lateness, mostDebt):
		r.spent += w.cost()
	// The last writes of a pause have no later ones to overtake them. So if all stand still, one goes ahead, ever more seldom.
	case time.Since(r.stirredAt) >= max(r.lateLocked(w), tryTimeout<<r.scouts):
		r.stirredAt, r.scouts = time.Now(), r.scouts+1
	default:
		return false
	}
	w.renamed.Store(true)
	return true
}
