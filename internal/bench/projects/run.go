package projects

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// patience is how long one project may take.
const patience = 30 * time.Minute

// Config chooses what to run.
type Config struct {
	Seed uint64
	// Group is how many rollouts of a project run at once.
	Group    int
	Projects []string
}

// Names lists the projects.
func Names() (names []string) {
	for _, p := range all {
		names = append(names, p.name)
	}
	return names
}

// Run measures the projects one after another. It fails at the first answer that differs from the container's.
func Run(ctx context.Context, yard *client.Client, config Config) (*Report, error) {
	var chosen []project
	for _, name := range config.Projects {
		i := slices.Index(Names(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no project %q, only %v", name, Names())
		}
		chosen = append(chosen, all[i])
	}
	if config.Group < 1 {
		return nil, errors.New("a group has at least one rollout")
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("the containers need root")
	}
	root, err := buildRoot(ctx)
	if err != nil {
		return nil, err
	}
	if err := root.publish(ctx, yard); err != nil {
		return nil, err
	}
	report := &Report{Seed: config.Seed, Group: config.Group}
	for _, p := range chosen {
		g := &group{project: p, Config: config, yard: yard, root: root, result: newResult(p)}
		if err := g.measure(ctx); err != nil {
			return nil, fmt.Errorf("%s, seed %d: %w", p.name, config.Seed, err)
		}
		report.Projects = append(report.Projects, g.result.concluded())
	}
	return report, nil
}

// A shell runs a script that must succeed, and returns all that it wrote.
type shell func(ctx context.Context, script string) (string, error)

func shellOf(box *client.Sandbox) shell {
	return func(ctx context.Context, script string) (string, error) {
		r, err := box.Run(ctx, script)
		if err == nil && r.Exit.Code != 0 {
			err = work.Wrongf("exit code %d: %s%s", r.Exit.Code, r.Stdout, r.Stderr)
		}
		return string(r.Stdout) + string(r.Stderr), err
	}
}

// A group is the rollouts of one project.
type group struct {
	project
	Config
	yard   *client.Client
	root   *rootFS
	result *Result
}

// An answer is what one call wrote, and how long it took.
type answer struct {
	text string
	took time.Duration
}

func (g *group) measure(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	slog.Info("in containers", "project", g.name)
	right, err := g.inContainers(ctx)
	if err != nil {
		return err
	}
	slog.Info("in sandboxes", "project", g.name)
	got, err := g.inSandboxes(ctx)
	if err != nil {
		return err
	}
	for turn := range turns {
		for i := range g.Group {
			for c, call := range g.turn {
				want, have := right[turn][i][c], got[turn][i][c]
				if have.text != want.text {
					return work.Wrongf("%s, after the %s of rollout %d: got %q, and the container %q", call.name, turnNames[turn], i, have.text, want.text)
				}
				g.result.Answers++
				g.result.Calls[c].Container[turn] += g.share(want.took)
				g.result.Calls[c].Sandbox[turn] += g.share(have.took)
			}
		}
	}
	return nil
}

// share is what one rollout's time adds to the group's mean, in ms.
func (g *group) share(d time.Duration) float64 { return d.Seconds() * 1000 / float64(g.Group) }

func (g *group) script(n uint64, script string) string {
	return fmt.Sprintf("set -eo pipefail; cd /work/%s; N=%d\n%s", g.name, n, script)
}

// prepare starts the servers and takes one turn, which fills the project's caches.
func (g *group) prepare(ctx context.Context, run shell) error {
	if _, err := run(ctx, g.script(0, g.start)); err != nil {
		return fmt.Errorf("starting: %w", err)
	}
	_, err := g.takeTurn(ctx, run, 0)
	return err
}

func (g *group) takeTurn(ctx context.Context, run shell, n uint64) ([]answer, error) {
	var answers []answer
	for _, call := range g.turn {
		began := time.Now()
		text, err := run(ctx, g.script(n, call.script))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", call.name, err)
		}
		answers = append(answers, answer{text, time.Since(began)})
		slog.Debug("answered", "call", call.name, "n", n, "took", time.Since(began), "text", text)
	}
	return answers, nil
}

// each runs do for all the rollouts at once, and returns its mean time in ms.
func (g *group) each(do func(i int) error) (mean float64, err error) {
	var rollouts errgroup.Group
	times := make([]time.Duration, g.Group)
	for i := range times {
		rollouts.Go(func() error {
			defer func(began time.Time) { times[i] = time.Since(began) }(time.Now())
			return do(i)
		})
	}
	err = rollouts.Wait()
	for _, took := range times {
		mean += g.share(took)
	}
	return mean, err
}

