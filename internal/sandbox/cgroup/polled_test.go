package cgroup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// descriptorsIn counts those of this process that lead into a group.
func descriptorsIn(t *testing.T, group *Group) (count int) {
	t.Helper()
	links, err := filepath.Glob("/proc/self/fd/*")
	check(t, err)
	for _, link := range links {
		if to, _ := os.Readlink(link); strings.Contains(to, filepath.Base(group.dirs["memory"])) {
			count++
		}
	}
	return count
}

func TestCountersThatAreKeptOpenStayFresh(t *testing.T) {
	group := newGroup(t, 64<<20)
	done := group.KeepOpen()
	defer done()
	if cpu := group.CPUMicros(); cpu != 0 {
		t.Fatalf("a new group has used %d µs", cpu)
	}
	empty := group.MemoryTotal()
	if n := descriptorsIn(t, group); n != 2 {
		t.Fatalf("it keeps %d descriptors, want 2", n)
	}
	wait := start(t, group, "exec sleep 600")
	eventually(t, "both counters have risen", func() bool { return group.CPUMicros() > 0 && group.MemoryTotal() > empty })

	check(t, group.Kill(t.Context()))
	_ = wait() // it was killed
	check(t, group.Remove())
	if cpu, memory := group.CPUMicros(), group.MemoryTotal(); cpu != 0 || memory != 0 {
		t.Errorf("a removed group counts %d µs and %d bytes", cpu, memory)
	}
	done()
	if n := descriptorsIn(t, group); n != 0 {
		t.Errorf("%d descriptors are left", n)
	}
}
