package client

import (
	"sync"
	"weak"
)

// Each handle may remember allowance bytes of calls. Those beyond it share mostSurplus, so a rollout of small calls loses nothing to others' uploads.
const allowance, mostSurplus, callOverhead = 64 << 10, 256 << 20, 1 << 10

// A surplus lists a client's latest calls that were beyond their handles' allowances. It does not hear of saves, and keeps no handle alive.
type surplus struct {
	mu    sync.Mutex
	calls []surplusCall
	bytes int
}

type surplusCall struct {
	history weak.Pointer[history]
	began   uint64
	bytes   int
}

// add has the oldest forgotten. Lock order: surplus.mu, history.mu.
func (s *surplus) add(h *history, c *pastCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls = append(s.calls, surplusCall{weak.Make(h), c.began, c.bytes + callOverhead})
	for s.bytes += c.bytes + callOverhead; s.bytes > mostSurplus; s.calls = s.calls[1:] {
		oldest := s.calls[0]
		s.bytes -= oldest.bytes
		if owner := oldest.history.Value(); owner != nil {
			owner.forgetThrough(oldest.began)
		}
	}
}
