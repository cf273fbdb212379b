package ledger

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// At its quota etcd refuses every write, renewals and our deletions too, so all hosts freeze. And each change to a record
// keeps another version of it in etcd's history, for minutes. So new records are refused above a third of the quota,
// and updates, resumes and rollbacks above two thirds. The last third is for pausing everything.

const (
	// These are in thirds of the quota.
	newRecords, rewrites = 1, 2
	// advisedQuota stands in for that of an etcd before 3.6, which does not say.
	advisedQuota  = 8 << 30
	spaceInterval = 500 * time.Millisecond
)

type space struct {
	mu sync.Mutex
	// seen has no quota until it has been measured.
	seen kv.Space
	// writing is what has been admitted and is under way, and written what has ended since the last two measurements began.
	writing int64
	written [2]int64
}

// WatchSpace measures etcd until ctx ends. Without it nothing is refused for want of room there. It is for gateways.
func (l *Ledger) WatchSpace(ctx context.Context) {
	l.measureSpace(ctx)
	go func() {
		for sleep(ctx, spaceInterval) == nil && l.closed.Err() == nil {
			l.measureSpace(ctx)
		}
	}()
}

func (l *Ledger) measureSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	now, err := l.store.Space(ctx)
	if err != nil { // then nothing is written either
		return
	}
	now.Quota = cmp.Or(max(now.Quota, 0), advisedQuota)
	s := &l.space
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen, s.written = now, [2]int64{0, s.written[0]} // etcd's count lags a little
}

// CheckSpace fails with ErrFull while etcd has no room for new records. It never waits.
func (l *Ledger) CheckSpace() error {
	return l.space.spend(0, newRecords)
}

// AdmitRewrite fails with ErrFull unless etcd has room for one more version of each record, and for a pause after that.
func (l *Ledger) AdmitRewrite(records ...*Sandbox) error {
	var bytes int64
	for _, s := range records {
		bytes += s.bytes
	}
	return l.space.spend(bytes, rewrites)
}

func (s *space) spend(bytes, thirds int64) error {
	done, err := s.claim(bytes, thirds)
	if err == nil {
		done()
	}
	return err
}

// claim holds room for new records. Call done once they have been written, or have not.
func (s *space) claim(bytes, thirds int64) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wanted := s.seen.Used + s.writing + s.written[0] + s.written[1] + bytes
	switch {
	case s.seen.Spent:
		return nil, fmt.Errorf("%w: etcd has reached its quota (NOSPACE), and writes nothing until it is compacted, defragmented and its alarm disarmed", ErrFull)
	case s.seen.Quota > 0 && wanted > s.seen.Quota/3*thirds:
		return nil, fmt.Errorf("%w: etcd would hold %d of its %d MiB, and must keep room for pauses; delete sandboxes or snapshots, give them smaller labels and variables, or wait some minutes for its history to be compacted",
			ErrFull, wanted>>20, s.seen.Quota>>20)
	}
	s.writing += bytes
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writing -= bytes
		s.written[0] += bytes
	}, nil
}
