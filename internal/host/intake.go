package host

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/api"
)

// A fleet's resume ends with its slowest host. So a host takes in only the batches that keep it busy for the next few seconds.
// The others go back to their gateway now and then, which may know of a host that has finished. This also spreads a host's reads
// over its whole resume. See journal/resume-tail.md.
const (
	// intakeBatches may be loading, loaded or starting, for each set of turns at starting.
	intakeBatches = 9
	// A host with more than spareBatches of those takes over no other's.
	spareBatches = 2
	// intakePatience is how long a batch waits before it goes back.
	intakePatience = othersTimeout / 3
)

// An intake admits the batches that another host could take.
type intake struct {
	// turns is how many sandboxes start at once. No batch counts for more.
	turns int64
	room  *semaphore.Weighted
}

func newIntake(turns int) intake {
	return intake{int64(turns), semaphore.NewWeighted(intakeBatches * int64(turns))}
}

// enter returns nil if the host is behind, or ctx has ended.
func (in intake) enter(ctx context.Context, req *api.HostBatch, sandboxes int) (leave func()) {
	n := min(int64(sandboxes), in.turns)
	switch {
	case req.UnlessBehind:
		free := (intakeBatches - spareBatches) * in.turns
		if !in.room.TryAcquire(free) {
			return nil
		}
		in.room.Release(free - n)
	case req.MayLeave:
		ctx, cancel := context.WithTimeout(ctx, intakePatience)
		defer cancel()
		if in.room.Acquire(ctx, n) != nil {
			return nil
		}
	default:
		n = 0
	}
	return func() { in.room.Release(n) }
}
