package disk

import (
	"fmt"
	"os"
	"strconv"
	"sync"
)

// mostStuckDirty is how much a disk may have dirty while its write-back may be waiting for lazyfs.
const mostStuckDirty = 16 << 20

// dirtyLimits has the writers of disks with clones wait for write-back, while it is on. On cgroup v1 nothing
// else keeps pages that cannot be written back from filling a limit on memory, at which the kernel then kills.
type dirtyLimits struct {
	mu     sync.Mutex
	on     bool
	uppers map[*upper]bool
}

func (l *dirtyLimits) add(u *upper) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.uppers == nil {
		l.uppers = map[*upper]bool{}
	}
	l.uppers[u] = true
	if l.on {
		u.limitDirty(true)
	}
}

// remove comes while the device is still ours, as its settings outlast our use of it.
func (l *dirtyLimits) remove(u *upper) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.on && l.uppers[u] {
		u.limitDirty(false)
	}
	delete(l.uppers, u)
}

func (l *dirtyLimits) turn(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.on = on
	for u := range l.uppers {
		u.limitDirty(on)
	}
}

// limitDirty fails only where /sys is read-only, of which newUpper has warned.
func (u *upper) limitDirty(on bool) {
	set := func(knob string, value int) {
		_ = os.WriteFile(fmt.Sprintf("/sys/block/%s/bdi/%s", u.device, knob), []byte(strconv.Itoa(value)), 0)
	}
	if on {
		set("max_bytes", mostStuckDirty)
		set("strict_limit", 1)
	} else {
		set("strict_limit", 0)
		set("max_ratio", 100)
	}
}
