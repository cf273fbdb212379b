package sandbox

import (
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A clock is a sandbox's monotonic and boot clocks. The monotonic one stands still in a pause. From level 4 the boot clock
// runs on, as in a suspension: a process's start date is the date of the boot plus a reading of that clock, and must not change.
// See journal/start-times.md.
type clock struct {
	first jail.Clocks // the offsets as of Start
	// booted is when the boot clock was zero, in nanoseconds of the wall clock. It is zero below level 4.
	booted int64
	// rewound is by how many nanoseconds its restores have put the clocks back that stand still.
	rewound atomic.Int64
}

// start has the clocks carry on from a state. Neither goes back, even if this host's wall clock is behind.
func (c *clock) start(state *State, at level.Level, fromImage bool) {
	now, host := time.Now().UnixNano(), jail.HostClocks()
	uptime := state.BoottimeNs
	if at >= level.Four {
		c.booted = bootDate(state, fromImage, now)
		uptime = max(uptime, now-c.booted)
	}
	c.first = jail.Clocks{Monotonic: time.Duration(state.MonotonicNs), Boottime: time.Duration(uptime)}.Sub(host)
	c.first.Boottime = c.first.Boottime.Truncate(process.ClockTick) + process.ClockTick
}

func bootDate(state *State, fromImage bool, now int64) int64 {
	const second = int64(time.Second)
	hasProcesses := len(state.Processes) > 0
	if state.BootedUnixNs != 0 && (hasProcesses || !fromImage) {
		return state.BootedUnixNs
	}
	booted := now - state.BoottimeNs
	if hasProcesses {
		return booted
	}
	// Programs are shown whole seconds. In the middle of one, the rounding to ticks cannot change what they see.
	return booted - (booted-second/2)%second
}

// offsets says how far the sandbox's clocks are ahead of the host's.
func (c *clock) offsets() jail.Clocks {
	rewound := jail.Clocks{Monotonic: time.Duration(c.rewound.Load())}
	if c.booted == 0 {
		rewound.Boottime = rewound.Monotonic
	}
	return c.first.Sub(rewound)
}

// read reads the sandbox's clocks, which run on while it is parked.
func (c *clock) read() jail.Clocks { return jail.HostClocks().Add(c.offsets()) }

func (l *launcher) noteRewind(by time.Duration) {
	s := l.sandbox
	s.commands.Rewind(by, func() { s.clock.rewound.Add(int64(by)) })
	if len(s.jobs.agenda.GetWallDeadlines()) == 0 { // that clock cannot be put back
		s.stalls.Rewind(by)
	}
}

// noteOverrun is for the part of a restore in which the clocks could not be stopped.
func (l *launcher) noteOverrun(by time.Duration) {
	if by > stall.Tolerated {
		l.sandbox.commands.Harm("its clocks ran during a slow restore")
	}
}

// now reads its monotonic clock, in nanoseconds.
func (c *clock) now() int64 { return int64(c.read().Monotonic) }
