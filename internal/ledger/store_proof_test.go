package ledger

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// copies returns two stores that both have the cluster's mark.
func (f *fixture) copies(t *testing.T) (a, b blob.Store) {
	first, second := t.TempDir(), t.TempDir()
	a = must(blob.Open(f.ctx, first))
	must(f.Guard.MarkStore(f.ctx, a, must(f.Guard.CheckMarks(f.ctx, a))))
	wantErr(t, "copying", os.CopyFS(second, os.DirFS(first)), nil)
	return a, must(blob.Open(f.ctx, second))
}

func (f *fixture) otherProcess(t *testing.T) *Ledger {
	l := must(OpenStore(f.ctx, f.etcd))
	t.Cleanup(func() { l.Close() })
	return l
}

func (f *fixture) save() error {
	upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
	return f.Commit(f.ctx, Commit{By: f.a, Upload: upload, Put: []Record{&Snapshot{ID: randomName(), Root: rootIn(upload)}}})
}

type slowPuts struct{ blob.Store }

func (s slowPuts) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(20 * time.Second)
	return s.Store.Put(ctx, name, data)
}

// OP-1.
func TestOfTwoCopiesOnlyOneIsProvedHoweverManyStartAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		a, b := f.copies(t)
		errs := make([]error, 20)
		var ledgers []*Ledger
		var all sync.WaitGroup
		for i := range errs {
			l := f.otherProcess(t)
			ledgers = append(ledgers, l)
			all.Go(func() {
				store := slowPuts{[]blob.Store{a, b}[i%2]}
				if errs[i] = l.Guard.ProveStore(f.ctx, store); errors.Is(errs[i], ErrUnmarked) { // as a janitor does
					_, errs[i] = l.Guard.MarkStore(f.ctx, store, must(l.Guard.ReadMarks(f.ctx, store)))
				}
			})
			time.Sleep(300 * time.Millisecond)
		}
		all.Wait()
		for i, err := range errs {
			if won := (i%2 == 0) == (errs[0] == nil); won && err != nil || !won && !errors.Is(err, ErrWrongStore) {
				t.Fatal(errs)
			}
			if again := ledgers[i].Guard.ProveStore(f.ctx, []blob.Store{a, b}[i%2]); (again == nil) != (err == nil) {
				t.Fatalf("process %d had %v, and its proof now gives %v", i, err, again)
			}
		}
	})
}

// OP-1.
func TestNoSaveLandsInAStoreThatTheClusterIsLeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		a, b := f.copies(t)
		janitor := f.otherProcess(t)
		must(janitor.Guard.MarkStore(f.ctx, a, must(janitor.Guard.CheckMarks(f.ctx, a))))
		wantErr(t, "a save after a new janitor's mark", f.save(), ErrStoreUnproved)
		wantErr(t, "the same store", f.Guard.ProveStore(f.ctx, a), nil)
		must(janitor.Guard.MarkStore(f.ctx, a, must(janitor.Guard.CheckMarks(f.ctx, a))))
		wantErr(t, "a save after its next", f.save(), nil)

		wantErr(t, "accepting a copy while a host goes on", f.otherProcess(t).Guard.AcceptStore(f.ctx, b, func() (bool, error) {
			wantErr(t, "a save during the check", f.save(), ErrStoreUnproved)
			return true, errors.Join(f.Guard.ProveStore(f.ctx, a), f.save())
		}), ErrConflict)
		wantErr(t, "accepting it", f.otherProcess(t).Guard.AcceptStore(f.ctx, b, func() (bool, error) { return true, nil }), nil)
		wantErr(t, "a save after that", f.save(), ErrStoreUnproved)
		wantErr(t, "the store that was left", f.Guard.ProveStore(f.ctx, a), ErrWrongStore)
	})
}

// BS-3.
func TestARefusedHostDoesNotMarkAReplicaThatHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		store, replica := f.copies(t)
		mark, host := must(f.Guard.MarkStore(f.ctx, store, must(f.Guard.CheckMarks(f.ctx, store)))), f.otherProcess(t)
		wantErr(t, "a replica that is behind", host.Guard.ProveStore(f.ctx, replica), ErrWrongStore)
		wantErr(t, "catching up", replica.Put(f.ctx, StoreMarkName(mark.Count), nil), nil)
		wantErr(t, "the next try, with no janitor", host.Guard.ProveStore(f.ctx, replica), ErrUnmarked)
		wantErr(t, "a save in the right store", f.save(), nil)
	})
}

// mirrored is a store whose writes reach a replica at once.
type mirrored struct {
	blob.Store
	replica blob.Store
}

func (m mirrored) Put(ctx context.Context, name string, data []byte) error {
	return errors.Join(m.Store.Put(ctx, name, data), m.replica.Put(ctx, name, data))
}

// BS-4.
func TestAQuickReplicaIsNotTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		store, replica := f.copies(t)
		time.AfterFunc(time.Second, func() {
			must(f.Guard.MarkStore(f.ctx, mirrored{store, replica}, must(f.Guard.CheckMarks(f.ctx, store))))
		})
		if f.otherProcess(t).Guard.ProveStore(f.ctx, replica) == nil {
			t.Error("the replica has passed")
		}
	})
}

// BS-3.
func TestOnlyAJanitorsMarkProvesANewHostsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		store, copied := f.copies(t)
		right, wrong := f.otherProcess(t), f.otherProcess(t)
		wantErr(t, "an up-to-date copy", wrong.Guard.ProveStore(f.ctx, copied), ErrUnmarked)
		wantErr(t, "the store", right.Guard.ProveStore(f.ctx, store), ErrUnmarked)
		must(f.Guard.MarkStore(f.ctx, store, must(f.Guard.CheckMarks(f.ctx, store))))
		wantErr(t, "the copy, after a mark", wrong.Guard.ProveStore(f.ctx, copied), ErrWrongStore)
		wantErr(t, "the store, after it", right.Guard.ProveStore(f.ctx, store), nil)
		synctest.Wait()
	})
}
