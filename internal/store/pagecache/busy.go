package pagecache

import (
	"math"
	"sync"
	"time"
)

// The disk is busy if large reads or writes have waited for their turn for busyShare of the time, fading over busyWindow.
// It then counts as busy for busyFor, since whatever is done about it shortens the queue.
const (
	busyShare           = 0.3
	busyWindow, busyFor = 2 * time.Second, 15 * time.Second
)

var queue waitingLine

// Busy reports whether reads that may not be needed should be spared.
func Busy() bool { return queue.change(0) }

type waitingLine struct {
	mu            sync.Mutex
	waiting       int
	share         float64
	at, busyUntil time.Time
}

// change adds to those that wait, and reports whether the disk is busy.
func (w *waitingLine) change(by int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, level := time.Now(), float64(min(w.waiting, 1))
	w.share = level + (w.share-level)*math.Exp(-now.Sub(w.at).Seconds()/busyWindow.Seconds())
	w.at, w.waiting = now, w.waiting+by
	if w.share > busyShare {
		w.busyUntil = now.Add(busyFor)
	}
	return now.Before(w.busyUntil)
}

// take waits for one of some turns. It reports false if stop is closed first.
func (w *waitingLine) take(turns chan<- struct{}, stop <-chan struct{}) bool {
	select {
	case turns <- struct{}{}:
		return true
	default:
	}
	w.change(1)
	defer w.change(-1)
	select {
	case turns <- struct{}{}:
		return true
	case <-stop:
		return false
	}
}
