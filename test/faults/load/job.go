package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
)

// Job is the main job with everything else that a trainer can do mixed in.
type Job struct {
	Seed uint64
	// Groups is how many groups of rollouts run at once, and Width how many siblings each has.
	Groups, Width int
	// BurstMiB caps the memory that a burst asks of one host. It asks for a quarter more than the host has.
	BurstMiB int
	// BulkMiB is a further heap that half of the tasks have. Each step scatters over about 2 MiB of it.
	BulkMiB int
	// Overask says to ask a host now and then for more siblings than it can have room for.
	Overask bool
	// Sentinels says to watch every host with small sandboxes, for faults that come from elsewhere.
	Sentinels bool
}

const (
	waves     = 3  // a preemption takes one wave of sandboxes
	shelfSize = 16 // snapshots and paused sandboxes kept for later
	hogMiB    = 96
	// What is on a shelf lasts for seconds. So a snapshot and a paused sandbox are put aside until the end this often.
	archiveEvery = 20 * time.Second
)

type run struct {
	Job
	*Driver
	ctx context.Context

	mu        sync.Mutex
	hosts     []string
	hostMiB   int
	snapshots []string
	sleepers  []*Box
	// Only archive adds to these.
	oldSnapshots []string
	oldSleepers  []*Box
}

// Run works until ctx ends, and then until every rollout has. It returns a
// function that proves on cold hosts all that the job left saved.
func (d *Driver) Run(ctx context.Context, job Job) (verify func()) {
	r := &run{Job: job, Driver: d, ctx: ctx}
	var wg sync.WaitGroup
	var stream uint64
	repeat := func(gap time.Duration, do func(*rand.Rand)) {
		stream++
		rng := rand.New(rand.NewPCG(job.Seed, stream))
		wg.Go(func() {
			for r.think(rng, gap) {
				do(rng)
			}
		})
	}
	r.survey(nil)
	for range job.Groups {
		repeat(200*time.Millisecond, r.group)
	}
	repeat(3*time.Second, r.survey)
	repeat(10*time.Second, r.preempt)
	repeat(25*time.Second, r.burst)
	repeat(2*time.Second, func(*rand.Rand) { d.Collect() })
	repeat(20*time.Second, func(*rand.Rand) { d.Fsck(true) })
	repeat(15*time.Second, func(rng *rand.Rand) { d.Evict(r.host(rng)) })
	repeat(archiveEvery, r.archive)
	repeat(5*time.Second, r.giveUp)
	if job.Overask {
		repeat(30*time.Second, r.overask)
	}
	if job.Sentinels {
		wg.Go(r.watch)
	}
	wg.Wait()
	return r.verify
}

// think waits about mean, and reports whether the job goes on.
func (r *run) think(rng *rand.Rand, mean time.Duration) bool {
	select {
	case <-r.ctx.Done():
	case <-time.After(time.Duration(rng.Int64N(int64(2 * mean)))):
	}
	return r.ctx.Err() == nil
}

func split(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), rng.Uint64())) }

func wave(rng *rand.Rand) map[string]string {
	return map[string]string{"wave": strconv.Itoa(rng.IntN(waves))}
}

func (r *run) survey(*rand.Rand) {
	r.Census()
	live := r.Hosts()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hosts = nil
	for _, h := range live {
		r.hosts, r.hostMiB = append(r.hosts, h.Name), int(h.Load.GetMemoryLimit()>>20)
	}
}

func (r *run) host(rng *rand.Rand) string     { return r.pick(rng, &r.hosts) }
func (r *run) snapshot(rng *rand.Rand) string { return r.pick(rng, &r.snapshots) }

func (r *run) pick(rng *rand.Rand, from *[]string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if draw := rng.Int(); len(*from) > 0 {
		return (*from)[draw%len(*from)]
	}
	return ""
}

// shelve keeps item, and returns one that it pushed off a full shelf.
func shelve[T any](r *run, rng *rand.Rand, shelf *[]T, item T) (old T, pushed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := rng.IntN(shelfSize)
	if len(*shelf) < shelfSize {
		*shelf = append(*shelf, item)
		return old, false
	}
	old, (*shelf)[i] = (*shelf)[i], item
	return old, true
}

