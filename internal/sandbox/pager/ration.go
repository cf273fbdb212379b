package pager

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// A host that reaches its hard limit slows down in everything, its offloads included. So while those are behind, the programs that
// want much back wait for them, and the others run on. See journal/short-of-the-limit.md.

const (
	// Unrationed is for Ration.
	Unrationed = math.MaxUint64
	// longestRationWait stays well short of what would count as an outage.
	longestRationWait = 500 * time.Millisecond
	// leastRationed is the least for which a program waits.
	leastRationed = 4 << 20
)

// Ration says how many bytes of private pages sweeps may begin to bring back until the next call.
func (p *Pager) Ration(bytes uint64) { p.ration.set(bytes) }

// A ration serves in order, and lets the last overdraw it. Its zero value has no limit.
type ration struct {
	mu      sync.Mutex
	limited bool
	left    uint64
	waiting []*claim
}

type claim struct {
	bytes   uint64
	granted chan struct{}
}

func (r *ration) set(bytes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limited, r.left = bytes != Unrationed, bytes
	r.grantLocked()
}

func (r *ration) isLimited() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.limited
}

func (r *ration) grantLocked() {
	for ; len(r.waiting) > 0 && (r.left > 0 || !r.limited); r.waiting = r.waiting[1:] {
		r.left -= min(r.left, r.waiting[0].bytes)
		close(r.waiting[0].granted)
	}
}

func (r *ration) await(ctx context.Context, bytes uint64) {
	c := &claim{bytes, make(chan struct{})}
	r.mu.Lock()
	r.waiting = append(r.waiting, c)
	r.grantLocked()
	r.mu.Unlock()
	select {
	case <-c.granted:
		return
	case <-time.After(longestRationWait):
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = slices.DeleteFunc(r.waiting, func(other *claim) bool { return other == c })
}

// awaitRation comes before a sweep, and waits once for each offload or restore. Only serve calls it, so the process waits too.
func (s *Space) awaitRation() {
	g := s.group
	if g.hadRation.Swap(true) || !g.pager.ration.isLimited() {
		return
	}
	g.mu.RLock()
	_, bytes := s.absentPieces()
	g.mu.RUnlock()
	if bytes >= leastRationed {
		g.pager.ration.await(g.life, bytes)
	}
}
