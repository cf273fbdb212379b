package cache

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// A Waiter is somebody who tries one read again and again, each time with a deadline of its own.
type Waiter struct {
	// Cache is what it reads through. If that is nil, the store counts as silent.
	Cache *Cache
	// began is when its first try ended, and failingSince when a fetch first failed.
	began, failingSince time.Time
}

// Failed takes the error of a try, and returns for how long the read has been failing. The waiter's own deadline is no
// failure, as the fetch goes on, and may be waiting its turn (rule 12). Only the time in which the store has answered nobody counts then.
func (w *Waiter) Failed(err error) time.Duration {
	now, silent := time.Now(), blob.IsSilent(err)
	if w.began.IsZero() {
		w.began = now
	}
	if errors.Is(err, context.DeadlineExceeded) && !silent && w.Cache != nil {
		return min(now.Sub(w.began), w.Cache.storeReads.sinceAnswer())
	}
	if w.failingSince.IsZero() {
		if w.failingSince = now; silent {
			w.failingSince = now.Add(-min(blob.CallTimeout, now.Sub(w.began)))
		}
	}
	return now.Sub(w.failingSince)
}
