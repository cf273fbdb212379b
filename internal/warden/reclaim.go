package warden

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/jail"
)

// When a host reaches its limit, whoever wants a page reclaims 32 of them, and
// visits the cgroup of every sandbox to do so. With 800 sandboxes that took two
// thirds of the processors. So the warden keeps some memory free beforehand, and
// takes it where that is cheap: most page cache belongs to the one group of the
// host's own processes. It is the warden's job because it stands outside the limits.
const (
	// One part in slackShare of the host's memory is kept free.
	slackShare = 16
	// leastCache of a group's page cache is never taken.
	leastCache = 256 << 20
	// fillRate is about the most bytes a second that a host takes up.
	fillRate = 8 << 30
)

func (g *groups) keepSlack(ctx context.Context, limit uint64) {
	slack := limit / slackShare
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		free := limit - min(limit, g.whole.MemoryTotal())
		wait := 5*time.Millisecond + time.Duration(float64(max(free, slack)-slack)/fillRate*float64(time.Second))
		if free < slack {
			// Steps of some size pay for reading the statistics.
			if wait = 0; !g.reclaim(slack / 4) {
				wait = 50 * time.Millisecond
			}
		}
		timer.Reset(min(wait, time.Second))
	}
}

// reclaim reports whether it freed that much page cache.
func (g *groups) reclaim(bytes uint64) bool {
	cache := func(group *jail.Cgroup) uint64 {
		memory, _ := group.Memory() // a group that is gone holds nothing
		return memory.Total - memory.Private
	}
	own, others := cache(g.services), cache(g.sandboxes)
	switch {
	case own >= others/2 && own > leastCache+bytes:
		return g.services.Reclaim(bytes) == nil
	case others > leastCache+bytes:
		// Not the sandboxes' group itself: the daemon's brake moves that one's limit.
		return g.whole.Reclaim(bytes) == nil
	}
	return false
}
