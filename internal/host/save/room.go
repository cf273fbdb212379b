package save

import (
	"context"
	"runtime/debug"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Callers can ask for any number of snapshots, grafts and imports at once. So each of those uploads reserves the most memory that
// its packs and batches can take before it fills any, and gives that back once it is flushed (rule 11). Meanwhile its data waits in
// scratch. The uploads of Resume reserve nothing, and so wait for none of these: the host gives pauses and salvages a few turns.
const (
	leastReserved, mostReserved = 128 << 10, pack.MostHeld + snapshot.BatchBytes
	// All of them may have one part in heapShare of the heap's limit, up to largestPool.
	heapShare, largestPool = 3, 2 << 30
	// Those that need up to smallUpload have one part in smallShare of that, and so never wait for a large one.
	smallUpload, smallShare = 4 << 20, 4
)

type pools struct{ small, large *semaphore.Weighted }

func newPools() pools {
	size := min(debug.SetMemoryLimit(-1)/heapShare, largestPool)
	return pools{
		small: semaphore.NewWeighted(max(size/smallShare, smallUpload)),
		large: semaphore.NewWeighted(max(size-size/smallShare, mostReserved)),
	}
}

// A room is the reservation of one upload.
type room struct {
	pools
	// least is what it reserves however small its first root is.
	least int64
	// bytes have been taken from pool if held is set, and are otherwise wanted from it.
	pool  *semaphore.Weighted
	bytes int64
	held  bool
}

// admit is a Rewriter's. It does not wait, since the Rewriter holds memory that others may need in order to finish.
func (r *room) admit(bytes int64) bool {
	if !r.held {
		r.pool, r.bytes = r.large, min(max(2*bytes, r.least), mostReserved)
		if r.bytes <= smallUpload {
			r.pool = r.small
		}
		r.held = r.pool.TryAcquire(r.bytes)
	}
	return r.held
}

// await waits for what admit has failed to get.
func (r *room) await(ctx context.Context) error {
	err := r.pool.Acquire(ctx, r.bytes)
	r.held = err == nil
	return err
}

// release may be called on a nil room.
func (r *room) release() {
	if r != nil && r.held {
		r.held = false
		r.pool.Release(r.bytes)
	}
}
