package sandbox

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// After a preemption a host has nothing to do until all its sandboxes come back at once, and then its cores are the limit.
// So it keeps the disks of those that were paused, and builds jails for them while it is idle. See journal/reserve.md.

// A reserve is built while sandboxes have less than one part in buildShare of the host's memory and threads, and given
// up once they have one part in keepShare. Its own jails count as theirs.
const buildShare, keepShare = 4, 2

// The first leastReserved sandboxes to come back need no reserve: so few jails take a core less than a second.
const leastReserved = 64

// A reserve counts the sandboxes that a host expects back. The lock is a leaf.
type reserve struct {
	rt *Runtime
	// pooled is how many sandboxes it leaves to the pools.
	pooled int

	mu sync.Mutex
	// away have been paused and not resumed here. That counts only up to the most that the host has had.
	away, most int
	// These are of the last to be paused.
	pausedAt time.Time
	diskSize int64
}

// notePause is told of a sandbox that has been paused, before it is freed.
func (r *reserve) notePause(diskSize int64) {
	sandboxes := r.present()
	r.mu.Lock()
	r.most = max(r.most, sandboxes)
	r.away = min(r.away+1, r.most)
	r.pausedAt, r.diskSize = time.Now(), diskSize
	r.mu.Unlock()
	r.update()
}

func (r *reserve) present() int {
	r.rt.mu.Lock()
	defer r.rt.mu.Unlock()
	return len(r.rt.sandboxes)
}

// noteResume is told of a sandbox that has been resumed.
func (r *reserve) noteResume() {
	r.mu.Lock()
	r.away = max(r.away-1, 0)
	r.mu.Unlock()
	r.update()
}

// update tells the pool of disks how large the reserve is to be, and returns that. It has nothing for those whose places others have taken.
func (r *reserve) update() (size int) {
	sandboxes := r.present()
	r.mu.Lock()
	if time.Since(r.pausedAt) > time.Hour { // they have gone elsewhere
		r.away, r.most = 0, 0
	}
	size, diskSize := max(min(r.away, r.most-sandboxes)-r.pooled, 0), r.diskSize
	r.mu.Unlock()
	if size > 0 && !r.memoryIsBelow(keepShare) {
		size = 0
	}
	r.rt.disks.SetReserve(diskSize, size)
	return size
}

func (r *reserve) memoryIsBelow(share uint64) bool {
	return r.rt.private.Load()+r.rt.SharedBytes() < r.rt.memoryCapacity()/share
}

func (r *reserve) run(ctx context.Context) {
	for tick.Sleep(ctx, stall.JobInterval) {
		if err := r.adjust(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot prepare for the sandboxes that were paused, so their resume will be slower", "err", err)
			r.mu.Lock()
			r.away = 0
			r.mu.Unlock()
		}
	}
}

// adjust gives up what is too much, and builds what is lacking for as long as the host is idle.
func (r *reserve) adjust(ctx context.Context) error {
	rt, jails := r.rt, r.rt.jails.Reserve()
	size := r.update()
	if size > 0 && !r.threadsAreBelow(keepShare) {
		size = 0
	}
	if extra := jails.Len() - size; extra > 0 && (size == 0 || extra > r.pooled) { // starts under way are about to take some
		jails.Trim(size)
	}
	rt.disks.TrimReserve()
	for more := true; more && ctx.Err() == nil && rt.Idle() && r.update() > 0 && r.memoryIsBelow(buildShare) && r.threadsAreBelow(buildShare); {
		var err error
		if more, err = rt.disks.AddToReserve(); err == nil && jails.Len() < r.update() {
			more, err = true, jails.Add(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reserve) threadsAreBelow(share uint64) bool {
	all := r.rt.cfg.Ceiling
	return all.Threads() < all.MaxProcesses()/share
}
