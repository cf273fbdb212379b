package janitor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// A host dies while etcd is away for everybody. All the others renew within a second or so of its return.
func TestFailoverFollowsSoonAfterAnOutageOfEtcd(t *testing.T) {
	for _, away := range []time.Duration{2 * time.Second, 40 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(away), func(t *testing.T) {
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

// Connections that an outage has broken take some seconds to be found dead, and a rack may be later than the rest.
// Here each host is up to 4 s later still, as it waits for its last try to time out.
func TestHostsThatAreSlowToReturnFromAnOutageAreNotLost(t *testing.T) {
	for lateBy, late := range map[time.Duration][]int{4 * time.Second: {0}, 22 * time.Second: {0, 1}} {
		runFleet(t, 5, func(t *testing.T, f *fleet) {
			f.cut(true, 0, 1, 2, 3, 4, 5)
			time.Sleep(40 * time.Second)
			f.cut(false, []int{0, 1, 2, 3, 4, 5}[len(late):]...)
			time.Sleep(lateBy)
			f.cut(false, late...)
			time.Sleep(time.Minute)
			if f.state(0) != ledger.Live || f.state(1) != ledger.Live {
				t.Errorf("of %d that were %v late, the first is %v", len(late), lateBy, f.state(0))
			}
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
	for _, lag := range []time.Duration{450 * time.Millisecond, 550 * time.Millisecond, 900 * time.Millisecond} { // the first is the control
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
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

// Nothing tells them from a rack that is slow to return, until that has had its time.
func TestFailoverOfSeveralHostsFollowsSoonAfterAnOutageOfEtcd(t *testing.T) {
	if knownbug.Shows(t, "PR-10", `fenced 3[\d.]+s after etcd was back`) {
		return
	}
	runFleet(t, 5, func(t *testing.T, f *fleet) {
		f.cut(true, 0, 1, 2, 3, 4, 5)
		time.Sleep(40 * time.Second)
		f.cut(false, 2, 3, 4, 5)
		if took := f.until(0, ledger.Fenced); took > 20*time.Second {
			t.Errorf("fenced %v after etcd was back", took)
		}
	})
}
