package pager

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
)

// The kernel takes no page while any thread of the process is reporting an event, and a few threads that discard in a
// loop can see to it that one always is. So when faults have got nowhere for a while, the sandbox is stopped for a moment.
const starvedAfter, longestFeeding = 20 * time.Millisecond, time.Second

// StopWith names a function that calls work while no thread runs, as far as it can see to that before ctx ends.
// It must be named before any Space is attached.
func (g *Group) StopWith(stop func(ctx context.Context, work func())) { g.stop = stop }

// noteStale follows a fault that the kernel would take no page for. Only serve calls it.
func (s *Space) noteStale(addr uint64) {
	g, now := s.group, time.Now()
	if s.staleSince.IsZero() || now.Sub(s.lastStale) > starvedAfter {
		s.staleSince = now
	}
	if s.lastStale = now; now.Sub(s.staleSince) < starvedAfter || g.stop == nil || !g.feeding.CompareAndSwap(false, true) {
		return
	}
	s.staleSince = time.Time{}
	g.work.Go(func() {
		defer g.feeding.Store(false)
		defer panics.Recover(g.fail)
		s.feed(addr)
	})
}

// feed brings in the window of a fault. Its errors are left for the fault to meet again.
func (s *Space) feed(addr uint64) {
	_ = s.loadWindow(s.group.life, s.pieceAt(addr)) // so that nobody stands still for the store
	ctx, cancel := context.WithTimeout(s.group.life, longestFeeding)
	defer cancel()
	s.group.stop(ctx, func() {
		_ = s.loadWindow(ctx, s.pieceAt(addr))
		_ = s.makePresent(ctx, piece{region: region{Range: pageAt(addr)}})
	})
}
