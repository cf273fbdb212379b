package janitor

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// skewed is a cluster on a fake clock, whose janitors' wall clocks a test can set.
type skewed struct {
	t      *testing.T
	etcd   *kvtest.Memory
	bucket *bucket
	ledger *ledger.Ledger
	host   *ledger.Incarnation
	image  *ledger.Image
	// These are how far ahead the janitor's clock is, and the host's.
	janitorAhead, hostAhead atomic.Int64
	// stranded is what the host says of itself.
	stranded atomic.Bool
}

func runSkewed(t *testing.T, test func(*testing.T, *skewed)) {
	bubble.Test(t, func(t *testing.T) {
		ctx := t.Context()
		s := &skewed{t: t, etcd: kvtest.New(), bucket: newBucket()}
		y := newYard(t, s.etcd, s.bucket)
		s.ledger, s.host, s.image = y.ledger, y.host, y.image
		check(t, s.ledger.Retire(ctx, y.self.Load().ID))
		go func() {
			for ctx.Err() == nil {
				if err := s.ledger.Renew(ctx, s.host, &api.Load{Stranded: s.stranded.Load()}); errors.Is(err, ledger.ErrDead) {
					t.Error("the host was given up")
					return
				}
				time.Sleep(ledger.RenewInterval)
			}
		}()
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, s)
	})
}

func (s *skewed) startJanitor() {
	j := newJanitor(s.t, s.etcd, s.bucket)
	j.clock = newClock(j.members, func() time.Time { return time.Now().Add(time.Duration(s.janitorAhead.Load())) })
	go j.Run(s.t.Context())
	time.Sleep(3 * time.Second)
}

const testLife = 5 * time.Minute

// mortals makes a sandbox and a snapshot that have testLife to live, and returns a count of those left.
func (s *skewed) mortals(key string) (left func() int) {
	ctx := s.t.Context()
	children, _, err := s.ledger.Fork(ctx, key, s.image, []*ledger.Sandbox{{Incarnation: s.host.ID, TTL: testLife}})
	check(s.t, err)
	box, now := children[0], time.Now().Add(time.Duration(s.hostAhead.Load()))
	box.Expires = now.Add(testLife)
	snap := &ledger.Snapshot{ID: ledger.DeriveID(key), Root: s.image.Root, Created: now, Expires: now.Add(testLife)}
	check(s.t, s.ledger.Commit(ctx, ledger.Commit{By: s.host, Put: []ledger.Record{box, snap}}))
	return func() (n int) {
		if found, err := s.ledger.GetSandbox(ctx, box.ID); err == nil && !found.Destroyed {
			n++
		}
		if _, err := s.ledger.GetSnapshot(ctx, snap.ID); err == nil {
			n++
		}
		return n
	}
}

func TestNoJumpOfAClockEndsALifeEarly(t *testing.T) {
	const day = int64(24 * time.Hour)
	for name, begin := range map[string]func(*skewed) (left func() int){
		"no clock jumps": func(s *skewed) func() int {
			s.startJanitor()
			return s.mortals("key")
		},
		"the janitor's jumps ahead": func(s *skewed) func() int {
			s.startJanitor()
			defer s.janitorAhead.Store(day)
			return s.mortals("key")
		},
		"the host's is behind": func(s *skewed) func() int {
			s.startJanitor()
			s.hostAhead.Store(-day)
			return s.mortals("key")
		},
		"the janitor starts ahead": func(s *skewed) func() int {
			s.janitorAhead.Store(day)
			defer s.startJanitor()
			return s.mortals("key")
		},
		"it was behind before this janitor began": func(s *skewed) func() int {
			s.hostAhead.Store(-day)
			defer s.startJanitor()
			defer s.hostAhead.Store(0)
			return s.mortals("key")
		},
		"all jump ahead under a new janitor": func(s *skewed) func() int {
			left := s.mortals("key")
			s.startJanitor()
			s.janitorAhead.Store(day)
			s.hostAhead.Store(day)
			return left
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSkewed(t, func(t *testing.T, s *skewed) {
				left := begin(s)
				if time.Sleep(testLife - 10*time.Second); left() != 2 {
					t.Errorf("only %d of 2 have lived their time", left())
				}
				if time.Sleep(15 * time.Second); left() != 0 {
					t.Errorf("%d have outlived their time", left())
				}
			})
		})
	}
}

func TestAClockThatIsBehindOnlyDelaysExpiry(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		s.startJanitor()
		left := s.mortals("key")
		s.janitorAhead.Store(-int64(time.Hour))
		time.Sleep(2 * testLife)
		s.janitorAhead.Store(0)
		if time.Sleep(2 * expiryInterval); left() != 0 {
			t.Errorf("%d are left with the clock set right", left())
		}
	})
}

func TestAJumpOfTheClockForgetsNoKey(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		s.startJanitor()
		fork := func() (repeated bool) {
			children, repeated, err := s.ledger.Fork(context.Background(), "key", s.image, []*ledger.Sandbox{{}})
			check(t, err)
			must(s.ledger.Destroy(context.Background(), []string{children[0].ID}))
			return repeated
		}
		fork()
		time.Sleep(2 * tidyInterval)
		s.janitorAhead.Store(int64(24 * time.Hour))
		if time.Sleep(2 * tidyInterval); !fork() {
			t.Error("a retry has forked again")
		}
	})
}
