package disk

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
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

// dropLeftLimit is for a device that has just become ours. Its last user may have died while it was limited.
func (u *upper) dropLeftLimit() {
	fd, err := unix.Open(u.dirtyKnob("strict_limit"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil { // then nobody has set it
		return
	}
	defer closeFD(fd)
	var strict [1]byte
	if _, err := unix.Read(fd, strict[:]); err == nil && strict[0] == '1' {
		u.limitDirty(false)
	}
}

func (u *upper) dirtyKnob(name string) string { return "/sys/block/" + u.device + "/bdi/" + name }

// limitDirty fails only where /sys is read-only, of which newUpper has warned. The limit is strict whenever it is low.
func (u *upper) limitDirty(on bool) {
	set := func(knob string, value int) { _ = os.WriteFile(u.dirtyKnob(knob), []byte(strconv.Itoa(value)), 0) }
	if on {
		set("strict_limit", 1)
		set("max_bytes", mostStuckDirty)
	} else {
		set("max_ratio", 100)
		set("strict_limit", 0)
	}
}
