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
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// All hosts stop for a night, or die. The janitor either stays or stops too, as with `forkyard up`.
func TestWhatIsNotRunningOutlivesItsTimeByADay(t *testing.T) {
	for _, janitorStays := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
			y := newYard(t, etcd, store)
			t.Cleanup(func() { time.Sleep(time.Minute) })
			check(t, y.ledger.Retire(ctx, y.self.Load().ID))
			evening, stop := context.WithCancel(ctx)
			defer stop()
			go newJanitor(t, etcd, store).Run(evening)
			boxes, _, err := y.ledger.Fork(ctx, "key", y.image, []*ledger.Sandbox{{Incarnation: y.host.ID, TTL: time.Minute}, {Incarnation: y.host.ID, TTL: time.Minute}})
			check(t, err)
			boxes[0].Incarnation, boxes[0].Displaced = "", true
			check(t, y.ledger.Commit(ctx, ledger.Commit{By: y.host, Put: []ledger.Record{boxes[0]}}))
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
			time.Sleep(10 * time.Minute)

			for _, box := range boxes { // the ledger's tests let that day pass
				now, err := y.ledger.GetSandbox(ctx, box.ID)
				if err != nil || now.Expires.Sub(box.Expires).Round(time.Hour) != ledger.LapsedLife {
					t.Errorf("the janitor stayed: %v; displaced: %v; got %v, %v", janitorStays, box.Displaced, now, err)
				}
			}
		})
	}
}

// witness is a host that answers Overdue as a test says.
type witness struct {
	mute
	answer func(*api.HostBatch) (*api.HostBatch, error)
}

func (w witness) Overdue(_ context.Context, req *api.HostBatch) (*api.HostBatch, error) {
	return w.answer(req)
}

func TestARunningSandboxExpiresOnlyIfItsHostAgrees(t *testing.T) {
	for name, test := range map[string]struct {
		answer func(*skewed, *api.HostBatch) (*api.HostBatch, error)
		left   int
	}{
		"it agrees":    {func(_ *skewed, req *api.HostBatch) (*api.HostBatch, error) { return req, nil }, 0},
		"it does not":  {func(*skewed, *api.HostBatch) (*api.HostBatch, error) { return &api.HostBatch{}, nil }, 1},
		"it is silent": {func(*skewed, *api.HostBatch) (*api.HostBatch, error) { return nil, errFault }, 1},
		"a renewal lands meanwhile": {func(s *skewed, req *api.HostBatch) (*api.HostBatch, error) {
			box := must(s.ledger.GetSandbox(s.t.Context(), req.Ids[0]))
			box.RestartTTL()
			return req, s.ledger.Commit(s.t.Context(), ledger.Commit{Put: []ledger.Record{box}})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runSkewed(t, func(t *testing.T, s *skewed) {
				j := newJanitor(t, s.etcd, s.bucket)
				j.config.Hosts = func(string) apiconnect.HostClient {
					return witness{answer: func(req *api.HostBatch) (*api.HostBatch, error) { return test.answer(s, req) }}
				}
				go j.Run(t.Context())
				left := s.mortals("key")
				if time.Sleep(testLife + time.Minute); left() != test.left {
					t.Errorf("%d are left", left())
				}
			})
		})
	}
}

// crowdedEtcd is at 70% of its quota while a test says so.
type crowdedEtcd struct {
	kv.Store
	crowded atomic.Bool
}

func (c *crowdedEtcd) Space(context.Context) (kv.Space, error) {
	if c.crowded.Load() {
		return kv.Space{Used: 700 << 20, Quota: 1000 << 20}, nil
	}
	return kv.Space{}, nil
}

func TestTheTimeInWhichRenewalsAreRefusedUsesUpNoLife(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		etcd := &crowdedEtcd{Store: s.etcd}
		go newJanitor(t, etcd, s.bucket).Run(t.Context())
		left := s.mortals("key")
		time.Sleep(time.Minute)
		etcd.crowded.Store(true)
		time.Sleep(2 * testLife)
		etcd.crowded.Store(false)
		if time.Sleep(testLife - time.Minute - 10*time.Second); left() != 1 { // a snapshot cannot be renewed, and frees room
			t.Errorf("%d are left, and not the sandbox alone", left())
		}
		if time.Sleep(20 * time.Second); left() != 0 {
			t.Error("it has outlived its time")
		}
	})
}
