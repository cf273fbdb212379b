package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
	"github.com/forkyard/forkyard/test/clustertest"
)

func preparedRig(b *testing.B) *rig {
	c := clustertest.Start(b, "--hosts", "1", "--host-memory", "8GiB")
	r := &rig{ctx: b.Context(), yard: c.AcceptInterrupted().Client, task: work.NewJob(work.Weight, *seed).Task(0)}
	b.Cleanup(r.task.Retain())
	r.prepare()
	return r
}

// samples are durations by name.
type samples map[string][]time.Duration

func (s samples) time(name string, f func()) { s[name] = append(s[name], timed(f)) }

// report adds those percentiles of each, in milliseconds.
func (s samples) report(b *testing.B, percentiles ...int) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		slices.Sort(s[name])
		for _, p := range percentiles {
			b.ReportMetric(s[name][len(s[name])*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d", name, p))
		}
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkBranch snapshots a rollout that has changed scattered pages and been offloaded, forks it two ways, and has the children
// answer, take a turn and be graded. FORKYARD_BINARY may name another build.
//
//	taskset -c 0-7 go test ./test/cost -run none -bench Branch -benchtime 9x
func BenchmarkBranch(b *testing.B) {
	r := preparedRig(b)
	for _, mib := range []int{8, 64, 112} {
		b.Run(fmt.Sprint(mib, "MiB"), func(b *testing.B) {
			times := samples{}
			for round := 0; b.Loop(); round++ {
				state := r.task.Rollout(b.Name(), round)
				parent := r.forkAndCall(1, func() work.Call { return state.Dirty(mib<<20/work.PageSize, true) })
				value(r.yard.Park(r.ctx, client.Batch{Sandboxes: parent, Offload: true}))
				branch, before := *r, machineCPU()
				times.time("snapshot", func() { branch.snap = value(parent[0].Snapshot(r.ctx)) })
				times["snapshot-cpu"] = append(times["snapshot-cpu"], machineCPU()-before)
				var children []*client.Sandbox
				times.time("fork", func() { children = branch.forkAndCall(2, state.Answer) })
				child := state.Fork(0)
				turn, grade := child.Dirty(256, false), child.Grade()
				times.time("turn", func() { must(r.call(children[0], turn)) })
				times.time("grade", func() { must(r.call(children[0], grade)) })
				r.destroy(append(children, parent...))
				must(branch.snap.Delete(r.ctx))
			}
			times.report(b, 50)
		})
	}
}

var arrivals = flag.Float64("arrivals", 0.45, "rollouts a second for each core, in BenchmarkBusyHost")

// BenchmarkBusyHost plays rollouts of the main job that arrive on the clock and think ten times as fast, on a host with memory to spare.
// It reports their waits, and the times of short calls beside them. A fork has one child for every two cores.
//
//	taskset -c 0-7 go test ./test/cost -run none -bench BusyHost -benchtime 200x -seed 1
func BenchmarkBusyHost(b *testing.B) {
	r := preparedRig(b)
	var plans []*work.Plan
	for _, group := range work.NewJob(work.Weight, *seed).Visitors(8, 1) {
		plans = append(plans, group.Plans()...)
	}
	state, untouched := r.task.Rollout("short", 0), r.task.Rollout("forks", 0)
	probe := r.forkAndCall(1, func() work.Call { return state.Dirty(256, true) })[0]

	ctx, stop := context.WithCancel(r.ctx)
	var probing, playing sync.WaitGroup
	short := samples{}
	probing.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			for _, name := range []string{"resident", "parked"} {
				if name == "parked" && round%2 == 0 {
					continue
				} else if name == "parked" {
					must(probe.Park(r.ctx))
				}
				time.Sleep(50 * time.Millisecond)
				answer := state.Answer()
				short.time(name, func() {
					must(probe.Resume(r.ctx, r.options))
					must(r.call(probe, answer))
				})
			}
			if round%4 == 0 {
				var children []*client.Sandbox
				short.time("fork", func() { children = r.forkAndCall(max(runtime.NumCPU()/2, 1), untouched.Answer) })
				r.destroy(children)
			}
		}
	})
	var mu sync.Mutex
	waits := samples{}
	interval := time.Duration(float64(time.Second) / *arrivals / float64(runtime.NumCPU()))
	began, before := time.Now(), machineCPU()
	for n := 0; b.Loop(); n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * interval)))
		playing.Go(func() {
			waited := r.play(plans[n%len(plans)])
			mu.Lock()
			defer mu.Unlock()
			waits["wait"] = append(waits["wait"], waited)
		})
	}
	b.ReportMetric(float64(machineCPU()-before)/float64(time.Since(began)), "cores")
	stop()
	probing.Wait()
	playing.Wait()
	short.report(b, 50, 90, 99)
	waits.report(b, 50, 90, 99)
}

// play returns how long a rollout has waited for its fork and its calls.
func (r *rig) play(plan *work.Plan) time.Duration {
	var box []*client.Sandbox
	waited := timed(func() { box = r.forkAndCall(1, func() work.Call { return plan.First }) })
	for _, step := range plan.Steps {
		time.Sleep(step.Think / 10)
		waited += timed(func() { must(r.call(box[0], step.Call)) })
	}
	r.destroy(box)
	return waited
}
