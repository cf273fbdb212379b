package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// A preempted rollout has stopped short of its next step.
type preempted struct {
	box  *client.Sandbox
	rest []work.Step
}

// preemption is that of the main job without its thinking. Each rollout is played to some point on host0, and offloaded, as on a
// full host. All are paused, and resumed on host1. It times their first answers, and then the next turn of those that have one.
func (r *rig) preemption() {
	rollouts := r.fillHost()
	var all client.Batch
	for _, p := range rollouts {
		all.Sandboxes = append(all.Sandboxes, p.box)
	}
	account("pause", func() {
		_, err := r.yard.Pause(r.ctx, all)
		must(err)
	})
	all.Host, all.Queue = "host1", time.Minute
	account("resume", func() {
		_, err := r.yard.Resume(r.ctx, all)
		must(err)
		forEach(rollouts, len(rollouts), func(p preempted) error { return r.call(p.box, p.rest[0].Answer) })
	})
	unfinished := slices.DeleteFunc(rollouts, func(p preempted) bool { return len(p.rest) == 1 })
	account("next-turn", func() {
		forEach(unfinished, 2*runtime.NumCPU(), func(p preempted) error { return r.call(p.box, p.rest[0].Call) })
	})
	r.destroy(all.Sandboxes)
}

func (r *rig) fillHost() (rollouts []preempted) {
	var mu sync.Mutex
	options := client.Options{Host: "host0", Queue: time.Minute}
	forEach(work.NewJob(work.Weight, *seed).Groups(*tasks, *tasks), runtime.NumCPU(), func(group work.Group) error {
		defer group.Task.Retain()()
		snap, _ := r.snapshotOf(group.Task, options, func(string, ...time.Duration) {})
		boxes, err := snap.Fork(r.ctx, work.Width, options)
		must(err)
		chance := rand.New(rand.NewPCG(*seed, 0))
		for i, plan := range group.Plans() {
			// About half have been graded when the main job is preempted.
			taken := min(chance.IntN(2*len(plan.Steps)), len(plan.Steps)-1)
			for _, step := range plan.Steps[:taken] {
				must(r.call(boxes[i], step.Call))
			}
			_, err := r.yard.Park(r.ctx, client.Batch{Sandboxes: boxes[i : i+1], Offload: true})
			must(err)
			mu.Lock()
			rollouts = append(rollouts, preempted{boxes[i], plan.Steps[taken:]})
			mu.Unlock()
		}
		return nil
	})
	return rollouts
}

func forEach[T any](items []T, atOnce int, f func(T) error) {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for _, item := range items {
		all.Go(func() error { return f(item) })
	}
	must(all.Wait())
}

// account reports what the whole machine spends during f. What passes through a loop device counts twice.
func account(name string, f func()) {
	diskMiB := func(counter string) int { return numbers("/proc/vmstat", counter+" ")[0] >> 10 }
	log.Println("measuring", name)
	cpu, read, written := machineCPU(), diskMiB("pgpgin"), diskMiB("pgpgout")
	took := timed(f)
	fmt.Printf("%s %.2f s, %.1f core-s, %d MiB read, %d written\n",
		name, took.Seconds(), (machineCPU() - cpu).Seconds(), diskMiB("pgpgin")-read, diskMiB("pgpgout")-written)
}
