package policy

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var draws = flag.Uint64("draws", 8, "how many workloads of each kind the tests of the queues draw")

// A drawnHost runs drawn commands as the policy grants them. Its cores are shared equally, but go first to commands with a bound.
// Its sandboxes keep no memory between commands, so it never has to park one.
type drawnHost struct {
	*rand.Rand
	policy   *Policy
	host     Sample
	jobs     []*job
	byTicket map[Ticket]*job
	// mostRunning is the most commands that have run at once, and mostPinned the highest reading of that.
	mostRunning int
	mostPinned  float64
}

// A stage is a part of a job. It takes that long if each of its threads has a core, and adds memory evenly.
type stage struct {
	length  time.Duration
	threads float64
	adds    uint64
}

// A job is a sandbox with one command, which is asked for at a given time.
type job struct {
	Sandbox
	request Request
	at      time.Duration
	stages  []stage
	// blocked says that its sandbox never lets it begin.
	blocked bool

	ticket         Ticket
	began, ended   time.Duration
	progress, lost time.Duration
}

const never = 1000 * time.Hour

func (j *job) waited(now time.Duration) time.Duration {
	if j.began != 0 {
		return j.began - j.at
	}
	return now - j.at
}

// forEachDraw calls test with hosts of several sizes.
func forEachDraw(t *testing.T, test func(*testing.T, *drawnHost)) {
	for seed := range *draws {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, newDrawnHost(seed))
		})
	}
}

func newDrawnHost(seed uint64) *drawnHost {
	d := &drawnHost{Rand: rand.New(rand.NewPCG(seed, 1)), policy: New(Defaults()), byTicket: map[Ticket]*job{}}
	d.host = idleHost(2048 * mib << d.IntN(3))
	d.host.Cores = 1 << d.IntN(4)
	return d
}

func (d *drawnHost) upTo(most time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(most)))
}

// share returns that part of the memory at which busy sandboxes are parked.
func (d *drawnHost) share(part float64) uint64 {
	limit := d.host.Memory.Limit
	return uint64(part * Defaults().Watermarks[Critical] * float64(limit-min(Defaults().PauseReserve, limit/8)))
}

// add has count sandboxes ask for a command together, that long from now. If text is zero, each has another.
func (d *drawnHost) add(count int, after time.Duration, request Request, stages ...stage) (jobs []*job) {
	for range count {
		j := &job{request: request, at: d.host.Now + after + d.upTo(200*time.Millisecond), stages: slices.Clone(stages)}
		j.ID = ID(len(d.jobs) + 1)
		j.request.Sandbox = j.ID
		if j.request.Text == 0 {
			j.request.Text = d.Uint64()
		}
		d.jobs, jobs = append(d.jobs, j), append(jobs, j)
	}
	return jobs
}

func (d *drawnHost) begin(granted []Ticket) {
	for _, ticket := range granted {
		j := d.byTicket[ticket]
		j.began, j.Queued, j.InCall = d.host.Now, false, true
	}
}

// run goes on until all of jobs have ended, or for that long.
func (d *drawnHost) run(longest time.Duration, jobs []*job) {
	unfinished := func(j *job) bool { return j.ended == 0 }
	for end := d.host.Now + longest; d.host.Now < end && slices.ContainsFunc(jobs, unfinished); d.host.Now += simulatedTick {
		d.step()
		d.compute()
		for _, j := range d.jobs {
			if j.ticket == 0 && j.at <= d.host.Now {
				ticket, granted := d.policy.Ask(d.host.Now, j.request)
				j.ticket, j.Queued, d.byTicket[ticket] = ticket, true, j
				d.begin(granted)
			}
		}
	}
}

func (d *drawnHost) step() {
	sample := d.host
	sample.Sandboxes = make([]Sandbox, 0, len(d.jobs))
	for _, j := range d.jobs {
		sample.Sandboxes = append(sample.Sandboxes, j.Sandbox)
		sample.Memory.Private += j.Private
	}
	sample.Memory.Used = sample.Memory.Private
	plan := d.policy.Step(sample)
	d.mostPinned = max(d.mostPinned, float64(sample.Memory.Private)/float64(plan.Capacity))
	d.begin(plan.Granted)
}

