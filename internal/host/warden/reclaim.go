package warden

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// When a host reaches its limit, whoever wants a page reclaims 32 of them, and
// visits the cgroup of every sandbox to do so. With 900 sandboxes that frees about
// 200 MB a second, on twenty cores. So the host is kept from its limit. Most page cache
// belongs to the one group of the host's own processes, where reclaim is cheap, and
// that group gets a limit of its own: whatever the sandboxes leave, less some slack.
// It is the warden's job because it stands outside the limits.
const (
	// One part in slackShare of the host's memory is kept free.
	slackShare = 40
	// The host's own processes always have headroom beyond what they cannot do without, even if the warden is late.
	headroom = 1 << 30
	// leastCache of the sandboxes' page cache is never taken.
	leastCache = 256 << 20
	// A lower limit takes effect only once the group is within it, so it comes down in steps.
	step = 8 << 20
	// fillRate is about the most bytes a second that sandboxes take up.
	fillRate = 4 << 30
)

func (g *groups) keepSlack(ctx context.Context, limit uint64) {
	slack, allowed := limit/slackShare, limit
	var least uint64
	var measured time.Time
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if time.Since(measured) > 100*time.Millisecond {
			// Programs bring back what they miss as their own, so taking all of ours would only move it.
			least, measured = memoryOf(g.services).Private+max(headroom, cacheOf(g.sandboxes)), time.Now()
		}
		own := g.services.MemoryTotal()
		left := limit - min(limit, slack+g.sandboxes.MemoryTotal())
		want := max(left, least)
		wait := 5*time.Millisecond + time.Duration(float64(left-min(left, own))/fillRate*float64(time.Second))
		switch next := max(want, min(allowed, own)-min(step, own)); {
		case want+step < allowed || want > allowed+step:
			if g.services.SetCacheLimit(next) == nil {
				if allowed = next; next > want {
					wait = 0
				}
			}
		case own > left+slack/2:
			// Not the sandboxes' group itself: the daemon's brake moves that one's limit.
			if cacheOf(g.sandboxes) > leastCache && g.whole.Reclaim(step) == nil {
				wait = 0
			}
		}
		timer.Reset(min(wait, 250*time.Millisecond))
	}
}

func cacheOf(group *cgroup.Group) uint64 {
	memory := memoryOf(group)
	return memory.Total - memory.Private
}

func memoryOf(group *cgroup.Group) cgroup.Memory {
	memory, _ := group.Memory() // a group that is gone holds nothing
	return memory
}
