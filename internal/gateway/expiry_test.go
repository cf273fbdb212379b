package gateway

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

type janitorsClock struct {
	kvtest.At
	y *yard
}

func (c janitorsClock) IsFenced(id string) bool {
	return must(c.y.ledger.GetMember(c.y.t.Context(), ledger.IncarnationID(id))).State == ledger.Fenced
}

func allOf(overdue []*ledger.Sandbox) []*ledger.Sandbox { return overdue }

// outlives does what a janitor would after that long, and reports whether box is still there.
func (y *yard) outlives(box *client.Sandbox, d time.Duration) bool {
	must(0, y.ledger.Expire(y.t.Context(), janitorsClock{kvtest.At(time.Now().Add(d)), y}, allOf))
	record := y.record(box)
	return record != nil && !record.Destroyed
}

func TestAChildsLifeBeginsWhenItsForkIsAnswered(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	y.hosts["a"].starting.Store(new(func() error { // an outage of five minutes
		return y.ledger.Expire(ctx, kvtest.At(time.Now().Add(5*time.Minute)), allOf)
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
	must(y.Yard.Update(ctx, &api.UpdateRequest{Target: renewed.Target(), Ttl: durationpb.New(24 * time.Hour)}))
	const day = ledger.LapsedLife
	if !y.outlives(drained, 2*time.Hour) || !y.outlives(drained, day-time.Hour) || y.outlives(drained, day+3*time.Hour) {
		t.Error("one that was only drained is not kept for a day")
	}
	if !y.outlives(renewed, 2*day) || y.outlives(renewed, 3*day) {
		t.Error("one that was given longer does not keep to that")
	}
	if !y.outlives(pausedBefore, 9*day) || !y.outlives(pausedAfter, 9*day) {
		t.Error("one that a client has paused has expired")
	}
}

// A host holds a sandbox's lock for as long as a save takes, and one that has died answers nothing.
func TestARenewalDoesNotWaitForTheHost(t *testing.T) {
	y := newYard(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a", TTL: time.Hour}))[0]
	y.hosts["a"].deaf.Store(true)
	renewal := &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(3 * time.Hour)}
	if _, err := y.Yard.Update(ctx, renewal); err != nil {
		t.Fatal(err)
	}
	if !y.outlives(box, 2*time.Hour) || y.outlives(box, 4*time.Hour) {
		t.Error("it does not keep to its new time")
	}
	expires := y.record(box).Expires
	renewal.Target = box.Target()
	if _, err := y.Yard.Update(ctx, renewal); api.KindOf(err) != api.NotFound || !y.record(box).Expires.Equal(expires) {
		t.Errorf("renewing a tombstone: %v", err)
	}
}

func TestARenewalOfALostSandboxSaysSoAndKeepsIt(t *testing.T) {
	for name, lose := range map[string]func(*yard, *ledger.Sandbox){
		"its host is gone": func(y *yard, s *ledger.Sandbox) {
			must(0, y.ledger.Retire(y.t.Context(), s.Incarnation))
			must(0, y.gateway.members.Refresh(y.t.Context()))
		},
		"it has failed": func(y *yard, s *ledger.Sandbox) {
			s.Failed = &api.Failure{Kind: api.SandboxLost}
			y.commit(ledger.Commit{By: y.hosts["a"].self, Put: []ledger.Record{s}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			y, ctx := newYard(t), t.Context()
			box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a", TTL: time.Hour}))[0]
			s := y.record(box)
			s.Expires = time.Now().Add(time.Minute)
			y.commit(ledger.Commit{Put: []ledger.Record{s}})
			lose(y, s)
			if _, err := y.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(time.Second)}); api.KindOf(err) != api.SandboxLost {
				t.Errorf("got %v", err)
			}
			if !y.outlives(box, 2*time.Hour) || y.outlives(box, 2*ledger.LapsedLife) {
				t.Error("it is not kept for a day")
			}
		})
	}
}

// SG-6.
func TestARenewalIsWrittenWhileItsHostIsSuspected(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	host := must(y.ledger.Register(ctx, ledger.Member{Name: "cut", Role: ledger.Host, Address: y.hosts["a"].self.Address}))
	y.save(&ledger.Snapshot{ID: "s"})
	children, _, err := y.ledger.Fork(ctx, "key", must(y.ledger.GetSnapshot(ctx, "s")), []*ledger.Sandbox{{Incarnation: host.ID, TTL: time.Minute}})
	box := y.Sandbox(must(children, err)[0].ID)
	must(0, y.gateway.members.Refresh(ctx))
	status, _ := y.gateway.members.Get(host.ID)
	must(0, y.ledger.Suspect(ctx, status))
	must(0, y.gateway.members.Refresh(ctx))

	answer := make(chan error, 1)
	go func() {
		_, err := y.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(time.Hour)})
		answer <- err
	}()
	await(func() bool { return y.record(box).TTL == time.Hour || len(answer) > 0 })
	must(0, y.ledger.Renew(ctx, host, nil))
	if err := <-answer; err != nil {
		t.Errorf("it was not written before the host's return: %v", err)
	}
}
