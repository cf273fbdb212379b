package main

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
	"github.com/forkyard/forkyard/test/clustertest"
)

// BenchmarkPause pauses 96 rollouts that have each changed 24 MiB of scattered pages, and checks their answers after a resume.
// The CPU is all that its cores spend, the store's included. FORKYARD_BINARY may name another build.
//
//	taskset -c 0-7 go test ./test/cost -bench Pause -benchtime 3x
func BenchmarkPause(b *testing.B) {
	const width, pages = 96, 6144
	c := clustertest.Start(b, "--hosts", "1", "--host-memory", "8GiB")
	r := &rig{ctx: b.Context(), yard: c.AcceptInterrupted().Client, task: work.NewJob(work.Weight, *seed).Task(0)}
	defer r.task.Retain()()
	r.prepare()
	var cpu time.Duration
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		all := client.Batch{Sandboxes: r.forkAndCall(width, r.task.Rollout("forks", 0).Answer)}
		states := make([]*work.Rollout, width)
		callEach := func(next func(i int) work.Call) {
			var calls errgroup.Group
			calls.SetLimit(8)
			for i, box := range all.Sandboxes {
				call := next(i)
				calls.Go(func() error { return r.call(box, call) })
			}
			must(calls.Wait())
		}
		callEach(func(i int) work.Call {
			states[i] = r.task.Rollout("pause", round*width+i)
			return states[i].Dirty(pages, true)
		})
		before := machineCPU()
		b.StartTimer()
		value(r.yard.Pause(r.ctx, all))
		b.StopTimer()
		cpu += machineCPU() - before
		value(r.yard.Resume(r.ctx, all))
		callEach(func(i int) work.Call { return states[i].Answer() })
		r.destroy(all.Sandboxes)
		b.StartTimer()
	}
	b.ReportMetric(cpu.Seconds()/float64(b.N)/(width*pages*4096.0/(1<<30)), "core-s/GiB")
}
