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
// keeps another version of it in etcd's history, for minutes. So new records are refused above a third of the quota,
// and other changes above two thirds. The last third is for pausing everything.
//
// Every record is written by Commit or Fork, which enforce that. What a commit may use follows from what it does to its
// records, and not from who asks (journal/bugs/full-etcd.md). The checks here only let callers refuse before any work.

// A need says up to how many thirds of the quota a change is made.
type need int64

const (
	newRecords need = 1 + iota
	rewrites
	always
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
		if s, ok := r.(*Sandbox); r.revision() == 0 {
			least = newRecords
		} else if !ok || !s.mustChange() {
			least = min(least, rewrites)
		}
	}
	return least
}

// mustChange reports whether refusing the change to s would lose state, or keep room from being freed. None of these
// can happen to a sandbox twice without a claim between, which can be refused.
func (s *Sandbox) mustChange() bool {
	was := s.was
	return s.Paused() && (!was.Paused() || was.Displaced && !s.Displaced || s.OnHold && !was.OnHold) ||
		s.Failed != nil && was.Failed == nil || s.Destroyed && !was.Destroyed || was.Starting && !s.Starting
}

type space struct {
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
func (l *Ledger) WatchSpace(ctx context.Context) {
	l.space.mu.Lock()
	l.space.watched = true
	l.space.mu.Unlock()
	l.measureWithGroups(ctx)
	go func() {
		for round := 1; sleep(ctx, spaceInterval) == nil && l.closed.Err() == nil; round++ {
			if round%recountEvery == 0 || !l.space.isRoomy() {
				l.measureWithGroups(ctx)
			} else {
				l.measureSpace(ctx)
			}
		}
	}()
}

// isRoomy reports whether at most half of the room for new records is taken, whatever groups have come since they were counted.
func (s *space) isRoomy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen.Used+s.spared+2*GroupSize*max(s.seen.Used-s.usedAtCount, 0) < s.seen.Quota/6
}

func (l *Ledger) measureWithGroups(ctx context.Context) {
	if bytes, err := l.sparedBytes(ctx); err == nil { // or else the last figure stands
		l.space.mu.Lock()
		l.space.spared, l.space.usedAtCount = bytes, l.space.seen.Used
		l.space.mu.Unlock()
	}
	l.measureSpace(ctx)
}

// watchWhileInUse leaves a figure that refuses nothing, so a host that has been idle waits for no measurement.
func (l *Ledger) watchWhileInUse() {
	for s := &l.space; l.closed.Err() == nil; {
		l.measureSpace(l.closed)
		_ = sleep(l.closed, spaceInterval) // the loop asks
		s.mu.Lock()
		s.watched = s.pendingLocked() > 0 || s.refusalLocked(maxBytes, newRecords) != nil
		watched := s.watched
		if s.mu.Unlock(); !watched {
			return
		}
	}
}

func (l *Ledger) measureSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	now, err := l.store.Space(ctx)
	if err != nil { // then nothing is written either
		return
	}
	now.Quota = cmp.Or(max(now.Quota, 0), stockQuota)
	s := &l.space
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen, s.written = now, [2]int64{0, s.written[0]} // etcd's count lags a little
}

// CheckSpace fails with ErrFull while etcd has no room for new records. It never waits.
func (l *Ledger) CheckSpace() error { return l.checkSpace(0, newRecords) }

var errNoSpace = fmt.Errorf("%w: etcd has reached its quota (NOSPACE), and writes nothing until it is compacted, defragmented and its alarm disarmed", ErrFull)

// CheckQuota fails with ErrFull while etcd takes no writes at all. It never waits.
func (l *Ledger) CheckQuota() error {
	if errors.Is(l.CheckSpace(), errNoSpace) {
		return errNoSpace
	}
	return nil
}

// Crowded reports whether etcd is so near two thirds of its quota, or beyond, that a gateway may be refusing renewals.
func (l *Ledger) Crowded() bool {
	l.space.mu.Lock()
	defer l.space.mu.Unlock()
	return l.checkSpaceLocked(l.space.seen.Quota/16, rewrites) != nil
}

// CheckRewrite fails with ErrFull unless etcd has room for one more version of each record, and for a pause after that.
func (l *Ledger) CheckRewrite(records ...*Sandbox) error {
	var bytes int64
	for _, s := range records {
		bytes += s.bytes
	}
	return l.checkSpace(bytes, rewrites)
}

func (l *Ledger) checkSpace(bytes int64, n need) error {
	l.space.mu.Lock()
	defer l.space.mu.Unlock()
	return l.checkSpaceLocked(bytes, n)
}

func (l *Ledger) checkSpaceLocked(bytes int64, n need) error {
	if !l.space.watched {
		l.space.watched = true
		go l.watchWhileInUse()
	}
	return l.space.refusalLocked(bytes, n)
}

func (s *space) pendingLocked() int64 { return s.writing + s.written[0] + s.written[1] }

func (s *space) refusalLocked(bytes int64, n need) error {
	switch wanted := s.seen.Used + s.spared + s.pendingLocked() + bytes; {
	case n == always:
	case s.seen.Spent:
		return errNoSpace
	case s.seen.Quota > 0 && wanted > s.seen.Quota/3*int64(n):
		return fmt.Errorf("%w: etcd would hold %d of its %d MiB, and must keep room for pauses; delete sandboxes or snapshots, give them smaller labels and variables, or wait some minutes for its history to be compacted",
			ErrFull, wanted>>20, s.seen.Quota>>20)
	}
	return nil
}

// claimSpace holds room for a change. Call done once it has been written, or has not.
func (l *Ledger) claimSpace(bytes int64, n need) (done func(), err error) {
	s := &l.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := l.checkSpaceLocked(bytes, n); err != nil {
		return nil, err
	}
	s.writing += bytes
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writing -= bytes
		s.written[0] += bytes
	}, nil
}

// admit holds room for c, which makes ch. A commit that an earlier try has made is no refusal.
func (l *Ledger) admit(ctx context.Context, c *Commit, ch *change) (done func(), err error) {
	if done, err = l.claimSpace(int64(ch.bytes), c.need()); err == nil || c.Once == "" {
		return done, err
	}
	spent, unknown := l.Spent(ctx, c.Once)
	if spent {
		return nil, ErrRepeated
	}
	return nil, cmp.Or(unknown, err)
}
