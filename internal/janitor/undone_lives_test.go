package janitor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// serve does what a gateway does, for that long.
func serve(ctx context.Context, l *ledger.Ledger, d time.Duration) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(400 * time.Millisecond) {
		_ = l.NoteServing(ctx)
	}
}

// OU-6.
func TestAnOutageOfGatewaysMakesUpForNoOtherWait(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		var storeWent atomic.Pointer[time.Time]
		j := newJanitor(t, s.etcd, s.bucket)
		j.config.Hosts = func(string) apiconnect.HostClient {
			return witness{answer: func(req *api.HostBatch) (*api.HostBatch, error) {
				var waits ledger.Waits
				if went := storeWent.Load(); went != nil {
					waits.Add(*went)
				}
				if ledger.Overdue(req.Lives[req.Ids[0]], &waits) < 0 {
					return &api.HostBatch{}, nil
				}
				return req, nil
			}}
		}
		go j.Run(t.Context())
		left := s.mortals("key")
		serve(t.Context(), s.ledger, time.Minute)
		time.Sleep(2 * testLife)
		storeWent.Store(new(time.Now()))
		if serve(t.Context(), s.ledger, testLife); left() == 0 {
			t.Error("the sandbox has expired while the store was away")
		}
		storeWent.Store(nil)
		if serve(t.Context(), s.ledger, 5*time.Second); left() != 0 {
			t.Error("it does not expire")
		}
	})
}

// OU-9.
func TestAJanitorThatOutlivesARestoreGivesARunItsLeaseAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, first, down := t.Context(), kvtest.New(), time.Now().Add(2*time.Minute)
		etcd := kvtest.NewSwappable(first)
		j := newJanitor(t, away{etcd, down, down.Add(10 * time.Second)}, newBucket())
		go j.Run(ctx)
		t.Cleanup(func() { time.Sleep(time.Minute) })
		var backup *kvtest.Memory
		for time.Until(down) > 6*time.Second {
			must(j.ledger.RenewRun(ctx, "run", 20*time.Second, 20*time.Second, nil, ""))
			if serve(ctx, j.ledger, 5*time.Second); backup == nil {
				backup = first.Backup()
			}
		}
		time.Sleep(time.Until(down) + time.Second)
		etcd.Store(backup)
		time.Sleep(20 * time.Second)
		if serve(ctx, j.ledger, 30*time.Second); len(must(j.ledger.Runs(ctx))) == 0 {
			t.Error("the run was removed before its trainer could renew it")
		}
		if serve(ctx, j.ledger, 30*time.Second); len(must(j.ledger.Runs(ctx))) != 0 {
			t.Error("the run stays though nobody renews it")
		}
	})
}

// OU-18.
func TestALongLifeEndsOnTimeAfterAJanitorsRestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store := kvtest.New(), newBucket()
		ctx, stop := context.WithCancel(t.Context())
		first, second := newJanitor(t, etcd, store), newJanitor(t, etcd, store)
		go first.Run(ctx)
		t.Cleanup(func() { time.Sleep(time.Minute) })
		written := map[int64]time.Time{}
		for range 100 {
			time.Sleep(7 * time.Second)
			check(t, first.ledger.Keys.Spend(ctx, time.Now().String(), nil)) // so that the revision is of just now
			written[must(first.ledger.Revision(ctx))] = time.Now()
		}
		stop()
		go second.Run(t.Context())
		time.Sleep(10 * time.Second)
		for rev, at := range written {
			if age, _ := second.clock.age(rev); age > time.Since(at) || age < time.Since(at)-6*time.Second {
				t.Fatalf("what is %v old counts as %v", time.Since(at), age)
			}
		}
	})
}
