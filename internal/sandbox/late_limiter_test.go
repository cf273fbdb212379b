package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/memlimit"
)

// This is AllowanceEndsWithTheCopies with the limiter late, as on a loaded machine: it does not look between the
// children's end and the holder's growth.
func TestALateLimiterStillCounts(t *testing.T) {
	y := newYard(t)
	for name, late := range map[string]bool{"control": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			b := y.startForked(t, "hashlib.sha1(heap)")
			script := strings.Replace(pageTableHolder, "import mmap, time", "import mmap, signal, time\nsignal.pthread_sigmask(0, [10]); open(\"/ready\", \"w\"); signal.sigwait([10])", 1)
			b.must(&api.ExecRequest{Target: key("holder"), Script: "exec " + script, Background: true})
			b.sh("until [ -e /ready ]; do sleep 0.1; done; sleep 3")
			r := b.current()
			group := r.jail.Cgroup()
			var resume func()
			if late {
				resume = r.limiter.Suspend()
				time.Sleep(2 * memlimit.LatestLook)
			}
			var holder int
			for _, pid := range group.PIDs() {
				status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
				args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
				if strings.Contains(string(args), "sigwait") {
					holder = pid
				} else if pid != r.jail.PID() && !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", r.jail.PID())) {
					check(t, unix.Kill(pid, unix.SIGKILL))
				}
			}
			eventually(t, "the children's copies are gone", func() bool { return b.Resources.PrivateBytes() < 64<<20 })
			check(t, unix.Kill(holder, unix.SIGUSR1))
			if late {
				for began := time.Now(); b.Resources.PrivateBytes() < 395<<20 && time.Since(began) < 10*time.Second; {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(time.Second)
				// This fails on cgroup v1, but takes the sandbox's page cache, whose stale count would make the estimate waver.
				_ = group.SetMemory(256 << 20)
				time.Sleep(3 * time.Second)
				resume()
			}
			var out result
			err := b.commands.Attach(t.Context(), &api.AttachRequest{Command: "holder"}, out.take)
			if api.KindOf(api.Uninterrupted(err)) != api.OutOfMemory {
				t.Errorf("late %v: 400 MiB were held for 20 s under a limit of 128: %q, %v", late, out.out(), err)
			}
		})
	}
}

// A limiter may be held up as it reads the CPU time. Whatever ran meanwhile would pass for counted, and might never be.
func TestNothingRunsBetweenACountAndItsCPUTime(t *testing.T) {
	b := newYard(t).create(t, nil)
	b.must(&api.ExecRequest{Script: "touch /ready; while :; do :; done", Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.01; done")
	group := b.current().jail.Cgroup()
	l := &memlimit.Limiter{Run: b.current().limiter.Run}
	l.CPUMicros = func() uint64 {
		before := group.CPUMicros()
		time.Sleep(time.Second)
		after := group.CPUMicros()
		if after >= before+memlimit.CountAfterMicros {
			t.Errorf("the sandbox ran for %d microseconds that pass for counted", after-before)
		}
		return after
	}
	killed, micros, err := l.Count(b.Resources.memoryLimit().Bytes())
	check(t, err)
	equal(t, killed, false)
	equal(t, micros > 0, true)
}
