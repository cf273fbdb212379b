package gateway

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// outlives does what a janitor would after that long, and reports whether box is still there.
func (y *yard) outlives(box *client.Sandbox, d time.Duration) bool {
	must(0, y.ledger.Expire(y.t.Context(), kvtest.At(time.Now().Add(d)), func(*ledger.Sandbox) {}))
	record := y.record(box)
	return record != nil && !record.Destroyed
}

func TestAChildsLifeBeginsWhenItsForkIsAnswered(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	y.hosts["a"].starting.Store(new(func() error { // an outage of five minutes
		return y.ledger.Expire(ctx, kvtest.At(time.Now().Add(5*time.Minute)), nil)
	}))
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a", TTL: time.Minute}))[0]
	if !y.outlives(box, 0) {
		t.Error("it expired while it was being started")
	}
	if y.outlives(box, 2*time.Minute) {
		t.Error("it outlives its time")
	}
}

func TestOnlyAPauseThatAClientAsksForStopsATimeToLive(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	boxes := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 4, client.Options{Host: "a", TTL: time.Hour}))
	drained, pausedBefore, pausedAfter, renewed := boxes[0], boxes[1], boxes[2], boxes[3]
	must(0, pausedBefore.Pause(ctx))
	y.hosts["a"].listed = func() {}
	must(y.Drain(ctx, client.Batch{Host: "a"}))
	must(0, pausedAfter.Pause(ctx))
	must(y.Yard.Update(ctx, &api.UpdateRequest{Target: renewed.Target(), Ttl: durationpb.New(3 * time.Hour)}))
	if !y.outlives(drained, time.Minute) || y.outlives(drained, 2*time.Hour) {
		t.Error("one that was only drained does not expire on time")
	}
	if !y.outlives(pausedBefore, 2*time.Hour) || !y.outlives(pausedAfter, 2*time.Hour) {
		t.Error("one that a client has paused has expired")
	}
	if !y.outlives(renewed, 2*time.Hour) || y.outlives(renewed, 4*time.Hour) {
		t.Error("one that was given longer does not keep to that")
	}
}
