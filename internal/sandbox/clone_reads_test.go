package sandbox

import (
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
)

// withDatabase returns a fork that has inherited /db, which its host has in memory.
func withDatabase(t *testing.T) box {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 32M /dev/urandom >/db")
	task := parent.snapshot()
	y.start(t, task, Options{Child: true}).sh("cat /db >/dev/null")
	return y.start(t, task, Options{Child: true})
}

func TestACloneOfACachedFileIsReadFromMemory(t *testing.T) {
	if knownbug.Shows(t, "DIS-5", `it waited for the host`) {
		return
	}
	sleeps, err := strconv.Atoi(strings.TrimSpace(withDatabase(t).sh(`python3 -c 'import os, random, resource
db, pages = os.open("/db", os.O_RDWR), random.Random(1).sample(range(8192), 2000)
before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
for page in pages: os.pread(db, 4096, page << 12)
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before)'`)))
	check(t, err)
	if sleeps > 100 {
		t.Errorf("it waited for the host %d times", sleeps)
	}
}

// This host does not watch its disk, so other users of that cost it nothing. The waits for cores, which a crowded machine has, are left out.
func TestACloneDoesNotTurnASandboxsWritesIntoLostTime(t *testing.T) {
	b := withDatabase(t)
	b.sh(": >>/db; head -c 4096 /dev/zero >/own; sync /own; python3 -c 'import mmap'")
	stalled := b.must(&api.ExecRequest{Script: `python3 -c 'import mmap, os, time
own, page, end = os.open("/own", os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, 4096), time.monotonic() + 3
while time.monotonic() < end: os.pwrite(own, page, 0)'`}).exit.Stalled
	if lost := stalled.SinceStartUs - stalled.CpuUs; lost > 1.5e6 {
		t.Errorf("it lost %d µs: %v", lost, stalled)
	}
}
