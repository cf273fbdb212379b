package gateway

import (
	"context"
	"errors"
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

// OW-8. The drill's janitor is older than its gateway, and renews in the restored etcd, where the real host never does.
func TestADrillsOwnJanitorVouchesForNoHost(t *testing.T) {
	ctx := t.Context()
	records := must(ledger.OpenStore(ctx, kvtest.New()))
	defer records.Close()
	host := must(records.Register(ctx, ledger.Member{Name: "real", Role: ledger.Host}))
	janitor := must(records.Register(ctx, ledger.Member{Name: "drill", Role: ledger.Janitor}))
	members := records.NewMembers()
	must(0, members.Refresh(ctx))
	over, cancel := context.WithCancel(ctx)
	cancel()
	in := inheritHosts(over, members)
	for _, renewing := range []*ledger.Incarnation{janitor, host} {
		if in.mayCall(renewing.ID) {
			t.Errorf("%s may be called before it has renewed", renewing.ID)
		}
		must(0, errors.Join(records.Renew(ctx, renewing, nil), members.Refresh(ctx)))
		if !in.mayCall(renewing.ID) {
			t.Errorf("%s may not be called after it has renewed", renewing.ID)
		}
	}
}
