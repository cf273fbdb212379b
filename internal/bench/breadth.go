package bench

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// Breadth keeps its proportions at any number of hosts.
const (
	fullHosts    = 400
	livePerHost  = 750
	stepInterval = time.Minute
	holdTime     = 3 * time.Minute
	// planAhead is how long before a visiting group is due that its answers are worked out.
	planAhead = 3 * time.Second
	// stormForks is the part of the storm that its gate counts, without the preparing and the destroying.
	stormForks = "storm-forks"
	// resumeCalls is the same for the resume, without the working out of answers.
	resumeCalls = "resume-calls"
)

// breadth is one driver's share of that profile.
type breadth struct {
	*run
	barriers barriers
	step     int // tasks in a step, groups in a minute of the hold, and groups in the storm
	tasks    int

	// turns ends when the residents are to take no more.
	turns    context.Context
	answered sync.WaitGroup // the residents' first answers
	playing  sync.WaitGroup

	mu        sync.Mutex
	residents map[*work.Task][]*resident
}

// resident is a rollout that lives until the run ends.
type resident struct {
	box   *client.Sandbox
	state *work.Rollout
	back  *ticket
	err   error
}

func (r *run) breadth(ctx context.Context) error {
	b := &breadth{run: r, barriers: barriers{run: r}, residents: map[*work.Task][]*resident{}}
	hosts := len(r.hosts)
	// With the extra groups, a task brings 17.6 rollouts.
	b.step, b.tasks = r.job.Tasks*hosts/fullHosts, (livePerHost*hosts*10+175)/176
	if hosts != fullHosts {
		r.report.Note("%d hosts, where the profile has %d: %d tasks a step, and as many groups a minute in the hold and in the storm", hosts, fullHosts, b.step)
	}
	if r.Tasks != 0 && r.Tasks != b.tasks {
		r.report.Note("%d tasks in all, where %d sandboxes a host would take %d", r.Tasks, livePerHost, b.tasks)
		b.tasks = r.Tasks
	}
	r.report.Tasks = b.tasks
	r.Slice.note(r.report)

	var endTurns context.CancelFunc
	b.turns, endTurns = context.WithCancel(ctx)
	defer b.playing.Wait()
	defer endTurns()
	alone := func(do func(context.Context) error) func(context.Context) error {
		return func(ctx context.Context) error {
			if !r.leads() {
				return nil
			}
			return do(ctx)
		}
	}
	phases := []struct {
		name string
		run  func(context.Context) error
	}{
		{"probes", alone(func(ctx context.Context) error { return r.prepareAll(ctx, nil) })},
		{"ramp", b.ramp},
		{"hold", func(ctx context.Context) error { b.hold(ctx, endTurns); return nil }},
		{"idle", b.idle},
		{"calls", b.toEach("a call", b.takeTurn)},
		{"snapshot", b.toEach("a snapshot", b.takeSnapshot)},
		{"pause", r.pauseAll},
		{"weigh", alone(r.weighStore)},
		{"evict", alone(r.evict)},
		{"idle-paused", b.idle},
		{"storm", b.storm},
		{"evict-again", alone(r.evict)},
		{"resume", b.resume},
		{"calls-again", b.toEach("a call", b.takeTurn)},
		{"grade", b.grade},
		{"park", b.toEach("a park", b.park)},
		{"idle-parked", b.idle},
		{"wake", b.toEach("a call", b.takeTurn)},
		{"meter", alone(r.stopMeter)},
		{"destroy", b.destroyResidents},
		{"audit", alone(func(ctx context.Context) error { return r.audit(ctx, true) })},
	}
	for _, phase := range phases {
		if r.Slice.skips(phase.name) {
			continue
		}
		if err := b.barriers.meet(ctx, phase.name+"-next"); err != nil {
			return err
		}
		slog.Info("phase", "name", phase.name)
		began := time.Now()
		r.problem(ctx, phase.name, phase.run(ctx))
		r.report.Span(phase.name, began, time.Now())
		if r.OnPhase != nil {
			r.problem(ctx, "recording the report", r.OnPhase(r.report))
		}
	}
	return b.barriers.part(ctx)
}

