package janitor

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestCompactionWaitsForAPreemption(t *testing.T) {
	const lasts = time.Minute
	for name, c := range map[string]struct {
		load        *api.Load
		ends        bool
		least, most time.Duration
	}{
		"a few pauses":        {&api.Load{Resident: 10, Moving: 10}, true, 0, lasts / 2},
		"one host's drain":    {&api.Load{Resident: 300_000, Moving: 512}, true, 0, lasts / 2},
		"a preemption":        {&api.Load{Resident: 800, Moving: 512}, true, lasts, 2 * lasts},
		"one that never ends": {&api.Load{Resident: 800, Moving: 512}, false, compactInterval, 2 * (maxCompactions + 1) * compactInterval},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				etcd, store := kvtest.New(), newBucket()
				y := newYard(t, etcd, store)
				setUp := y.snapshot("setup", y.image, map[string][]byte{"own": noise(1, 40<<10), "build": noise(2, 400<<10)})
				y.snapshot("task", setUp, map[string][]byte{"build": nil})
				check(t, y.ledger.Commit(y.ctx, ledger.Commit{Delete: []ledger.Record{setUp}}))
				j := newJanitor(t, etcd, store)
				report := func(load *api.Load) {
					check(t, y.ledger.Renew(y.ctx, y.host, load))
					check(t, j.members.Refresh(y.ctx))
				}
				check(t, j.renew(y.ctx))
				report(c.load)
				if c.ends {
					defer time.AfterFunc(lasts, func() { report(nil) }).Stop()
				}
				began := time.Now()
				res := must(j.Collect(y.ctx, nil))
				if took := time.Since(began); took < c.least || took > c.most || res.RewrittenBytes == 0 {
					t.Errorf("it has rewritten %d bytes in %v", res.RewrittenBytes, took)
				}
			})
		})
	}
}
