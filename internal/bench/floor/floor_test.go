package floor_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/forkyard/forkyard/internal/bench/floor"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// The model in Go must agree with real git, pip, grep and Python, on every kind of call.
func TestModelAgreesWithRealPrograms(t *testing.T) {
	profile := work.Smoke
	// Few and short files make edits collide and touch.
	profile.Repo, profile.Heap, profile.Turns = work.Files{Count: 4, Bytes: 1024}, 1<<20, work.LogNormal{Median: 24}
	groups := work.NewJob(profile, 1).Groups(1, 1)
	all := slices.Concat(groups[0].Plans(), groups[1].Plans())
	branching := slices.IndexFunc(all, func(p *work.Plan) bool { return p.Steps[12].Branches != nil })
	wrong := *all[16]
	wrong.Steps = all[17].Steps

	plans := [][]*work.Plan{all[:2], all[branching : branching+1]}
	// Each step's answer must hold on both sides of its call.
	var probed []work.Step
	for _, step := range all[0].Steps {
		before := step.Answer
		before.Or = ""
		probed = append(probed, work.Step{Call: before}, step, work.Step{Call: step.Answer})
	}
	all[0].Steps = probed
	if floors, err := floor.Measure(t.Context(), groups, plans); err != nil || floors[0] <= 0 {
		t.Fatal(floors, err)
	}

	wrong.Steps = wrong.Steps[len(wrong.Steps)-1:]
	_, err := floor.Measure(t.Context(), groups[:1], [][]*work.Plan{{&wrong}})
	if _, ok := errors.AsType[*work.WrongError](err); !ok {
		t.Fatalf("grading without the turns before it gave %v", err)
	}
}
