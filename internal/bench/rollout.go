package bench

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// group follows the rollouts of one fork, and their branches.
type group struct {
	*run
	number int
	// graded ends when every rollout is graded or has failed.
	graded sync.WaitGroup
	// linger, if not nil, keeps graded rollouts live until it is closed.
	linger <-chan struct{}
	gone   sync.WaitGroup

	mu    sync.Mutex
	wait  report.Number
	hosts []string
}

// rollout is one sandbox on its way through a plan.
type rollout struct {
	*group
	box    *client.Sandbox
	waited account
	// back is closed when the preemption has tried to resume the sandbox; it is nil once it has answered.
	back *ticket
}

// play runs a group that was due at the given time, and records its wait. It
// returns when all are graded; g.gone then tells when all are destroyed.
func (g *group) play(ctx context.Context, spec work.Group, plans []*work.Plan, due time.Time) {
	g.number = spec.Number
	members, err := g.spawn(ctx, spec.Task, len(plans))
	if err != nil {
		for range plans {
			g.finish(ctx, 0, err)
		}
	} else {
		forked, answers := time.Since(due), make([]error, len(plans))
		steady := g.preemption.steady()
		each(members, 0, func(i int, m *rollout) {
			m.waited.addFork(forked)
			answers[i] = m.start(ctx, plans[i])
		})
		if steady && g.preemption.steady() && !g.FromScratch {
			g.time(report.Fork, time.Since(due), first(answers))
		}
		g.graded.Wait()
	}
	g.report.Group(report.Group{Seed: g.Seed, Number: spec.Number, Wait: g.wait, Hosts: g.hosts})
}

// spawn forks a task's snapshot, or prepares the task n times over.
func (g *group) spawn(ctx context.Context, task *work.Task, n int) ([]*rollout, error) {
	g.preemption.forks.enter()
	defer g.preemption.forks.leave()
	if g.FromScratch {
		stages, boxes, errs := task.Stages(), make([]*client.Sandbox, n), make([]error, n)
		each(boxes, 0, func(i int, _ *client.Sandbox) { boxes[i], errs[i] = g.build(ctx, g.options(true), stages...) })
		if err := first(errs); err != nil {
			g.destroy(ctx, boxes...)
			return nil, err
		}
		return g.enrol(boxes), nil
	}
	snap, err := g.prepare(ctx, task)
	if err != nil {
		return nil, err
	}
	boxes, err := g.fork(ctx, snap, n, g.options(true))
	return g.enrol(boxes), err
}

// enrol is called inside the preemption's gate on forks.
func (g *group) enrol(boxes []*client.Sandbox) (members []*rollout) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, box := range boxes {
		if !slices.Contains(g.hosts, box.Host()) {
			g.hosts = append(g.hosts, box.Host())
		}
		member := &rollout{group: g, box: box}
		if g.linger != nil {
			member.back = g.preemption.enrol(box)
		}
		members = append(members, member)
	}
	return members
}

func (g *group) finish(ctx context.Context, waited time.Duration, err error) {
	g.conclude(ctx, err)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wait = max(g.wait, millis(waited, err))
}

// conclude counts a rollout.
func (r *run) conclude(ctx context.Context, err error) {
	switch {
	case err == nil:
		r.report.Count(report.Correct, 1)
	case ctx.Err() != nil && !isWrong(err):
		r.report.Count(report.Failed, 1)
	default:
		r.record(report.Failed, "rollout", err)
	}
}

// start returns at the first answer, and leaves the rest of the rollout running.
func (m *rollout) start(ctx context.Context, plan *work.Plan) error {
	answered := m.step(ctx, work.Step{Call: plan.First, Answer: plan.First})
	m.graded.Add(1)
	m.pacer.ungraded.Add(1)
	m.gone.Go(func() {
		err := answered
		for i := 0; err == nil && i < len(plan.Steps); i++ {
			err = m.step(ctx, plan.Steps[i])
		}
		m.waited.log(m.number)
		m.finish(ctx, m.waited.total, err)
		m.pacer.ungraded.Add(-1)
		m.graded.Done()
		if err == nil && m.linger != nil {
			m.problem(ctx, "after grading", m.stay(ctx, plan))
		}
		m.back.leave()
		m.destroy(ctx, m.box)
	})
	return answered
}

