package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

func outcomesOf(stream *connect.ServerStreamForClient[api.Progress], err error) (outcomes []*api.Outcome) {
	for must(stream, err).Receive() {
		outcomes = append(outcomes, stream.Msg().Outcomes...)
	}
	return must(outcomes, stream.Err())
}

// CO-1: a try stands still after its listing, while another answers the call.
func TestALateDestroySparesWhatHadLeftItsLabels(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	req := &api.BatchRequest{Key: "key", Labels: map[string]string{"run": "r"}}
	boxes := must(y.save(&ledger.Snapshot{ID: "s", Labels: req.Labels}).Fork(ctx, 2))
	relabel := func(run string) {
		must(y.Yard.Update(ctx, &api.UpdateRequest{Target: boxes[0].Target(), Labels: map[string]string{"run": run}}))
	}
	meanwhile := sync.OnceFunc(func() {
		relabel("kept")
		outcomesOf(y.Yard.Destroy(ctx, req))
		relabel("r")
	})
	list := func(ctx context.Context, labels map[string]string, page string, limit int) ([]*ledger.Sandbox, string, error) {
		defer meanwhile()
		return y.ledger.ListSandboxes(ctx, labels, page, limit)
	}
	must(0, y.gateway.runBatch(ctx, req, list, y.gateway.destroyRound, destroying, func(*api.Progress) error { return nil }))
	if kept := y.record(boxes[0]); kept == nil || kept.Destroyed || y.record(boxes[1]) != nil {
		t.Errorf("left: %v and %v", kept, y.record(boxes[1]))
	}
}

func TestARepeatByLabelFinishesWhatWasUndecided(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	req := &api.BatchRequest{Key: "key", Labels: map[string]string{"run": "r"}}
	boxes := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 2))
	must(y.Yard.Update(ctx, &api.UpdateRequest{Target: boxes[0].Target(), Labels: req.Labels}))
	must(0, y.ledger.Select(pausing, req.Key, req.Labels).Close(ctx))
	if outcomes := outcomesOf(y.Yard.Pause(ctx, req)); len(outcomes) != 1 || !y.record(boxes[0]).Paused() {
		t.Errorf("the repeat gave %v", outcomes)
	}
}

// CO-1: a failure is an answer too.
func TestAPauseThatHasFailedDoesNotLandLater(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a"}))[0]
	must(0, y.ledger.Retire(ctx, y.hosts["a"].self.ID))
	must(0, y.gateway.members.Refresh(ctx))
	pause := func() {
		if o := outcomesOf(y.Yard.Pause(ctx, &api.BatchRequest{Key: "key", Ids: []string{box.ID}}))[0]; o.Failure.GetKind() != api.SandboxLost {
			t.Fatalf("the pause gave %v", o)
		}
	}
	pause()
	recovered := y.record(box)
	recovered.Claim(y.hosts["b"].self.ID, "")
	y.commit(ledger.Commit{By: y.hosts["b"].self, Put: []ledger.Record{recovered}})
	pause()
}

// CO-1. TestNoCallActsAfterItsAnswer in test/bugs has the other calls.
func TestAnOperatorsCallActsOnce(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	restart := func() {
		must(0, y.ledger.Retire(ctx, y.hosts["a"].self.ID))
		y.addHost("a", nil).listed = func() { t.Error("a late drain has reached the host's next incarnation") }
	}
	y.hosts["a"].listed = func() {}
	for range 2 {
		outcomesOf(y.Yard.Drain(ctx, &api.DrainRequest{Host: "a", Key: "key"}))
		restart()
	}

	for _, want := range []bool{false, true} {
		dead := y.predecessor("gone")
		must(0, y.ledger.MarkDead(ctx, must(y.ledger.GetMember(ctx, dead))))
		must(0, y.ledger.Fence(ctx, must(y.ledger.GetMember(ctx, dead))))
		must(y.Yard.ForgetHost(ctx, &api.GetRequest{Id: "gone", Key: "key"}))
		if must(0, y.gateway.members.Refresh(ctx)); slices.Contains(y.gateway.members.Missing(), "gone") != want {
			t.Errorf("the host's being missing is not %v", want)
		}
	}

	must(y.Yard.DeclareRestore(ctx, &api.DeclareRestoreRequest{Key: "key"}))
	after := y.addHost("after", nil).self.ID
	must(y.Yard.DeclareRestore(ctx, &api.DeclareRestoreRequest{Key: "key"}))
	if state := must(y.ledger.GetMember(ctx, after)).State; state != ledger.Live {
		t.Errorf("a host that started after the restore is %v", state)
	}
}
