package process

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The kernel holds RLIMIT_CPU against the time since a restore. So a process that had such a limit then gets the
// kernel's signals from us, by its whole time: SIGXCPU each second from the soft limit on, and SIGKILL at the hard one.

const (
	// A process that is close to its limit is looked at this often, or that often while it does not run.
	soonestCPULook, idleCPULook = 10 * time.Millisecond, 250 * time.Millisecond
	// longestCPULimit is in seconds. A longer one is as good as none.
	longestCPULimit = 1 << 30
)

// A cpuLimited is one such process.
type cpuLimited struct {
	pid int
	covering
	// last is its time at the last look.
	last time.Duration
}

// watchCPULimits follows a restore. It returns at once.
func (r *restorer) watchCPULimits() {
	s := r.sandbox
	var limited []*cpuLimited
	for _, p := range r.state.Processes {
		if t := r.tasks[p.Pid]; t != nil && !p.Zombie && p.Limits[2*unix.RLIMIT_CPU] <= longestCPULimit {
			pid := t.threads[0].TID
			limited = append(limited, &cpuLimited{pid, s.coverings[pid], usedBy(p).Own()})
		}
	}
	if limited == nil {
		return
	}
	go s.contain(func() {
		for len(limited) > 0 {
			wait := time.Minute
			limited = slices.DeleteFunc(limited, func(p *cpuLimited) bool {
				next, again := p.look()
				wait = min(wait, next)
				return !again
			})
			select {
			case <-time.After(wait):
			case <-s.life.Done():
				return
			}
		}
	})
}

// look sends the signal that is due, and returns when to look again, if ever.
func (p *cpuLimited) look() (next time.Duration, again bool) {
	const processClock = 2
	var now unix.Timespec
	err := unix.ClockGettime(int32(^p.pid<<3|processClock), &now)
	soft, hard := cpuLimitsOf(p.pid)
	stat, statErr := tracee.ReadStat(p.pid)
	if err != nil || statErr != nil || stat.Field(procstat.StartField) != p.realStart || soft == longestCPULimit*time.Second {
		return time.Minute, false
	}
	used, last := p.used.Own()+time.Duration(now.Nano()), p.last
	p.last, next = used, soonestCPULook
	switch { // a signal fails only if the process has just ended
	case used >= hard:
		_ = unix.Kill(p.pid, unix.SIGKILL)
		return time.Minute, false
	case used >= soft && used/time.Second > last/time.Second:
		_ = unix.Kill(p.pid, unix.SIGXCPU)
	case used == last:
		next = idleCPULook
	}
	return max(next, (soft-used)/time.Duration(runtime.NumCPU())), true
}

// cpuLimitsOf reads /proc, since prlimit takes a privilege that a host may lack.
func cpuLimitsOf(pid int) (soft, hard time.Duration) {
	text, _ := tracee.ReadFile(pid, "limits") // empty if it has ended
	_, rest, _ := strings.Cut(text, "Max cpu time")
	softSeconds, hardSeconds := uint64(longestCPULimit), uint64(longestCPULimit)
	_, _ = fmt.Sscan(rest, &softSeconds, &hardSeconds) // it stops at "unlimited"
	return time.Duration(min(softSeconds, longestCPULimit)) * time.Second, time.Duration(min(hardSeconds, longestCPULimit)) * time.Second
}