func (d *drawnHost) compute() {
	running := slices.DeleteFunc(slices.Clone(d.jobs), func(j *job) bool { return !j.InCall || j.blocked })
	d.mostRunning = max(d.mostRunning, len(running))
	wanted := map[bool]float64{}
	for _, j := range running {
		wanted[j.request.Bounded] += j.stages[0].threads
	}
	cores := float64(d.host.Cores)
	speeds := map[bool]float64{true: min(cores/wanted[true], 1), false: min(max(cores-wanted[true], 0.1)/wanted[false], 1)}
	for _, j := range running {
		now, speed := j.stages[0], 1.0
		if now.threads > 0 {
			speed = speeds[j.request.Bounded]
		}
		done := min(time.Duration(speed*float64(simulatedTick)), now.length-j.progress)
		behind := time.Duration((1 - speed) * float64(simulatedTick))
		j.progress, j.lost, j.Hindered = j.progress+done, j.lost+behind, j.Hindered+behind
		j.CPU += time.Duration(now.threads * float64(done))
		j.Private += uint64(float64(now.adds) * float64(done) / float64(now.length))
		j.Commands, j.Demand, j.DemandAt = 1, now.threads, d.host.Now+1
		if j.progress == now.length {
			j.progress, j.stages = 0, j.stages[1:]
		}
		if len(j.stages) == 0 {
			j.ended, j.LastCall, j.InCall, j.Commands, j.Private = d.host.Now, d.host.Now, false, 0, 0
			d.begin(d.policy.Finish(d.host.Now, j.ticket))
		}
	}
}

// mustStartWithin runs the host until jobs have ended.
func (d *drawnHost) mustStartWithin(t *testing.T, limit time.Duration, jobs []*job) {
	t.Helper()
	d.run(10*time.Minute, jobs)
	for _, j := range jobs {
		if waited := j.waited(d.host.Now); waited > limit {
			t.Fatalf("on %d cores and %d MiB, a command of %q waited for %v", d.host.Cores, d.host.Memory.Limit/mib, j.request.Family, waited)
		}
	}
}

var (
	echo    = stage{length: 5 * time.Millisecond, threads: 1}
	endless = stage{length: never, threads: 1}
)

// smallCommands adds some that need hardly any memory, from a time on.
func (d *drawnHost) smallCommands(family string, from time.Duration) (jobs []*job) {
	for range 4 {
		work := []stage{echo, {length: 3 * time.Second}, {length: 20 * time.Millisecond, threads: 1}}[d.IntN(3)]
		jobs = append(jobs, d.add(1+d.IntN(32), from+d.upTo(time.Minute), Request{Family: family}, work)...)
	}
	return jobs
}

func TestNoCommandWaitsLongBesideSlowGrowers(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		growers := 1 + d.IntN(3)
		first := stage{length: time.Second + d.upTo(5*time.Second), threads: 0.3, adds: d.share((0.3 + 0.3*d.Float64()) / float64(growers))}
		d.add(growers, 0, Request{Family: "task", Text: 1}, first, stage{length: 100 * time.Second, adds: d.share(0.3 / float64(growers))})
		d.mustStartWithin(t, 10*time.Second, append(d.smallCommands("task", time.Second), d.smallCommands("other", 0)...))
	})
}

func TestAnIdleHostRefusesNoGroupBesideASlowGrower(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		d.add(1, 0, Request{Family: "task"}, stage{length: time.Second, adds: d.share(0.5)}, stage{length: 100 * time.Second, adds: d.share(0.3)})
		d.run(2*time.Second+d.upTo(20*time.Second), append(d.add(15, 2*time.Second, Request{Family: "task"}, echo), d.jobs[0]))
		if ticket, granted := d.policy.Ask(d.host.Now, Request{Kind: Group, Count: 2}); !slices.Contains(granted, ticket) {
			t.Errorf("a new group waits: %v", d.policy.Why(ticket))
		}
	})
}

