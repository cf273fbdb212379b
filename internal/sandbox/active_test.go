package sandbox

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// awaitRest waits until all the host's sandboxes rest.
func (y *yard) awaitRest(t *testing.T) {
	t.Helper()
	eventually(t, "all sandboxes rest", func() bool {
		for _, s := range y.list() {
			if s.Rest() == 0 {
				return false
			}
		}
		return true
	})
}

// rouse wakes the sandbox's process that has a text in its arguments, as a timer of its own would: with no call.
func (b box) rouse(text string) {
	b.t.Helper()
	for _, pid := range b.current().jail.Cgroup().PIDs() {
		if args, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline"); strings.HasPrefix(string(args), text) {
			check(b.t, unix.Kill(pid, unix.SIGTERM))
			return
		}
	}
	b.t.Fatalf("no process runs %q", text)
}

func TestRestingSandboxes(t *testing.T) {
	y := newYard(t)
	// With this many beside it, a sandbox is looked for only if the host's total says that one has run.
	crowded := func(t *testing.T) *yard {
		host := y.another(t, 2<<30, Config{})
		for range 8 {
			host.create(t, nil)
		}
		return host
	}
	const awaitRousing = "(sleep 1000; true) 2>/dev/null; "

	t.Run("AreActiveFromTheirNextCall", func(t *testing.T) {
		host := crowded(t)
		b := host.create(t, nil)
		host.awaitRest(t)
		eventually(t, "the host is idle", host.Idle)
		rest := b.Rest()
		equal(t, rest.Renew(b.Sandbox), false)
		b.sh("head -c 4M /dev/urandom >/written")
		equal(t, rest.Renew(b.Sandbox), true)
		host.awaitRest(t)
		equal(t, rest.Renew(b.Sandbox), true)
		equal(t, b.Disks.RecentBytes() >= 4<<20, true)
	})
	t.Run("AreFoundWhenTheyRunByThemselves", func(t *testing.T) {
		host := crowded(t)
		busy, b := host.create(t, nil), host.create(t, nil)
		b.sh("(" + awaitRousing + "head -c 4M /dev/urandom >/written; " + awaitRousing + "head -c 8M /dev/urandom >/written) >/dev/null &")
		host.awaitRest(t)
		b.rouse("sleep")
		eventually(t, "its file is seen", func() bool { return b.Disks.RecentBytes() >= 4<<20 })

		// A neighbour that computes does not hide it.
		host.awaitRest(t)
		busy.must(&api.ExecRequest{Script: "while :; do :; done", Background: true})
		b.rouse("sleep")
		eventually(t, "its larger file is seen", func() bool { return b.Disks.RecentBytes() >= 8<<20 })
	})
	t.Run("KeepToTheirMemoryLimit", func(t *testing.T) {
		// Its cgroup does not count the memory that it has inherited, and so would allow for this.
		host := crowded(t)
		b := host.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 128}})
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Argv: []string{"python3", "-c", `import os, time
heap = os.urandom(80 << 20)
os.system("touch /ready; sleep 1000")
more = os.urandom(80 << 20)
time.sleep(1000)`}})
		b.sh("until [ -e /ready ]; do sleep 0.1; done")
		b = host.start(t, b.snapshot(), Options{Spec: b.spec})
		host.awaitRest(t)
		time.Sleep(3 * time.Second) // its limiter's last timer runs out
		b.rouse("sleep")
		eventually(t, "its Python is killed", func() bool { return b.Usage().OomKills > 0 })
	})
	t.Run("LoseTimeToAnOutage", func(t *testing.T) {
		host := crowded(t)
		b := host.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: awaitRousing + "read -r line </usr/bin/tar"})
		host.awaitRest(t)
		equal(t, host.Idle(), false)
		check(t, proctest.Stop(y.env.ServerPID))
		b.rouse("sleep")
		time.Sleep(2 * stall.Tolerated)
		check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
		equal(t, b.attach("k").exit.GetStalled().GetReason(), health.FilesSilent)
	})
}
