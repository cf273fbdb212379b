package pagecache

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A pause reads gigabytes in small pieces while every core is busy. Its readers wait for a core with their turns in hand,
// which would leave the disk idle. So they have a queue of their own, which is counted in bytes.
const bulkBytes = 6 << 20

var bulkReads = semaphore.NewWeighted(bulkBytes)

type bulkKey struct{}

// InBulk says that the reads made with the result are such.
func InBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

// ReadingFor is Reading for a context that may be from InBulk.
func ReadingFor(ctx context.Context, n int) (done func()) {
	if ctx.Value(bulkKey{}) == nil {
		return Reading(n)
	}
	weight := min(int64(n), bulkBytes)
	_ = bulkReads.Acquire(context.WithoutCancel(ctx), weight) // fails only with its context
	return func() { bulkReads.Release(weight) }
}
