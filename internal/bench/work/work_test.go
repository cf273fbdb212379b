package work

import (
	"math"
	"reflect"
	"testing"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s: got %.3f, want %.3f", what, got, want)
	}
}

func TestScatterReachesEveryPageOnce(t *testing.T) {
	for _, pages := range []int{256, 8192, 32768} {
		seen := map[int]bool{}
		for n := range pages {
			seen[salt(1).of("", pages).scatter(n, pages)] = true
		}
		near(t, "distinct pages", float64(len(seen)), float64(pages), 0)
	}
}

func TestZipfHasExponentOne(t *testing.T) {
	const draws = 200000
	rng, counts := salt(1).rng(), make([]float64, packageSets)
	for range draws {
		counts[zipf(rng, packageSets)]++
	}
	for i, count := range counts {
		near(t, "rank times share", count*float64(i+1)/counts[0], 1, 0.06)
	}
}

func TestRolloutsFollowTheProfile(t *testing.T) {
	job := NewJob(Weight, 1)
	near(t, "groups", float64(len(job.Groups(47, 47))), 52, 0)
	total := 0
	for _, size := range job.Task(0).sizes {
		total += size
	}
	near(t, "repository bytes", float64(total), 20*mib, 0)

	// The same behaviour, on a task that is quick to model.
	job = NewJob(Weight, 1)
	job.Repo, job.Heap, job.Data, job.Dirty = Files{4, 4096}, 64*PageSize, PageSize, LogNormal{Median: 9 * PageSize}
	job.Packages = Files{20, 4096}
	const rollouts = 400
	kinds, turns, writers, branches := map[Kind]float64{}, 0.0, 0.0, 0.0
	for n := range rollouts {
		r := job.Task(1).Rollout("test", n)
		r.plan(1 + n%12)
		r.enlist(n)
		for _, step := range r.Plan().Steps {
			branches += float64(len(step.Branches))
			if step.Call.Kind != Grade {
				kinds[step.Call.Kind]++
				turns++
			}
		}
		near(t, "pages dirtied", float64(len(r.heap)), 9, 0)
		writers += float64(len(r.data))
	}
	near(t, "writers", writers, rollouts/4, 0)
	near(t, "branches", branches, 2*rollouts/20, 0)
	for kind, share := range map[Kind]float64{Read: 0.175, Grep: 0.175, Edit: 0.25, Ask: 0.25, Git: 0.1, Tests: 0.05} {
		near(t, string(kind), kinds[kind]/turns, share, 0.03)
	}
}

func TestASeedDecidesEverything(t *testing.T) {
	plans := func(seed uint64) []*Plan { return NewJob(Breadth, seed).Visitors(3, 5)[2].Plans() }
	if !reflect.DeepEqual(plans(1), plans(1)) || reflect.DeepEqual(plans(1), plans(2)) {
		t.Error("plans must depend on the seed, and on nothing else")
	}
}
