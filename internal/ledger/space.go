package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// At its quota etcd refuses every write, renewals and our deletions too, so all hosts freeze. And each change to a record
// keeps another version of it in etcd's history, for minutes. So new or larger records are refused above a third of the quota,
// and other changes above two thirds. The last third is for pausing everything. A hold of what a drain has just paused would
// write those records once more, and loses nothing by waiting: it is refused above five sixths, where a janitor is compacting (relief.go).
//
// Every record is written by Commit or Fork, which enforce that. What a commit may use follows from what it does to its
// records, and not from who asks (journal/bugs/full-etcd.md). The checks here only let callers refuse before any work.

// A need says up to how many sixths of the quota a change is made.
type need int64

const (
	newRecords need = 2
	rewrites   need = 4
	repauses   need = 5
	always     need = 6
)

const (
	// stockQuota is that of an etcd that has been told none. It stands in for one that cannot be read.
	stockQuota    = 2 << 30
	spaceInterval = 500 * time.Millisecond
	// To count groups, etcd walks them all. While it has much room, only one measurement in recountEvery does.
	recountEvery = 10
)

// need is that of the commit's most dispensable part.
func (c *Commit) need() need {
	least := always
	for _, r := range c.Put {
		switch s, ok := r.(*Sandbox); {
		case r.revision() == 0:
			least = newRecords
		case ok && s.mustChange():
		case ok && s.Paused() && (s.was.Displaced && !s.Displaced || s.OnHold && !s.was.OnHold):
			least = min(least, repauses)
		case ok && s.grows():
			least = newRecords
		default:
			least = min(least, rewrites)
		}
	}
	return least
}

// mustChange reports whether refusing the change to s would lose state, or keep room from being freed. None of these
// can happen to a sandbox twice without a claim between, which can be refused.
func (s *Sandbox) mustChange() bool {
	was := s.was
	return s.Paused() && !was.Paused() ||
		s.Failed != nil && was.Failed == nil || s.Destroyed && !was.Destroyed || was.Starting && !s.Starting ||
		was.Failed.GetSalvage().GetBy() != "" && s.Failed.GetSalvage() != nil && s.Failed.Salvage.By == ""
}

// Space keeps writes within etcd's quota.
type Space struct {
	conn *connection

	mu sync.Mutex
	// seen has no quota until it has been measured.
	seen kv.Space
	// writing is what has been admitted and is under way, and written what has ended since the last two measurements began.
	writing int64
	written [2]int64
	// spared is what groups would take more if their members left them, which a pause may have to make them do.
	spared, usedAtCount int64
	// watched says that a goroutine is measuring.
	watched bool
	// keys paces Spend while etcd is nearly full.
	keys [2]*rate.Limiter
}

// WatchSpace measures etcd until ctx ends. Without it, that is done only while records are being written, or room is short.
func (sp *Space) WatchSpace(ctx context.Context) {
	sp.mu.Lock()
	sp.watched = true
	sp.mu.Unlock()
	sp.measureWithGroups(ctx)
	go func() {
		for round := 1; sleep(ctx, spaceInterval) == nil && sp.conn.closed.Err() == nil; round++ {
			if round%recountEvery == 0 || !sp.isRoomy() {
				sp.measureWithGroups(ctx)
			} else {
				sp.measureSpace(ctx)
			}
		}
	}()
}

// isRoomy reports whether at most half of the room for new records is taken, whatever groups have come since they were counted.
func (sp *Space) isRoomy() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.seen.Used+sp.spared+2*GroupSize*max(sp.seen.Used-sp.usedAtCount, 0) < sp.seen.Quota/6
}

func (sp *Space) measureWithGroups(ctx context.Context) {
	if bytes, err := sp.sparedBytes(ctx); err == nil { // or else the last figure stands
		sp.mu.Lock()
		sp.spared, sp.usedAtCount = bytes, sp.seen.Used
		sp.mu.Unlock()
	}
	sp.measureSpace(ctx)
}

