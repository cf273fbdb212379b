package sandbox

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
)

// usedMiB prints what /proc/meminfo, memory.current and sysinfo say is in use.
const usedMiB = `echo $(free -m | awk '/^Mem/ { print $3 }') $(($(cat /sys/fs/cgroup/memory.current) >> 20)) $((($(getconf _PHYS_PAGES) - $(python3 -c '
import ctypes
ctypes.CDLL(None).sysinfo(info := (ctypes.c_long * 14)())
print(info[5] >> 12)')) >> 8))`

func (b box) wantUsed(mib int) {
	b.t.Helper()
	const slack = 60
	var used [3]int
	_, err := fmt.Sscan(b.sh(usedMiB), &used[0], &used[1], &used[2])
	check(b.t, err)
	for _, shown := range used {
		if shown < mib || shown > mib+slack {
			b.t.Fatalf("with %d MiB in use it is shown %v", mib, used)
		}
	}
}

func TestASandboxIsAContainer(t *testing.T) {
	y := newYard(t)
	t.Run("LogsGoToTheFirstProcess", func(t *testing.T) {
		b := y.create(t, nil)
		b.sh(`ln -s /proc/1/fd/1 /var/log/app.log; echo started >>/var/log/app.log; su user -c 'echo error >/proc/1/fd/2'`)
		b.must(&api.ExecRequest{Target: key("k"), KeepStdin: true, Background: true,
			Script: `exec 3>>/var/log/app.log 4</proc/1/fd 5</sys/fs/cgroup/memory.current 6</proc/loadavg; touch /ready; read; echo on >&3 && ls /dev/fd/4/ && cat <&5 <&6 | wc -l`})
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		b = b.move(y)
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
		equal(t, b.attach("k").out(), "0\n1\n2\n1\n")
		equal(t, b.sh(`for f in fd/3 task/1/fd/3 task/1/environ; do ! cat /proc/1/$f 2>/dev/null || echo $f; done; ! touch /proc/1/fd/9 2>/dev/null`), "")
	})
	t.Run("HostNameIsAVariable", func(t *testing.T) {
		show := &api.ExecRequest{Argv: []string{"printenv", "HOSTNAME"}}
		b := y.create(t, nil)
		equal(t, b.must(show).out(), b.sh("hostname"))
		equal(t, y.create(t, &api.Spec{Env: map[string]string{"HOSTNAME": "0.0.0.0"}}).must(show).out(), "0.0.0.0\n")
	})
	t.Run("ManyThreadsRunOrTheLimitIsNamed", func(t *testing.T) {
		const start = `python3 -c 'import os, threading, time
try:
    for _ in range(%d): threading.Thread(target=time.sleep, args=(1000,)).start()
except RuntimeError: os._exit(1)
os._exit(0)'`
		y.create(t, nil).sh(fmt.Sprintf(start, 1500))
		b := y.create(t, &api.Spec{Limits: &api.Limits{Processes: 20}})
		for _, c := range []struct {
			script  string
			isNamed bool
		}{{fmt.Sprintf(start, 30), true}, {"false", false}} {
			r, err := b.exec(&api.ExecRequest{Script: c.script})
			check(t, err)
			equal(t, strings.Contains(r.exit.Hint, "limit of 20 processes"), c.isNamed)
		}
	})
	t.Run("MemoryInUseIsShownInAForkToo", func(t *testing.T) {
		b := y.create(t, nil)
		b.wantUsed(0)
		b.sh(`mkfifo /do /done; python3 -c '
while True:
    exec(open("/do").read())
    open("/done", "w").close()' >/dev/null 2>&1 &`)
		do := func(b box, code string) { b.sh("echo '" + code + "' >/do; cat /done") }
		do(b, `x = bytearray(b"1") * (100 << 20)`)
		b.wantUsed(100)
		child := y.start(t, b.snapshot(), Options{Child: true})
		child.wantUsed(100)
		do(child, `x[::4096] = bytes(len(x) // 4096)`)
		child.wantUsed(100)
		do(child, `y = b"2" * (100 << 20)`)
		child.wantUsed(200)
		do(child, `del x, y`)
		child.wantUsed(0)
	})
	t.Run("LoadIsItsOwn", func(t *testing.T) {
		b, neighbour := y.create(t, nil), y.create(t, nil)
		tasks := func(b box) string {
			return b.must(&api.ExecRequest{Argv: []string{"cut", "-d ", "-f4", "/proc/loadavg"}}).out()
		}
		neighbour.sh("for i in 1 2; do while :; do :; done >/dev/null 2>&1 & done")
		// Init may not yet have gone back to sleep.
		eventually(t, "it counts its own", func() bool { return tasks(b) == "1/2\n" && tasks(neighbour) == "3/4\n" })
		neighbour.Destroy()

		g := b.current().gauge
		g.mu.Lock()
		g.loads, g.cpuMicros, g.loadsAt = [3]float64{2, 2, 2}, g.run.jail.Cgroup().CPUMicros(), time.Now().Add(-time.Minute)
		g.mu.Unlock()
		if load := g.load(); math.Abs(load[0]-2/math.E) > 0.2 || load[2] < 1.8 || load[2] > 2 {
			t.Errorf("after an idle minute a load of 2 has become %v", load)
		}
	})
	t.Run("ALoginShellKeepsPathIfAsked", func(t *testing.T) {
		const path = "/opt/it's $x&/bin:/usr/bin:/bin:/last"
		b := y.create(t, &api.Spec{Env: map[string]string{"PATH": path}})
		b.sh(`echo 'PATH=/first:$PATH' >/etc/profile.d/first.sh`)
		show := func(user string, keep bool) string {
			return b.must(&api.ExecRequest{Argv: []string{"/bin/bash", "-l", "-c", `echo "$PATH" $LINENO`}, User: user, KeepPath: keep}).out()
		}
		equal(t, show("root", false), "/first:"+command.DefaultPath+" 1\n")
		equal(t, show("root", true), "/first:"+path+" 1\n")
		equal(t, show("user", true), "/first:"+path+" 1\n")
	})
	t.Run("AnImageHasNoLog", func(t *testing.T) {
		b := y.create(t, nil)
		b.sh("echo a secret")
		b.must(&api.ExecRequest{Script: "sleep 1000 # another", Background: true})
		root := b.snapshot()
		for fromImage, want := range map[bool]int{false: 2, true: 0} {
			log, err := y.start(t, root, Options{Child: true, FromImage: fromImage}).commands.Log()
			check(t, err)
			equal(t, len(log.Entries), want)
		}
	})
}
