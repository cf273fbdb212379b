package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/bench/report"
)

// extraPhases each do one thing to every resident sandbox, so that its cost can be measured alone.
var extraPhases = []string{"idle", "calls", "snapshot", "idle-paused", "calls-again", "park", "idle-parked", "wake"}

// Slice changes breadth for a few hosts on one machine. Its zero value is the profile.
type Slice struct {
	// StepEvery is the time between the steps of the ramp, and Hold is the length of the hold.
	StepEvery, Hold time.Duration
	// Also names the extraPhases to run.
	Also []string
}

func (s *Slice) register(cmd *cobra.Command) {
	// All are off, as they depart from the profile. They halve a run, and show what each kind of call costs a host.
	// scripts/slice.py turns them on. See journal/slice.md.
	cmd.Flags().DurationVar(&s.StepEvery, "step-every", 0, "the time between the steps of the ramp (default 1m)")
	cmd.Flags().DurationVar(&s.Hold, "hold", 0, "how long to hold (default 3m)")
	cmd.Flags().StringSliceVar(&s.Also, "also", nil, "phases to add, of "+strings.Join(extraPhases, ", "))
}

func (s *Slice) check() error {
	for _, name := range s.Also {
		if !slices.Contains(extraPhases, name) {
			return fmt.Errorf("there is no phase %q to add; there are %s", name, strings.Join(extraPhases, ", "))
		}
	}
	return nil
}

func (s *Slice) note(r *report.Report) {
	if s.stepEvery() != stepInterval {
		r.Note("a step every %v, where the profile has %v", s.stepEvery(), stepInterval)
	}
	if s.hold() != holdTime {
		r.Note("a hold of %v, where the profile has %v", s.hold(), holdTime)
	}
	if len(s.Also) > 0 {
		r.Note("phases that the profile lacks: %s", strings.Join(s.Also, ", "))
	}
}

func (s *Slice) stepEvery() time.Duration { return cmp.Or(max(0, s.StepEvery), stepInterval) }

func (s *Slice) hold() time.Duration { return cmp.Or(max(0, s.Hold), holdTime) }

func (s *Slice) skips(phase string) bool {
	return slices.Contains(extraPhases, phase) && !slices.Contains(s.Also, phase)
}

func (b *breadth) idle(ctx context.Context) error {
	sleep(ctx, 15*time.Second)
	return nil
}

// toEach returns a phase that does something to every resident, with a few calls at a time for each host.
func (b *breadth) toEach(what string, do func(context.Context, *resident) error) func(context.Context) error {
	return func(ctx context.Context) error {
		each(b.alive(), 4*len(b.hosts), func(_ int, m *resident) { b.problem(ctx, what, do(ctx, m)) })
		return nil
	}
}

func (b *breadth) takeTurn(ctx context.Context, m *resident) error {
	return b.call(ctx, m.box, m.state.Turn())
}

func (b *breadth) takeSnapshot(ctx context.Context, m *resident) error {
	_, err := b.snapshot(ctx, m.box, nil)
	return err
}

func (b *breadth) park(ctx context.Context, m *resident) error { return b.do(ctx, m.box.Park) }
