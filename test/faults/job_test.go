//go:build ceph

package faults

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// The benchmark checks its own answers, and fails if a rollout does. So it gets the faults that may lose nothing.
func TestMainJobUnderFaults(t *testing.T) {
	hold(t, func(t *trial) {
		b, _ := t.prepare(t.rig.Hosts[0], true)
		done := make(chan struct{})
		go func() {
			defer close(done)
			out, err := t.rig.Command(t.tb.Context(), "bench", "smoke", "--allow-interrupted", "--seed", strconv.FormatUint(*seed, 10)).CombinedOutput()
			if t.tb.Logf("%s", out); err != nil {
				t.tb.Errorf("the main job: %v", err)
			}
		}()
		rng := rand.New(rand.NewPCG(*seed, 0))
		roles := [][]*rig.Node{t.rig.Gateways, t.rig.Etcd, t.rig.Janitors, t.rig.Stores}
		for i := 0; ; i++ {
			select {
			case <-done:
				t.rig.Settle()
				b.Prove()
				return
			case <-time.After(2 * time.Second):
			}
			nodes := roles[i%len(roles)]
			t.inject([]rig.Fault{rig.Crash, rig.CutOff}[rng.IntN(2)], nodes[rng.IntN(len(nodes))], func() { time.Sleep(4 * time.Second) })
		}
	})
}

// The same job, again and again for as long as a round of every fault lasts. A rollout may be lost with its host,
// and nothing else may fail. One group of the checker's own rollouts runs beside it, for the witness and the census.
func TestMainJobUnderTheSchedule(t *testing.T) {
	var correct, lost int
	hold(t, func(t *trial) {
		faulty, mended := context.WithCancel(t.tb.Context())
		var wg sync.WaitGroup
		wg.Go(func() {
			for run := uint64(0); faulty.Err() == nil; run++ {
				r, err := t.Bench(t.tb.Context(), t.rig.Client, bench.Config{Profile: "smoke", Seed: *seed + run, Samples: 10})
				if err != nil {
					t.tb.Errorf("the main job: %v", err)
					return
				}
				correct, lost = correct+r.Counted(report.Correct), lost+r.Counted(report.Failed)
			}
		})
		wg.Go(func() {
			defer mended()
			time.Sleep(5 * time.Second)
			t.rig.Schedule(t.Log, *seed+1, *rounds) // in another order than TestSchedule's
		})
		verify := t.Run(faulty, load.Job{Seed: *seed, Groups: 1, Width: 3})
		wg.Wait()
		verify()
	})
	if t.Logf("%d rollouts were correct, and %d lost", correct, lost); correct == 0 {
		t.Error("no rollout came through")
	}
}