func TestEndlessLoopsStarveNobody(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		text := uint64(d.IntN(2))
		for family := range 1 + d.IntN(3) {
			d.add(16*d.host.Cores, 0, Request{Family: fmt.Sprint("loops ", family), Text: text}, endless)
		}
		quick := d.add(8, d.upTo(time.Minute), Request{Family: "other"}, echo)
		quick = append(quick, d.add(4, 2*time.Second+d.upTo(time.Minute), Request{Family: "loops 0"}, echo)...)
		if text != 0 { // which tells it from the loops that it comes with
			quick = append(quick, d.add(1, 0, Request{Family: "loops 0"}, echo)...)
		}
		slower := d.add(2, time.Minute+d.upTo(time.Minute), Request{Family: "slower"}, stage{length: 300 * time.Millisecond, threads: 1})
		for _, j := range slower {
			j.CPU = time.Hour // so it is not taken for quick
		}
		d.mustStartWithin(t, 10*time.Second, append(quick, slower...))
	})
}

// Commands' own timers run once they have begun, so no way past the queue may let slow ones pile up.
func TestSlowCommandsDoNotPileUp(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		work, text := stage{length: time.Second + d.upTo(5*time.Second), threads: 1}, uint64(d.IntN(2))
		for family := range 1 + d.IntN(8) {
			d.add(16*d.host.Cores, d.upTo(10*time.Second), Request{Family: fmt.Sprint(family), Text: text}, work)
		}
		d.run(2*time.Minute, d.jobs)
		if most := 4 * int(d.policy.slots()); d.mostRunning > most {
			t.Errorf("%d commands of %v ran at once on %d cores", d.mostRunning, work.length, d.host.Cores)
		}
	})
}

func TestCommandsThatCannotBeginKeepNobodyWaiting(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		waking, stopped := d.IntN(2) == 0, d.IntN(2) == 0
		stuck := d.add(64*d.host.Cores, 0, Request{Family: "task"}, echo)
		for _, j := range stuck {
			j.blocked, j.Parked, j.Demand, j.CPU = true, true, 1, time.Second
			j.Waking, j.Blocked, j.Stopped = waking, true, stopped
		}
		others := d.add(4, d.upTo(10*time.Second), Request{Family: "task"}, stage{length: 200 * time.Millisecond, threads: 1})
		for _, j := range others {
			j.CPU = time.Hour
		}
		d.mustStartWithin(t, 2*time.Second, others)
		if !stopped {
			return
		}
		// If the pause fails, they must not all begin at once.
		for _, j := range stuck {
			j.blocked, j.Parked, j.Waking, j.Blocked, j.Stopped = false, false, false, false, false
		}
		if d.run(time.Minute, stuck); d.mostRunning > 2*int(d.policy.slots()) {
			t.Errorf("%d ran at once", d.mostRunning)
		}
	})
}

// grade gives each of 16 rollouts the three attempts that the clients make, and returns how many were interrupted at each.
func (d *drawnHost) grade(suite ...stage) (interrupted [3]int) {
	request := Request{Bounded: true, CPUs: 2, Text: 1}
	attempts := map[*job]int{}
	for _, j := range d.add(16, 0, request, suite...) {
		attempts[j] = 0
	}
	for end := d.host.Now + time.Hour; len(attempts) > 0 && d.host.Now < end; {
		d.run(simulatedTick, d.jobs)
		for _, j := range slices.SortedFunc(maps.Keys(attempts), func(a, b *job) int { return int(a.ID) - int(b.ID) }) {
			if j.ended == 0 {
				continue
			}
			if n := attempts[j]; j.lost > max(time.Second, (j.ended-j.began)/10) {
				if interrupted[n]++; n < 2 {
					attempts[d.add(1, 0, request, suite...)[0]] = n + 1
				}
			}
			delete(attempts, j)
		}
	}
	interrupted[2] += len(attempts)
	return interrupted
}

