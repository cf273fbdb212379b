package pagecache

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// failureLife is how long a failed read counts. Those who need its data try again sooner.
const failureLife = 2 * time.Second

var failing struct {
	sync.Mutex
	since, last time.Time
}

// NoteRead is told the outcome of a read of data that only the local disk has.
func NoteRead(err error) {
	if !errors.Is(err, unix.EIO) {
		return
	}
	failing.Lock()
	defer failing.Unlock()
	now := time.Now()
	if now.Sub(failing.last) > failureLife {
		failing.since = now
	}
	failing.last = now
}

// FailingFor returns for how long the disk has kept failing such reads of this process, or zero.
func FailingFor() time.Duration {
	failing.Lock()
	defer failing.Unlock()
	if time.Since(failing.last) > failureLife {
		return 0
	}
	return time.Since(failing.since)
}
