package gateway

import (
	"context"
	"fmt"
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

// CO-1: the first try is held up, and its repeat is refused.
func TestATryWhoseRepeatWasRefusedDoesNotLandLater(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1))[0]
	must(y.Pause(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}}))
	refuse := func(_ context.Context, _ *api.BatchRequest, _ []*ledger.Sandbox, report report) {
		report(failed(box.ID, api.Errorf(api.Refused, "no room")))
	}
	for _, repeat := range []bool{true, false} { // a caller may send a refused first try again
		key := fmt.Sprint(repeat)
		req := &api.BatchRequest{Key: key, Ids: []string{box.ID}, Repeat: repeat}
		must(0, y.gateway.runBatch(ctx, req, nil, refuse, resuming, func(*api.Progress) error { return nil }))
		if outcomesOf(y.Yard.Resume(ctx, &api.BatchRequest{Key: key, Ids: req.Ids})); y.record(box).Paused() != repeat {
			t.Errorf("after a refusal with repeat=%v, another try leaves it paused: %v", repeat, !repeat)
		}

		_, _ = y.gateway.putImage(ctx, "image", key, repeat, func(string) (*api.Image, error) { return nil, api.Errorf(api.Refused, "no room") })
		_, _ = y.Yard.NameImage(ctx, &api.NameImageRequest{Name: "image", Snapshot: "s", Key: key})
		if _, err := y.ledger.GetImage(ctx, "image"); (err != nil) != repeat {
			t.Errorf("after a refusal with repeat=%v and another try, the image gives %v", repeat, err)
		}
	}
}
