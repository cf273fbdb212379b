package sandbox

import (
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A clock is a sandbox's monotonic and boot clocks.
type clock struct {
	first jail.Clocks // the offsets as of Start
	// rewound is by how many nanoseconds its restores have put them back.
	rewound atomic.Int64
}

// offsets says how far the sandbox's clocks are ahead of the host's.
func (c *clock) offsets() jail.Clocks {
	rewound := time.Duration(c.rewound.Load())
	return c.first.Sub(jail.Clocks{Monotonic: rewound, Boottime: rewound})
}

// read reads the sandbox's clocks, which run on while it is parked.
func (c *clock) read() jail.Clocks { return jail.HostClocks().Add(c.offsets()) }

func (l *launcher) noteRewind(by time.Duration) {
	s := l.sandbox
	s.commands.Rewind(by, func() { s.clock.rewound.Add(int64(by)) })
}

// noteOverrun is for the part of a restore in which the clocks could not be stopped.
func (l *launcher) noteOverrun(by time.Duration) {
	if by > stall.Tolerated {
		l.sandbox.commands.Harm("its clocks ran during a slow restore")
	}
}

// now reads its monotonic clock, in nanoseconds.
func (c *clock) now() int64 { return int64(c.read().Monotonic) }
