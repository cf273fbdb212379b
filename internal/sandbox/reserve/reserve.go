// Package reserve decides how many jails or disks a host makes ahead, beyond those that it always keeps ready.
//
// Making them is a sixth of a start's CPU. A burst of starts fills a host's cores, so nothing is gained by making more while
// it lasts. A reserve is therefore filled only between bursts. It is as large as the most that have been in use at once, so a
// host that runs little keeps none. See journal/starts-on-one-core.md.
package reserve

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A lull is a window in which nothing is taken, and this process uses under a quarter of its cores. The first alone says
// little, as a burst's starts alternate with their first commands.
const window = 150 * time.Millisecond

// A Reserve follows the use of one pool. It is safe for concurrent use.
type Reserve struct {
	most int
	fill func()
	// used returns the CPU time of this process, over its cores.
	used func() time.Duration

	mu          sync.Mutex
	inUse, size int
	timer       *time.Timer
	// usedBefore is what used gave as the present window began. It is negative in the first window after a Take.
	usedBefore time.Duration
	inLull     bool
}

// New returns an empty reserve that may grow to most. It calls fill whenever a lull begins.
func New(most int, fill func()) *Reserve {
	return &Reserve{most: most, fill: fill, used: usedByProcess}
}

func usedByProcess() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // this clock always exists
	return time.Duration(used.Nano()) / time.Duration(runtime.NumCPU())
}

// Take notes that one more is in use, which ends a lull.
func (r *Reserve) Take() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inUse++
	r.size, r.usedBefore, r.inLull = min(max(r.size, r.inUse), r.most), -1, false
	if r.timer == nil {
		r.timer = time.AfterFunc(window, r.endWindow)
	}
	r.timer.Reset(window)
}

func (r *Reserve) endWindow() {
	used := r.used()
	r.mu.Lock()
	lull := r.usedBefore >= 0 && used-r.usedBefore < window/4
	if !lull {
		r.timer.Reset(window)
	}
	r.usedBefore, r.inLull = used, lull
	r.mu.Unlock()
	if lull {
		r.fill()
	}
}

// Return undoes a Take.
func (r *Reserve) Return() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inUse--
}

// Size is how many are worth keeping ready.
func (r *Reserve) Size() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size
}

// Wants reports whether to make another now, beside so many that are ready.
func (r *Reserve) Wants(ready int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.inLull && ready < r.size
}
