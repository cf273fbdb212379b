package ledger

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func (f *fixture) claim(by *Incarnation, all ...*Sandbox) error {
	var commits []Commit
	for _, s := range all {
		s.Claim(by.ID, "")
		commits = append(commits, Commit{By: by, Witness: true, Put: []Record{s}})
	}
	return errors.Join(f.CommitEach(f.ctx, commits)...)
}

func TestACommitBringsItsWitness(t *testing.T) {
	for _, siblings := range []int{1, 16} {
		f := setUp(t)
		all := f.fork(siblings, Sandbox{})
		before := must(f.Guard.GetStoreMark(f.ctx))
		wantErr(t, "claim", f.claim(f.a, all...), nil)
		w, rev, err := f.WitnessSince(f.ctx, f.a, all[0].Rev)
		if names := []string{w.Name()}; err != nil || !before.Behind(names) || must(f.Guard.GetStoreMark(f.ctx)).Behind(names) {
			t.Errorf("%v does not tell etcd before the claim from etcd after it: %v", names, err)
		}
		if now := must(f.Revision(f.ctx)); rev != all[0].Rev || now != rev {
			t.Errorf("the claim was at %d and its witness at %d, of %d", all[0].Rev, rev, now)
		}
	}
}

func TestACommitWhoseReplyIsLostGetsNoEarlierWitness(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	all := f.fork(2, Sandbox{})
	wantErr(t, "claim", f.claim(f.a, all[0]), nil)
	before := must(f.Guard.GetStoreMark(f.ctx))
	f.etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) {
		must(f.etcd.Store.Txn(ctx, txn))
		return kv.Result{}, errors.New("lost")
	})
	wantErr(t, "claim", f.claim(f.a, all[1]), nil)
	if w, _, err := f.WitnessSince(f.ctx, f.a, all[1].Rev); err != nil || !before.Behind([]string{w.Name()}) {
		t.Errorf("a backup from before the claim has reached %v: %v", w, err)
	}
}

// If they raised the count, etcd would catch up with the store, and the restore would not show.
func TestCommitsAfterARestoreDoNotHideIt(t *testing.T) {
	etcd := kvtest.NewSwappable(kvtest.New())
	f := setUpOn(t, etcd)
	all := f.fork(1, Sandbox{})
	backup := etcd.Load().Backup()
	wantErr(t, "claim", f.claim(f.a, all...), nil)
	w, _, err := f.WitnessSince(f.ctx, f.a, all[0].Rev)
	wantErr(t, "witness", err, nil)

	etcd.Store(backup)
	again := must(f.GetSandbox(f.ctx, all[0].ID))
	wantErr(t, "second claim", f.claim(f.a, again), nil)
	if !must(f.Guard.GetStoreMark(f.ctx)).Behind([]string{w.Name()}) {
		t.Error("etcd has caught up with the store")
	}
	_, _, err = f.WitnessSince(f.ctx, f.a, again.Rev)
	wantErr(t, "its witness", err, ErrDead)
}

func TestTheLatestWitnessIsFoundHoweverItsNameStarts(t *testing.T) {
	for _, era := range []uint64{0, 1799437931000} {
		names, starts := []string{StoreMarkName(7), "mark/0-3"}, map[int]bool{}
		for count := range int64(40) {
			w := Witness{era, 8 + count}
			names, starts[strings.Index(w.Name(), "-")] = append(names, w.Name()), true
			if latest, earlier := Witnesses(names); latest != w || !slices.Equal(earlier, names[1:len(names)-1]) {
				t.Fatalf("of %v, it is %v, and not %v", names, latest, earlier)
			}
		}
		if len(starts) != 16 {
			t.Errorf("names start in %d ways", len(starts))
		}
	}
}
