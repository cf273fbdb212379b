package ledger

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

var job = map[string]string{api.LabelRun: "job"}

func (f *fixture) hold(t *testing.T, key string, labels map[string]string) {
	wantErr(t, "hold", f.Select(Pausing, key, labels).Holding(key).Close(f.ctx), nil)
}

func (f *fixture) resume(t *testing.T, key string, labels map[string]string) {
	wantErr(t, "resume", f.Select(Resuming, key, labels).Resuming().Close(f.ctx), nil)
}

func (f *fixture) wantHeld(t *testing.T, when string, all []*Sandbox, want ...*Sandbox) {
	t.Helper()
	all = must(f.GetSandboxes(f.ctx, ids(all)))
	orders := must(Holds{f.Ledger}.Read(f.ctx, all))
	if got := ids(slices.DeleteFunc(all, func(s *Sandbox) bool { return !orders.Held(s) })); !slices.Equal(got, ids(want)) {
		t.Fatalf("%s, %v are held, and not %v", when, got, ids(want))
	}
}

func TestTheLatestCallThatNamesASandboxSaysWhetherItIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		task := map[string]string{api.LabelRun: "job", "task": "1"}
		plain, ofTask := f.fork(200, Sandbox{Incarnation: f.a.ID, Labels: job}), f.fork(2, Sandbox{Incarnation: f.a.ID, Labels: task})
		holds, sweeper := Holds{f.Ledger}, &HoldSweeper{Holds: Holds{f.Ledger}, Remind: func(context.Context, string, map[string]string, []*Sandbox) {}}
		f.hold(t, "first", job)
		if n := f.count(orderPrefix); n != 1 {
			t.Errorf("a hold by label takes %d keys", n)
		}
		later := f.fork(1, Sandbox{Incarnation: f.a.ID, Labels: job})
		all := slices.Concat(plain, ofTask, later)
		want := func(when string, held ...*Sandbox) {
			t.Helper()
			f.wantHeld(t, when, all, held...)
			wantErr(t, "sweep", sweeper.Sweep(f.ctx), nil)
			f.wantHeld(t, when+" and a sweep", all, held...)
		}
		f.hold(t, "first", job)
		want("after a hold and its late try", slices.Concat(plain, ofTask)...)
		f.resume(t, "task", map[string]string{"task": "1"})
		want("after a resume of another label", plain...)
		wantErr(t, "resume", holds.End(f.ctx, "ids", plain[1:]), nil)
		want("after a resume by id", plain[0])
		wantErr(t, "hold", holds.Begin(f.ctx, "second", later), nil)
		for range lingerSweeps {
			want("after a hold by id", plain[0], later[0])
		}
		if n := f.count(orderPrefix); n != 2 {
			t.Errorf("two held sandboxes keep %d orders", n)
		}
		f.resume(t, "job", job)
		want("after the resume")
		f.hold(t, "third", job)
		f.resume(t, "job", job)
		want("after another hold, and a late try of the resume", all...)
		must(f.Destroy(f.ctx, ids(all)))
		want("after they are destroyed")
		if n := f.count(orderPrefix); n != 0 {
			t.Errorf("%d orders are left", n)
		}
	})
}

func TestALostSandboxOutlivesItsExtraDayWhileItIsHeldOrItsRunIsLapsed(t *testing.T) {
	for _, how := range []string{"held", "lapsed"} {
		synctest.Test(t, func(t *testing.T) {
			f := setUpOn(t, kvtest.New())
			s := f.fork(1, Sandbox{Incarnation: f.a.ID, Labels: job, TTL: time.Minute})[0]
			s.Failed = &api.Failure{Kind: api.SandboxLost}
			wantErr(t, "loss", f.put(f.a, s), nil)
			if how == "held" {
				f.hold(t, "key", job)
			} else {
				must(f.RenewRun(f.ctx, "job", time.Second, 7*LapsedLife, nil, ""))
			}
			lasts := func(days int) bool {
				for range days {
					time.Sleep(LapsedLife + time.Second)
					wantErr(t, "expiry", f.Expire(f.ctx, kvtest.At(time.Now()), allOf), nil)
				}
				return !must(f.GetSandbox(f.ctx, s.ID)).Destroyed
			}
			if !lasts(3) {
				t.Errorf("it has expired although it is %s", how)
			}
			f.resume(t, "key", job)
			wantErr(t, "forgetting", f.ForgetRun(f.ctx, "job", ""), nil)
			if lasts(1) {
				t.Errorf("it stays although it is no longer %s", how)
			}
		})
	}
}

func TestAHoldOvertakesAnExpiryOrARecoveryThatHasLookedAlready(t *testing.T) {
	for _, byLabel := range []bool{true, false} {
		for _, expires := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				f := setUpOn(t, kvtest.New())
				s := f.fork(2, Sandbox{Incarnation: f.a.ID, Labels: job, TTL: time.Minute})
				f.etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) {
					if byLabel {
						f.hold(t, "key", job)
					} else {
						wantErr(t, "hold", Holds{f.Ledger}.Begin(f.ctx, "key", s), nil)
					}
					return f.etcd.Store.Txn(ctx, txn)
				})
				if expires {
					wantErr(t, "expiry", f.Expire(f.ctx, kvtest.At(time.Now().Add(time.Hour)), allOf), nil)
				} else {
					_, _, err := f.Fork(f.ctx, "heir", s[0], like(1, Sandbox{Incarnation: f.b.ID}))
					wantErr(t, "recovery", err, ErrConflict)
				}
				f.wantHeld(t, "afterwards", s, s...)
			})
		}
	}
}