// stay keeps a graded rollout live. If it sits through the preemption, it is graded again at the end.
func (m *rollout) stay(ctx context.Context, plan *work.Plan) error {
	preempted := m.back != nil
	if preempted {
		select {
		case <-m.preemption.begun.Done():
		case <-ctx.Done():
		}
		if err := m.recover(ctx, plan.Last); err != nil {
			return err
		}
	}
	<-m.linger
	if !preempted {
		return nil
	}
	m.preemption.regrades <- struct{}{}
	defer func() { <-m.preemption.regrades }()
	return m.call(ctx, m.box, plan.Steps[len(plan.Steps)-1].Call)
}

func (m *rollout) step(ctx context.Context, step work.Step) error {
	before := step.Answer
	before.Or = ""
	if step.Branches != nil {
		if err := m.branch(ctx, step.Branches, before); err != nil {
			return err
		}
	}

	step.Think = m.pacer.think(step.Think, m.preemption.over.Load())
	// A preempted trainer does not think, so the rest of the thought follows the resume.
	began := time.Now()
	if watch, cancel := m.preemptible(ctx); !sleep(watch, step.Think) {
		cancel()
		left := step.Think - max(0, m.preemption.requested().Sub(began))
		if err := m.recover(ctx, before); err != nil {
			return err
		}
		sleep(ctx, left)
	} else {
		cancel()
	}

	key := client.NewKey()
	watch, cancel := m.preemptible(ctx)
	defer cancel()
	began = time.Now()
	exit, err := m.callAs(watch, m.box, step.Call, key)
	took := time.Since(began)
	if err != nil && !isWrong(err) && watch.Err() != nil && ctx.Err() == nil {
		// The command may be paused halfway. The same key finds it again.
		took = max(0, m.preemption.requested().Sub(began))
		if err := m.recover(ctx, step.Answer); err != nil {
			return err
		}
		began = time.Now()
		exit, err = m.callAs(ctx, m.box, step.Call, key)
		took += time.Since(began)
	}
	m.waited.addCall(took, exit)
	slog.Debug("call", "sandbox", m.box.ID, "kind", step.Call.Kind, "took", report.Millis(took), "waited", report.Millis(m.waited.total))
	m.time("call: "+string(step.Call.Kind), took, err)
	return err
}

// preemptible returns a context that also ends at the preemption, if that is still to be recovered from.
func (m *rollout) preemptible(ctx context.Context) (context.Context, context.CancelFunc) {
	watch, cancel := context.WithCancel(ctx)
	if m.back == nil {
		return watch, cancel
	}
	if m.preemption.begun.Err() != nil {
		cancel()
	}
	stop := context.AfterFunc(m.preemption.begun, cancel)
	return watch, func() { stop(); cancel() }
}

// recover waits until the sandbox is resumed and has answered. None of that time counts.
func (m *rollout) recover(ctx context.Context, answer work.Call) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	back := m.back
	m.back = nil
	return m.answerAgain(ctx, back, answer)
}

// branch snapshots the rollout and forks it. The children inherit its wait so far, and it carries on.
func (m *rollout) branch(ctx context.Context, plans []*work.Plan, answer work.Call) error {
	began := time.Now()
	m.preemption.forks.enter()
	if m.back != nil && m.preemption.begun.Err() != nil {
		m.preemption.forks.leave()
		m.waited.addSnapshot(max(0, m.preemption.requested().Sub(began)))
		if err := m.recover(ctx, answer); err != nil {
			return err
		}
		return m.branch(ctx, plans, answer)
	}
	snap, err := m.snapshot(ctx, m.box, nil)
	m.waited.addSnapshot(time.Since(began))
	m.time("call: branch snapshot", time.Since(began), err)
	if err != nil {
		m.preemption.forks.leave()
		return err
	}

	began, waited := time.Now(), m.waited
	m.graded.Go(func() {
		boxes, err := m.fork(ctx, snap, len(plans), m.options(true))
		children := m.enrol(boxes)
		m.preemption.forks.leave()
		waited.addFork(time.Since(began))
		each(plans, 0, func(i int, plan *work.Plan) {
			if err != nil {
				m.finish(ctx, 0, fmt.Errorf("branch of %s: %w", m.box.ID, err))
				return
			}
			children[i].waited = waited
			_ = children[i].start(ctx, plan) // it records its own failure
		})
	})
	return nil
}
