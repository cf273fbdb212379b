package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// predecessor registers an incarnation that has crashed, at the address that its successor will have.
func (y *yard) predecessor(name string) ledger.IncarnationID {
	return must(y.ledger.Register(y.t.Context(), ledger.Member{Name: name, Role: ledger.Host, Address: "127.0.0.1:1"})).ID
}

func TestADrainReachesTheNewestIncarnation(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	old := y.predecessor("restarted")
	host := y.addHost("restarted", nil)
	host.listed = func() {}
	must(0, y.gateway.members.Refresh(ctx))
	status, _ := y.gateway.members.Get(old)
	must(0, y.ledger.MarkDead(ctx, status))
	must(0, y.gateway.members.Refresh(ctx))
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "restarted"}))[0]

	stream := must(y.Yard.Drain(ctx, &api.DrainRequest{Host: "restarted"}))
	for stream.Receive() {
	}
	if err := stream.Err(); err != nil || !y.record(box).Paused() {
		t.Errorf("the drain gave %v; paused is %v", err, y.record(box).Paused())
	}
}

func TestADrainThatAnotherIncarnationAnswersIsUndecided(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	a := y.hosts["a"]
	a.listed = func() {}
	must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a"}))
	must(y.ledger.Register(ctx, a.self.Member))
	stream := must(y.Yard.Drain(ctx, &api.DrainRequest{Host: "a"}))
	for stream.Receive() {
	}
	if err := stream.Err(); api.KindOf(err) != api.Unavailable {
		t.Errorf("got %v", err)
	}
}

func TestHostsThatCannotStartSandboxesAreNotAsked(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	for name, load := range map[string]*api.Load{"cut": {Stranded: true}, "broken": {DiskFails: true}} {
		y.addHost(name, load)
	}
	must(0, y.gateway.members.Refresh(ctx))
	for i := range 32 {
		if on := must(y.save(&ledger.Snapshot{ID: fmt.Sprint(i)}).Fork(ctx, 1))[0].Host(); on != "a" && on != "b" {
			t.Fatalf("a child is on host %s", on)
		}
	}
	// Where no host that would do has the store, a warm start may yet succeed.
	y.hosts["cut"].reserving.Store(new(func(_ context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
		if req.Elsewhere {
			return nil, api.Errorf(api.Refused, "it was told that another would do")
		}
		return &api.ReserveResponse{Reservation: "room"}, nil
	}))
	must(y.Snapshot("0").Fork(ctx, 1, client.Options{Host: "cut"}))
}
