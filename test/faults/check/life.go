package check

import (
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/forkyard/forkyard/test/faults/record"
)

// life is all that clients may rely on about one sandbox.
//
// Within a generation, each step is applied once, in order, and nothing else
// changes the state. A new generation begins at the last save that a client was
// told of, or at a later state, as a host may have saved it unasked. Once a
// client has been told of a loss, that generation never answers again.
type life struct {
	generation uint64
	saved, now chain
	lost, gone bool
}

// event is one instant of a call. A call that failed halfway has two: what it may have done, and its failure.
type event struct {
	record.Op
	perhaps bool
}

func stateIn(op record.Op) chain {
	state, _, _ := strings.Cut(op.Output, " ")
	return state
}

// next returns the states that e can leave s in: none, if s cannot explain e.
func (c *checker) next(s life, e event) []life {
	switch {
	case e.perhaps:
		return append(c.attempt(s, e.Op), s)
	case e.Error == record.Lost:
		s.lost = s.lost || e.Generation == 0 || e.Generation == s.generation
		return []life{s}
	case e.Error == record.NotFound:
		return only(s, s.gone)
	case e.Kind == record.Destroy:
		return []life{{gone: true}}
	case s.gone:
		return nil
	case e.Kind == record.Rollback:
		to := c.snapshots[e.Snapshot].State
		return only(life{generation: e.Answered, saved: to, now: to}, e.Answered > s.generation)
	}
	var after []life
	for _, s := range c.reach(s, max(e.Generation, e.Answered)) {
		switch e.Kind {
		case record.Step:
			s.now = c.lineage.after(s.now, e.Token)
		case record.Snapshot, record.Pause:
			s.saved = s.now
		}
		if (e.Kind == record.Step || e.Kind == record.Look) && stateIn(e.Op) != s.now || e.Kind == record.Snapshot && e.State != s.now {
			continue
		}
		after = append(after, s)
	}
	return after
}

// reach returns the states in which s can answer as the given generation.
func (c *checker) reach(s life, generation uint64) (states []life) {
	if generation <= s.generation {
		return only(s, generation == s.generation && !s.lost)
	}
	for _, state := range c.lineage.between(s.saved, s.now) {
		states = append(states, life{generation: generation, saved: state, now: state})
	}
	return states
}

// attempt returns the state after a call that failed, had it been carried out all the same.
func (c *checker) attempt(s life, op record.Op) []life {
	current := !s.gone && op.Generation == s.generation
	switch op.Kind {
	case record.Step:
		s.now = c.lineage.after(s.now, op.Token)
		return only(s, current && !s.lost)
	case record.Rollback:
		to := c.snapshots[op.Snapshot].State
		return only(life{generation: s.generation, saved: to, now: to, lost: true}, current)
	case record.Destroy:
		return []life{{gone: true}}
	}
	return nil
}

func only(s life, legal bool) []life {
	if !legal {
		return nil
	}
	return []life{s}
}

func events(ops []record.Op) (history []porcupine.Operation) {
	for _, op := range ops {
		add := func(perhaps bool, end int64) {
			history = append(history, porcupine.Operation{Input: event{op, perhaps}, Call: op.Start.UnixNano(), Return: end})
		}
		changes := op.Kind == record.Step || op.Kind == record.Rollback || op.Kind == record.Destroy
		switch {
		case op.Error == "" && op.Exit == 0, op.Error == record.NotFound && op.Kind != record.Rollback:
			add(false, op.End.UnixNano())
		case op.Error == record.Lost:
			add(false, op.End.UnixNano())
			if changes {
				add(true, op.End.UnixNano())
			}
		case changes && op.Error != record.Refused && op.Error != record.NotFound:
			add(true, math.MaxInt64)
		}
	}
	return history
}

// lifecycle looks for an order of one sandbox's calls, true to their times, that life explains.
func (c *checker) lifecycle(ops []record.Op, from chain) {
	model := (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{life{generation: 1, saved: from, now: from}} },
		Step: func(s, e, _ any) (states []any) {
			for _, s := range c.next(s.(life), e.(event)) {
				states = append(states, s)
			}
			return states
		},
	}).ToModel()
	if porcupine.CheckOperations(model, events(ops)) {
		return
	}
	// Blame the first call that nothing begun before its end can explain.
	slices.SortFunc(ops, func(a, b record.Op) int { return a.End.Compare(b.End) })
	i := sort.Search(len(ops)-1, func(i int) bool {
		begun := slices.DeleteFunc(slices.Clone(ops), func(op record.Op) bool { return op.Start.After(ops[i].End) })
		return !porcupine.CheckOperations(model, events(begun))
	})
	c.violate(blame(ops[:i], ops[i]), "no order of the sandbox's calls explains the last of these", ops[max(0, i-8):i+1]...)
}

// blame names the promise that a wrong answer most likely breaks, given the calls before it.
func blame(before []record.Op, op record.Op) Promise {
	if op.Kind != record.Step && op.Kind != record.Look {
		return OnePlace
	}
	for _, earlier := range slices.Backward(before) {
		switch {
		case earlier.Error != "":
		case earlier.Kind == record.Pause || earlier.Kind == record.Rollback || earlier.Kind == record.Resume:
			return Saved
		case earlier.Kind == record.Step || earlier.Kind == record.Look:
			return Isolated
		}
	}
	return Isolated
}
