package jail

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// TimeOwnDelay measures, until done is called, for how long the jail's own programs keep commands from starting.
func (j *Jail) TimeOwnDelay() (sofar func() time.Duration, done func()) {
	const every = 50 * time.Millisecond
	var over atomic.Bool
	var delay atomic.Int64
	timer := time.AfterFunc(every, func() {
		for last, was := time.Now(), false; !over.Load(); time.Sleep(every) {
			is, now := j.hasStuckChild(), time.Now()
			if is && was {
				delay.Add(int64(now.Sub(last)))
			}
			last, was = now, is
		}
	})
	return func() time.Duration { return time.Duration(delay.Load()) }, func() { over.Store(true); timer.Stop() }
}

func (j *Jail) hasStuckChild() bool {
	own, _ := os.Readlink(j.proc("exe")) // a dead init has no children either
	children, _ := os.ReadFile(j.proc("task/" + strconv.Itoa(j.pid) + "/children"))
	for child := range strings.FieldsSeq(string(children)) {
		if exe, _ := os.Readlink("/proc/" + child + "/exe"); exe == own && isStuck(child, stuckPatience) {
			return true
		}
	}
	return false
}
