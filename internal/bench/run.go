// Package bench runs the main job against a cluster, through its public API alone.
// Package work makes the calls and knows their answers; this one keeps the clock.
// docs/bench.md defines what is timed.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// Config describes one run.
type Config struct {
	// Profile is smoke, weight, breadth or chain.
	Profile string
	Seed    uint64
	// Tasks lowers the number of tasks; zero is the profile's own.
	Tasks int
	// Samples is how many of each probe to aim for; zero runs none.
	Samples int
	// Shard of Shards says which part of breadth this driver runs.
	Shard, Shards int
	// FromScratch prepares every rollout anew, in place of forking.
	FromScratch bool
	Pace        Pace
	Slice       Slice
	// AllowInterrupted is for a cluster that is given faults. On a healthy one, an interrupted command fails the run.
	AllowInterrupted bool
	// Patience bounds each call, with its queueing and retries. Zero is five minutes.
	Patience time.Duration
	// OnFailure, if set, hears of every failure and wrong answer. The report keeps only the first few.
	OnFailure func(error)
	// OnSetback, if set, hears of every refusal that is retried, and every interrupted command.
	OnSetback func(error)
	// OnPhase, if set, is given the report so far after each of breadth's phases.
	OnPhase func(*report.Report) error
}

// Labels on what a run makes.
const (
	runLabel    = "bench-run"
	driverLabel = "bench-driver" // on rollouts: what this driver pauses
	taskLabel   = "bench-task"   // on a task's snapshot: how other drivers find it
)

type run struct {
	Config
	yard   *client.Client
	job    *work.Job
	report *report.Report
	id     string
	hosts  []string
	// pin is the host that new sandboxes must go to, if any.
	pin        atomic.Pointer[string]
	snapshots  sync.Map // task number -> *prepared
	preemption *preemption
	meter      meter
	pacer      pacer
}

// Run runs a profile and cleans up after it. Failed rollouts and wrong answers are
// in the report; the error is for a run that could not begin.
func Run(ctx context.Context, yard *client.Client, config Config) (*report.Report, error) {
	r := &run{Config: config, yard: yard, report: report.New(config.Profile), preemption: newPreemption()}
	r.Shards, r.report.InterruptedAllowed = max(1, r.Shards), r.AllowInterrupted
	if r.Patience == 0 {
		r.Patience = 5 * time.Minute
	}
	profile, body := work.Weight, r.batch
	switch r.Profile {
	case "smoke":
		profile = work.Smoke
	case "weight":
	case "breadth":
		profile, body = work.Breadth, r.breadth
	case "chain":
		body = r.chain
	default:
		return nil, fmt.Errorf("there is no profile %q", r.Profile)
	}
	r.job, r.id = work.NewJob(profile, r.Seed), fmt.Sprintf("%s-%d", r.Profile, r.Seed)
	if r.Shards == 1 {
		r.id += "-" + client.NewKey()[:6]
	}
	r.pin.Store(new(""))
	if err := r.survey(ctx); err != nil {
		return nil, err
	}
	r.report.Drivers = r.Shards
	r.report.Seeds, r.report.Parts = []uint64{r.Seed}, []string{fmt.Sprintf("%d %d/%d", r.Seed, r.Shard, r.Shards)}

	began := time.Now()
	slog.Info("starting", "run", r.id, "hosts", len(r.hosts))
	stop := func() {}
	if r.leads() {
		stop = background(ctx, r.collect, r.watch)
	}
	r.problem(ctx, "run", body(ctx))
	stop()
	r.report.Figure(report.RunMillis, report.Millis(time.Since(began)))
	if ctx.Err() != nil {
		r.problem(context.WithoutCancel(ctx), "run", errors.New("interrupted"))
	}
	r.problem(ctx, "cleaning up", r.cleanUp(context.WithoutCancel(ctx)))
	r.report.Conclude(nil)
	return r.report, nil
}

// leads reports whether this driver does what only one of them should.
func (r *run) leads() bool { return r.Shard == 0 }

func (r *run) owns(n int) bool { return n%r.Shards == r.Shard }

func (r *run) survey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute) // a full Status lists the store
	defer cancel()
	status, err := r.yard.Status(ctx, false)
	if err != nil {
		return fmt.Errorf("cannot reach the cluster: %w", err)
	}
	if r.hosts = hostsIn(status, "live"); len(r.hosts) == 0 {
		return errors.New("the cluster has no live host")
	}
	if _, err := client.Call(ctx, r.yard, r.yard.Yard.GetImage, &api.GetRequest{Id: baseImage}); err != nil {
		return fmt.Errorf("the benchmark needs the image %q: %w", baseImage, err)
	}
	r.report.Hosts, r.report.Replicated = len(r.hosts), status.Replicated
	return nil
}

