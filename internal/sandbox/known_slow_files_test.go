package sandbox

import (
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// forksOfAFile returns siblings that have inherited /db.
func forksOfAFile(t *testing.T, count int) (forks []box) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("echo old >/db")
	task := parent.snapshot()
	for range count {
		forks = append(forks, y.start(t, task, Options{Child: true}))
	}
	return forks
}

// sleepsInStats counts a process's waits in 2,000 calls of fstat on /db.
func (b box) sleepsInStats() int {
	sleeps, err := strconv.Atoi(strings.TrimSpace(b.sh(`python3 -c 'import os, resource
db = os.open("/db", os.O_RDONLY)
before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
for _ in range(2000): os.fstat(db)
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before)'`)))
	check(b.t, err)
	return sleeps
}

func TestASiblingsChmodSlowsNoStat(t *testing.T) {
	if knownbug.Shows(t, "DIS-9", `it waited for the host`) {
		return
	}
	forks := forksOfAFile(t, 2)
	forks[0].sh("chmod 600 /db")
	if sleeps := forks[1].sleepsInStats(); sleeps > 100 {
		t.Errorf("it waited for the host %d times", sleeps)
	}
}

func TestAChmodSlowsNoStatOnceItsSandboxIsGone(t *testing.T) {
	forks := forksOfAFile(t, 3)
	forks[0].sh("chmod 600 /db")
	forks[1].sh("chmod 600 /db")
	forks[0].Destroy()

	// The other's first write must still be heard of, although it has been parked meanwhile.
	forks[1].parkWhenIdle()
	equal(t, forks[1].sh(`python3 -c 'import mmap
file = open("/db"); mapped = mmap.mmap(file.fileno(), 3, prot=mmap.PROT_READ)
open("/db", "w").write("new"); print(mapped[:])'`), "b'new'\n")
	forks[1].Destroy()
	eventually(t, "a stat waits for nobody", func() bool { return forks[2].sleepsInStats() <= 100 })
}
