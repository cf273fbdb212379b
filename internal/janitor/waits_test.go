package janitor

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// RF-1.
func TestTheNextJanitorKnowsThatRenewalsWereRefused(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		etcd := &crowdedEtcd{Store: s.etcd}
		first, stop := context.WithCancel(t.Context())
		go newJanitor(t, etcd, s.bucket).Run(first)
		left := s.mortals("key")
		time.Sleep(time.Minute)
		etcd.crowded.Store(true)
		time.Sleep(2 * testLife)
		stop()
		time.Sleep(5 * time.Second)
		go newJanitor(t, etcd, s.bucket).Run(t.Context())
		time.Sleep(time.Minute)
		etcd.crowded.Store(false)
		if time.Sleep(testLife - time.Minute - 10*time.Second); left() != 1 {
			t.Errorf("%d are left, and not the sandbox alone", left())
		}
		if time.Sleep(time.Minute); left() != 0 {
			t.Error("it has outlived its time")
		}
	})
}

// OW-1.
func TestAnOutageOfTheStoreUsesUpNoSnapshotsLife(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		store := &farSide{bucket: s.bucket}
		go newJanitor(t, s.etcd, store).Run(t.Context())
		left := s.mortals("key")
		time.Sleep(time.Minute)
		store.cut.Store(true)
		s.stranded.Store(true)
		time.Sleep(2 * testLife)
		store.cut.Store(false)
		s.stranded.Store(false)
		if time.Sleep(testLife - time.Minute - 10*time.Second); !s.hasSnapshot("key") {
			t.Error("the snapshot has expired")
		}
		if time.Sleep(time.Minute); left() != 0 {
			t.Error("they have outlived their time")
		}
	})
}

// OW-3.
func TestACapacityGoesWithItsJanitorButOutlastsItsRestart(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		limited, spare := newJanitor(t, s.etcd, s.bucket), newJanitor(t, s.etcd, s.bucket)
		limited.config.Self.Name, limited.config.Capacity, spare.config.Self.Name = "limited", 1<<40, "spare"
		life, stop := context.WithCancel(t.Context())
		go limited.Run(life)
		time.Sleep(5 * time.Second)
		go spare.Run(t.Context())
		time.Sleep(5 * time.Minute)
		stop()
		if time.Sleep(capacityOutlasts - 5*time.Second); must(s.ledger.Accounts.GetStorage(t.Context())).Capacity != 1<<40 {
			t.Error("a restart would lift it")
		}
		if time.Sleep(time.Minute); must(s.ledger.Accounts.GetStorage(t.Context())).Capacity != 0 {
			t.Error("it has outlived its janitor")
		}
	})
}

// OW-4.
func TestAHoldKeepsTheMarksThatACopierHasListed(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		s.startJanitor()
		time.Sleep(time.Minute)
		check(t, s.ledger.HoldCollection(t.Context(), true, ""))
		time.Sleep(time.Second)
		listed := s.bucket.names(ledger.StoreMarkPrefix)
		time.Sleep(5 * collectInterval)
		for _, name := range listed {
			if len(s.bucket.names(name)) == 0 {
				t.Errorf("%s has gone", name)
			}
		}
		if len(listed) == 0 {
			t.Error("there was no mark")
		}
	})
}

// ED-4. No probe has failed yet when their time comes.
func TestALifeThatEndsJustAfterTheStoreHasGoneOutlastsTheOutage(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		store := &farSide{bucket: s.bucket}
		go newJanitor(t, s.etcd, store).Run(t.Context())
		time.Sleep(3 * time.Second)
		left := s.mortals("key")
		time.Sleep(testLife - time.Second)
		store.cut.Store(true)
		time.Sleep(storeNoticed)
		s.stranded.Store(true)
		if time.Sleep(testLife); !s.hasSnapshot("key") {
			t.Error("the snapshot has expired")
		}
		store.cut.Store(false)
		s.stranded.Store(false)
		if time.Sleep(time.Minute); left() != 0 {
			t.Error("they have outlived their time")
		}
	})
}

// ED-1. An age leaves the outage of etcd out, and so does not say how far back to look for that of the store.
func TestAnOutageOfEtcdHidesNoEarlierOneOfTheStore(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		store, etcd := &farSide{bucket: s.bucket}, &silenced{Store: s.etcd}
		go newJanitor(t, etcd, store).Run(t.Context())
		left := s.mortals("key")
		time.Sleep(time.Minute)
		store.cut.Store(true)
		s.stranded.Store(true)
		time.Sleep(2 * testLife)
		store.cut.Store(false)
		s.stranded.Store(false)
		time.Sleep(10 * time.Second)
		etcd.cut.Store(true)
		time.Sleep(4 * testLife)
		etcd.cut.Store(false)
		if time.Sleep(testLife - 2*time.Minute); !s.hasSnapshot("key") {
			t.Error("the snapshot has expired")
		}
		if time.Sleep(2 * time.Minute); left() != 0 {
			t.Error("they have outlived their time")
		}
	})
}

type silenced struct {
	kv.Store
	cut atomic.Bool
}

func (s *silenced) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if s.cut.Load() {
		<-ctx.Done()
		return kv.Result{}, ctx.Err()
	}
	return s.Store.Txn(ctx, txn)
}

func TestACollectionFirstDeletesSnapshotsWhoseTimeIsUp(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		j, left := newJanitor(t, s.etcd, s.bucket), s.mortals("key")
		tick := j.tick()
		for began := time.Now(); time.Since(began) < testLife+time.Minute; time.Sleep(time.Second) {
			check(t, errors.Join(j.members.Refresh(t.Context()), tick(t.Context())))
		}
		check(t, j.renew(t.Context()))
		if must(j.Collect(t.Context(), nil)); left() != 0 {
			t.Errorf("%d are left", left())
		}
	})
}

// hasSnapshot is of those that mortals makes.
func (s *skewed) hasSnapshot(key string) bool {
	_, err := s.ledger.GetSnapshot(s.t.Context(), ledger.DeriveID(key))
	return err == nil
}
