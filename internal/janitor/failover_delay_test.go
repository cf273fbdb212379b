package janitor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// A host dies while etcd is away for everybody. All the others renew within a second or so of its return.
func TestFailoverFollowsSoonAfterAnOutageOfEtcd(t *testing.T) {
	for _, away := range []time.Duration{2 * time.Second, 40 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			if away > 2*time.Second && knownbug.Shows(t, "PR-10", `fenced 3[\d.]+s after etcd was back`) {
				return
			}
			runFleet(t, 5, func(t *testing.T, f *fleet) {
				f.cut(true, 0, 1, 2, 3, 4, 5)
				time.Sleep(away)
				f.cut(false, 1, 2, 3, 4, 5)
				took := f.until(0, ledger.Fenced)
				if took > 20*time.Second {
					t.Errorf("fenced %v after etcd was back", took)
				}
			})
		})
	}
}

// tardyEtcd answers every transaction, after a while.
type tardyEtcd struct {
	kv.Store
	lag time.Duration
}

func (l tardyEtcd) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	time.Sleep(l.lag)
	return l.Store.Txn(ctx, txn)
}

// etcd is steadily a little slow for everybody. No renewal is late, and no host freezes.
func TestASlowEtcdDelaysFailoverOnlyALittle(t *testing.T) {
	for _, lag := range []time.Duration{450 * time.Millisecond, 550 * time.Millisecond} { // the first is the control
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			if lag > 450*time.Millisecond && knownbug.Shows(t, "PR-9", `fenced after 5m`) {
				return
			}
			synctest.Test(t, func(t *testing.T) {
				etcd, ctx := kvtest.New(), t.Context()
				f, slow := &fleet{truth: must(ledger.OpenStore(ctx, etcd))}, tardyEtcd{etcd, lag}
				for _, name := range []string{"a", "b", "c", "d", "e"} {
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
				took := f.until(0, ledger.Fenced)
				if took > 30*time.Second || f.state(1) != ledger.Live {
					t.Errorf("fenced after %v, and a sound host is %v", took, f.state(1))
				}
			})
		})
	}
}
