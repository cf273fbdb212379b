package api

import (
	"context"
	"time"
)

// WaitBefore returns patience, or less if ctx ends sooner. A wait that gives up then has time to tell its caller why,
// who would otherwise see only that the deadline had passed.
func WaitBefore(ctx context.Context, patience time.Duration) time.Duration {
	const leastNotice, mostNotice = 100 * time.Millisecond, time.Second
	deadline, ok := ctx.Deadline()
	if !ok {
		return patience
	}
	left := time.Until(deadline)
	notice := min(max(left/10, leastNotice), mostNotice, left/2)
	return max(0, min(patience, left-notice))
}

// ReservationLife is how long a host keeps room that it has granted. It frees that of a gateway that died in mid-fork.
const ReservationLife = 30 * time.Second
