package sandbox

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// clockOffsets says how far the sandbox's clocks are ahead of the host's.
func (s *Sandbox) clockOffsets() jail.Clocks {
	rewound := time.Duration(s.rewound.Load())
	return s.offsets.Sub(jail.Clocks{Monotonic: rewound, Boottime: rewound})
}

// clocks reads the sandbox's clocks, which run on while it is parked.
func (s *Sandbox) clocks() jail.Clocks { return jail.HostClocks().Add(s.clockOffsets()) }

func (s *Sandbox) noteRewind(by time.Duration) {
	s.commands.Rewind(by, func() { s.rewound.Add(int64(by)) })
}

// noteOverrun is for the part of a restore in which the clocks could not be stopped.
func (s *Sandbox) noteOverrun(by time.Duration) {
	if by > stall.Tolerated {
		s.commands.Harm("its clocks ran during a slow restore")
	}
}

// now reads its monotonic clock, in nanoseconds.
func (s *Sandbox) now() int64 { return int64(s.clocks().Monotonic) }
