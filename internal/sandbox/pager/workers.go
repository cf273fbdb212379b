package pager

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
)

// A child shares the pages that its parent has, and gets a copy of its own of each that was absent. So a process that begins to
// fork workers is given its pages back first. Nothing announces a fork, and the kernel takes no page during one, so that needs a stop.
// See journal/bugs/offload-multiplies-workers.md.
const (
	// leastForWorkers is the absent memory that is worth the stop.
	leastForWorkers = 16 << 20
	// forkDelay is how long each further event waits for the stop to be on its way.
	forkDelay = 50 * time.Millisecond
)

// A brood is what a Space knows of its children. Only serve uses it.
type brood struct {
	youngest *Space
	// stopping, if set, is closed once the stop has come or has failed.
	stopping <-chan struct{}
}

// BeforeStop names a function to call when the sandbox is about to be stopped for its workers' sake.
// It must be named before any Space is attached.
func (g *Group) BeforeStop(f func() (done func())) { g.beforeStop = f }

// noteChild takes a second child that lives beside the first, and has not called exec, for a sign of more. The caller holds Group.mu.
func (s *Space) noteChild(child *Space) {
	g, elder := s.group, s.brood.youngest
	if s.brood.youngest = child; elder == nil || s.fedForWorkers || g.stop == nil || elder.uffd.isDead() {
		return
	}
	s.fedForWorkers = true
	pieces, bytes := s.absentPieces()
	if bytes < leastForWorkers {
		return
	}
	ctx, cancel := context.WithTimeout(g.life, longestFeeding)
	stopping, stopped := context.WithCancel(ctx)
	s.brood.stopping = stopping.Done()
	g.work.Go(func() {
		defer cancel()
		defer stopped()
		defer panics.Recover(g.fail)
		if g.beforeStop != nil {
			defer g.beforeStop()()
		}
		g.stop(ctx, func() {
			stopped()
			s.sweep(ctx, pieces)
		})
	})
}

// absentPieces returns those with private pages that the process has not been given, up to maxSweep. The caller holds Group.mu.
func (s *Space) absentPieces() (pieces []piece, bytes uint64) {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	for _, p := range s.table.pieces(everything) {
		state, before := s.seen[around(p.Start, windowSize).Start], bytes
		for addr, e := range p.pages() {
			if e.kind().isCopied() && (state == nil || !state.present.has(addr)) {
				bytes += pageSize
			}
		}
		if bytes > before {
			pieces = append(pieces, p)
		}
		if bytes >= maxSweep {
			break
		}
	}
	return pieces, bytes
}

// slowForks comes before each read of messages. A thread that is in a fork cannot stop until its event has been read.
func (b *brood) slowForks() {
	if b.stopping == nil {
		return
	}
	select {
	case <-b.stopping:
		b.stopping = nil
	case <-time.After(forkDelay):
	}
}