// save snapshots b. The snapshot that makes room for it is deleted while others may be forking it.
func (r *run) save(rng *rand.Rand, b *Box) record.Op {
	op := b.Snapshot(0)
	if op.Error == "" {
		if old, ok := shelve(r, rng, &r.snapshots, op.Snapshot); ok {
			r.Delete(old)
		}
	}
	return op
}

// group prepares a task or takes an old snapshot, and runs its rollouts.
func (r *run) group(rng *rand.Rand) {
	var wg sync.WaitGroup
	defer wg.Wait()
	from := r.snapshot(rng)
	if from == "" || rng.IntN(3) == 0 {
		kind := rng.IntN(6)
		parent := r.prepare(kind >= 2, kind%2*r.BulkMiB, client.Options{Labels: wave(rng), Queue: 5 * time.Second})
		if parent == nil {
			return
		}
		if from = r.save(rng, parent).Snapshot; from == "" {
			parent.Destroy()
			return
		}
		// The parent writes on while its children start.
		rng := split(rng)
		wg.Go(func() { r.rollout(rng, parent, false) })
	}
	r.spawn(rng, &wg, from, r.Width, true)
}

func (r *run) spawn(rng *rand.Rand, wg *sync.WaitGroup, from string, n int, mayBranch bool) {
	children, _ := r.Fork(from, n, client.Options{Labels: wave(rng), Queue: time.Duration(rng.IntN(3)) * time.Second})
	for _, child := range children {
		rng := split(rng)
		wg.Go(func() { r.rollout(rng, child, mayBranch) })
	}
}

// survives deals with the outcome of a call as a trainer would, and reports whether b is still of use.
func survives(b *Box, op record.Op) bool {
	switch op.Error {
	case "":
		return op.Exit == 0
	case record.Lost, record.Refused, record.Uncapturable, record.NotFound, record.Invalid:
		return b.Recover()
	}
	return false
}

func (r *run) rollout(rng *rand.Rand, b *Box, mayBranch bool) {
	var branches sync.WaitGroup
	defer branches.Wait()
	ok := survives(b, b.Look())
	for turns := 4 + rng.IntN(24); ok && turns > 0 && r.think(rng, 400*time.Millisecond); turns-- {
		var op record.Op
		switch draw := rng.IntN(100); {
		case draw < 60:
			op = b.Step()
			// A restore frees what has been written. Only a long stretch without one leaves a host enough to offload.
			for more := draw - 45; b.large && more > 0 && op.Error == "" && r.think(rng, 200*time.Millisecond); more-- {
				op = b.Step()
			}
		case draw < 70:
			if op = r.save(rng, b); op.Error == "" && mayBranch && draw < 62 {
				r.spawn(rng, &branches, op.Snapshot, 2, false)
			}
		case draw < 78:
			b.Do(record.Pause, "")
			b.Do(record.Resume, r.host(rng))
			op = b.Look()
		case draw < 84:
			b.Do(record.Park, "")
			op = b.Look()
		case draw < 88:
			if op = b.Rollback(r.snapshot(rng)); op.Error == "" {
				op = b.Look()
			}
		default:
			op = r.race(rng, b)
		}
		ok = survives(b, op)
	}
	if ok && survives(b, b.Look()) && rng.IntN(8) == 0 && b.Do(record.Pause, "").Error == "" {
		if b, ok = shelve(r, rng, &r.sleepers, b); !ok {
			return
		}
		survives(b, b.Look())
	}
	b.Destroy()
}

// race takes a step while strangers pause the sandbox, look at it, and resume it in two places.
func (r *run) race(rng *rand.Rand, b *Box) record.Op {
	var wg, rivals sync.WaitGroup
	defer wg.Wait()
	here, there := r.host(rng), r.host(rng)
	for _, rival := range []func(){
		func() { b.Do(record.Pause, "") },
		func() { b.Do(record.Park, "") },
		func() { b.Do(record.Resume, here) },
		func() { b.Do(record.Resume, there) },
	} {
		delay := time.Duration(rng.IntN(60)) * time.Millisecond
		rivals.Go(func() { time.Sleep(delay); rival() })
	}
	wg.Go(func() { b.ask(record.Look, "") })
	wg.Go(func() {
		// A command that a pause has caught halfway waits until somebody resumes its sandbox.
		rivals.Wait()
		for b.Do(record.Resume, "").Error == record.Refused {
			time.Sleep(time.Second)
		}
	})
	time.Sleep(time.Duration(rng.IntN(40)) * time.Millisecond)
	return b.Step()
}

