package ledger

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func allOf(overdue []*Sandbox) []*Sandbox { return overdue }

func TestASandboxThatIsNotRunningIsKeptForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		s := f.fork(3, Sandbox{Incarnation: f.a.ID, TTL: time.Minute})
		drained, failed, revived := s[0], s[1], s[2]
		drained.Incarnation, drained.Displaced, revived.Incarnation, revived.Displaced = "", true, "", true
		failed.Failed = &api.Failure{Kind: api.SandboxLost}
		wantErr(t, "commit", f.Commit(f.ctx, Commit{By: f.a, Put: []Record{drained, failed, revived}}), nil)
		after := func(d time.Duration, want ...bool) {
			t.Helper()
			time.Sleep(d)
			wantErr(t, "expiry", errors.Join(f.Expire(f.ctx, kvtest.At(time.Now()), nil), f.ExpireSnapshots(f.ctx, kvtest.At(time.Now()))), nil)
			for i, now := range must(f.GetSandboxes(f.ctx, ids(s))) {
				if kept := now != nil && !now.Destroyed; kept != want[i] {
					t.Errorf("sandbox %d is kept: %v", i, kept)
				}
			}
		}
		after(2*time.Minute, true, true, true)
		after(LapsedLife-time.Minute, true, true, true)
		revived = must(f.GetSandbox(f.ctx, revived.ID))
		revived.Update(&api.UpdateRequest{Ttl: durationpb.New(time.Second)})
		wantErr(t, "renewal", f.put(nil, revived), nil)
		after(2*time.Minute, false, false, true)
		after(LapsedLife+time.Second, false, false, false)
	})
}

func TestRenewalsGiveWayToAHostThatInsists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		s := f.fork(1, Sandbox{Incarnation: f.a.ID})[0]
		waits := func(want time.Duration, wantError error) {
			t.Helper()
			began := time.Now()
			err := f.GiveWay(f.ctx, must(f.GetSandbox(f.ctx, s.ID)))
			if waited := time.Since(began).Round(time.Second); waited != want || !errors.Is(err, wantError) {
				t.Errorf("it waited for %v, and gave %v", waited, err)
			}
		}
		waits(0, nil)
		wantErr(t, "insisting", f.Insist(f.ctx, f.a, s.ID), nil)
		waits(longestGivingWay, nil)
		committed := make(chan error)
		time.AfterFunc(time.Second, func() { committed <- f.put(f.a, s) })
		waits(time.Second, ErrConflict)
		wantErr(t, "the host's commit", <-committed, nil)
		waits(0, nil)
		wantErr(t, "a stranger", f.Insist(f.ctx, f.b, s.ID), nil)
		if f.count(ownerPrefix) != 1 {
			t.Error("a stranger has become an owner")
		}
	})
}
