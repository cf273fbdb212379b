package ledger

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// queued is an etcd on a fake clock that applies writes in order, each after lag and at
// a cost for each change in it. Like the real one, it applies those that were given up too.
type queued struct {
	kv.Store
	lag, cost time.Duration
	tried     sync.Map

	mu   sync.Mutex
	free time.Time
}

func (q *queued) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if len(txn.If) == 0 {
		return q.Store.Txn(ctx, txn)
	}
	q.mu.Lock()
	if q.free.Before(time.Now()) {
		q.free = time.Now()
	}
	if txn.Then[0].Kind == kv.KindTxn {
		cost := q.cost * time.Duration(len(txn.Then)-1)
		if _, again := q.tried.LoadOrStore(txn.If[0], true); again { // it is logged, but its guard fails
			cost /= 4
		}
		q.free = q.free.Add(cost)
	}
	wait := time.Until(q.free) + q.lag
	q.mu.Unlock()
	var res kv.Result
	applied := make(chan error, 1)
	time.AfterFunc(wait, func() {
		var err error
		res, err = q.Store.Txn(ctx, txn)
		applied <- err
	})
	select {
	case err := <-applied:
		return res, err
	case <-ctx.Done():
		return kv.Result{}, ctx.Err()
	}
}

// terms has what hosts would see of their renewals.
type terms struct {
	mu              sync.Mutex
	slowest, frozen time.Duration
}

func (ts *terms) keep(ctx context.Context, l *Ledger, inc *Incarnation) {
	deadline := time.Now().Add(inc.Term)
	l.KeepRenewing(ctx, inc, func() (*api.Load, func(error)) {
		sent := time.Now()
		return nil, func(err error) {
			ts.mu.Lock()
			defer ts.mu.Unlock()
			if ctx.Err() == nil {
				ts.slowest, ts.frozen = max(ts.slowest, time.Since(sent)), max(ts.frozen, time.Since(deadline))
			}
			if err == nil && sent.Add(inc.Term).After(deadline) {
				deadline = sent.Add(inc.Term)
			}
		}
	})
}

func TestASlowEtcdFreezesNoHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd := &queued{Store: kvtest.New()}
		l := must(OpenStore(t.Context(), etcd))
		inc := must(l.Register(t.Context(), Member{Role: Host}))
		etcd.lag = 3 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var ts terms
		if ts.keep(ctx, l, inc); ts.frozen > 0 {
			t.Errorf("it was frozen for %v", ts.frozen)
		}
		time.Sleep(time.Minute)
	})
}

// These hosts load this etcd as 1,000 load one that takes 9,000 commits a second.
func TestRenewalsDoNotWaitBehindAPreemption(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const hosts, each, group, cost = 40, 320, 32, 2800 * time.Microsecond
		etcd := &queued{Store: kvtest.New(), lag: time.Millisecond, cost: cost}
		ctx, cancel := context.WithCancel(t.Context())
		var ts terms
		var ledgers []*Ledger
		for range hosts {
			l := must(OpenStore(ctx, etcd))
			l.conn.lanes.members.Store(1000)
			go ts.keep(ctx, l, must(l.Register(ctx, Member{Role: Host})))
			ledgers = append(ledgers, l)
		}
		began := time.Now()
		var all sync.WaitGroup
		for host, l := range ledgers {
			all.Go(func() {
				for first := 0; first < each; first += group {
					changes := make([]*change, group)
					for i := range changes {
						changes[i] = new(change)
						changes[i].put(sandboxPrefix+strconv.Itoa(host*each+first+i), make([]byte, 400))
					}
					for _, err := range l.conn.applyEach(ctx, changes) {
						if err != nil {
							t.Error(err)
						}
					}
				}
			})
		}
		// The first batches all come at once, before anybody can know.
		time.Sleep(10 * time.Second)
		ts.mu.Lock()
		first := ts.slowest
		ts.slowest = 0
		ts.mu.Unlock()
		all.Wait()
		cancel()
		took, least := time.Since(began), hosts*each*cost
		time.Sleep(time.Minute)
		t.Logf("%v, of at least %v; the slowest renewal took %v at first and %v later; frozen for %v", took, least, first, ts.slowest, ts.frozen)
		if ts.frozen > 0 || ts.slowest > RenewInterval || took > 2*least {
			t.Fail()
		}
	})
}
