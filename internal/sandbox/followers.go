package sandbox

import (
	"slices"
	"sync"
	"time"
)

// Followers tells the calls that only follow a command's output from those whose caller waits for its end.
// The zero value is ready, and is safe for concurrent use.
type Followers struct {
	mu   sync.Mutex
	open int
	// awaited has when each of those that are waited for began.
	awaited []time.Time
}

// Add is for a call that has begun to pass a command's events on. Call end when it has ended.
func (f *Followers) Add(began time.Time, awaited bool) (end func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open++; awaited {
		f.awaited = append(f.awaited, began)
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.open--
		f.awaited = slices.DeleteFunc(f.awaited, began.Equal)
	}
}

// Overtake is for a change that began then, and has ended. So its caller does not wait for the calls from before.
func (f *Followers) Overtake(began time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaited = slices.DeleteFunc(f.awaited, began.After)
}

func (f *Followers) count() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.open - len(f.awaited)
}