// ramp starts a step a minute, and returns when every resident has answered.
func (b *breadth) ramp(ctx context.Context) error {
	began, steps := time.Now(), (b.tasks+b.step-1)/b.step
	step := 0
	for _, g := range b.job.Groups(b.tasks, b.step) {
		if !g.Extra {
			step = g.Task.Number / b.step
		}
		if g.Extra && !b.owns(g.Number) || !g.Extra && !b.owns(g.Task.Number) {
			continue
		}
		sleep(ctx, time.Until(began.Add(time.Duration(step)*b.Slice.stepEvery())))
		life := time.Duration(steps-1-step)*b.Slice.stepEvery() + b.Slice.hold()
		b.answered.Go(func() {
			snap, err := b.prepare(ctx, g.Task)
			b.settle(ctx, snap, err, g.Task, g.Endless(life))
		})
	}
	b.answered.Wait()
	return nil
}

// settle forks residents from a snapshot, returns when they have answered, and leaves them taking turns.
func (b *breadth) settle(ctx context.Context, snap *client.Snapshot, err error, task *work.Task, states []*work.Rollout) {
	var boxes []*client.Sandbox
	if err == nil {
		boxes, err = b.fork(ctx, snap, len(states), b.options(true))
	}
	each(states, 0, func(i int, state *work.Rollout) {
		if err != nil {
			b.conclude(ctx, err)
			return
		}
		m := &resident{box: boxes[i], state: state, back: b.preemption.enrol(boxes[i])}
		b.mu.Lock()
		b.residents[task] = append(b.residents[task], m)
		b.mu.Unlock()
		m.err = b.call(ctx, m.box, state.Answer())
		b.playing.Go(func() {
			if b.takeTurns(ctx, task, m); m.err != nil {
				b.conclude(ctx, m.err)
				m.back.leave()
				b.destroy(ctx, m.box)
			}
		})
	})
}

func (b *breadth) takeTurns(ctx context.Context, task *work.Task, m *resident) {
	for m.err == nil && b.turns.Err() == nil {
		if children := m.state.Branches(); children != nil {
			snap, err := b.snapshot(ctx, m.box, nil)
			b.settle(ctx, snap, err, task, children)
		}
		if !sleep(b.turns, m.state.Think()) {
			return
		}
		call := m.state.Turn()
		began := time.Now()
		m.err = b.call(ctx, m.box, call)
		b.time("resident's call: "+string(call.Kind), time.Since(began), m.err)
	}
}

// hold forks the groups that count, evenly spaced, and returns when all is still.
func (b *breadth) hold(ctx context.Context, endTurns func()) {
	length := b.Slice.hold()
	visitors := b.job.Visitors(int(time.Duration(b.step)*length/time.Minute), b.tasks)
	began := time.Now().Add(planAhead)
	stopProbes := background(ctx, b.probes(length)...)
	var visiting sync.WaitGroup
	for i, spec := range visitors {
		if !b.owns(i) {
			continue
		}
		due := began.Add(length * time.Duration(i) / time.Duration(len(visitors)))
		sleep(ctx, time.Until(due)-planAhead)
		visiting.Go(func() {
			_, _ = b.prepare(ctx, spec.Task) // looked up ahead of time; play meets any error again
			plans, g := spec.Plans(), &group{run: b.run}
			sleep(ctx, time.Until(due))
			g.play(ctx, spec, plans, due)
			g.gone.Wait()
		})
	}
	sleep(ctx, time.Until(began.Add(length)))
	visiting.Wait()
	stopProbes()
	endTurns()
	b.playing.Wait()
}

