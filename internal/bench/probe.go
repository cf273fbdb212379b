package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// The cold probe has a task to itself, so that no other sandbox keeps its bytes warm.
const (
	warmProbeTask = -1
	coldProbeTask = -2

	probePages = 256
)

// probe is an extra sandbox that supplies one kind of sample.
type probe struct {
	*run
	name  string
	taken int
	snap  *client.Snapshot
	box   *client.Sandbox
	state *work.Rollout
	// calm says whether the sample under way began outside the preemption.
	calm bool
}

// probes returns a loop for each kind of sample, paced to fill the window.
// They wait out the preemption, and carry on after it if they are behind.
func (r *run) probes(window time.Duration) []func(context.Context) {
	if r.Samples == 0 || !r.leads() {
		return nil
	}
	loop := func(name string, task int, sample func(*probe, context.Context) error) func(context.Context) {
		return func(ctx context.Context) {
			(&probe{run: r, name: name}).keepUp(ctx, task, window*9/10/time.Duration(r.Samples), sample)
		}
	}
	loops := []func(context.Context){
		loop(report.ResumeResident, warmProbeTask, (*probe).resident),
		loop(report.ResumeParked, warmProbeTask, (*probe).parked),
		loop(report.ResumeCold, coldProbeTask, (*probe).cold),
	}
	if r.Profile != "breadth" {
		loops = append(loops, loop(report.Fork, warmProbeTask, (*probe).forks), loop(report.SnapshotAcked, warmProbeTask, (*probe).snapshots))
	}
	return loops
}

// keepUp takes the probe's samples. If its sandbox is lost, the run has failed, but a new one takes the rest.
func (p *probe) keepUp(ctx context.Context, task int, period time.Duration, sample func(*probe, context.Context) error) {
	for life := 0; ctx.Err() == nil; life++ {
		p.box, p.state = nil, p.job.Task(task).Rollout(p.name, life)
		err := p.repeat(ctx, task, period, sample)
		if failed, ok := errors.AsType[sampleError](err); ok {
			p.problem(context.WithoutCancel(ctx), "probe", failed.error)
		} else {
			p.problem(ctx, "probe of "+p.name, err)
		}
		if p.destroy(ctx, p.box); api.KindOf(err) != api.SandboxLost || p.snap == nil {
			return
		}
	}
}

// A sampleError counts even if the probe has been told to stop meanwhile.
type sampleError struct{ error }

func (e sampleError) Unwrap() error { return e.error }

func (p *probe) repeat(ctx context.Context, task int, period time.Duration, sample func(*probe, context.Context) error) (err error) {
	if p.snap, err = p.prepare(ctx, p.job.Task(task)); err != nil {
		return err
	}
	boxes, err := p.fork(ctx, p.snap, 1, p.options(false))
	if err != nil {
		return err
	}
	p.box = boxes[0]
	// A probe is in the middle of a rollout, with changes of its own.
	if err := p.call(ctx, p.box, p.state.Dirty(min(probePages, p.job.Heap/work.PageSize/8), true)); err != nil {
		return err
	}
	tick := time.NewTicker(period)
	defer tick.Stop()
	for p.taken < p.Samples {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
		if p.calm = p.preemption.steady(); !p.calm {
			continue
		}
		if err := p.follow(ctx); err != nil {
			return err
		}
		// A sample is never abandoned, or the slowest would go unrecorded.
		if err := sample(p, context.WithoutCancel(ctx)); err != nil {
			return sampleError{err}
		}
		if p.calm {
			p.taken++
		}
	}
	return nil
}

// follow moves the probe to where the load has gone.
func (p *probe) follow(ctx context.Context) error {
	if pin := *p.pin.Load(); pin == "" || pin == p.box.Host() {
		return nil
	}
	if err := p.do(ctx, p.box.Pause); err != nil {
		return err
	}
	_, err := p.timeResume(ctx, p.box, p.state.Answer())
	return err
}

func (p *probe) sample(name string, took time.Duration, err error) error {
	if p.calm = p.calm && p.preemption.steady(); p.calm {
		p.time(name, took, err)
	}
	return err
}

// timeResume times a resume until the sandbox has answered.
func (r *run) timeResume(ctx context.Context, box *client.Sandbox, answer work.Call) (time.Duration, error) {
	options, generation, began := r.options(false), box.Generation(), time.Now()
	err := r.placing(ctx, options, func(ctx context.Context, options client.Options) error { return box.Resume(ctx, options) })
	if err == nil && box.Generation() != generation {
		err = api.Errorf(api.SandboxLost, "%s was lost before it was resumed", box.ID)
	}
	if err == nil {
		rpc := time.Since(began)
		var exit *api.Exit
		exit, err = r.callAs(ctx, box, answer, client.NewKey())
		name, _ := ctx.Value(nameKey{}).(string)
		logProbe(name, began, rpc, exit)
	}
	return time.Since(began), err
}

func (p *probe) resume(ctx context.Context, name string) error {
	took, err := p.timeResume(context.WithValue(ctx, nameKey{}, name), p.box, p.state.Answer())
	return p.sample(name, took, err)
}

