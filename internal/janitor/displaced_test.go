package janitor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// All hosts stop for a night, and the janitor either stays or stops too, as with `forkyard up`.
func TestWhatStoppingHostsHaveSavedOutlastsTheirAbsence(t *testing.T) {
	for _, janitorStays := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
			y := newYard(t, etcd, store)
			t.Cleanup(func() { time.Sleep(time.Minute) })
			check(t, y.ledger.Retire(ctx, y.self.Load().ID))
			evening, stop := context.WithCancel(ctx)
			defer stop()
			go newJanitor(t, etcd, store).Run(evening)
			children, _, err := y.ledger.Fork(ctx, "key", y.image, []*ledger.Sandbox{{Incarnation: y.host.ID, TTL: time.Minute}})
			check(t, err)
			box := children[0]
			box.Incarnation, box.Displaced = "", true
			check(t, y.ledger.Commit(ctx, ledger.Commit{By: y.host, Put: []ledger.Record{box}}))
			check(t, y.ledger.Retire(ctx, y.host.ID))
			if !janitorStays {
				stop()
			}
			time.Sleep(10 * time.Minute)

			if !janitorStays {
				go newJanitor(t, etcd, store).Run(ctx)
			}
			host := must(y.ledger.Register(ctx, ledger.Member{Name: "morning", Role: ledger.Host}))
			go y.ledger.KeepRenewing(ctx, host, func() (*api.Load, func(error)) { return nil, func(error) {} })
			for i, want := range []bool{true, false} {
				time.Sleep(50 * time.Second)
				if _, err := y.ledger.GetSandbox(ctx, box.ID); (err == nil) != want {
					t.Errorf("the janitor stayed: %v; %d s after the hosts' return: %v", janitorStays, 50*(i+1), err)
				}
			}
		})
	}
}

func TestALostSandboxOutlastsTheAbsenceOfHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
		y := newYard(t, etcd, store)
		t.Cleanup(func() { time.Sleep(time.Minute) })
		check(t, y.ledger.Retire(ctx, y.self.Load().ID))
		go newJanitor(t, etcd, store).Run(ctx)
		children, _, err := y.ledger.Fork(ctx, "key", y.image, []*ledger.Sandbox{{Incarnation: y.host.ID, TTL: time.Minute}})
		check(t, err)
		time.Sleep(10 * time.Minute) // its host never renews

		host := must(y.ledger.Register(ctx, ledger.Member{Name: "morning", Role: ledger.Host}))
		go y.ledger.KeepRenewing(ctx, host, func() (*api.Load, func(error)) { return nil, func(error) {} })
		for i, want := range []bool{true, false} {
			time.Sleep(50 * time.Second)
			if _, err := y.ledger.GetSandbox(ctx, children[0].ID); (err == nil) != want {
				t.Errorf("%d s after a host has come: %v", 50*(i+1), err)
			}
		}
	})
}

func TestAnOutageOfTheStoreUsesUpNoGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
		y, far := newYard(t, etcd, store), &farSide{bucket: store}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		check(t, y.ledger.Retire(ctx, y.self.Load().ID))
		go newJanitor(t, etcd, far).Run(ctx)
		children, _, err := y.ledger.Fork(ctx, "key", y.image, []*ledger.Sandbox{{Incarnation: y.host.ID, TTL: time.Minute}})
		check(t, err)
		time.Sleep(10 * time.Minute) // its host never renews
		host := must(y.ledger.Register(ctx, ledger.Member{Name: "morning", Role: ledger.Host}))
		go y.ledger.KeepRenewing(ctx, host, func() (*api.Load, func(error)) { return nil, func(error) {} })
		time.Sleep(5 * time.Second)
		far.cut.Store(true)
		time.Sleep(10 * time.Minute)
		far.cut.Store(false)
		for i, want := range []bool{true, false} {
			time.Sleep(50 * time.Second)
			if _, err := y.ledger.GetSandbox(ctx, children[0].ID); (err == nil) != want {
				t.Errorf("%d s after the store's return: %v", 50*(i+1), err)
			}
		}
	})
}
