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

// noteRewind is for a restore that has put the sandbox's clocks back. Its running commands have been excused that time
// already, so it becomes part of their pause.
func (s *Sandbox) noteRewind(by time.Duration) {
	t := s.commands
	t.mu.Lock()
	defer t.mu.Unlock()
	s.rewound.Add(int64(by))
	for _, c := range t.list {
		if c.Exit == nil {
			c.PausedNs += int64(by)
		}
	}
	for _, m := range t.marks { // one that was made meanwhile must not lie ahead
		m.SinceNs = min(m.SinceNs, t.now())
	}
}

// noteOverrun is for the part of a restore in which the clocks could not be stopped.
func (s *Sandbox) noteOverrun(by time.Duration) {
	if by > stall.Tolerated {
		s.harm("its clocks ran during a slow restore")
	}
}
