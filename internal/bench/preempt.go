package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// preemption takes every enrolled sandbox to storage and back, once.
type preemption struct {
	// forks is entered around snapshots and forks of rollouts, so that the
	// preemption begins between them and knows every sandbox.
	forks forkGate
	// begun ends at the pause request.
	begun context.Context
	begin context.CancelFunc
	// unanswered counts the enrolled sandboxes that have neither answered again nor failed.
	unanswered sync.WaitGroup
	over       atomic.Bool
	regrades   chan struct{}

	mu        sync.Mutex
	tickets   map[string]*ticket
	pausedAt  time.Time
	resumedAt time.Time
}

// ticket is one sandbox's passage through the preemption.
type ticket struct {
	box     *client.Sandbox
	resumed chan struct{}
	err     error // set before resumed is closed
	settle  sync.Once
	done    func()
	left    atomic.Bool
}

func newPreemption() *preemption {
	p := &preemption{tickets: map[string]*ticket{}, regrades: make(chan struct{}, 16)}
	p.begun, p.begin = context.WithCancel(context.Background())
	return p
}

// enrol returns nil for a sandbox that is made after the preemption has begun.
func (p *preemption) enrol(box *client.Sandbox) *ticket {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.begun.Err() != nil {
		return nil
	}
	p.unanswered.Add(1)
	p.tickets[box.ID] = &ticket{box: box, resumed: make(chan struct{}), done: sync.OnceFunc(p.unanswered.Done)}
	return p.tickets[box.ID]
}

// leave says that the preemption need not wait for this sandbox any longer.
func (t *ticket) leave() {
	if t != nil {
		t.left.Store(true)
		t.done()
	}
}

func (t *ticket) release(err error) { t.settle.Do(func() { t.err = err; close(t.resumed) }) }

func (p *preemption) steady() bool { return p.begun.Err() == nil || p.over.Load() }

func (p *preemption) requested() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pausedAt
}

// answerAgain waits for a sandbox to be resumed, and has it answer.
func (r *run) answerAgain(ctx context.Context, t *ticket, answer work.Call) error {
	defer t.leave()
	select {
	case <-t.resumed:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := t.err
	if err == nil {
		err = r.call(ctx, t.box, answer)
	}
	took := time.Since(r.preemption.resumedAt)
	slog.Debug("answered again", "sandbox", t.box.ID, "after", report.Millis(took))
	r.time(report.Preempted, took, err)
	return err
}

// pauseAll begins the preemption, and returns when every rollout of this driver is in storage.
func (r *run) pauseAll(ctx context.Context) error {
	p := r.preemption
	due := time.Now()
	p.forks.between(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pausedAt = time.Now()
		p.begin()
	})
	r.report.Figure(report.PreemptionLateMillis, report.Millis(p.pausedAt.Sub(due)))

	slog.Info("pausing everything", "sandboxes", len(p.tickets))
	labels := map[string]string{driverLabel: r.driver()}
	progress := func(o *api.Outcome, _, _ int) {
		slog.Debug("paused", "sandbox", o.Id, "after", report.Millis(time.Since(p.pausedAt)))
		if t := p.tickets[o.Id]; t != nil && o.Failure == nil {
			r.time(report.Paused, time.Since(p.pausedAt), nil)
			r.finished("pause", t.box, false)
		}
	}
	err := r.do(ctx, func(ctx context.Context) error { return r.pause(ctx, client.Batch{Labels: labels, Progress: progress}) })
	r.report.Figure(report.PauseMillis, millis(time.Since(p.pausedAt), err))
	if err != nil {
		return fmt.Errorf("pause: %w", err)
	}
	// A command that was abandoned on its way can arrive after the pause, and resume its sandbox.
	return r.do(ctx, func(ctx context.Context) error {
		records, err := r.yard.ListSandboxes(ctx, labels)
		var stragglers []*client.Sandbox
		for _, record := range records {
			if t := p.tickets[record.Id]; t != nil && record.State == api.Sandbox_LIVE {
				stragglers = append(stragglers, t.box)
			}
		}
		if len(stragglers) > 0 {
			slog.Info("pausing again", "sandboxes", len(stragglers))
			err = r.pause(ctx, client.Batch{Sandboxes: stragglers})
		}
		return err
	})
}

