package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// full answers a Reserve as a host without room does.
func full(ctx context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
	_ = sleep(ctx, req.Queue.AsDuration())
	return nil, api.Errorf(api.Refused, "no room")
}

// The host has room for one group, until its reservation is given back or lapses.
func TestAForkHoldsNoRoomForLongerThanItIsKept(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	y.gateway.reserveRound = 50 * time.Millisecond
	var grants atomic.Int32
	var held atomic.Bool
	a := y.hosts["a"]
	a.reserving.Store(new(func(ctx context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
		if grants.Load() >= 3 {
			return &api.ReserveResponse{Reservation: "room for all"}, nil
		}
		if held.Swap(true) {
			return full(ctx, req)
		}
		a.starting.Store(new(func() error {
			grants.Add(1)
			held.Store(false)
			return nil
		}))
		return &api.ReserveResponse{Reservation: "room"}, nil
	}))
	if _, err := y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 2*groupSize, client.Options{Host: "a", Queue: 20 * time.Second}); err != nil {
		t.Errorf("it gave its room back %d times, and ended with %v", grants.Load(), err)
	}
}

func TestARepeatedForkDoesNotQueue(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	from := &api.ForkRequest_Snapshot{Snapshot: y.save(&ledger.Snapshot{ID: "s"}).ID}
	req := &api.ForkRequest{Key: "key", Source: from, Count: 2, Queue: durationpb.New(time.Second)}
	must(y.Yard.Fork(ctx, req))
	for _, host := range y.hosts {
		host.reserving.Store(new(func(ctx context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
			if req.Queue.AsDuration() > 0 {
				t.Error("it has queued")
			}
			return full(ctx, req)
		}))
	}
	if res, err := y.Yard.Fork(ctx, req); len(res.GetSandboxes()) != 2 {
		t.Errorf("got %v, %v", res, err)
	}
}

func TestAStaleHintToAHostThatCannotAnswerIsADetour(t *testing.T) {
	y := newYard(t)
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(t.Context(), 1, client.Options{Host: "b"}))[0]
	for _, paused := range []bool{false, true} {
		if paused {
			must(0, box.Pause(t.Context()))
		}
		y.gateway.routes.Invalidate(box.ID)
		calls := 0
		err := y.gateway.forward(t.Context(), &api.Target{Sandbox: box.ID, Host: "a"}, nil, func(_ context.Context, p *peer) error {
			if calls++; p.id != y.record(box).Incarnation {
				return api.Errorf(api.Unavailable, "it is cut off")
			}
			return nil
		})
		if err != nil || calls != 2 {
			t.Errorf("paused: %v; after %d calls: %v", paused, calls, err)
		}
	}
}

func TestABatchByLabelPassesOverWhatIsDestroyedMeanwhile(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	run := map[string]string{"run": "r"}
	boxes := must(y.save(&ledger.Snapshot{ID: "s", Labels: run}).Fork(ctx, 2))
	stale := []*ledger.Sandbox{y.record(boxes[0]), y.record(boxes[1])}
	must(y.Pause(ctx, client.Batch{Sandboxes: boxes[:1]}))
	stale[0] = y.record(boxes[0])
	must(0, boxes[0].Destroy(ctx))
	list := func(context.Context, map[string]string, string, int) ([]*ledger.Sandbox, string, error) {
		return stale, "", nil
	}
	var outcomes []*api.Outcome
	err := y.gateway.runBatch(ctx, &api.BatchRequest{Labels: run, Hold: true}, list, y.gateway.pauseRound, pausing, func(p *api.Progress) error {
		outcomes = append(outcomes, p.Outcomes...)
		return nil
	})
	if err != nil || len(outcomes) != 1 || outcomes[0].Failure != nil {
		t.Errorf("got %v, %v", outcomes, err)
	}
}
