package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Every file that is neither on the sandbox's disk nor of its own /proc, by its kind.
const lockOutsideTheDisk = `import fcntl, os, sys
for name in """/dev/null /dev/zero /dev/full /dev/random /dev/urandom /proc/meminfo /proc/cpuinfo /proc/stat /proc/diskstats
        /sys /sys/class/net/lo/mtu /sys/fs/cgroup /sys/fs/cgroup/memory.max /sys/devices/system/cpu/online""".split() + [
        name for name in ("/proc/irq", "/proc/bus") if os.path.exists(name)][:1]:
    try:
        fcntl.flock(os.open(name, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        print(name, end=" ")
fcntl.lockf(os.open("/dev/null", os.O_WRONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
listing = os.scandir("/sys/devices/system/cpu")
next(listing)
print("locked", flush=True)
sys.stdin.read()`

func testLocksAreTheSandboxesOwn(t *testing.T, y *yard) {
	holder, stranger := y.create(t, nil), y.create(t, nil)
	lock := []string{"python3", "-c", lockOutsideTheDisk}
	holder.inFlight(&api.ExecRequest{Argv: lock, KeepStdin: true})
	equal(t, stranger.must(&api.ExecRequest{Argv: lock}).out(), "locked\n")
	root := holder.snapshot()
	for range 2 {
		equal(t, y.start(t, root, Options{Child: true}).sh("flock -n /dev/null true || flock -n /proc/meminfo true || echo held"), "held\n")
	}
}
