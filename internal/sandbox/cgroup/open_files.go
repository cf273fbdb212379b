package cgroup

import (
	"github.com/forkyard/forkyard/internal/lab"
	"strings"

	"golang.org/x/sys/unix"
)

// KeepOpen has CPUTime, MemoryTotal, OOMKills and RefusedForks read through descriptors, until the group is removed or released. Looking a file up
// takes several times as long as reading it, and waits for whoever makes or removes a group. If the descriptors cannot be had, the files are opened each time.
func (c *Group) KeepOpen() {
	files := map[string]string{"cpuacct.usage": "cpuacct", "memory.usage_in_bytes": "memory", "memory.oom_control": "memory", "pids.events": "pids"}
	if c.v2 {
		files = map[string]string{"cpu.stat": "cpu", "memory.current": "memory", "memory.events": "memory", "pids.events": "pids"}
	}
	if lab.On("K") {
		delete(files, "memory.oom_control")
		delete(files, "pids.events")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.released || c.open != nil {
		return
	}
	c.open = map[string]int{}
	for file, controller := range files {
		if fd, err := unix.Open(c.dirs[controller]+"/"+file, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			c.open[file] = fd
		}
	}
}

// closeFiles undoes KeepOpen.
func (c *Group) closeFiles() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, fd := range c.open {
		closeAll(fd)
	}
	c.open = nil
}

// readAgain reads a short file from its start, which makes the kernel write it afresh.
func readAgain(fd int) (text string, whole bool) {
	var buf [512]byte
	n, err := unix.Pread(fd, buf[:], 0)
	if err != nil || n == len(buf) {
		return "", false
	}
	return strings.TrimSpace(string(buf[:n])), true
}
