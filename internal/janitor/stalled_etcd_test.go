//go:build known

package janitor

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// stallingEtcd answers nothing while it is stalled, and then all who still wait.
type stallingEtcd struct {
	kv.Store
	stalled atomic.Bool
}

func (s *stallingEtcd) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	for ; s.stalled.Load(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			return kv.Result{}, ctx.Err()
		}
	}
	return s.Store.Txn(ctx, txn)
}

// failoverBeside ends a host as a stall begins, and returns how long after that stall it is fenced. Each transaction takes lag.
func failoverBeside(t *testing.T, lag, stall time.Duration) (took time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		etcd, ctx := &stallingEtcd{Store: kvtest.New()}, t.Context()
		f, slow := &fleet{truth: must(ledger.OpenStore(ctx, etcd.Store))}, tardyEtcd{etcd, lag}
		for _, name := range []string{"a", "b", "c"} {
			way := &link{Store: slow}
			l := must(ledger.OpenStore(ctx, way))
			inc := must(l.Register(ctx, ledger.Member{Name: name, Role: ledger.Host}))
			f.hosts, f.links = append(f.hosts, inc), append(f.links, way)
			go func() {
				for ctx.Err() == nil && !errors.Is(l.Renew(ctx, inc, nil), ledger.ErrDead) {
					time.Sleep(ledger.RenewInterval - lag)
				}
			}()
		}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		go newJanitor(t, slow, newBucket()).Run(ctx)
		time.Sleep(20 * time.Second)
		f.cut(true, 0)
		etcd.stalled.Store(true)
		time.Sleep(stall)
		etcd.stalled.Store(false)
		took = f.until(0, ledger.Fenced)
		if f.state(1) != ledger.Live {
			t.Errorf("a sound host is %v", f.state(1))
		}
	})
	return took
}

// The time is counted as P31 counts it, from the end of the stall, and only as far as the fence.
func TestFailoverIsInTimeBesideAnEtcdThatIsSlowAndStalls(t *testing.T) {
	if knownbug.Shows(t, "FP-1", `fenced 2[\d.]+s after the stall`) {
		return
	}
	const lag, stall, bound = 750 * time.Millisecond, 12 * time.Second, 20 * time.Second
	if slow, stalled := failoverBeside(t, lag, 0), failoverBeside(t, 0, stall); max(slow, stalled) > bound {
		t.Fatalf("the controls took %v with no stall, and %v with no lag", slow, stalled)
	}
	if took := failoverBeside(t, lag, stall); took > bound {
		t.Errorf("fenced %v after the stall", took)
	}
}

// No renewal is late, and no host freezes.
func TestFailoverIsInTimeBesideAnEtcdThatIsOnlySlow(t *testing.T) {
	if knownbug.Shows(t, "FP-1", `fenced 2[\d.]+s after its death`) {
		return
	}
	const bound = 20 * time.Second
	if took := failoverBeside(t, 450*time.Millisecond, 0); took > bound {
		t.Fatalf("the control took %v", took)
	}
	if took := failoverBeside(t, 900*time.Millisecond, 0); took > bound {
		t.Errorf("fenced %v after its death", took)
	}
}
