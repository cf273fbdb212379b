package sandbox

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Sandboxes that each keep to their limit on threads can together reach the host's. The kernel then fails a fork at once,
// so that cannot be hidden, and is a fault (rule 13). See journal/bug-host-threads.md.

const (
	threadsInterval = 100 * time.Millisecond
	// crowdedFor is how long after a look that found the host near its limit a refusal may still have been the host's.
	crowdedFor = 2 * time.Second

	outOfThreads = "other sandboxes had used up its host's threads, so that it could not start one"
)

// crowded reports whether the host is near its limit on threads, or has lately been.
func (rt *Runtime) crowded() bool {
	if rt.cfg.Ceiling.Threads() > rt.mostThreads/4*3 {
		rt.crowdedAt.Store(new(time.Now()))
	}
	at := rt.crowdedAt.Load()
	return at != nil && time.Since(*at) < crowdedFor
}

// watchThreads is for background jobs. A command's end does not wait for it, and looks for itself.
func (rt *Runtime) watchThreads(ctx context.Context) {
	ticker := time.NewTicker(threadsInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !rt.crowded() {
			continue
		}
		for _, s := range rt.list() {
			s.commands.mu.Lock()
			s.commands.reviewForksLocked(s.commands.now())
			s.commands.mu.Unlock()
		}
	}
}

// forkCounts are the kernel's, as they were when a jail was last looked at.
type forkCounts struct {
	refused, hostHits, cpu uint64
}

func (rt *Runtime) countForks(j *jail.Jail) forkCounts {
	return forkCounts{j.Cgroup().RefusedForks(), rt.cfg.Ceiling.LimitHits(), j.Cgroup().CPUMicros()}
}

// reviewForksLocked interrupts if the host's limit may have refused the sandbox a fork since the last review.
func (t *commands) reviewForksLocked(sinceNs int64) {
	s, j, before := t.sandbox, t.jail, t.forks
	if j == nil {
		return
	}
	t.forks = s.rt.countForks(j)
	// Newer kernels do not say whose fork the host's limit has refused.
	refused := t.forks.refused > before.refused && s.rt.crowded() || t.forks.hostHits > before.hostHits && t.forks.cpu > before.cpu
	if !refused {
		return
	}
	if threads := j.Cgroup().Threads(); threads >= uint64(s.limits.Processes)*9/10 || threads > s.rt.mostThreads/2 {
		t.hoardedAt = time.Now()
	}
	if time.Since(t.hoardedAt) > crowdedFor {
		s.stalls.Interrupt(outOfThreads)
		t.marks = withMarks(t.marks, []*Mark{t.newMark(0, sinceNs, outOfThreads)})
	}
}