func hostsIn(status *api.StatusResponse, states ...string) (names []string) {
	for _, host := range status.GetHosts() {
		if slices.Contains(states, host.State) {
			names = append(names, host.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// background runs loops until stop is called, which waits for them.
func background(ctx context.Context, loops ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

// each calls f for every item, with at most limit calls at a time, or all at once if limit is zero.
func each[T any](items []T, limit int, f func(i int, item T)) {
	if limit == 0 {
		limit = len(items)
	}
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(limit, len(items)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(items); i = int(next.Add(1)) - 1 {
				f(i, items[i])
			}
		})
	}
	workers.Wait()
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// problem records an error outside any rollout, unless it only says that ctx has ended.
func (r *run) problem(ctx context.Context, what string, err error) {
	if err != nil && (ctx.Err() == nil || isWrong(err)) {
		r.record(report.Errors, what, err)
	}
}

func isWrong(err error) bool {
	_, wrong := errors.AsType[*work.WrongError](err)
	return wrong
}

func (r *run) record(count, what string, err error) {
	if r.OnFailure != nil {
		r.OnFailure(fmt.Errorf("%s: %w", what, err))
	}
	r.report.Count(count, 1)
	if isWrong(err) {
		r.report.Count(report.Wrong, 1)
	}
	if r.report.Problem(what+": "+err.Error(), isWrong(err)) {
		slog.Error(what, "err", err)
	}
}

// patiently runs a call within the run's patience, and repeats it while it is refused.
func patiently[T any](ctx context.Context, r *run, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for {
		result, err := call(ctx)
		failure := api.FailureOf(err)
		if failure.GetKind() != api.Refused || !sleep(ctx, max(failure.RetryAfter.AsDuration(), 50*time.Millisecond)) {
			return result, err
		}
		r.report.Count(report.Retries, 1)
		r.setback(err)
	}
}

// do is patiently for a call with no result.
func (r *run) do(ctx context.Context, call func(context.Context) error) error {
	_, err := patiently(ctx, r, func(ctx context.Context) (any, error) { return nil, call(ctx) })
	return err
}

// call runs a call and checks its answer.
func (r *run) call(ctx context.Context, box *client.Sandbox, call work.Call) error {
	_, err := r.callAs(ctx, box, call, client.NewKey())
	return err
}

func (r *run) callAs(ctx context.Context, box *client.Sandbox, call work.Call, key string) (*api.Exit, error) {
	result, err := patiently(ctx, r, func(ctx context.Context) (*client.Result, error) {
		return box.Exec(ctx, &api.ExecRequest{Target: &api.Target{Key: key}, Script: call.Script, Stdin: call.Stdin}, client.Output{})
	})
	if api.KindOf(err) == api.Interrupted { // its answer must be right all the same
		r.report.Count(report.Interrupted, 1)
		r.setback(fmt.Errorf("%s on %s: %w", box.ID, box.Host(), err))
		r.report.Interruption(api.FailureOf(err).Message)
		err = api.Uninterrupted(err)
	}
	if err == nil {
		r.report.Count(report.Checked, 1)
		if call.Kind == work.Grade {
			r.countGrade(result.Exit)
		}
		err = call.Check(int(result.Exit.Code), result.Stdout, result.Stderr)
	}
	if err != nil {
		return nil, fmt.Errorf("%s in %s on %s: %w", call.Kind, box.ID, box.Host(), err)
	}
	return result.Exit, nil
}

// countGrade records whether a grading command stayed within the default bound on lost time. The benchmark's calls set none.
func (r *run) countGrade(exit *api.Exit) {
	r.report.Count(report.Grades, 1)
	bound := api.MaxLost(api.GradingMaxLost.Microseconds(), api.GradingMaxLostShare, exit.Timing.GetRunUs())
	if exit.Stalled.GetSinceStartUs() <= bound && !exit.Stalled.GetInterrupted() {
		r.report.Count(report.GradesWithinBound, 1)
	}
}

const baseImage = "base"

// options are for the run's sandboxes. Only rollouts are preempted.
func (r *run) options(rollout bool) client.Options {
	labels := map[string]string{runLabel: r.id, taskLabel: "none"}
	if rollout {
		labels[driverLabel] = r.driver()
	}
	return client.Options{Labels: labels, Host: *r.pin.Load(), Queue: r.Patience / 2}
}

func (r *run) driver() string { return fmt.Sprintf("%s-%d", r.id, r.Shard) }

func (r *run) fork(ctx context.Context, from *client.Snapshot, n int, options client.Options) ([]*client.Sandbox, error) {
	var boxes []*client.Sandbox
	err := r.placing(ctx, options, func(ctx context.Context, options client.Options) (err error) {
		boxes, err = from.Fork(ctx, n, options)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fork: %w", err)
	}
	return boxes, nil
}

func (r *run) snapshot(ctx context.Context, box *client.Sandbox, labels map[string]string) (*client.Snapshot, error) {
	snap, err := patiently(ctx, r, func(ctx context.Context) (*client.Snapshot, error) {
		return box.Snapshot(ctx, client.Options{Labels: labels})
	})
	if err != nil {
		return nil, fmt.Errorf("snapshot of %s: %w", box.ID, err)
	}
	return snap, nil
}

// destroy also runs when ctx has ended, so that a stopped probe leaves nothing live.
func (r *run) destroy(ctx context.Context, boxes ...*client.Sandbox) {
	ctx = context.WithoutCancel(ctx)
	boxes = slices.DeleteFunc(slices.Clone(boxes), func(box *client.Sandbox) bool { return box == nil })
	_, err := patiently(ctx, r, func(ctx context.Context) ([]*api.Outcome, error) {
		return r.yard.Destroy(ctx, client.Batch{Sandboxes: boxes})
	})
	r.problem(ctx, "destroy", err)
}

// build creates a sandbox and takes it through the stages.
func (r *run) build(ctx context.Context, options client.Options, stages ...work.Stage) (*client.Sandbox, error) {
	var box *client.Sandbox
	err := r.placing(ctx, options, func(ctx context.Context, options client.Options) (err error) {
		box, err = r.yard.Create(ctx, baseImage, options)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create: %w", err)
	}
	for _, stage := range stages {
		for _, file := range stage.Files {
			if err := r.do(ctx, func(ctx context.Context) error { return box.Write(ctx, path.Join(work.Dir, file.Name), file.Data) }); err != nil {
				return box, fmt.Errorf("writing %s in %s: %w", file.Name, box.ID, err)
			}
		}
		if err := r.call(ctx, box, stage.Call); err != nil {
			return box, err
		}
	}
	return box, nil
}

// prepared is a task's snapshot, once there is one.
type prepared struct {
	once sync.Once
	snap *client.Snapshot
	err  error
}

// prepare returns a task's snapshot. The first call makes it, or waits for the driver that does.
func (r *run) prepare(ctx context.Context, task *work.Task) (*client.Snapshot, error) {
	entry, _ := r.snapshots.LoadOrStore(task.Number, &prepared{})
	p := entry.(*prepared)
	p.once.Do(func() {
		labels := map[string]string{taskLabel: fmt.Sprintf("%s-%d", r.id, task.Number)}
		if task.Number >= 0 && !r.owns(task.Number) {
			p.snap, p.err = r.find(ctx, labels)
			return
		}
		stages, began := task.Stages(), time.Now()
		for {
			box, err := r.build(ctx, r.options(false), stages...)
			if p.err = err; err == nil {
				p.snap, p.err = r.snapshot(ctx, box, labels)
			}
			r.time(report.Prepare, time.Since(began), p.err)
			r.destroy(ctx, box)
			if api.KindOf(p.err) != api.SandboxLost || time.Since(began) > r.Patience {
				return
			}
			// The run has failed, but need not end for the loss of one host.
			r.problem(ctx, fmt.Sprint("preparing task ", task.Number), p.err)
		}
	})
	if p.err != nil {
		return nil, fmt.Errorf("preparing task %d: %w", task.Number, p.err)
	}
	return p.snap, nil
}

func (r *run) find(ctx context.Context, labels map[string]string) (*client.Snapshot, error) {
	return patiently(ctx, r, func(ctx context.Context) (*client.Snapshot, error) {
		for {
			found, err := r.yard.ListSnapshots(ctx, labels)
			if err != nil {
				return nil, err
			}
			if len(found) > 0 {
				return r.yard.Snapshot(found[0].Id), nil
			}
			sleep(ctx, time.Second)
		}
	})
}

// time records a sample, which is infinite if the thing failed.
func (r *run) time(name string, took time.Duration, err error) {
	r.report.Time(name, millis(took, err))
}

// finished records that a sandbox has done its part of one of breadth's phases.
func (r *run) finished(phase string, box *client.Sandbox, failed bool) {
	if r.Profile == "breadth" {
		r.report.Finished(phase, box.Host(), time.Now(), failed)
	}
}

func millis(took time.Duration, err error) report.Number {
	if err != nil {
		return report.Infinite
	}
	return report.Millis(took)
}

// cleanUp removes all that the run made. The leader does it, after the last barrier.
func (r *run) cleanUp(ctx context.Context) error {
	if !r.leads() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	labels := map[string]string{runLabel: r.id}
	_, destroyErr := r.yard.Destroy(ctx, client.Batch{Labels: labels})
	snaps, listErr := r.yard.ListSnapshots(ctx, labels)
	errs := make([]error, len(snaps))
	each(snaps, 64, func(i int, snap *api.Snapshot) { errs[i] = r.yard.Snapshot(snap.Id).Delete(ctx) })
	return errors.Join(destroyErr, listErr, first(errs), r.removeBarriers(ctx))
}

// first returns a wrong answer if there is one, or else any error.
func first(errs []error) (err error) {
	for _, e := range errs {
		if e != nil && (err == nil || isWrong(e) && !isWrong(err)) {
			err = e
		}
	}
	return err
}