func (p *probe) resident(ctx context.Context) error {
	record, err := patiently(ctx, p.run, p.box.Get)
	if err != nil {
		return err
	}
	if record.Usage.GetParked() {
		p.calm = false // the host has parked it, so this only wakes it for the next sample
	}
	return p.resume(ctx, report.ResumeResident)
}

func (p *probe) parked(ctx context.Context) error {
	if err := p.do(ctx, p.box.Park); err != nil {
		return fmt.Errorf("park: %w", err)
	}
	return p.resume(ctx, report.ResumeParked)
}

func (p *probe) cold(ctx context.Context) error {
	if err := p.do(ctx, p.box.Pause); err != nil {
		return fmt.Errorf("pause: %w", err)
	}
	if err := p.do(ctx, func(ctx context.Context) error {
		_, err := client.Call(ctx, p.yard, p.yard.Yard.Evict, &api.EvictRequest{Sandbox: p.box.ID})
		return err
	}); err != nil {
		return fmt.Errorf("evict: %w", err)
	}
	return p.resume(ctx, report.ResumeCold)
}

func (p *probe) forks(ctx context.Context) error {
	answers := answersOf(p.job.Task(warmProbeTask), "fork", p.report.Counted(report.Checked))
	began := time.Now()
	boxes, err := p.forkAndAnswer(ctx, p.snap, answers)
	defer p.destroy(ctx, boxes...)
	return p.sample(report.Fork, time.Since(began), err)
}

// answersOf returns a first answer for each of a group of fresh forks.
func answersOf(task *work.Task, purpose string, n int) []work.Call {
	state, answers := task.Rollout(purpose, n), make([]work.Call, work.Width)
	for i := range answers {
		answers[i] = state.Answer()
	}
	return answers
}

func (r *run) forkAndAnswer(ctx context.Context, snap *client.Snapshot, answers []work.Call) ([]*client.Sandbox, error) {
	began := time.Now()
	boxes, err := r.fork(ctx, snap, len(answers), r.options(false))
	rpc := time.Since(began)
	errs := make([]error, len(boxes))
	var last atomic.Pointer[api.Exit]
	each(boxes, 0, func(i int, box *client.Sandbox) {
		exit, err := r.callAs(ctx, box, answers[i], client.NewKey())
		errs[i] = err
		last.Store(exit)
	})
	logProbe("fork", began, rpc, last.Load())
	return boxes, errors.Join(err, first(errs))
}

func (p *probe) snapshots(ctx context.Context) error {
	if err := p.call(ctx, p.box, p.state.Dirty(probePages, false)); err != nil {
		return err
	}
	began := time.Now()
	snap, err := p.snapshot(ctx, p.box, nil)
	if err := p.sample(report.SnapshotAcked, time.Since(began), err); err != nil {
		return err
	}
	// Only the host can know how long the processes stood still.
	if stopped := snap.Info.Timing.GetStoppedUs(); stopped > 0 {
		_ = p.sample(report.SnapshotStopped, time.Duration(stopped)*time.Microsecond, nil)
	}
	return p.do(ctx, snap.Delete)
}

// weighIdleForks measures, on a quiet cluster, what one more fork that has
// answered once adds to the hosts' memory. A first round warms whatever is shared.
func (r *run) weighIdleForks(ctx context.Context) error {
	const groups = 4
	task := r.job.Task(warmProbeTask)
	snap, err := r.prepare(ctx, task)
	if err != nil {
		return err
	}
	var boxes []*client.Sandbox
	defer func() { r.destroy(ctx, boxes...) }()
	var totals [2]float64
	for round, count := range []int{1, groups} {
		for n := range count {
			more, err := r.forkAndAnswer(ctx, snap, answersOf(task, "idle", round+n))
			if boxes = append(boxes, more...); err != nil {
				return err
			}
		}
		sleep(ctx, time.Second) // for pools to refill
		status, err := r.status(ctx, false)
		if err != nil {
			return err
		}
		totals[round] = total(status, (*api.Load).GetMemoryTotal)
	}
	record, err := patiently(ctx, r, boxes[len(boxes)-1].Get)
	if err != nil {
		return err
	}
	// The difference is noisy, so it may not come out below what one sandbox is charged.
	r.report.Figure(report.IdleForkBytes, report.Number(max((totals[1]-totals[0])/(groups*work.Width), float64(record.Usage.GetPrivateBytes()))))
	return nil
}

type nameKey struct{}

func logProbe(name string, began time.Time, rpc time.Duration, exit *api.Exit) {
	lost, t := exit.GetStalled(), exit.GetTiming()
	slog.Debug("probe_"+strings.TrimPrefix(name, "resume "), "all", time.Since(began).Milliseconds(), "rpc", rpc.Milliseconds(), "queue", t.GetQueueUs()/1000, "run", t.GetRunUs()/1000,
		"cores", lost.GetCpuUs()/1000, "host", lost.GetHostUs()/1000, "store", lost.GetStoreUs()/1000)
}