// watchWhileInUse leaves a figure that refuses nothing, so a host that has been idle waits for no measurement.
func (sp *Space) watchWhileInUse() {
	for sp.conn.closed.Err() == nil {
		sp.measureSpace(sp.conn.closed)
		_ = sleep(sp.conn.closed, spaceInterval) // the loop asks
		sp.mu.Lock()
		sp.watched = sp.pendingLocked() > 0 || sp.refusalLocked(maxBytes, newRecords) != nil
		watched := sp.watched
		if sp.mu.Unlock(); !watched {
			return
		}
	}
}

func (sp *Space) measureSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	now, err := sp.conn.store.Space(ctx)
	if err != nil { // then nothing is written either
		return
	}
	now.Quota = cmp.Or(max(now.Quota, 0), stockQuota)
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.seen, sp.written = now, [2]int64{0, sp.written[0]} // etcd's count lags a little
}

// CheckSpace fails with ErrFull while etcd has no room for new records. It never waits.
func (sp *Space) CheckSpace() error { return sp.checkSpace(0, newRecords) }

var errNoSpace = fmt.Errorf("%w: etcd has reached its quota (NOSPACE), and writes nothing until it is compacted, defragmented and its alarm disarmed", ErrFull)

// CheckQuota fails with ErrFull while etcd takes no writes at all. It never waits.
func (sp *Space) CheckQuota() error {
	if errors.Is(sp.CheckSpace(), errNoSpace) {
		return errNoSpace
	}
	return nil
}

// Crowded reports whether etcd is so near two thirds of its quota, or beyond, that a gateway may be refusing renewals.
func (sp *Space) Crowded() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.checkSpaceLocked(sp.seen.Quota/16, rewrites) != nil
}

// CheckRewrite fails with ErrFull unless etcd has room for one more version of each record, and for a pause after that.
func (sp *Space) CheckRewrite(records ...*Sandbox) error {
	var bytes int64
	for _, s := range records {
		bytes += s.bytes
	}
	return sp.checkSpace(bytes, rewrites)
}

// CheckPeriodicSave fails with ErrFull above half of the quota. Those never end, and must leave room for resumes and renewals.
func (sp *Space) CheckPeriodicSave() error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.checkSpaceLocked(sp.seen.Quota/6, rewrites)
}

func (sp *Space) checkSpace(bytes int64, n need) error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.checkSpaceLocked(bytes, n)
}

func (sp *Space) checkSpaceLocked(bytes int64, n need) error {
	if !sp.watched {
		sp.watched = true
		go sp.watchWhileInUse()
	}
	return sp.refusalLocked(bytes, n)
}

func (sp *Space) pendingLocked() int64 { return sp.writing + sp.written[0] + sp.written[1] }

func (sp *Space) refusalLocked(bytes int64, n need) error {
	switch wanted := sp.seen.Used + sp.spared + sp.pendingLocked() + bytes; {
	case n == always:
	case sp.seen.Spent:
		return errNoSpace
	case sp.seen.Quota > 0 && wanted > sp.seen.Quota/6*int64(n):
		return fmt.Errorf("%w: etcd would hold %d of its %d MiB, and must keep space for pauses; delete sandboxes or snapshots, give them smaller labels and variables, or wait some minutes for its history to be compacted",
			ErrFull, wanted>>20, sp.seen.Quota>>20)
	}
	return nil
}

// claimSpace holds room for a change. Call done once it has been written, or has not.
func (sp *Space) claimSpace(bytes int64, n need) (done func(), err error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if err := sp.checkSpaceLocked(bytes, n); err != nil {
		return nil, err
	}
	sp.writing += bytes
	return func() {
		sp.mu.Lock()
		defer sp.mu.Unlock()
		sp.writing -= bytes
		sp.written[0] += bytes
	}, nil
}

// admit holds room for c, which makes ch. A commit that an earlier try has made is no refusal.
func (l *Ledger) admit(ctx context.Context, c *Commit, ch *change) (done func(), err error) {
	if done, err = l.Space.claimSpace(int64(ch.bytes), c.need()); err == nil || c.Once == "" {
		return done, err
	}
	spent, unknown := l.Keys.Spent(ctx, c.Once)
	if spent {
		return nil, ErrRepeated
	}
	return nil, cmp.Or(unknown, err)
}
