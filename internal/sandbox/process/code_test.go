package process

import (
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// On another host, searching a library again would fetch all of its code.
func TestAForkReadsNoCodeThatItsParentHasSearched(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startPython("import sqlite3").move(Forking)
	searcher := b.newSearcher(t.Context())
	searcher.budget.Bytes = 0
	pids, err := childrenOf(b.init)
	check(t, err)
	code, err := searcher.codeOf(tracee.Path(pids[0], ""))
	check(t, err)
	sites := 0
	for _, c := range code {
		sites += len(c.Sites)
		if c.Obstacle != "" {
			t.Errorf("at %#x: %s", c.Start, c.Obstacle)
		}
	}
	if sites == 0 {
		t.Error("it has no sites")
	}
}
