package cgroup

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOpenCountersStayFresh(t *testing.T) {
	group := newGroup(t, 64<<20)
	group.KeepOpen()
	if len(group.open) != 4 {
		t.Fatalf("it keeps %v open", group.open)
	}
	for range 2 {
		before := group.CPUTime()
		check(t, start(t, group, "i=0; while [ $i -lt 5000 ]; do i=$((i+1)); done")())
		if after := group.CPUTime(); after <= before {
			t.Errorf("its CPU time went from %v to %v", before, after)
		}
	}
	wait := start(t, group, "head -c 16M /dev/zero | tail -c 16M | sleep 1000")
	eventually(t, "its memory shows", func() bool { return group.MemoryTotal() > 8<<20 })
	check(t, group.Kill(t.Context()))
	_ = wait() // it was killed

	kept := group.open
	check(t, group.Remove())
	for file, fd := range kept {
		var fs unix.Statfs_t
		if unix.Fstatfs(fd, &fs) == nil && (fs.Type == unix.CGROUP_SUPER_MAGIC || fs.Type == unix.CGROUP2_SUPER_MAGIC) {
			t.Errorf("%s is still open", file)
		}
	}
	if used := group.CPUTime(); used != 0 {
		t.Errorf("a removed group has used %v", used)
	}
}
