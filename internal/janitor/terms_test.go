package janitor

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// enrol registers a host in a cluster whose store has its mark.
func enrol(t *testing.T, etcd kv.Store, store *bucket) (*ledger.Incarnation, *ledger.Enrolment, error) {
	ctx := t.Context()
	l := must(ledger.OpenStore(ctx, etcd))
	t.Cleanup(func() { l.Close() })
	inc := must(l.Register(ctx, ledger.Member{Role: ledger.Host}))
	e := l.NewEnrolment(store, inc, must(l.Guard.GetStoreMark(ctx)).Era())
	return inc, e, e.Keep(ctx, func(ctx context.Context) error { return l.Renew(ctx, inc, nil) })
}

func withMarkedStore(t *testing.T, test func(t *testing.T, etcd *kvtest.Memory, store *bucket)) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		etcd, store := kvtest.New(), newBucket()
		must(newJanitor(t, etcd, store).safeRevision(t.Context()))
		test(t, etcd, store)
	})
}

func TestARestoreOutlastsAHostThatItHasForgotten(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		ctx, backup := t.Context(), etcd.Backup()
		_, forgotten, err := enrol(t, etcd, store)
		check(t, errors.Join(err, forgotten.Extend(ctx)))

		check(t, newJanitor(t, backup, store).ledger.Guard.DeclareRestore(ctx, ""))
		for _, want := range []time.Duration{ledger.FenceDelay(ledger.ShortTerm), 0} { // only the first has to wait
			_, fresh, err := enrol(t, backup, store)
			began := time.Now()
			check(t, errors.Join(err, fresh.OutlastOtherEras(ctx), fresh.Extend(ctx)))
			if err := forgotten.Extend(ctx); !errors.Is(err, ledger.ErrRevoked) || time.Since(began) != want {
				t.Errorf("after %v, the forgotten host's extension gives %v", time.Since(began), err)
			}
		}
	})
}

func TestOnlyAJanitorWithTheClustersStoreFencesAHost(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		ctx := t.Context()
		host, e, err := enrol(t, etcd, store)
		check(t, err)
		wrong := newJanitor(t, etcd, newBucket())
		go wrong.Run(ctx)
		if time.Sleep(time.Minute); must(wrong.ledger.GetMember(ctx, host.ID)).State != ledger.Dead || e.Extend(ctx) != nil {
			t.Fatal("it should be given up, and still be running")
		}
		go newJanitor(t, etcd, store).Run(ctx)
		if time.Sleep(10 * time.Second); must(wrong.ledger.GetMember(ctx, host.ID)).State != ledger.Fenced || e.Extend(ctx) == nil {
			t.Error("it should be revoked and fenced")
		}
	})
}

func TestAHostThatHasGoneLeavesNothingInTheStore(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		ctx := t.Context()
		gone, _, goneErr := enrol(t, etcd, store)
		_, stays, err := enrol(t, etcd, store)
		sweeper := &ledger.TermSweeper{Ledger: newJanitor(t, etcd, store).ledger, Store: store}
		check(t, errors.Join(goneErr, err, sweeper.Ledger.Retire(ctx, gone.ID), sweeper.Sweep(ctx)))
		time.Sleep(3 * ledger.LongestExtension)
		check(t, sweeper.Sweep(ctx))
		if left := store.names("term/"); len(left) != 1 || stays.Extend(ctx) != nil {
			t.Errorf("the store has %v", left)
		}
	})
}

// BS-1.
func TestAnEarlierCopyFencesOnlyHostsFromBeforeARestore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		ctx, etcd, store, earlier := t.Context(), kvtest.New(), newBucket(), newBucket()
		y := newYard(t, etcd, store)
		must(y.safeRevision(ctx))
		must(y.safeRevision(ctx))
		check(t, earlier.Put(ctx, ledger.StoreMarkName(1), nil))
		check(t, y.ledger.Guard.NoticeRestore(ctx, []string{ledger.StoreMarkName(9)}))
		since := must(y.ledger.Register(ctx, ledger.Member{Name: "since", Role: ledger.Host}))
		go newJanitor(t, etcd, earlier).Run(ctx)
		time.Sleep(time.Minute)
		if before, after := must(y.ledger.GetMember(ctx, y.host.ID)).State, must(y.ledger.GetMember(ctx, since.ID)).State; before != ledger.Fenced || after == ledger.Fenced {
			t.Errorf("the host from before the restore is %v, and the one from after it %v", before, after)
		}
	})
}
