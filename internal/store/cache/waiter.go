package cache

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// A storeOutage is a failure of the store that says nothing about the data, and so may pass.
type storeOutage struct{ error }

func (o storeOutage) Unwrap() error { return o.error }

// asOutage marks the store's error if it is one. A directory store's disk gives EIO for good.
func asOutage(err error) error {
	if err == nil || errors.Is(err, blob.ErrNotFound) || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return err
	}
	return storeOutage{err}
}

// A Waiter is somebody who tries one read again and again, each time with a deadline of its own.
type Waiter struct {
	// Cache is what it reads through. If that is nil, the store counts as silent.
	Cache *Cache
	// Impatient is for one that can fail and lose nothing by it, as a call can. To any other, an outage of the whole store is no failure.
	Impatient bool
	// began is when its first try ended, and failingSince when a fetch first failed.
	began, failingSince time.Time
}

// Failed takes the error of a try, and returns for how long the read has been failing. The waiter's own deadline is no
// failure, as the fetch goes on, and may be waiting its turn (rule 12). An impatient one then counts the time in which the store has answered nobody.
func (w *Waiter) Failed(err error) time.Duration {
	now, silent := time.Now(), blob.IsSilent(err)
	if w.began.IsZero() {
		w.began = now
	}
	queued := errors.Is(err, context.DeadlineExceeded) && !silent && w.Cache != nil
	if _, outage := errors.AsType[storeOutage](err); (outage || queued) && !w.Impatient {
		if queued && w.failingSince.IsZero() {
			return 0
		}
		// A pack that fails while the store answers for other names is in no outage. Tries may be a while apart, and each has the store probed.
		if w.Cache == nil || w.Cache.Unanswered() > 3*blob.ProbeTimeout {
			w.failingSince = now
		}
		if queued {
			return 0
		}
	}
	if queued {
		return min(now.Sub(w.began), w.Cache.storeReads.sinceAnswer())
	}
	if w.failingSince.IsZero() {
		if w.failingSince = now; silent {
			w.failingSince = now.Add(-min(blob.CallTimeout, now.Sub(w.began)))
		}
	}
	return now.Sub(w.failingSince)
}
