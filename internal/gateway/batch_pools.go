package gateway

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/quota"
)

// A batch is charged for each sandbox that it has found, until it ends, and for each record that it holds (rule 11). Each kind of
// batch has its own pools, so that a resume that waits for room holds up no pause that would make some, and no pause holds up a hold.
const (
	// idBytes is about what a batch keeps of a sandbox, with its part of a call to a host, and recordBytes what a record adds.
	idBytes, recordBytes = 384, 4 << 10
	// A pool has one part in poolShare of the heap, which counts as at most largestHeap.
	poolShare, largestHeap = 8, 8 << 30
)

type batchPools struct {
	// bytes is the size of each.
	bytes  int64
	byKind sync.Map
}

type batchPool struct {
	ids     quota.Pool
	records *semaphore.Weighted
	// most is the records that a batch asks for at a time.
	most int
}

func poolBytes() int64 { return min(debug.SetMemoryLimit(-1), largestHeap) / poolShare }

// open returns the share of one batch, which must be closed.
func (p *batchPools) open(kind string) *share {
	size := max(p.bytes/recordBytes, hostBatch)
	found, _ := p.byKind.LoadOrStore(kind, &batchPool{
		ids:     quota.Pool{What: "memory for a batch", Size: p.bytes},
		records: semaphore.NewWeighted(size), most: int(max(size/2, hostBatch)),
	})
	pool := found.(*batchPool)
	return &share{pool: pool, ids: pool.ids.Open()}
}

// A share is what one batch holds. Only one goroutine takes from it.
type share struct {
	pool *batchPool
	ids  *quota.Account
	// leases counts those that are not empty.
	leases atomic.Int64
	begun  bool
}

func (s *share) close() { s.ids.Close() }

// charge is for sandboxes that the batch has found, before it looks for more. It calls flush as take does.
func (s *share) charge(ctx context.Context, found int, flush func()) error {
	ended, end := context.WithCancel(ctx)
	end()
	if s.ids.Take(ended, idBytes*int64(found)) == nil { // it looks at its context only in order to wait
		return nil
	}
	flush()
	return s.ids.Take(ctx, idBytes*int64(found))
}

// take returns a lease on up to want records. If it has to wait, it first calls flush, after which the batch must hold no lease that
// only this goroutine can release. A batch that holds none gets a few records from outside the pool, so that no other batch can stop it.
func (s *share) take(ctx context.Context, want int, flush func()) (*lease, error) {
	first := !s.begun
	s.begun, want = true, min(want, s.pool.most)
	if s.pool.records.TryAcquire(int64(want)) {
		return s.lease(want, true), nil
	}
	flush()
	for !first {
		waiting, cancel := context.WithTimeout(ctx, time.Second)
		err := s.pool.records.Acquire(waiting, int64(want))
		cancel()
		if err == nil {
			return s.lease(want, true), nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		first = s.leases.Load() == 0
	}
	return s.lease(min(want, hostBatch), false), nil
}

func (s *share) lease(records int, pooled bool) *lease {
	s.leases.Add(1)
	return &lease{share: s, records: records, pooled: pooled}
}

// A lease is the right to hold some records.
type lease struct {
	share  *share
	pooled bool

	mu      sync.Mutex
	records int
}

// release gives back up to that many records, and returns how many it has.
func (l *lease) release(records int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	records = min(records, l.records)
	l.records -= records
	if l.pooled {
		l.share.pool.records.Release(int64(records))
	}
	if records > 0 && l.records == 0 {
		l.share.leases.Add(-1)
	}
	return records
}

// leases are those of one wave.
type leases []*lease

func (all leases) release(records int) {
	for _, l := range all {
		records -= l.release(records)
	}
}

// letGo releases the records of which a round keeps only the ids. Those sandboxes wait for their hosts, and must not keep others from theirs.
func (b *batch) letGo(held leases, records []*ledger.Sandbox) {
	running := 0
	for _, s := range records {
		if owner, _ := b.members.Get(s.Incarnation); b.kind != destroying && !s.Paused() && s.Failed == nil && owner.State == ledger.Live {
			running++
		}
	}
	held.release(running)
}
