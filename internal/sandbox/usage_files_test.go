package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// residentMiB prints a process's size by status, statm and stat, and then by ps.
const residentMiB = `pid=$(pgrep python3); echo $(($(awk '/^VmRSS/ { print $2 }' /proc/$pid/status) >> 10)) $(($(cut -d' ' -f2 /proc/$pid/statm) >> 8)) ` +
	`$(($(cut -d' ' -f24 /proc/$pid/stat) >> 8)) $(($(ps -o rss= -p $pid) >> 10))`

func TestASandboxHasAContainersFiles(t *testing.T) {
	y := newYard(t)
	t.Run("TheFirstProcessHasTheEnvironment", func(t *testing.T) {
		const read = `tr '\0' '\n' </proc/1/environ`
		long := strings.Repeat("x", 20000)
		for _, user := range []string{"", "user"} {
			b := y.create(t, &api.Spec{User: user, Env: map[string]string{"STAGE": "a b", "LONG": long}})
			want := b.must(&api.ExecRequest{Argv: []string{"env"}}).out()
			equal(t, b.sh(read), want)
			equal(t, b.must(&api.ExecRequest{Script: read, User: "root"}).out(), want)
			equal(t, b.must(&api.ExecRequest{Script: "cat /proc/1/environ 2>&1 || :", User: "nobody"}).out(), "cat: /proc/1/environ: Permission denied\n")
			child := y.start(t, b.snapshot(), Options{Child: true, Spec: &api.Spec{Env: map[string]string{"STAGE": "green"}}})
			equal(t, child.sh(read+" | grep STAGE"), "STAGE=green\n")
		}
	})
	t.Run("LevelThreeHasNoneThatAnEarlierReleaseLacks", func(t *testing.T) {
		b := y.another(t, 1<<30, Config{Level: func() level.Level { return level.Three }}).create(t, nil)
		equal(t, b.sh(`cat /proc/1/environ /sys/fs/cgroup/memory.events 2>/dev/null || :`), "")
	})
	t.Run("TheCgroupsCountersCarryOn", func(t *testing.T) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 64}})
		b.sh(`cd /sys/fs/cgroup; grep -c . memory.stat pids.current pids.events; ls -R . >/dev/null; ! test -e .usage/usage-1-0`)
		b.sh(`sleep 1000 </sys/fs/cgroup/memory.events &>/dev/null &`)
		var kills, used int
		for name, interlude := range interludes {
			b.sh(`python3 -c 'x = b"x" * (200 << 20)' || :`)
			b = interlude(b, y)
			killsBefore, usedBefore := kills, used
			_, err := fmt.Sscan(b.sh(`awk '/^(oom_kill|usage_usec) / { print $2 }' /sys/fs/cgroup/{memory.events,cpu.stat}`), &kills, &used)
			if err != nil || kills != killsBefore+1 || used <= usedBefore {
				t.Fatalf("after %s, kills went from %d to %d, and CPU time from %d to %d: %v", name, killsBefore, kills, usedBefore, used, err)
			}
		}
	})
	t.Run("ALargeProcessStaysLarge", func(t *testing.T) {
		for name, interlude := range interludes {
			t.Run(name, func(t *testing.T) {
				b := y.startObeying(t, 256)
				for _, step := range []struct {
					python string
					mib    int
				}{{"heap = bytearray(os.urandom(64 << 20))", 64}, {"heap[:32 << 20] = os.urandom(32 << 20); hashlib.sha1(heap)", 64}, {"del heap", 0}} {
					b.tell(step.python)
					equal(t, b.sh("cat /out"), "done\n")
					if step.mib > 0 {
						b = interlude(b, y)
					}
					b.wantResident(step.mib, name == "an offload")
				}
			})
		}
	})
	t.Run("ACoveredStatusIsOtherwiseTheKernels", func(t *testing.T) {
		b := y.create(t, nil)
		b.sh(`setpriv --reuid 1000 --regid 70000 --groups 4,5 python3 -c 'import os, time; heap = os.urandom(32 << 20); ` +
			`open("/tmp/ready", "w"); time.sleep(1000)' &>/dev/null & until [ -e /tmp/ready ]; do sleep 0.02; done`)
		b = b.move(y)
		equal(t, b.sh(`cd /proc/$(pgrep python3); diff status task/*/status | awk '/^</ { print $2 }' | xargs`), "VmHWM: VmRSS: RssAnon:\n")
	})
	t.Run("AProcessKeepsItsStartDate", func(t *testing.T) {
		const dates = `grep btime /proc/stat; ps -o lstart= -p $(pgrep sleep)`
		b := y.create(t, nil)
		b.sh("sleep 1000 &>/dev/null & until pgrep sleep; do :; done")
		before, root := b.sh(dates), b.snapshot()
		time.Sleep(2 * time.Second)
		child := y.start(t, root, Options{Child: true})
		equal(t, child.sh(dates), before)
		// A new process's date is right too. ps rounds twice.
		child.sh(`before=$(date +%s); started=$(date +%s -d "$(sh -c 'ps -o lstart= -p $$')"); ((before - 1 <= started && started <= $(date +%s)))`)
	})
	t.Run("ATimerOnTheBootClockKeepsItsTime", func(t *testing.T) {
		b := y.startObeying(t, 128)
		b.tell(`import ctypes, struct; libc = ctypes.CDLL(None); fd = libc.timerfd_create(7, 0); began = time.monotonic(); ` +
			`libc.timerfd_settime(fd, 0, struct.pack("4q", 0, 0, 1000, 0), None)`)
		equal(t, b.sh("cat /out"), "done\n")
		root := b.snapshot()
		time.Sleep(2 * time.Second)
		child := y.start(t, root, Options{Child: true})
		child.tell(`left = (ctypes.c_long * 4)(); libc.timerfd_gettime(fd, left); ` +
			`print(left[2] + left[3] / 1e9 + time.monotonic() - began > 999.5, file=open("/kept", "w"), flush=True)`)
		equal(t, child.sh("cat /out /kept"), "done\nTrue\n")
	})
}

// wantResident allows for the interpreter's own memory. An offload does not cover stat.
func (b box) wantResident(mib int, offloaded bool) {
	const slack = 24
	b.t.Helper()
	time.Sleep(100 * time.Millisecond) // a count may be that old
	var status, statm, stat, ps int
	_, err := fmt.Sscan(b.sh(residentMiB), &status, &statm, &stat, &ps)
	check(b.t, err)
	sizes := []int{status, statm, ps}
	if !offloaded {
		sizes = append(sizes, stat)
	}
	for _, shown := range sizes {
		if shown < mib || shown > mib+slack {
			b.t.Fatalf("with %d MiB in use it is shown %v", mib, sizes)
		}
	}
}
