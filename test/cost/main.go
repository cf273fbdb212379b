// Command cost times one thing at a time on an otherwise idle cluster on this machine, which FORKYARD_URL names: a
// start, and each kind of call of the main job. Every answer is checked. It reports the whole machine's CPU and kernel
// memory, since much of a start is done by the kernel's own threads. See journal/start-cost.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
)

var (
	parts  = flag.String("parts", "forks,resumes,empty,calls,memory", "what to measure, after preparing a task")
	rounds = flag.Int("rounds", 40, "groups of forks; the other parts scale with it")
	tasks  = flag.Int("preempt", 0, "measure only the pause and the resume of that many tasks' rollouts, between two hosts")
	seed   = flag.Uint64("seed", rand.Uint64(), "decides the task and its calls")
)

// A rig is a prepared task on one host.
type rig struct {
	ctx     context.Context
	yard    *client.Client
	task    *work.Task
	snap    *client.Snapshot
	options client.Options
}

func main() {
	flag.Parse()
	yard, err := client.FromEnv(client.AcceptInterrupted())
	must(err)
	r := &rig{ctx: context.Background(), yard: yard, task: work.NewJob(work.Weight, *seed).Task(0)}
	if *tasks > 0 {
		r.preemption()
		return
	}
	defer r.task.Retain()()
	r.prepare()
	measures := map[string]func(){"forks": r.forks, "resumes": r.resumes, "calls": r.calls, "empty": r.empty, "memory": r.memory}
	for part := range strings.SplitSeq(*parts, ",") {
		if measures[part] == nil {
			log.Fatalf("there is no part %q", part)
		}
		log.Println("measuring", part)
		measures[part]()
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (r *rig) call(box *client.Sandbox, call work.Call) error {
	result, err := box.Exec(r.ctx, &api.ExecRequest{Script: call.Script, Stdin: call.Stdin}, client.Output{})
	if err != nil {
		return err
	}
	return call.Check(int(result.Exit.Code), result.Stdout, result.Stderr)
}

// snapshotOf prepares a task, and tells note how long each stage took.
func (r *rig) snapshotOf(task *work.Task, options client.Options, note func(string, ...time.Duration)) (snap *client.Snapshot, host string) {
	stages := task.Stages()
	box, err := r.yard.Create(r.ctx, "base", options)
	must(err)
	for i, name := range []string{"clone", "install", "serve", "warm"} {
		for _, file := range stages[i].Files {
			must(box.Write(r.ctx, work.Dir+"/"+file.Name, file.Data))
		}
		note(name, timed(func() { must(r.call(box, stages[i].Call)) }))
	}
	note("snapshot", timed(func() { snap, err = box.Snapshot(r.ctx) }))
	must(err)
	host = box.Host()
	must(box.Destroy(r.ctx))
	return snap, host
}

func (r *rig) prepare() {
	log.Println("measuring the task's preparation")
	r.options = client.Options{Queue: time.Minute}
	r.snap, r.options.Host = r.snapshotOf(r.task, r.options, report)
	// The first children fill the caches.
	state := r.task.Rollout("first", 0)
	r.destroy(r.forkAndCall(2, state.Grade))
	r.destroy(r.forkAndCall(work.Width, state.Answer))
}

func (r *rig) forkAndCall(n int, next func() work.Call) []*client.Sandbox {
	boxes, err := r.snap.Fork(r.ctx, n, r.options)
	must(err)
	var all errgroup.Group
	for _, box := range boxes {
		call := next()
		all.Go(func() error { return r.call(box, call) })
	}
	must(all.Wait())
	return boxes
}

func (r *rig) destroy(boxes []*client.Sandbox) {
	_, err := r.yard.Destroy(r.ctx, client.Batch{Sandboxes: boxes})
	must(err)
}

// forks counts all that a child costs: its start, its first answer, its teardown and refilling the pools.
func (r *rig) forks() {
	const lull = 150 * time.Millisecond
	state := r.task.Rollout("forks", 0)
	idle := idleCPU()
	var times []time.Duration
	began, before := time.Now(), machineCPU()
	for range *rounds {
		var boxes []*client.Sandbox
		times = append(times, timed(func() { boxes = r.forkAndCall(work.Width, state.Answer) }))
		r.destroy(boxes)
		time.Sleep(lull)
	}
	time.Sleep(time.Second)
	used := machineCPU() - before - time.Duration(idle*float64(time.Since(began)))
	report("fork16", times...)
	report("start-cpu", used/time.Duration(*rounds*work.Width))
	fmt.Printf("idle-cores %.3f\n", idle)
}

func (r *rig) resumes() {
	state := r.task.Rollout("resumes", 0)
	box := r.forkAndCall(1, func() work.Call { return state.Dirty(256, true) })[0]
	resume := func() time.Duration {
		call := state.Answer()
		return timed(func() {
			must(box.Resume(r.ctx, r.options))
			must(r.call(box, call))
		})
	}
	var resident, parked []time.Duration
	for range 5 * *rounds {
		resident = append(resident, resume())
	}
	for range *rounds {
		must(box.Park(r.ctx))
		time.Sleep(20 * time.Millisecond)
		parked = append(parked, resume())
	}
	report("resident", resident...)
	report("parked", parked...)
	must(box.Destroy(r.ctx))
}

// empty is what any call costs: a shell that does nothing.
func (r *rig) empty() {
	box := r.forkAndCall(1, r.task.Rollout("empty", 0).Answer)[0]
	var times []time.Duration
	before := machineCPU()
	for range 40 * *rounds {
		times = append(times, timed(func() { must(r.call(box, work.Call{Script: ":"})) }))
	}
	report("empty-cpu", (machineCPU()-before)/time.Duration(len(times)))
	report("empty", times...)
	must(box.Destroy(r.ctx))
}

// calls plays whole rollouts, one at a time and without thinking.
func (r *rig) calls() {
	plans := work.NewJob(work.Weight, *seed).Groups(1, 1)[0].Plans()
	times := map[string][]time.Duration{}
	var total time.Duration
	for _, plan := range plans {
		boxes, err := r.snap.Fork(r.ctx, 1, r.options)
		must(err)
		calls := []work.Call{plan.First}
		for _, step := range plan.Steps {
			calls = append(calls, step.Call)
		}
		for _, call := range calls {
			took := timed(func() { must(r.call(boxes[0], call)) })
			times[string(call.Kind)] = append(times[string(call.Kind)], took)
			total += took
		}
		r.destroy(boxes)
	}
	for _, kind := range slices.Sorted(maps.Keys(times)) {
		report(kind, times[kind]...)
	}
	report("rollout", total/time.Duration(len(plans)))
}

// memory is the kernel's for each sandbox, after an answer and again after it has looked at every file of its repository.
func (r *rig) memory() {
	const n = 4 * work.Width
	state := r.task.Rollout("memory", 0)
	time.Sleep(2 * time.Second)
	before := kernelKiB()
	boxes := r.forkAndCall(n, state.Answer)
	time.Sleep(2 * time.Second)
	fmt.Printf("kernel-kib-answered %d\n", (kernelKiB()-before)/n)
	for _, box := range boxes {
		must(r.call(box, work.Call{Script: "git -C " + work.Dir + "/repo status --porcelain"}))
	}
	fmt.Printf("kernel-kib-walked %d\n", (kernelKiB()-before)/n)
	r.destroy(boxes)
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// report prints the median, in milliseconds.
func report(name string, times ...time.Duration) {
	slices.SortFunc(times, cmp.Compare)
	fmt.Printf("%s %.2f\n", name, times[len(times)/2].Seconds()*1000)
}

// machineCPU is the time that the cores which we may use have not been idle for. The kernel only samples busy time, but measures idle time.
func machineCPU() (busy time.Duration) {
	const tick = 10 * time.Millisecond
	const idle, waiting, stolen = 3, 4, 7
	var ours unix.CPUSet
	must(unix.SchedGetaffinity(0, &ours))
	for core, left := 0, ours.Count(); left > 0; core++ {
		if ours.IsSet(core) {
			ticks := numbers("/proc/stat", fmt.Sprintf("cpu%d ", core))
			busy += time.Since(epoch) - time.Duration(ticks[idle]+ticks[waiting]+ticks[stolen])*tick
			left--
		}
	}
	return busy
}

var epoch = time.Now()

// idleCPU returns the cores that the machine uses with nothing to do.
func idleCPU() float64 {
	time.Sleep(2 * time.Second)
	before := machineCPU()
	took := timed(func() { time.Sleep(2 * time.Second) })
	return float64(machineCPU()-before) / float64(took)
}

func kernelKiB() (total int) {
	for _, name := range []string{"Slab:", "KernelStack:", "PageTables:", "Percpu:"} {
		total += numbers("/proc/meminfo", name)[0]
	}
	return total
}

// numbers returns those of the first line of a file that has that prefix.
func numbers(path, prefix string) (found []int) {
	text, err := os.ReadFile(path)
	must(err)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			for word := range strings.FieldsSeq(rest) {
				if n, err := strconv.Atoi(word); err == nil {
					found = append(found, n)
				}
			}
			break
		}
	}
	return found
}
