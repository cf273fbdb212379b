package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// gauged is an etcd that is as full as a test says.
type gauged struct {
	kv.Store
	percent atomic.Int64
}

func (g *gauged) Space(context.Context) (kv.Space, error) {
	return kv.Space{Quota: 100 << 20, Used: g.percent.Load() << 20}, nil
}

// RK-4.
func TestAHoldOfAPausedSandboxWaitsForRoomInEtcd(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a"}))[0]
	drained := y.record(box)
	drained.Pause("", true, false)
	y.commit(ledger.Commit{By: y.hosts["a"].self, Put: []ledger.Record{drained}})

	etcd := &gauged{Store: y.etcd}
	records := must(ledger.OpenStore(ctx, etcd))
	defer records.Close()
	holdAt := func(percent int64, key string) api.Failure_Kind {
		etcd.percent.Store(percent)
		records.Space.WatchSpace(ctx)
		_, outcomes := newRepauses(records).commit(ctx, &api.BatchRequest{Key: key, Hold: true}, []*ledger.Sandbox{y.record(box)})
		return outcomes[0].Failure.GetKind()
	}
	if got := holdAt(90, "key"); got != api.Unavailable || y.record(box).OnHold {
		t.Errorf("with no room, the hold gives %v", got)
	}
	if got := holdAt(80, "key"); got != 0 || !y.record(box).OnHold {
		t.Errorf("with room, the hold gives %v", got)
	}
	if got := holdAt(90, "another rank's"); got != 0 {
		t.Errorf("a hold that has nothing to do gives %v", got)
	}
}
