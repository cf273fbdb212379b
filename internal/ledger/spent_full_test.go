package ledger

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// CO-1.
func TestANearlyFullEtcdRemembersKeysAndStaysWithinItsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &gauged{Store: kvtest.New()}
		f := setUpOn(t, etcd)
		etcd.percent.Store(90)
		_ = f.Space.CheckSpace()
		time.Sleep(time.Minute)
		wantErr(t, "a call", f.Keys.Spend(f.ctx, "once", nil), nil)
		wantErr(t, "its late try", f.Keys.Spend(f.ctx, "once", nil), ErrRepeated)
		for n, began := 0, time.Now(); time.Since(began) < KeyMemory; n++ {
			if wantErr(t, "another call", f.Keys.Spend(f.ctx, strconv.Itoa(n), nil), nil); n*keyBytes > 2<<20 {
				t.Fatalf("%d keys are remembered", n)
			}
		}
		began := time.Now()
		if wantErr(t, "a drain", f.Keys.Spend(WithWork(f.ctx), "drain", nil), nil); time.Since(began) > 0 { // ED-3
			t.Errorf("it has waited for %v behind them", time.Since(began))
		}
		etcd.percent.Store(0)
		time.Sleep(time.Minute)
	})
}
