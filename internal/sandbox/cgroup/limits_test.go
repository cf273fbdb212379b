package cgroup

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// hold starts a process in group that keeps that many MiB, and returns its id once it has them.
func hold(t *testing.T, group *Group, mib int) (pid int) {
	t.Helper()
	ready := t.TempDir() + "/ready"
	wait := start(t, group, fmt.Sprintf(`exec python3 -S -c 'import mmap, os, sys, time
m = mmap.mmap(-1, %d << 20, mmap.MAP_PRIVATE); m.madvise(mmap.MADV_NOHUGEPAGE); m.madvise(%d)
os.symlink(str(os.getpid()), sys.argv[1]); time.sleep(600)' %s`, mib, unix.MADV_POPULATE_WRITE, ready))
	go func() { _ = wait() }()
	eventually(t, "it has its memory", func() bool {
		text, _ := os.Readlink(ready) // it is empty until then
		_, err := fmt.Sscan(text, &pid)
		return err == nil
	})
	return pid
}

func TestALimitBelowWhatIsHeldIsRefused(t *testing.T) {
	group := newGroup(t, 256<<20)
	hold(t, group, 64)
	err := group.SetMemory(32 << 20)
	if !errors.Is(err, unix.EBUSY) || group.OOMKills() != 0 || group.Ceiling() != 256<<20 {
		t.Errorf("got %v, %d kills and a limit of %d MiB", err, group.OOMKills(), group.Ceiling()>>20)
	}
}

// The kernel passes over a process that is already giving its memory back, and would kill the next largest.
func TestLoweringALimitJustAfterAKillKillsNobodyElse(t *testing.T) {
	group := newGroup(t, 512<<20)
	hold(t, group, 1)
	victim := hold(t, group, 200)
	check(t, unix.Kill(victim, unix.SIGKILL))
	for {
		sizes, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", victim))
		if err != nil || strings.HasPrefix(string(sizes), "0 ") {
			break
		}
	}
	eventually(t, "the limit is lowered", func() bool { return group.SetMemory(32<<20) == nil })
	if kills := group.OOMKills(); kills != 0 {
		t.Errorf("the kernel killed %d more", kills)
	}
}

func TestPageCacheGivesWayToALowerLimit(t *testing.T) {
	group := newGroup(t, 256<<20)
	file, err := os.CreateTemp("/var/tmp", "forkyard-cache-") // /tmp may be in memory
	check(t, err)
	defer os.Remove(file.Name())
	check(t, file.Close())
	check(t, start(t, group, "dd if=/dev/zero bs=1M count=32 conv=fsync status=none of="+file.Name())())
	eventually(t, "the limit is lowered", func() bool { return group.SetMemory(16<<20) == nil })
}
