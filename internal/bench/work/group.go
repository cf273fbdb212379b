package work

import (
	"math"
	"runtime"
	"time"
)

// Group is one fork of a task's snapshot, Width ways.
type Group struct {
	Number int
	Task   *Task
	// Extra marks the groups whose task was drawn by Zipf.
	Extra bool

	series string
}

// Groups returns one group for each of the first n tasks, with 10% more among
// them. Those draw from the tasks that are ready by then, when they are prepared
// step at a time.
func (j *Job) Groups(n, step int) []Group {
	return j.series("main", n, func(i int) int { return i }, func(i int) int { return min(n, (i/step+1)*step) })
}

// Visitors returns n groups forked from any of that many tasks, and 10% more by Zipf.
func (j *Job) Visitors(n, tasks int) []Group {
	rng := salt(j.Seed).of("visit", 0).rng()
	return j.series("visit", n, func(int) int { return rng.IntN(tasks) }, func(int) int { return tasks })
}

func (j *Job) series(name string, n int, task, ready func(i int) int) []Group {
	rng := salt(j.Seed).of(name, 1).rng()
	var groups []Group
	for i := range n {
		groups = append(groups, Group{len(groups), j.Task(task(i)), false, name})
		if len(groups)%zipfEvery == zipfEvery-1 || i == n-1 {
			groups = append(groups, Group{len(groups), j.Task(zipf(rng, ready(i))), true, name})
		}
	}
	return groups
}

// Plans works out the group's rollouts.
func (g Group) Plans() []*Plan {
	defer g.Task.Retain()()
	plans := make([]*Plan, Width)
	for i := range plans {
		r := g.Task.Rollout(g.series, g.Number*Width+i)
		r.plan(max(1, int(math.Round(g.Task.job.Turns.draw(r.rng)))))
		r.enlist(g.Number*Width + i)
		plans[i] = r.Plan()
	}
	return plans
}

// Retain keeps the task's contents in memory until release is called, which makes grading siblings cheap.
func (t *Task) Retain() (release func()) {
	contents := t.contents()
	return func() { runtime.KeepAlive(contents) }
}

// Endless returns the group's rollouts as breadth has them: they take turns for
// as long as they are asked to, and expect that to be about life.
func (g Group) Endless(life time.Duration) []*Rollout {
	rollouts := make([]*Rollout, Width)
	for i := range rollouts {
		r := g.Task.Rollout(g.series, g.Number*Width+i)
		r.think = LongThink
		for left := life; ; {
			next := r.drawTurn()
			if left -= next.think; left < 0 && len(r.planned) > 0 {
				break
			}
			r.planned = append(r.planned, next)
		}
		r.enlist(g.Number*Width + i)
		rollouts[i] = r
	}
	return rollouts
}
