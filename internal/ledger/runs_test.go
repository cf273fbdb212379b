package ledger

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestARunIsEitherRenewedOrRemoved(t *testing.T) {
	f := setUp(t)
	f.fork(40, Sandbox{Labels: map[string]string{api.LabelRun: "r"}})
	renew := func() error { _, err := f.RenewRun(f.ctx, "r", time.Hour, time.Hour, nil, ""); return err }
	wantErr(t, "beginning", renew(), nil)
	run := must(f.Runs(f.ctx))[0]
	for hours, want := range [][2]bool{{false, false}, {true, false}, {true, true}} {
		if clock := kvtest.At(time.Now().Add(time.Duration(hours)*time.Hour + time.Minute)); want != [2]bool{run.Lapsed(clock), run.Over(clock)} {
			t.Errorf("after %d hours it is not %v", hours, want)
		}
	}
	wantErr(t, "renewing", renew(), nil)
	wantErr(t, "removing one that has been renewed", f.RemoveRun(f.ctx, run), ErrConflict)
	if left := must(f.Count(f.ctx)).Sandboxes; left != 40 {
		t.Fatalf("%d sandboxes are left", left)
	}

	// A janitor dies just after it has begun.
	dying, die := context.WithCancel(f.ctx)
	f.etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) {
		defer die()
		return f.etcd.Store.Txn(ctx, txn)
	})
	_ = f.RemoveRun(dying, must(f.Runs(f.ctx))[0])
	wantErr(t, "renewing one that is being removed", renew(), ErrUnavailable)
	wantErr(t, "removing", f.RemoveRun(f.ctx, must(f.Runs(f.ctx))[0]), nil)
	if left := f.count(sandboxPrefix) + f.count(runPrefix); left != 0 {
		t.Fatalf("%d records are left", left)
	}
	wantErr(t, "beginning again", renew(), nil)
}

func TestListingsFindLabelsThatWereSetLater(t *testing.T) {
	f := setUp(t)
	label := map[string]string{"reward": "0"}
	all := slices.Concat(f.fork(300, Sandbox{}), f.fork(5, Sandbox{}), f.fork(5, Sandbox{Labels: label}))
	var want []string
	for i, s := range all {
		if s.Update(&api.UpdateRequest{RemoveLabels: []string{"reward"}}); i%3 > 0 {
			s.Update(&api.UpdateRequest{Labels: label})
			want = append(want, s.ID)
		}
		wantErr(t, "updating", f.put(nil, s), nil)
	}
	slices.Sort(want)
	for _, limit := range []int{7, 1000} {
		var got []string
		for page := ""; ; {
			found, next, err := f.ListSandboxes(f.ctx, label, page, limit)
			wantErr(t, "listing", err, nil)
			if got, page = append(got, ids(found)...), next; next == "" {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("pages of %d have %d sandboxes, not those %d", limit, len(got), len(want))
		}
	}
	must(f.Destroy(f.ctx, ids(all)))
	wantErr(t, "tidying", f.Tidy(f.ctx, kvtest.At(time.Now())), nil)
	if left := f.count(familyLabelPrefix); left != 0 {
		t.Errorf("%d entries are left in the index", left)
	}
}

// SG-2
func TestATrainerShortensOnlyItsOwnLease(t *testing.T) {
	f := setUp(t)
	renew := func(lease, keep time.Duration, last *api.Renewal) *api.Renewal {
		return must(f.RenewRun(f.ctx, "r", lease, keep, last, ""))
	}
	want := func(what string, after time.Duration, lapsed, over bool) {
		t.Helper()
		if run, clock := must(f.Runs(f.ctx))[0], kvtest.At(time.Now().Add(after)); run.Lapsed(clock) != lapsed || run.Over(clock) != over {
			t.Errorf("%s: after %v, lapsed is %v and over is %v", what, after, run.Lapsed(clock), run.Over(clock))
		}
	}
	renew(0, 24*time.Hour, renew(time.Hour, 24*time.Hour, renew(time.Hour, 24*time.Hour, nil)))
	want("its only trainer has failed", time.Second, true, false)
	first := renew(time.Second, 0, nil)
	want("the next has taken it over", time.Minute, true, true)

	renew(time.Hour, time.Hour, nil)
	for what, last := range map[string]*api.Renewal{"before": first, "after": renew(time.Second, 0, first)} {
		renew(0, 0, last)
		want("a trainer that renewed "+what+" its successor has failed", 59*time.Minute, false, false)
		want("the successor is silent too", 119*time.Minute, true, false)
	}
	renew(0, 0, nil)
	want("one that cannot name its lease has failed", time.Second, true, false)
	want("the successor is silent too", 119*time.Minute, true, false)
	want("nobody has come back", 121*time.Minute, true, true)
}