// storm asks for a step's worth of cold forks at once.
func (b *breadth) storm(ctx context.Context) error {
	type gust struct {
		snap    *client.Snapshot
		answers []work.Call
		boxes   []*client.Sandbox
	}
	var gusts []*gust
	for n := range b.step {
		if task := b.job.Task(n % b.tasks); b.owns(task.Number) {
			snap, err := b.prepare(ctx, task)
			if b.problem(ctx, "storm", err); err == nil {
				gusts = append(gusts, &gust{snap: snap, answers: answersOf(task, "storm", n)})
			}
		}
	}
	var needed api.Sketch
	reads := func() float64 {
		if !b.leads() {
			return 0
		}
		status, err := b.status(ctx, false)
		if b.problem(ctx, "storm", err); err != nil {
			return 0
		}
		for _, host := range status.Hosts {
			needed.Merge(host.Load.GetNeeded())
		}
		return total(status, (*api.Load).GetStoreReadBytes)
	}
	before := reads()
	if err := b.barriers.meet(ctx, "storm-start"); err != nil {
		return err
	}
	slog.Info("forking the storm", "sandboxes", len(gusts)*work.Width)
	began, errs := time.Now(), make([]error, len(gusts))
	each(gusts, 0, func(i int, g *gust) {
		g.boxes, errs[i] = b.forkAndAnswer(ctx, g.snap, g.answers)
		b.time(report.StormAnswered, time.Since(began), errs[i])
		for _, box := range g.boxes {
			b.finished(stormForks, box, errs[i] != nil)
		}
	})
	b.report.Span(stormForks, began, time.Now())
	b.report.Figure(report.StormMillis, millis(time.Since(began), first(errs)))
	slog.Info("the storm has answered")
	b.problem(ctx, "storm", first(errs))
	if err := b.barriers.meet(ctx, "storm-end"); err != nil {
		return err
	}
	b.report.Figure(report.StormReadBytes, report.Number(reads()-before))
	b.report.Figure(report.StormNeededBytes, report.Number(needed.Bytes()))
	each(gusts, 64, func(_ int, g *gust) { b.destroy(ctx, g.boxes...) })
	return nil
}

func (b *breadth) alive() (all []*resident) {
	for task, members := range b.residents {
		b.residents[task] = slices.DeleteFunc(members, func(m *resident) bool { return m.err != nil })
		all = append(all, b.residents[task]...)
	}
	return all
}

func (b *breadth) resume(ctx context.Context) error {
	all := b.alive()
	answers := make([]work.Call, len(all))
	each(all, runtime.GOMAXPROCS(0), func(i int, m *resident) { answers[i] = m.state.Answer() })
	var waiting sync.WaitGroup
	for i, m := range all {
		waiting.Go(func() {
			m.err = b.answerAgain(ctx, m.back, answers[i])
			b.finished(resumeCalls, m.box, m.err != nil)
			if m.err != nil {
				b.conclude(ctx, m.err)
			}
		})
	}
	b.problem(ctx, "resume", b.barriers.meet(ctx, "resume-start"))
	b.resumeAll(ctx)
	waiting.Wait()
	b.report.Span(resumeCalls, b.preemption.resumedAt, time.Now())
	if len(b.alive()) < len(all) {
		b.report.Figure(report.ResumeMillis, report.Infinite)
	}
	return nil
}

// grade goes task by task, about one for each host at a time.
func (b *breadth) grade(ctx context.Context) error {
	var tasks []*work.Task
	for task := range b.residents {
		tasks = append(tasks, task)
	}
	each(tasks, max(2, len(b.hosts)/b.Shards), func(_ int, task *work.Task) {
		defer task.Retain()()
		each(b.residents[task], work.Width, func(_ int, m *resident) {
			call, began := m.state.Grade(), time.Now()
			err := b.call(ctx, m.box, call)
			b.time("resident's call: "+string(call.Kind), time.Since(began), err)
			b.finished("grade", m.box, err != nil)
			b.conclude(ctx, err)
		})
	})
	return nil
}

func (b *breadth) destroyResidents(ctx context.Context) error {
	return b.do(ctx, func(ctx context.Context) error {
		if _, err := b.yard.Destroy(ctx, client.Batch{Labels: map[string]string{driverLabel: b.driver()}}); err != nil {
			return fmt.Errorf("destroy: %w", err)
		}
		return nil
	})
}
