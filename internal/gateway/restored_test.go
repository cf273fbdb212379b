package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/wire"
)

// The gateway is the first role to start on a backup, in which the hosts look live.
func TestNoSavedStateIsHandedOutBeforeARestoreCanBeNoticed(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{}))[0]
	backup := y.etcd.Store.(*kvtest.Memory).Backup()
	must(y.Yard.TakeSnapshot(ctx, &api.TakeSnapshotRequest{Target: box.Target(), LastSaved: true})) // the control

	restored := must(ledger.OpenStore(ctx, backup))
	defer restored.Close()
	prometheus.Unregister(fleet{y.gateway})
	alone := must(New(ctx, Config{Ledger: restored, Dialer: wire.NewDialer(nil)}))
	defer prometheus.Unregister(fleet{alone})
	if _, err := alone.TakeSnapshot(ctx, &api.TakeSnapshotRequest{Target: box.Target(), LastSaved: true}); api.KindOf(err) != api.Unavailable {
		t.Errorf("a snapshot of its last saved state gives %v", err)
	}
}

func TestAStateFromABackupIsNotHandedOutAsTheLastSaved(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{}))[0]
	must(0, box.Pause(ctx))
	record := y.record(box)
	record.FromBackup = true
	y.commit(ledger.Commit{Put: []ledger.Record{record}})
	if _, err := y.Yard.TakeSnapshot(ctx, &api.TakeSnapshotRequest{Target: y.Sandbox(box.ID).Target(), LastSaved: true}); api.KindOf(err) != api.SandboxLost {
		t.Errorf("a caller with no generation gets %v", err)
	}
}
