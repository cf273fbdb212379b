package host

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Of a group, sandboxes of about writingBytes are written at a time, each counting for at least
// leastWriting. So on a slow store they are saved one after another, and not all at the very end.
// While the store keeps up, there is room for widening times as many: a capture mostly waits, for its disk or its trial.
const writingBytes, leastWriting, widening = 128 << 20, 8 << 20, 3

// A window admits a group's sandboxes to its upload.
type window struct {
	keepsUp func() bool
	// first is held by the next to enter, so that it is weighed only when its turn has come.
	first chan struct{}
	room  *semaphore.Weighted
	// last is closed once all that have queued have passed.
	last chan struct{}
}

// A place is in the order of ids, so that a family is whole before the next begins.
type place struct {
	reached <-chan struct{}
	// pass may be called again, and before the place is reached.
	pass func()
}

// queue is for one goroutine.
func (w *window) queue() place {
	reached, passed := w.last, make(chan struct{})
	w.last = passed
	return place{reached, sync.OnceFunc(func() {
		go func() {
			<-reached
			close(passed)
		}()
	})}
}

func newWindow(keepsUp func() bool) *window {
	w := &window{keepsUp: keepsUp, first: make(chan struct{}, 1), room: semaphore.NewWeighted(writingBytes), last: make(chan struct{})}
	close(w.last)
	return w
}

func (w *window) enter(ctx context.Context, bytes uint64) (leave func(), err error) {
	if err := take(ctx, w.first); err != nil {
		return nil, err
	}
	defer func() { <-w.first }()
	weight := int64(min(max(bytes, leastWriting), writingBytes/2))
	if w.keepsUp() {
		weight /= widening
	}
	if err := w.room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { w.room.Release(weight) }, nil
}
