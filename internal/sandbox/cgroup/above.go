package cgroup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// LeftByOthers returns how much memory c could hold in all, beside what others hold that the kernel cannot reclaim:
// on the machine, and under each limit above c.
func (c *Group) LeftByOthers() uint64 {
	own, left := c.pinned(), uint64(unlimited)
	meminfo, _ := os.ReadFile("/proc/meminfo") // without it the machine sets no limit
	if _, rest, ok := strings.Cut(string(meminfo), "MemAvailable:"); ok {
		number, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
		if kib, err := strconv.ParseUint(number, 10, 64); err == nil {
			left = own + kib<<10
		}
	}
	for dir := filepath.Dir(c.dirs["memory"]); exists(dir + "/memory.stat"); dir = filepath.Dir(dir) {
		above := &Group{v2: c.v2, dirs: map[string]string{"memory": dir}}
		if limit := above.lowestLimit(); limit < unlimited {
			left = min(left, less(limit, less(above.pinned(), own)))
		}
	}
	return left
}

// pinned is c's private memory, less what has been freed lazily. On v1 it leaves the kernel's out, as most of a large group's is names that can be dropped.
func (c *Group) pinned() uint64 {
	m, err := c.Memory()
	switch {
	case err != nil:
		return 0
	case c.v2:
		return less(m.Private, m.freed)
	}
	return less(m.Private, m.Kernel+m.freed)
}
