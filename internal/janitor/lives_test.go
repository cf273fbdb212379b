package janitor

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// SG-3.
func TestALifeThatEndsDuringASuspicionDoesNotBecomeADay(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		ctx := t.Context()
		s.startJanitor()
		host := must(s.ledger.Register(ctx, ledger.Member{Name: "cut", Role: ledger.Host}))
		children, _, err := s.ledger.Fork(ctx, "key", s.image, []*ledger.Sandbox{{Incarnation: host.ID, TTL: 9 * time.Second}})
		check(t, err)
		time.Sleep(12 * time.Second)
		for second := range 15 {
			check(t, s.ledger.Renew(ctx, host, nil))
			if ended := must(s.ledger.GetSandbox(ctx, children[0].ID)).Destroyed; second == 2 && ended || second == 14 && !ended {
				t.Errorf("%d s after its host's return, it has ended: %v", second, ended)
			}
			time.Sleep(time.Second)
		}
	})
}

type readOnly struct {
	*bucket
	denies atomic.Bool
}

func (r *readOnly) Put(ctx context.Context, name string, data []byte) error {
	if r.denies.Load() {
		return fs.ErrPermission
	}
	return r.bucket.Put(ctx, name, data)
}

// OP-5.
func TestAJanitorThatMayNotWriteSaysSoAndGivesWay(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		store := &readOnly{bucket: s.bucket}
		first, second := newJanitor(t, s.etcd, store), newJanitor(t, s.etcd, s.bucket)
		first.config.Self.Name, second.config.Self.Name = "first", "second"
		go first.Run(t.Context())
		go second.Run(t.Context())
		time.Sleep(time.Minute)
		store.denies.Store(true)
		check(t, s.ledger.Commit(t.Context(), ledger.Commit{Delete: []ledger.Record{s.image}}))
		time.Sleep(2 * collectInterval)
		for range 20 {
			if time.Sleep(7 * time.Second); first.Healthy() == nil || !strings.Contains(strings.Join(first.load().Problems, ""), "collection") {
				t.Fatalf("its health is %v, and its problems %q", first.Healthy(), first.load().Problems)
			}
		}
		if s.bucket.has(s.image.Root.Packs[0]) {
			t.Error("nothing has been collected")
		}
		store.denies.Store(false)
		time.Sleep(2 * collectInterval)
		check(t, first.Healthy())
	})
}
