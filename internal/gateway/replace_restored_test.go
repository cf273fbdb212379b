package gateway

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// OPS-6
func TestAStateFromABackupIsRecoveredOnlyOnceItHasBeenResumed(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{}))[0]
	must(0, box.Pause(ctx))
	record := y.record(box)
	record.FromBackup = true
	y.commit(ledger.Commit{Put: []ledger.Record{record}})
	replaces := &api.ForkRequest{Source: &api.ForkRequest_Replaces{Replaces: &api.Replaced{Sandbox: box.ID}}}
	if _, err := y.Yard.Fork(ctx, replaces); api.KindOf(err) != api.SandboxLost {
		t.Fatalf("before its resume a recovery gives %v", err)
	}
	must(0, box.Resume(ctx))
	if _, err := y.Yard.Fork(ctx, replaces); err != nil {
		t.Errorf("after its resume a recovery gives %v", err)
	}
}
