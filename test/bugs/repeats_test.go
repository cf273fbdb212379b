package bugs

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// Each call is repeated with its key, as a try that was held up on its way would be.
func TestALateRepeatUndoesNothing(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	batch := func(t *testing.T, method func(context.Context, *api.BatchRequest) (*connect.ServerStreamForClient[api.Progress], error), id string) {
		stream := must(method(ctx, &api.BatchRequest{Key: "key", Ids: []string{id}}))(t)
		for stream.Receive() {
		}
		check(t, stream.Err())
	}
	t.Run("pause", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		check(t, box.Pause(ctx))
		batch(t, c.Yard.Pause, box.ID) // it is paused
		check(t, box.Resume(ctx))
		batch(t, c.Yard.Pause, box.ID)
		if got := must(box.Get(ctx))(t); got.State != api.Sandbox_LIVE {
			t.Errorf("after the repeat of its last pause it is %v", got.State)
		}
	})
	t.Run("update while paused", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		first := &api.UpdateRequest{Target: box.Target(), Network: &api.Network{Open: true}}
		must(c.Yard.Update(ctx, first))(t)
		check(t, box.Pause(ctx))
		must(c.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Network: &api.Network{}}))(t)
		if must(c.Yard.Update(ctx, first))(t).Spec.Network.GetOpen() {
			t.Error("its network is open")
		}
	})
	t.Run("snapshot of what was last saved", func(t *testing.T) {
		req := &api.TakeSnapshotRequest{Target: must(c.Create(ctx, "base"))(t).Target(), LastSaved: true}
		check(t, c.Snapshot(must(c.Yard.TakeSnapshot(ctx, req))(t).Id).Delete(ctx))
		if _, err := c.Yard.TakeSnapshot(ctx, req); api.KindOf(err) != api.NotFound {
			t.Errorf("the repeat gave %v", err)
		}
	})
	t.Run("resume", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		batch(t, c.Yard.Resume, box.ID) // it is live
		check(t, box.PauseAndHold(ctx))
		batch(t, c.Yard.Resume, box.ID)
		if got := must(box.Get(ctx))(t); !got.OnHold {
			t.Errorf("the repeat of its last resume has ended the hold: it is %v", got.State)
		}
	})
	t.Run("resume before the last", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		check(t, box.Pause(ctx))
		batch(t, c.Yard.Resume, box.ID)
		for range 3 {
			check(t, box.Pause(ctx))
			check(t, box.Resume(ctx))
		}
		check(t, box.PauseAndHold(ctx))
		batch(t, c.Yard.Resume, box.ID)
		if got := must(box.Get(ctx))(t); !got.OnHold {
			t.Errorf("the repeat has ended the hold: it is %v", got.State)
		}
	})
	t.Run("pause before the last", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		batch(t, c.Yard.Pause, box.ID)
		check(t, box.Resume(ctx))
		check(t, box.Pause(ctx))
		check(t, box.Resume(ctx))
		batch(t, c.Yard.Pause, box.ID)
		if got := must(box.Get(ctx))(t); got.State != api.Sandbox_LIVE {
			t.Errorf("after the repeat it is %v", got.State)
		}
	})
	t.Run("rollback before the last", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		snap := must(box.Snapshot(ctx))(t)
		rollBack := func(key string) uint64 {
			return must(c.Yard.Rollback(ctx, &api.RollbackRequest{Target: &api.Target{Sandbox: box.ID, Key: key}, Snapshot: snap.ID}))(t).Generation
		}
		rollBack("first")
		if second, again := rollBack("second"), rollBack("first"); again != second {
			t.Errorf("the repeat has taken it from generation %d to %d", second, again)
		}
	})
	t.Run("update", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		first := &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(time.Minute), Network: &api.Network{Open: true}}
		must(c.Yard.Update(ctx, first))(t)
		must(c.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(time.Hour), Network: &api.Network{}}))(t)
		must(c.Yard.Update(ctx, first))(t)
		if got := must(box.Get(ctx))(t); got.Spec.Network.GetOpen() || time.Until(got.Expires.AsTime()) < 30*time.Minute {
			t.Errorf("its network is open: %v; it expires in %v", got.Spec.Network.GetOpen(), time.Until(got.Expires.AsTime()).Round(time.Second))
		}
	})
	t.Run("snapshot", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		req := &api.TakeSnapshotRequest{Target: box.Target()}
		first := must(c.Yard.TakeSnapshot(ctx, req))(t)
		sh(t, box, "echo later >/f")
		must(box.Snapshot(ctx))(t)
		check(t, c.Snapshot(first.Id).Delete(ctx))
		if again, err := c.Yard.TakeSnapshot(ctx, req); err == nil && again.Digest != first.Digest {
			t.Errorf("the deleted snapshot %s is back, with another state", again.Id)
		}
	})
}

func TestARepeatedRollbackHidesNoLaterLoss(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	box := must(c.Create(ctx, "base"))(t)
	req := &api.RollbackRequest{Snapshot: must(box.Snapshot(ctx))(t).ID, Target: box.Target()}
	first := must(c.Yard.Rollback(ctx, req))(t).Generation
	c.Kill()
	c.Start()
	check(t, c.Sandbox(box.ID).Resume(ctx, client.Options{Queue: time.Minute}))
	if again := must(c.Yard.Rollback(ctx, req))(t).Generation; again != first {
		t.Errorf("the rollback made generation %d, and its repeat answers %d", first, again)
	}
}
