package ledger

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// A dam holds transactions back while it is set.
type dam struct {
	kv.Store
	gate       atomic.Pointer[chan struct{}]
	open, sent atomic.Int64
}

func (d *dam) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if gate := d.gate.Load(); gate != nil {
		d.sent.Add(1)
		d.open.Add(1)
		defer d.open.Add(-1)
		<-*gate
	}
	return d.Store.Txn(ctx, txn)
}

// FLT-1: gateways had 26,000 reads open.
func TestReadsOfOneSandboxEachAreBoundedAndShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &dam{Store: kvtest.New()}
		f := setUpOn(t, etcd)
		boxes := f.fork(1000, Sandbox{Incarnation: f.a.ID})
		must(etcd.Txn(f.ctx, kv.Txn{Then: []kv.Op{kv.Put(sandboxPrefix+"damaged", []byte{0xff})}}))
		gate := make(chan struct{})
		etcd.gate.Store(&gate)
		var all sync.WaitGroup
		for i, s := range boxes {
			all.Go(func() {
				if got, err := f.GetSandbox(f.ctx, s.ID); err != nil || got.ID != s.ID {
					t.Errorf("asked for %s, and got %v, %v", s.ID, got, err)
				}
			})
			if i == len(boxes)/2 {
				synctest.Wait()
				all.Go(func() {
					if _, err := f.GetSandbox(f.ctx, "damaged"); err == nil {
						t.Error("a damaged record was read")
					}
				})
			}
		}
		synctest.Wait()
		open := etcd.open.Load()
		close(gate)
		if all.Wait(); open > 64 || etcd.sent.Load() > 200 {
			t.Errorf("%d callers had %d reads open at once, and sent %d", len(boxes), open, etcd.sent.Load())
		}
	})
}

// PLN-2: it passed the queue, so times to live ran while their renewals waited.
func TestAGatewayWhoseWritesWaitDoesNotCountAsServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		f.conn.lanes.mu.Lock()
		f.conn.lanes.busy += maxLanes
		f.conn.lanes.mu.Unlock()
		ctx, cancel := context.WithTimeout(f.ctx, ShortTerm)
		defer cancel()
		if err := f.NoteServing(ctx); err == nil || must(f.GetProgress(f.ctx)).LastServed != 0 {
			t.Error("it does")
		}
	})
}
