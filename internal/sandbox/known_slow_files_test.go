package sandbox

import (
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// wantNoSleeps has a fork use an inherited file of 40 MiB, which the host has in memory, 2,000 times. A sibling has first run a script.
func wantNoSleeps(t *testing.T, sibling, flags, use string) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 40M /dev/urandom >/db")
	task := parent.snapshot()
	y.start(t, task, Options{Child: true}).sh("cat /db >/dev/null; " + sibling)
	sleeps, err := strconv.Atoi(strings.TrimSpace(y.start(t, task, Options{Child: true}).sh(`python3 -c 'import os, random, resource
db, pages = os.open("/db", os.` + flags + `), random.Random(1).sample(range(10240), 2000)
before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
for page in pages: ` + use + `
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before)'`)))
	check(t, err)
	if sleeps > 100 {
		t.Errorf("it waited for the host %d times", sleeps)
	}
}

func TestASiblingsChmodSlowsNoStat(t *testing.T) {
	if knownbug.Shows(t, "DIS-9", `it waited for the host`) {
		return
	}
	wantNoSleeps(t, "chmod 600 /db", "O_RDONLY", "os.fstat(db)")
}
