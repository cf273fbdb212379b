package bench

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/bench/work"
)

const (
	groupInterval = time.Second
	preemptAfter  = 10 * time.Second
	// prepareAtOnce bounds the driver's memory: a weight task uploads about 110 MiB.
	prepareAtOnce = 16
)

// planAll works out every call and answer of smoke or weight.
func planAll(job *work.Job, tasks int) ([]work.Group, [][]*work.Plan) {
	groups := job.Groups(tasks, tasks)
	plans := make([][]*work.Plan, len(groups))
	each(groups, min(16, runtime.GOMAXPROCS(0)), func(i int, g work.Group) { plans[i] = g.Plans() })
	return groups, plans
}

// batch runs smoke or weight.
func (r *run) batch(ctx context.Context) error {
	tasks := r.job.Tasks
	if r.Tasks != 0 && r.Tasks != tasks {
		r.report.Note("%d tasks, where the profile has %d", r.Tasks, tasks)
		tasks = r.Tasks
	}
	r.report.Tasks = tasks
	r.pacer.Pace = r.Pace
	r.pacer.note(r.report)
	if err := r.noteRig(ctx); err != nil {
		return err
	}
	slog.Info("working out the answers")
	groups, plans := planAll(r.job, tasks)

	slog.Info("preparing", "tasks", tasks)
	var all []*work.Task
	for n := range tasks {
		all = append(all, r.job.Task(n))
	}
	if r.FromScratch {
		r.report.Note("every rollout is prepared from scratch, not forked")
		all, r.Samples = nil, 0
	}
	if err := r.prepareAll(ctx, all); err != nil {
		return err
	}
	if r.Samples > 0 {
		r.problem(ctx, "idle forks", r.weighIdleForks(ctx))
	}

	slog.Info("forking", "groups", len(groups))
	began := time.Now()
	preemptAt := time.Duration(len(groups)-1)*r.pacer.interval() + r.pacer.shorten(preemptAfter)
	stopProbes := background(ctx, r.probes(preemptAt)...)
	linger, players := make(chan struct{}), make([]*group, len(groups))
	var graded sync.WaitGroup
	for i, spec := range groups {
		players[i] = &group{run: r, linger: linger}
		due := began.Add(time.Duration(i) * r.pacer.interval())
		graded.Go(func() {
			sleep(ctx, time.Until(due))
			players[i].play(ctx, spec, plans[i], due)
		})
	}

	sleep(ctx, time.Until(began.Add(preemptAt)))
	r.problem(ctx, "preemption", r.pauseAll(ctx))
	r.problem(ctx, "weighing the store", r.weighStore(ctx))
	r.problem(ctx, "emptying the caches", r.evict(ctx))
	r.resumeAll(ctx)
	graded.Wait()
	stopProbes()
	r.problem(ctx, "reading the hosts' CPU", r.stopMeter(ctx))

	slog.Info("all are graded; checking again those graded before the preemption")
	close(linger)
	for _, g := range players {
		g.gone.Wait()
	}
	return r.audit(ctx, false)
}

// prepareAll prepares tasks, and the probes' beside them.
func (r *run) prepareAll(ctx context.Context, tasks []*work.Task) error {
	if r.Samples > 0 {
		tasks = append(tasks, r.job.Task(warmProbeTask), r.job.Task(coldProbeTask))
	}
	errs := make([]error, len(tasks))
	each(tasks, prepareAtOnce, func(i int, task *work.Task) { _, errs[i] = r.prepare(ctx, task) })
	return first(errs)
}

// noteRig pins weight to one host, and notes how the hosts differ from the profile's.
func (r *run) noteRig(ctx context.Context) error {
	if len(r.hosts) == 1 {
		r.report.Note("one host, so the preemption comes back to the same one")
	}
	if r.Profile == "smoke" {
		if len(r.hosts) != 3 {
			r.report.Note("%d hosts, where the profile has 3", len(r.hosts))
		}
		return nil
	}
	r.pin.Store(&r.hosts[0])
	used := r.hosts[:min(2, len(r.hosts))] // the preemption comes back on the second
	status, err := r.status(ctx, true)
	for _, host := range status.GetHosts() {
		limit := float64(host.Load.GetMemoryLimit()) / (1 << 30)
		if slices.Contains(used, host.Name) && host.State == "live" && (host.Cores != 32 || limit > 16 || limit < 14) {
			r.report.Note("a host has %d cores and a limit of %.1f GiB, where the profile has 32 and 16", host.Cores, limit)
		}
	}
	return err
}
