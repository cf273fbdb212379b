package cgroup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"
)

// These tests use whichever version the machine has. `make stock` runs them on v2.

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func newGroup(t *testing.T, limit uint64) *Group {
	t.Helper()
	own, err := Own()
	check(t, err)
	group := child(t, own, "forkyard-test-"+rand.Text()[:10], limit)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		check(t, errors.Join(group.Kill(ctx), group.Remove()))
	})
	check(t, group.SetProcesses(64))
	return group
}

func child(t *testing.T, parent *Group, name string, limit uint64) *Group {
	t.Helper()
	group, err := parent.Child(name)
	check(t, err)
	check(t, group.SetMemory(limit))
	return group
}

// start runs a script in group, and returns a function that waits for it.
func start(t *testing.T, group *Group, script string) (wait func() error) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "read go; "+script)
	input, err := cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	check(t, group.Add(cmd.Process.Pid))
	_, err = io.WriteString(input, "\n")
	check(t, err)
	return cmd.Wait
}

const fillMemory = "exec tail /dev/zero"

func TestFind(t *testing.T) {
	const v2 = "30 25 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw,nsdelegate\n"
	hybrid := "30 25 0:26 / /c/unified rw - cgroup2 cgroup2 rw\n"
	for _, names := range []string{"memory", "pids", "cpu,cpuacct", "freezer"} {
		hybrid += fmt.Sprintf("31 25 0:27 / /c/%s rw - cgroup cgroup rw,%[1]s\n", names)
	}
	for _, c := range []struct{ name, own, mounts, want string }{
		{"v2", "0::/system.slice/a.service\n", v2, "/sys/fs/cgroup/system.slice/a.service"},
		{"hybrid", "4:memory:/m\n3:cpu,cpuacct:/a\n2:pids:/\n1:freezer:/\n0::/u\n", hybrid, "/c/cpu,cpuacct/a"},
		{"a container's part of the tree", "0::/pod/box\n", "30 25 0:26 /pod /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n", "/sys/fs/cgroup/box"},
	} {
		group, err := find(c.own, c.mounts)
		if err != nil || group.dirs["cpu"] != c.want {
			t.Errorf("%s: got %v and %v", c.name, group, err)
		}
	}
	if _, err := find("0::/\n", ""); err == nil {
		t.Error("found a group where nothing is mounted")
	}
}

func TestSliceOf(t *testing.T) {
	for dir, want := range map[string]string{
		"/sys/fs/cgroup/user.slice/user-0.slice/session-1.scope":                  "user-0.slice",
		"/sys/fs/cgroup/user.slice/user-0.slice/user@0.service/app.slice/a.scope": "user-0.slice",
		"/sys/fs/cgroup/init.scope":                                               "system.slice",
	} {
		if got := sliceOf(dir); got != want {
			t.Errorf("%s: got %s", dir, got)
		}
	}
}

func TestOwnLeavesTheCallerWhereItIs(t *testing.T) {
	caller := fmt.Sprintf("/proc/%d/cgroup", os.Getppid())
	before, err := os.ReadFile(caller)
	check(t, err)
	newGroup(t, 64<<20)
	after, err := os.ReadFile(caller)
	check(t, err)
	// Without systemd nobody can give us a group of our own on v2.
	if string(before) != string(after) && exists("/run/systemd/system") {
		t.Errorf("the caller moved from %s to %s", before, after)
	}
}

func TestMemoryLimitIsTheLowestAbove(t *testing.T) {
	inner := child(t, child(t, newGroup(t, 96<<20), "middle", 1<<30), "inner", 512<<20)
	if got := inner.MemoryLimit(); got != 96<<20 {
		t.Errorf("got %d MiB", got>>20)
	}
}

func TestKillsAreJudgedByTheLimitThatWasOverrun(t *testing.T) {
	const small, large = 32 << 20, 1 << 30
	for _, c := range []struct {
		name                string
		outer, ceiling, own uint64
		fromOutside         bool
	}{
		{"its own", large, large, small, false},
		{"the ceiling", large, small, large, true},
		{"an outer limit", small, large, large, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			ceiling := child(t, newGroup(t, c.outer), "ceiling", large)
			check(t, ceiling.SetCeiling(c.ceiling))
			overruns, err := ceiling.AllowOverrun(1 << 20)
			check(t, err)
			defer overruns.Close()
			group := child(t, ceiling, "jail", c.own)
			kills, err := group.WatchKills(overruns)
			check(t, err)
			defer kills.Close()

			before := MachineKills()
			for round := range uint64(2) {
				if start(t, group, fillMemory)() == nil || group.OOMKills() != round+1 {
					t.Fatal("nothing was killed")
				}
				if got := kills.FromOutside(); got != c.fromOutside {
					t.Errorf("FromOutside is %v", got)
				}
			}
			if MachineKills() < before+2 {
				t.Error("the machine has not counted the kills")
			}
		})
	}
}

func TestAFreezeShowsBeneathAtOnce(t *testing.T) {
	parent := newGroup(t, 64<<20)
	group := child(t, parent, "jail", 64<<20)
	wait := start(t, group, "while :; do :; done")
	for range 20 {
		check(t, parent.Freeze())
		if !group.Frozen() {
			t.Fatal("it is not frozen")
		}
		check(t, parent.Thaw())
		if group.Frozen() {
			t.Fatal("it is still frozen")
		}
	}
	check(t, group.Kill(t.Context()))
	_ = wait()
}

func TestAReusedGroupIsAsGoodAsNew(t *testing.T) {
	parent := newGroup(t, 1<<30)
	var spares Spares
	first, err := spares.Child(parent, "first")
	check(t, err)
	check(t, errors.Join(first.SetMemory(32<<20), first.SetProcesses(1), first.SetCPUIdle(true, 0), first.SetCPULimit(0.5)))
	if start(t, first, "true & wait")() == nil || first.RefusedForks() == 0 || first.CPUMicros() == 0 {
		t.Fatal("the first user has left no counts")
	}
	check(t, first.Freeze())
	check(t, spares.Release(first))

	var second *Group
	tries := 0
	eventually(t, "the group is used again", func() bool {
		tries++
		second, err = spares.Child(parent, fmt.Sprint("second", tries))
		check(t, err)
		reused := second.dirs["memory"] == first.dirs["memory"]
		if !reused {
			// Each core keeps up to 256 KiB charged to the first, until other groups have run there, as on a host they do.
			check(t, start(t, second, "for i in 1 2 3 4 5 6 7 8; do sleep 0.01 & done; wait")())
		}
		return reused
	})
	if first.Freeze() == nil || first.SetMemory(1<<20) == nil {
		t.Error("the first user can still change it")
	}
	fresh, err := parent.Child("fresh")
	check(t, err)
	describe := func(g *Group) string {
		text := fmt.Sprintln(g.Frozen(), g.Ceiling(), g.MaxProcesses(), g.CPUMicros(), g.RefusedForks(), g.OOMKills())
		for _, file := range []string{"cpu.idle", "cpu.weight", "cpu.max", "cpu.shares", "cpu.cfs_quota_us"} {
			value, _ := g.read("cpu", file) // each version has only some
			text += " " + value
		}
		return text
	}
	if got, want := describe(second), describe(fresh); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	check(t, start(t, second, "true & wait")())
	if second.CPUMicros() == 0 || first.CPUMicros() != 0 {
		t.Error("its time is not counted for its new user alone")
	}
}
