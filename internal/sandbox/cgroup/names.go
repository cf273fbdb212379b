package cgroup

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel's records of files that have been made or looked for stay charged to a group after its processes have gone,
// and it frees them only at a hard limit. On v1 they cannot be told from its other memory, and so count as Private.

// longestReclaim ends a reclaim that running programs keep feeding.
const longestReclaim = 2 * time.Second

// Names returns the most of Private that ReclaimNames could free. On v2 that is nothing, as Private leaves them out.
func (c *Group) Names() uint64 {
	if c.v2 {
		return 0
	}
	return c.number("memory", "memory.kmem.usage_in_bytes")
}

// ReclaimNames has the kernel free the records of files that are written back and not in use, beneath c. All the page
// cache that is charged there goes with them, whoever uses it.
func (c *Group) ReclaimNames() {
	if c.v2 {
		return
	}
	fd, err := unix.Open(c.dirs["memory"]+"/memory.force_empty", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return // a removed group's charges are its parent's
	}
	defer closeAll(fd)
	// Only a signal ends the write early. The runtime ignores this one.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	overdue := time.AfterFunc(longestReclaim, func() { _ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG) })
	defer overdue.Stop()
	_, _ = unix.Write(fd, []byte("0")) // Names shows what has come of it
}

// ReclaimNames is for the spares that are charged too much to be used again.
func (s *Spares) ReclaimNames() {
	s.mu.Lock()
	spares := slices.Clone(s.groups)
	s.mu.Unlock()
	for _, spare := range spares {
		spare.reclaimLeftover(maxLeftover)
	}
}

func (c *Group) reclaimLeftover(above uint64) {
	if c.Threads() == 0 && c.Names() > above {
		c.ReclaimNames()
	}
}
