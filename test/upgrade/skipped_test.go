package upgrade

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
)

// listEditions prints the magic words of the counter's pages of stubs.
const listEditions = `python3 - $(pgrep -f '^python3 /counter.py') <<'END'
import sys
memory, found = open(f"/proc/{sys.argv[1]}/mem", "rb", 0), set()
for fields in map(str.split, open(f"/proc/{sys.argv[1]}/maps")):
    if fields[1] == "r-xp" and len(fields) == 5:
        memory.seek(int(fields[0].split("-")[0], 16))
        found.add(memory.read(8).decode())
print(sorted(found), end="")
END`

func TestLevelOneIsRaisedOnceItsRolesHaveStopped(t *testing.T) {
	testSkippedRelease(t, levelOneBuild, "the cluster's level has been raised", "['fy stub2', 'fy stubs']")
}

func TestLevelTwoIsRaisedOnceItsRolesHaveStopped(t *testing.T) {
	testSkippedRelease(t, levelTwoBuild, barred, "['fy stub2']")
}

// testSkippedRelease upgrades from a build that cannot run beside this one. That build says refusal once it has been shut out.
func testSkippedRelease(t *testing.T, commit, refusal, editions string) {
	c := startAs(t, commit, "--hosts", "1")
	box := startCounter(t, c.Client, "host0")
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	crashing := joinAs(t, c, commit, "host", "host1")
	await(t, "the second host's start", func() bool {
		status, err := c.Status(t.Context(), false)
		return err == nil && len(status.Hosts) == 2
	})

	var early []*oldRole
	for _, role := range []string{"gateway", "host", "janitor"} {
		early = append(early, joinAs(t, c, thisBuild, role, "early"))
	}
	for _, r := range early {
		r.awaitWords("older than level 3: host host0, host host1, janitor ")
		r.awaitEnd()
	}
	expectCount(t, box, 1)
	check(t, box.Pause(t.Context()))

	// The second host outlives etcd, so its record says that it is live.
	c.Stop()
	crashing.quit()
	c.Build = thisBuild
	c.Start()
	expectLevel(t, c, level.Oldest)
	for _, role := range []string{"gateway", "host", "janitor"} {
		joinAs(t, c, commit, role, "late").awaitWords(refusal)
	}
	if commit == levelOneBuild { // its janitor does not exit
		await(t, "a word on the old janitor in the status", func() bool {
			out, _ := cli(t, c, "status")
			return strings.Contains(out, "janitor late is too old")
		})
	}
	expectCount(t, forkOne(t, c.Snapshot(snapshot.ID), client.Options{}), 1)
	box = c.Sandbox(box.ID)
	for count := 2; count < 5; count++ {
		check(t, box.Resume(t.Context(), client.Options{Queue: patience}))
		expectCount(t, box, count)
		check(t, box.Pause(t.Context()))
	}
	if got := sh(t, box, listEditions); got != editions {
		t.Errorf("the counter's stubs are %s, not %s", got, editions)
	}
	expectWhole(t, c.Client)
}
