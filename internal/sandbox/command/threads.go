package command

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Sandboxes that each keep to their limit on threads can together reach the host's. The kernel then fails a fork at once,
// so that cannot be hidden, and is a fault (rule 9). See journal/bugs/host-threads.md.

const (
	// crowdedFor is how long after a look that found the host near its limit a refusal may still have been the host's.
	crowdedFor = 2 * time.Second

	outOfThreads = "other sandboxes had used up its host's threads, so that it could not start one"
)

// Crowded reports whether the host is near its limit on threads, or has lately been.
func (h *Host) Crowded() bool {
	if h.ceiling.Threads() > h.mostThreads/4*3 {
		h.crowdedAt.Store(new(time.Now()))
	}
	at := h.crowdedAt.Load()
	return at != nil && time.Since(*at) < crowdedFor
}

// forkCounts are the kernel's, as they were when a jail was last looked at.
type forkCounts struct {
	refused, hostHits, cpu uint64
}

func (h *Host) countForks(j *jail.Jail) forkCounts {
	return forkCounts{j.Cgroup().RefusedForks(), h.ceiling.LimitHits(), j.Cgroup().CPUMicros()}
}

// ReviewForks is for background jobs, on a host that is Crowded. A command's end does not wait for it, and looks for itself.
func (t *Table) ReviewForks() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reviewForksLocked(t.now())
}

// reviewForksLocked interrupts if the host's limit may have refused the sandbox a fork since the last review.
func (t *Table) reviewForksLocked(sinceNs int64) {
	if t.run == nil {
		return
	}
	j, before := t.run.Jail, t.forks
	t.forks = t.host.countForks(j)
	// Newer kernels do not say whose fork the host's limit has refused.
	refused := t.forks.refused > before.refused && t.host.Crowded() || t.forks.hostHits > before.hostHits && t.forks.cpu > before.cpu
	if !refused {
		return
	}
	if threads := j.Cgroup().Threads(); threads >= uint64(t.Limits.Processes)*9/10 || threads > t.host.mostThreads/2 {
		t.hoardedAt = time.Now()
	}
	if time.Since(t.hoardedAt) > crowdedFor {
		t.Stalls.Interrupt(outOfThreads)
		t.setMarksLocked(withMarks(t.marks, []*Mark{t.newMark(0, sinceNs, outOfThreads)}))
	}
}
