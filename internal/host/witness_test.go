package host

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

func TestARunningHostNoticesThatTheClusterHasLeftItsStore(t *testing.T) {
	ctx := t.Context()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	records, err := ledger.OpenStore(ctx, kvtest.New())
	check(err)
	defer records.Close()
	store, err := blob.Open(ctx, t.TempDir())
	check(err)
	h := &Host{life: ctx, ledger: records, config: Config{Store: store}}
	other, err := blob.Open(ctx, t.TempDir())
	check(err)
	for i, used := range []blob.Store{store, store, other, store} {
		check(records.Guard.AcceptStore(ctx, used, func() (bool, error) { return true, nil }))
		marks, err := records.Guard.CheckMarks(ctx, used)
		check(err)
		_, err = records.Guard.MarkStore(ctx, used, marks)
		check(err)
		h.recheckStore()
		if err := h.checkStore(ctx, ctx); (err == nil) != (used == store) {
			t.Errorf("mark %d is in its store: %v, and a save gets %v", i, used == store, err)
		}
	}
}

// A stuckStore never answers its next few puts.
type stuckStore struct {
	blob.Store
	stuck atomic.Int64
}

func (s *stuckStore) Put(ctx context.Context, name string, data []byte) error {
	if s.stuck.Add(-1) >= 0 {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Store.Put(ctx, name, data)
}

// witnessing runs do on a fake clock, with a revision to witness. The store must then show a restore to before that.
func witnessing(t *testing.T, do func(t *testing.T, h *Host, store *stuckStore, rev int64)) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		records, err := ledger.OpenStore(ctx, kvtest.New())
		check(err)
		defer records.Close()
		dir, err := blob.Open(ctx, t.TempDir())
		check(err)
		store := &stuckStore{Store: dir}
		h := &Host{life: ctx, ledger: records, config: Config{Store: store}}
		h.self, err = records.Register(ctx, ledger.Member{Name: "a", Role: ledger.Host})
		check(err)
		for range 2 {
			backup, err := records.Guard.GetStoreMark(ctx)
			check(err)
			_, rev, err := records.RaiseWitness(ctx, h.self) // as a claim does
			check(err)
			do(t, h, store, rev)
			for range 2 {
				h.witnesses.kept.sweep(ctx, records.Guard.PublishedWitness(), store)
			}
			names, err := blob.Names(ctx, dir, ledger.StoreMarkPrefix)
			check(err)
			if len(names) != 1 || !backup.Behind(names) || names[0] != *h.witnesses.own.latest.Load() {
				t.Fatalf("the store has the witnesses %v", names)
			}
			now, err := records.Guard.GetStoreMark(ctx)
			if check(err); now.Behind(names) {
				t.Fatalf("%v shows a restore, and there was none", names)
			}
		}
	})
}

// A caller may find its revision uncovered just before one round ends, and so begin the next.
func TestANeedlessRoundKeepsTheWitness(t *testing.T) {
	witnessing(t, func(t *testing.T, h *Host, _ *stuckStore, rev int64) {
		for range 2 {
			if err := h.storeWitness(rev); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// SLOW-1.
func TestALateWitnessIsPutUnderAnotherName(t *testing.T) {
	witnessing(t, func(t *testing.T, h *Host, store *stuckStore, rev int64) {
		store.stuck.Store(3)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := h.witness(ctx, rev); err != nil {
			t.Fatal(err)
		}
	})
}

// OU-16. A resume's witness is stored between a save's commit and the moment at which its host notes that.
func TestASaveThatAResumesWitnessCoversIsStillPublished(t *testing.T) {
	witnessing(t, func(t *testing.T, h *Host, _ *stuckStore, rev int64) {
		before, ctx := h.ledger.Guard.PublishedWitness(), t.Context()
		resumed := h.witness(ctx, rev)
		h.witnesses.noteSave([]ledger.Record{&ledger.Image{Rev: rev}})
		if err := errors.Join(resumed, h.witness(ctx, rev), h.ledger.Renew(ctx, h.self, nil)); err != nil || !before.Before(h.ledger.Guard.PublishedWitness()) {
			t.Fatalf("%v is still the published one: %v", before, err)
		}
	})
}
