package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestOnlyADeadGatewaysDelayLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		delays, kept, left := f.WatchDelays(f.ctx), map[string]string{"run": "kept"}, map[string]string{"run": "left"}
		f.DelayForks(f.ctx, kept)
		must(f.etcd.Txn(f.ctx, kv.Txn{Then: []kv.Op{kv.Put(delayPrefix+"dead", mustMarshal(&recordpb.Family{Labels: labelHashes(left)}))}}))
		if time.Sleep(2 * DelayPoll); !delays.Cover(kept) || !delays.Cover(left) || delays.Cover(nil) {
			t.Fatal("the delays were not heard of")
		}
		if time.Sleep(2 * delayLife); !delays.Cover(kept) || delays.Cover(left) || f.count(delayPrefix) != 1 {
			t.Fatal("the wrong ones have lapsed")
		}
	})
}
