//go:build stock

package cgroup

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests are of settings that only cgroup v2 has.

// The kubelet sets memory.oom.group on each container. The test runs itself in such a group, where it plays the host.
func TestAKillAtOurContainersLimitTakesOneProcess(t *testing.T) {
	const inContainer = "FORKYARD_TEST_IN_CONTAINER"
	if os.Getenv(inContainer) != "" {
		jail := newGroup(t, 1<<30)
		if start(t, jail, "echo 1000 >/proc/self/oom_score_adj; "+fillMemory)() == nil {
			t.Fatal("nothing was killed")
		}
		return
	}
	container := newGroup(t, 64<<20)
	check(t, container.write("memory", "memory.oom.group", "1"))
	check(t, unix.Setxattr(container.dirs["memory"], "user.delegate", []byte("1"), 0))
	dir, err := container.OpenForClone()
	check(t, err)
	defer closeAll(dir)
	host := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run", t.Name())
	host.Env = append(os.Environ(), inContainer+"=1")
	host.SysProcAttr = &unix.SysProcAttr{UseCgroupFD: true, CgroupFD: dir}
	if out, err := host.CombinedOutput(); err != nil {
		t.Errorf("the host ended with %v: %s", err, out)
	}
}

func TestAGroupKillAboveIsNamed(t *testing.T) {
	outer := newGroup(t, 64<<20)
	inner := child(t, outer, "inner", 64<<20)
	check(t, inner.CheckKillsAreSingle())
	check(t, outer.write("memory", "memory.oom.group", "1"))
	if err := inner.CheckKillsAreSingle(); err == nil || !strings.HasPrefix(err.Error(), outer.dirs["memory"]+" ") {
		t.Errorf("got %v", err)
	}
}

func TestAnOuterMemoryHighLeavesLess(t *testing.T) {
	slice := newGroup(t, 1<<30)
	check(t, slice.setNumber("memory", "memory.high", 96<<20))
	host := child(t, slice, "host", 1<<30)
	hold(t, child(t, slice, "neighbour", 1<<30), 32)
	if left := host.LeftByOthers(); left > 64<<20 || left < 32<<20 {
		t.Errorf("%d MiB are left", left>>20)
	}
}
