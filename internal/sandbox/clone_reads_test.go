package sandbox

import (
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// withDatabase returns a fork that has inherited /db, which its host has in memory.
func withDatabase(t *testing.T) box {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 32M /dev/urandom >/db; md5sum /db >/sum")
	task := parent.snapshot()
	y.start(t, task, Options{Child: true}).sh("cat /db >/dev/null")
	return y.start(t, task, Options{Child: true})
}

// It reads the first half at random, again and again, until pages near the end have come by themselves. It then counts its waits for the second half.
func TestACloneThatIsReadAtRandomIsReadFromMemory(t *testing.T) {
	b := withDatabase(t)
	sleeps, err := strconv.Atoi(strings.TrimSpace(b.sh(`python3 -c 'import os, random, resource, time
db, pages, patience = os.open("/db", os.O_RDWR), random.Random(1).sample(range(3900), 2000), time.monotonic() + 20
def sleeps(pages):
    before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    for page in pages: os.pread(db, 4096, page << 12)
    return resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before
for late in range(8191, 8000, -4):
    os.posix_fadvise(db, 0, 3900 << 12, os.POSIX_FADV_DONTNEED)
    sleeps(pages)
    if sleeps([late, late - 2]) == 0 or time.monotonic() > patience: break
print(sleeps([3900 + page for page in pages]))'; md5sum --quiet -c /sum`)))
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
