package ledger

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// runHost renews a new host, which has checked its store, until the test ends.
func (f *fixture) runHost(t *testing.T) *Incarnation {
	host := must(f.Register(f.ctx, Member{Name: "running", Role: Host}))
	wantErr(t, "renewing", f.Renew(f.ctx, host, nil), nil)
	ctx, stop := context.WithCancel(f.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		f.KeepRenewing(ctx, host, func() (*api.Load, func(error)) { return nil, func(error) {} })
	}()
	t.Cleanup(func() { stop(); <-ended })
	return host
}

func (f *fixture) putMarks(t *testing.T, store blob.Store, names ...string) {
	for _, name := range names {
		wantErr(t, name, store.Put(f.ctx, name, nil), nil)
	}
}

// OPS-1: any role that started on the bucket from before a restore declared another, which ended every running sandbox.
func TestTheBucketThatARestoreHasLeftStopsOnlyItsUser(t *testing.T) {
	for name, c := range map[string]struct {
		names         []string
		runs, inherit bool
	}{
		"beside a running host":      {names: []string{StoreMarkName(20)}, runs: true},
		"by its witness alone":       {names: []string{StoreMarkName(20), Witness{count: 7}.Name()}},
		"with a predecessor's proof": {names: []string{StoreMarkName(20), Witness{count: 7}.Name()}, runs: true, inherit: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := setUpOn(t, kvtest.New())
				old, restored := f.copies(t)
				f.putMarks(t, old, c.names...)
				wantErr(t, "the restore", f.Guard.DeclareRestore(f.ctx, ""), nil)
				marks := must(f.Guard.CheckMarks(f.ctx, restored))
				f.TakeOver(marks.StoreMark)
				must(f.Guard.MarkStore(f.ctx, restored, marks))
				if c.runs {
					f.runHost(t)
				}
				stale := f.otherProcess(t)
				if c.inherit {
					stale.Guard.InheritProof()
				}
				wantErr(t, "the old bucket", stale.Guard.ProveStore(f.ctx, old), ErrWrongStore)
				wantErr(t, "accepting it", stale.Guard.AcceptStore(f.ctx, old, func() (bool, error) { return true, nil }), ErrWrongStore)
				if now := must(f.Guard.CheckMarks(f.ctx, restored)); now.Era() != marks.Era() {
					t.Error("another restore has been declared")
				}
			})
		})
	}
}

func TestASecondRestoreIsStillNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		store, _ := f.copies(t)
		f.putMarks(t, store, Witness{count: 7}.Name())
		marks := must(f.Guard.CheckMarks(f.ctx, store))
		f.TakeOver(marks.StoreMark)
		must(f.Guard.MarkStore(f.ctx, store, marks))
		wantErr(t, "a host of the backup", f.Renew(f.ctx, must(f.Register(f.ctx, Member{Name: "gone", Role: Host})), nil), nil)
		f.putMarks(t, store, StoreMarkName(20)) // with no save since the first
		if now := must(f.otherProcess(t).Guard.CheckMarks(f.ctx, store)); marks.Era() == 0 || now.Era() == marks.Era() {
			t.Errorf("the eras are %d and %d", marks.Era(), now.Era())
		}
	})
}

// LED-8: copying a backup into the live bucket ended every running sandbox.
func TestABackupsMarkShowsARestoreOnlyIfNobodyRuns(t *testing.T) {
	for _, runs := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := setUpOn(t, kvtest.New())
			store, _ := f.copies(t)
			if runs {
				f.runHost(t)
			}
			f.putMarks(t, store, must(f.Guard.GetStoreMark(f.ctx)).BackupMarks()...)
			for _, l := range []*Ledger{f.Ledger, f.otherProcess(t)} {
				if m := must(l.Guard.CheckMarks(f.ctx, store)); m.Restored == runs {
					t.Errorf("a host runs: %v; a restore is declared: %v", runs, m.Restored)
				}
			}
		})
	}
}
