package quota_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
)

const mib = 1 << 20

func TestAFullPoolRefusesOnlyLargeWork(t *testing.T) {
	pool := &quota.Pool{What: "memory", Size: 10 * mib, Most: 100 * mib, Patience: time.Millisecond}
	expect := func(a *quota.Account, bytes int64, want api.Failure_Kind) {
		t.Helper()
		if err := a.Take(t.Context(), bytes); api.KindOf(err) != want {
			t.Fatalf("taking %d bytes: got %v, want %v", bytes, err, want)
		}
	}
	succeeds := api.KindOf(nil)
	inPool, outside, late := pool.Open(), pool.Open(), pool.Open()
	expect(inPool, 11*mib, succeeds)
	expect(outside, 100*mib, succeeds)
	expect(outside, 1, api.LimitExceeded)
	expect(late, mib, succeeds)
	expect(late, 1, api.Refused)
	inPool.Return(5 * mib)
	expect(late, 5*mib, succeeds)
	expect(late, 1, api.Refused)
	outside.Close()
	expect(late, 90*mib, succeeds)
}

func TestAccountsThatGrowTogetherAllFinish(t *testing.T) {
	const accounts, each = 20, 30
	pool := &quota.Pool{Size: 40 * mib}
	var held atomic.Int64
	var group sync.WaitGroup
	for range accounts {
		group.Go(func() {
			a := pool.Open()
			defer a.Close()
			defer held.Add(-each)
			for range each {
				if err := a.Take(t.Context(), mib); err != nil {
					t.Error(err)
				}
				if now := held.Add(1); now > 40+each+accounts {
					t.Errorf("%d MiB are held", now)
				}
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	group.Wait()
}