// pause does not mind that a rollout which has ended, and is being destroyed, is not found.
func (r *run) pause(ctx context.Context, batch client.Batch) error {
	_, err := r.yard.Pause(ctx, batch)
	if failures, ok := errors.AsType[*client.BatchError](err); ok && ctx.Err() == nil {
		failures.Failed = slices.DeleteFunc(failures.Failed, func(o *api.Outcome) bool {
			t := r.preemption.tickets[o.Id]
			return o.Failure.Kind == api.NotFound && t != nil && t.left.Load()
		})
		if len(failures.Failed) == 0 {
			return nil
		}
	}
	return err
}

// resumeAll brings each sandbox back on the live host after the one that it left,
// and returns when all have answered.
func (r *run) resumeAll(ctx context.Context) {
	p, hosts := r.preemption, r.hosts
	if status, err := r.status(ctx, true); err == nil {
		// One that is late with a renewal still counts, or the next would be sent two hosts' sandboxes.
		if present := hostsIn(status, "live", "silent"); len(present) > 0 {
			hosts = present
		}
	}
	if pin := *r.pin.Load(); pin != "" {
		r.pin.Store(new(after(hosts, pin)))
	}
	moves := map[string][]*client.Sandbox{}
	for _, t := range p.tickets {
		if to := after(hosts, t.box.Host()); !t.left.Load() {
			moves[to] = append(moves[to], t.box)
		}
	}

	slog.Info("resuming everything on other hosts")
	p.resumedAt = time.Now()
	each(slices.Collect(maps.Keys(moves)), 0, func(_ int, host string) { r.resumeOn(ctx, host, r.Profile == "breadth" && len(hosts) > 2, moves[host]) })
	for _, t := range p.tickets {
		t.release(fmt.Errorf("%s was not resumed", t.box.ID))
	}
	p.unanswered.Wait()
	p.over.Store(true)
	r.report.Figure(report.ResumeMillis, report.Millis(time.Since(p.resumedAt)))
	slog.Info("everything has answered again", "after", time.Since(p.resumedAt).Round(time.Millisecond))
}

// resumeOn lets what does not fit on host go to a third, if spill is set. If host has died, they follow the pin, or go anywhere.
func (r *run) resumeOn(ctx context.Context, host string, spill bool, boxes []*client.Sandbox) {
	tickets := r.preemption.tickets
	generations := map[string]uint64{}
	var left []string
	for _, box := range boxes {
		generations[box.ID] = box.Generation()
		if host != "" && !slices.Contains(left, box.Host()) {
			left = append(left, box.Host())
		}
	}
	var homeless []*client.Sandbox
	err := r.do(ctx, func(ctx context.Context) error {
		var refused []*client.Sandbox
		var refusal error
		_, err := r.yard.Resume(ctx, client.Batch{Sandboxes: boxes, Host: host, Queue: r.Patience / 2, OrElsewhere: spill, Avoid: left,
			Progress: func(o *api.Outcome, _, _ int) {
				switch t := tickets[o.Id]; {
				case o.Failure.GetKind() == api.Refused:
					refused, refusal = append(refused, t.box), o.Failure.Err()
				case o.Failure.GetKind() == api.Invalid && host != "":
					homeless = append(homeless, t.box)
				case o.Failure != nil:
					t.release(fmt.Errorf("resume of %s: %w", o.Id, o.Failure.Err()))
				case o.Generation != generations[o.Id]:
					t.release(api.Errorf(api.SandboxLost, "%s was lost before it was paused", o.Id))
				default:
					t.release(nil)
				}
			}})
		if refusal != nil && ctx.Err() == nil {
			boxes = refused
			return refusal
		}
		return err
	})
	if len(homeless) > 0 {
		r.report.Note("a host that the preemption was to come back to had gone")
		next := r.repin(ctx, host)
		if next == host {
			next = ""
		}
		r.resumeOn(ctx, next, spill, homeless)
	}
	for _, box := range boxes {
		tickets[box.ID].release(fmt.Errorf("resume of %s on %s: %w", box.ID, host, err))
	}
}
