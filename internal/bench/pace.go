package bench

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/bench/report"
)

// Pace changes the clock of smoke or weight for a machine that is smaller than the profile's. Its zero value is the profile's clock.
type Pace struct {
	// Interval is the time between groups.
	Interval time.Duration
	// Hurry shortens the thinking of the last rollouts, which would take minutes on an idle host.
	Hurry bool
	// Faster divides all thinking, and the wait for the preemption. With as many times fewer tasks and less memory, the load is the same.
	Faster uint
}

func (p *Pace) register(cmd *cobra.Command) {
	// Both are off, as they depart from the profile. With them, 12 tasks load each of 8 cores as 47 load each of 32, and a run is short
	// enough for daily work. scripts/host-rig.sh turns them on. See journal/host-rig.md.
	cmd.Flags().DurationVar(&p.Interval, "interval", 0, "the time between groups (default 1s)")
	cmd.Flags().BoolVar(&p.Hurry, "hurry", false, "let the last rollouts think faster, to end sooner")
	cmd.Flags().UintVar(&p.Faster, "faster", 0, "think that many times as fast")
}

// pacer keeps a run's Pace.
type pacer struct {
	Pace
	ungraded atomic.Int64
}

func (p *pacer) note(r *report.Report) {
	if p.interval() != groupInterval {
		r.Note("a group every %v, where the profile has %v", p.interval(), groupInterval)
	}
	if p.Faster > 1 {
		r.Note("thinking is %d times as fast as the profile's", p.Faster)
	}
	if p.Hurry {
		r.Note("the last rollouts think faster than the profile's")
	}
}

func (p *pacer) interval() time.Duration { return cmp.Or(max(0, p.Interval), groupInterval) }

func (p *pacer) shorten(d time.Duration) time.Duration { return d / time.Duration(max(p.Faster, 1)) }

// think is how long a thought lasts. After the preemption, a few rollouts that hurry make the calls of a crowd that does not.
func (p *pacer) think(planned time.Duration, afterPreemption bool) time.Duration {
	const few, crowd = 4, 80
	if planned = p.shorten(planned); !p.Hurry || !afterPreemption {
		return planned
	}
	return planned * time.Duration(min(crowd, max(few, p.ungraded.Load()))) / crowd
}