func (d *drawnHost) parallelStage() stage {
	return stage{length: time.Second + d.upTo(20*time.Second), threads: float64(min(2, d.host.Cores))}
}

func TestGradersDoNotInterruptEachOther(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		serial := stage{length: time.Second + d.upTo(20*time.Second), threads: 1}
		if interrupted := d.grade(serial, stage{length: 1 + d.upTo(time.Second/2)}, d.parallelStage()); interrupted != [3]int{} {
			t.Errorf("on %d cores, so many were interrupted at each attempt: %v", d.host.Cores, interrupted)
		}
	})
}

func TestGradersThatSleepFirstAreScoredInTheEnd(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		if interrupted := d.grade(stage{length: time.Second + d.upTo(10*time.Second)}, d.parallelStage()); interrupted[2] > 0 {
			t.Errorf("on %d cores, so many were interrupted at each attempt: %v", d.host.Cores, interrupted)
		}
	})
}

func TestGradersThatOnlySleepKeepNobodyWaiting(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		d.mustStartWithin(t, 10*time.Second, d.add(32, 0, Request{Bounded: true, CPUs: 2, Text: 1}, echo, stage{length: time.Minute}))
	})
}

func TestALargeGraderIsNotPassedForEver(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		for i := range 100 * d.host.Cores {
			d.add(1, time.Duration(i)*time.Second/time.Duration(d.host.Cores), Request{Bounded: true, CPUs: 1}, stage{length: time.Second, threads: 1})
		}
		d.mustStartWithin(t, 10*time.Second, d.add(1, 10*time.Second, Request{Bounded: true, CPUs: 64}, echo))
	})
}

func TestSiblingsWaitForWhatTheSameCommandHasNeeded(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		request := Request{Family: "task", Text: 1}
		tests := []stage{{length: time.Second/2 + d.upTo(20*time.Second), adds: d.share(0.1 + 0.3*d.Float64())}, {length: 1 + d.upTo(5*time.Second)}}
		d.run(time.Minute, d.add(1, 0, request, tests...))
		d.mustStartWithin(t, 10*time.Second, d.add(64, time.Second, Request{Family: "task"}, echo))
		d.mustStartWithin(t, 5*time.Minute, d.add(16, time.Second, request, tests...))
		if d.mostPinned > Defaults().Watermarks[Critical]+0.01 { // growth is followed in steps of MinGrowth
			t.Errorf("they overfilled the host: %.2f", d.mostPinned)
		}
	})
}

func TestGradersThatHangAsleepKeepNobodyWaiting(t *testing.T) {
	forEachDraw(t, func(t *testing.T, d *drawnHost) {
		request, start := Request{Bounded: true, CPUs: 2, Text: 1}, stage{length: 2*time.Second + d.upTo(2*time.Second)}
		d.run(time.Minute, d.add(1, 0, request, start, d.parallelStage()))
		d.add(max(d.host.Cores/2, 1), 0, request, stage{length: never})
		others := d.add(4, time.Second/4, Request{Bounded: true, CPUs: 2}, echo)
		d.run(5*time.Second, others)
		if ticket, granted := d.policy.Ask(d.host.Now, Request{Kind: Group, Count: 2}); !slices.Contains(granted, ticket) {
			t.Fatalf("a new group waits: %v", d.policy.Why(ticket))
		}
		d.mustStartWithin(t, 10*time.Second, others)
	})
}

func TestOnlyGradersThatUseTheCoresMakeAHostRefuseGroups(t *testing.T) {
	for threads, refused := range map[float64]bool{1: false, 2: true} {
		d := newDrawnHost(1)
		d.host.Cores = 4
		d.run(10*time.Second, d.add(8, 0, Request{Bounded: true, CPUs: 2}, stage{length: never, threads: threads}))
		if ticket, granted := d.policy.Ask(d.host.Now, Request{Kind: Group, Count: 2}); slices.Contains(granted, ticket) == refused {
			t.Errorf("beside graders with %v threads, a new group waits for %q", threads, d.policy.Why(ticket))
		}
	}
}
