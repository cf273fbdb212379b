package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// watchTimes looks after its children as Java and psutil do: by their pids and start times.
const watchTimes = `python3 -uc '
import os, subprocess, threading, time
def stat(pid): return ["", pid, ""] + open(f"/proc/{pid}/stat").read().rsplit(") ", 1)[1].split()
def used(): return sum(map(int, stat("self")[14:16]))
def compute():
    while used() < 5: pass
worker = threading.Thread(target=compute); worker.start(); worker.join()
zombie, child, doomed = [subprocess.Popen(["sleep", n]) for n in ("0", "999", "999")]
while stat(zombie.pid)[3] != "Z": time.sleep(0.01)
def identity(pid): return [stat(pid)[n] for n in (4, 5, 6, 22)]
known = {pid: identity(pid) for pid in (os.getpid(), zombie.pid, child.pid, doomed.pid)}
held, orphaned = os.open("/proc/self/stat", os.O_RDONLY), os.open(f"/proc/{doomed.pid}/stat", os.O_RDONLY)
open("/pids", "w").write(f"{os.getpid()} {child.pid}")
print("began")
last = used()
while not os.path.exists("/stop"):
    assert all(identity(pid) == known[pid] for pid in known), (known, [identity(pid) for pid in known])
    assert last <= (last := used())
    if os.path.exists("/reap") and doomed.pid in known:
        doomed.kill(); doomed.wait(); del known[doomed.pid]; os.unlink("/reap")
    time.sleep(0.01)
assert os.pread(held, 999, 0).split()[21].decode() == known[os.getpid()][3]
try: assert not os.read(orphaned, 9)
except ProcessLookupError: pass
assert stat(zombie.pid)[3] == "Z" and stat(child.pid)[3] == "S" and not os.path.exists(f"/proc/{doomed.pid}")
child.kill()'`

func TestStartTimesSurvive(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.inFlight(&api.ExecRequest{Target: key("watch"), Script: watchTimes})
	// A new process sees the same, as does the ps that Maven's tests run. Only the owner sees addresses.
	const look = `for pid in $(cat /pids); do
		cut -d' ' -f1,2,4-8,22,26,48 /proc/$pid/stat
		setpriv --reuid nobody cut -d' ' -f1,22,26,48 /proc/$pid/stat
	done`
	want := b.sh(look)
	for i := range 6 {
		switch i % 3 {
		case 0:
			b = b.replaceByChild(y)
		case 1:
			b = b.move(y)
		case 2:
			check(t, b.Park(t.Context()))
		}
		equal(t, b.sh(look), want)
		if i == 3 {
			b.sh("touch /reap; while [ -e /reap ]; do sleep 0.01; done")
		}
	}
	b.sh("touch /stop")
	r := b.attach("watch")
	equal(t, r.stderr.String(), "")
	equal(t, r.exit.Code, 0)
	if mounts := b.sh("cat /proc/mounts"); strings.Count(mounts, "/stat ") > strings.Count(mounts, "/proc/stat ") {
		t.Errorf("mounts have outlived their processes:\n%s", mounts)
	}
}

// watchCPU reads its CPU time in every way without a pause, so that captures find it in the middle of doing so.
const watchCPU = `import os, resource, subprocess, sys, time
def stat(): return [int(n) / 100 for n in open("/proc/self/stat").read().split()[13:17]]
def read():
    own, children = resource.getrusage(resource.RUSAGE_SELF), resource.getrusage(resource.RUSAGE_CHILDREN)
    return [time.process_time(), own.ru_utime, own.ru_stime, children.ru_utime, children.ru_stime, *os.times()[:4]]
subprocess.run([sys.executable, "-c", "import time\nwhile time.process_time() < 0.3: pass"])
while time.process_time() < 0.5: pass
print("began", flush=True)
last = read()
while not os.path.exists("/stop"):
    for _ in range(100):
        now = read()
        assert all(a <= b for a, b in zip(last, now)), (last, now)
        last = now
    assert open("/proc/self/stat").read().split()[2] == "R"
before, now, after = stat(), read(), stat()
for clock in now[0], now[1] + now[2], now[5] + now[6]:
    assert sum(before[:2]) - 0.05 < clock < sum(after[:2]) + 0.05, (before, now, after)
assert 0.3 <= now[3] + now[4] < sum(after[2:]) + 0.05, (now, after)
if os.fork() == 0: os._exit(max(read()) > 0.25)
assert os.wait()[1] == 0, "a new child has its parent's time"`

func TestCPUTimesCarryOn(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.inFlight(&api.ExecRequest{Target: key("watch"), Argv: []string{"python3", "-c", watchCPU}})
	for i := range 30 {
		if i%2 == 0 {
			b = b.move(y)
		} else {
			check(t, b.Park(t.Context()))
		}
		b.sh("sleep 0.02")
	}
	b.sh("touch /stop")
	r := b.attach("watch")
	equal(t, r.stderr.String(), "")
	equal(t, r.exit.Code, 0)
}
