package cgroup

import "testing"

// BH-2
func TestLazilyFreedMemoryIsNotPinned(t *testing.T) {
	group, ready := newGroup(t, 512<<20), t.TempDir()+"/ready"
	wait := start(t, group, `exec python3 -c 'import mmap, sys, time
m = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
m.madvise(mmap.MADV_FREE, 0, 150 << 20); open(sys.argv[1], "w"); time.sleep(600)' `+ready)
	go func() { _ = wait() }()
	eventually(t, "only what it has kept counts", func() bool { return exists(ready) && group.pinned() < 100<<20 && group.pinned() > 40<<20 })
}