func (r *run) preempt(rng *rand.Rand) {
	labels := wave(rng)
	r.All(record.Pause, labels)
	r.think(rng, time.Second)
	for r.All(record.Resume, labels) {
		time.Sleep(time.Second)
	}
}

// archive keeps a snapshot and a later pause of one sandbox, whose ancestors will all be deleted.
func (r *run) archive(rng *rand.Rand) {
	from := r.snapshot(rng)
	if from == "" {
		return
	}
	// With the wave that it would inherit, a preemption would resume it.
	children, _ := r.Fork(from, 1, client.Options{Labels: map[string]string{"wave": "archive"}, Queue: 5 * time.Second})
	for _, b := range children {
		ok := survives(b, b.Look()) && survives(b, b.Step())
		if ok {
			op := b.Snapshot(0)
			if ok = survives(b, op); op.Error == "" {
				r.oldSnapshots = append(r.oldSnapshots, op.Snapshot)
			}
		}
		if ok && survives(b, b.Step()) && b.Do(record.Pause, "").Error == "" {
			r.oldSleepers = append(r.oldSleepers, b)
		} else {
			b.Destroy()
		}
	}
}

// giveUp forks with too little patience.
func (r *run) giveUp(rng *rand.Rand) {
	if from := r.snapshot(rng); from != "" {
		children, _ := r.fork(record.Op{Snapshot: from, Count: r.Width}, client.Options{}, time.Duration(1+rng.IntN(60))*time.Millisecond)
		for _, b := range children {
			b.Prove()
		}
	}
}

// overask forks more on one host than would fit if each took half a MiB.
func (r *run) overask(rng *rand.Rand) {
	from, live := r.snapshot(rng), r.Hosts()
	if from == "" || len(live) == 0 {
		return
	}
	host := live[rng.IntN(len(live))]
	children, op := r.Fork(from, 2*int(host.Load.GetMemoryLimit()>>20)+1, client.Options{Host: host.Name, Queue: time.Second})
	// The snapshot or the host may have gone meanwhile. The checker judges those answers by themselves.
	if op.Error != record.NotFound && op.Error != record.Invalid {
		r.Log.Add(record.Op{Kind: record.Shortage, Start: op.Start, End: op.End, Host: op.Host, Count: op.Count, Message: "memory"})
	}
	for _, b := range children {
		b.Destroy()
	}
}

// burst has siblings on one host grow together past its memory, and forks more there meanwhile.
func (r *run) burst(rng *rand.Rand) {
	from, host := r.snapshot(rng), r.host(rng)
	r.mu.Lock()
	n := min(r.BurstMiB, r.hostMiB*5/4) / hogMiB
	r.mu.Unlock()
	if from == "" || n == 0 {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	options := client.Options{Host: host, Labels: map[string]string{"wave": "burst"}}
	hogs, _ := r.Fork(from, n, options)
	for _, b := range hogs {
		wg.Go(func() {
			defer b.Destroy()
			_ = survives(b, b.Hog(hogMiB, 3*time.Second)) && survives(b, b.Look())
		})
	}
	for range 4 {
		r.think(rng, time.Second)
		late, _ := r.Fork(from, r.Width, options)
		for _, b := range late {
			wg.Go(func() { b.Prove() })
		}
	}
}

// Prove has the sandbox report its state, and destroys it.
func (b *Box) Prove() {
	survives(b, b.Look())
	b.Destroy()
}

func (r *run) verify() {
	r.Collect()
	r.Evict("")
	var wg sync.WaitGroup
	for _, b := range slices.Concat(r.sleepers, r.oldSleepers) {
		wg.Go(b.Prove)
	}
	wg.Wait()
	for _, id := range slices.Concat(r.snapshots, r.oldSnapshots) {
		children, op := r.Fork(id, 1, client.Options{Queue: time.Minute})
		if op.Error == record.Refused {
			r.Log.Add(record.Op{Kind: record.Fork, Snapshot: id, Error: record.Unavailable, Message: "refused, and so never proved"})
		}
		for _, b := range children {
			wg.Go(b.Prove)
		}
	}
	wg.Wait()
}