// allTakeTurn returns the answers of each rollout.
func (g *group) allTakeTurn(ctx context.Context, turn int, shellOf func(i int) shell) ([][]answer, error) {
	answers := make([][]answer, g.Group)
	_, err := g.each(func(i int) (err error) {
		n := rand.New(rand.NewPCG(g.Seed, uint64(i*turns+turn))).Uint64N(1e8)*turns + uint64(turn) + 1
		answers[i], err = g.takeTurn(ctx, shellOf(i), n)
		return err
	})
	return answers, err
}

func (g *group) inContainers(ctx context.Context) (answers [turns][][]answer, err error) {
	containers := make([]*container, g.Group)
	defer func() {
		for _, c := range containers {
			if c != nil {
				err = errors.Join(err, c.close())
			}
		}
	}()
	_, err = g.each(func(i int) (err error) {
		if containers[i], err = startContainer(ctx, g.root); err != nil {
			return err
		}
		return g.prepare(ctx, containers[i].run)
	})
	for turn := 0; turn < turns && err == nil; turn++ {
		answers[turn], err = g.allTakeTurn(ctx, turn, func(i int) shell { return containers[i].run })
	}
	return answers, err
}

func (g *group) inSandboxes(ctx context.Context) (answers [turns][][]answer, err error) {
	options := client.Options{Labels: map[string]string{"bench-real": client.NewKey()}, TTL: patience, Queue: patience}
	defer func() { err = errors.Join(err, g.remove(ctx, options.Labels)) }()
	task, err := g.prepareTask(ctx, options)
	if err != nil {
		return answers, err
	}
	var boxes []*client.Sandbox
	before := [turns]func() error{
		func() (err error) {
			defer timed(&g.result.Fork)()
			boxes, err = task.Fork(ctx, g.Group, options)
			return err
		},
		func() error { return g.branch(ctx, boxes, options) },
		func() error { return g.resumeCold(ctx, boxes) },
	}
	for turn := 0; turn < turns && err == nil; turn++ {
		if err = before[turn](); err == nil {
			answers[turn], err = g.allTakeTurn(ctx, turn, func(i int) shell { return shellOf(boxes[i]) })
		}
		if err != nil {
			err = fmt.Errorf("the %s: %w", turnNames[turn], err)
		}
	}
	return answers, err
}

func timed(ms *float64) (stop func()) {
	began := time.Now()
	return func() { *ms = time.Since(began).Seconds() * 1000 }
}

func (g *group) prepareTask(ctx context.Context, options client.Options) (*client.Snapshot, error) {
	box, err := g.yard.Create(ctx, g.root.name, options)
	if err != nil {
		return nil, err
	}
	if err := g.prepare(ctx, shellOf(box)); err != nil {
		return nil, err
	}
	task, err := box.Snapshot(ctx, options)
	return task, errors.Join(err, box.Destroy(ctx))
}

// branch replaces each sandbox with a fork of its own snapshot.
func (g *group) branch(ctx context.Context, boxes []*client.Sandbox, options client.Options) (err error) {
	parents, snapshots := slices.Clone(boxes), make([]*client.Snapshot, len(boxes))
	if g.result.Snapshot, err = g.each(func(i int) (err error) {
		snapshots[i], err = boxes[i].Snapshot(ctx, options)
		return err
	}); err != nil {
		return err
	}
	if g.result.Branch, err = g.each(func(i int) error {
		child, err := snapshots[i].Fork(ctx, 1, options)
		copy(boxes[i:], child)
		return err
	}); err != nil {
		return err
	}
	_, err = g.yard.Destroy(ctx, client.Batch{Sandboxes: parents})
	return err
}

func (g *group) resumeCold(ctx context.Context, boxes []*client.Sandbox) error {
	stop := timed(&g.result.Pause)
	if _, err := g.yard.Pause(ctx, client.Batch{Sandboxes: boxes}); err != nil {
		return err
	}
	stop()
	if err := g.yard.Evict(ctx, ""); err != nil {
		return err
	}
	defer timed(&g.result.Resume)()
	_, err := g.yard.Resume(ctx, client.Batch{Sandboxes: boxes})
	return err
}

func (g *group) remove(ctx context.Context, labels map[string]string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	_, destroyErr := g.yard.Destroy(ctx, client.Batch{Labels: labels})
	snapshots, err := g.yard.ListSnapshots(ctx, labels)
	for _, snapshot := range snapshots {
		err = errors.Join(err, g.yard.Snapshot(snapshot.Id).Delete(ctx))
	}
	return errors.Join(destroyErr, err)
}
