package host

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestAStoppingHostGivesUpOnlyForTheSandboxsOwnFailures(t *testing.T) {
	for _, c := range []struct {
		name        string
		kind        api.Failure_Kind
		unexplained bool
		// tries is how many it makes, a second apart, or zero for no end.
		tries int
	}{
		{"uncapturable", api.Uncapturable, true, 2},
		{"the store fails", api.Unavailable, false, 0},
		{"the disk is short", api.Refused, false, 0},
		{"nobody knows why", api.Unavailable, true, 121},
	} {
		var failed captureFailures
		tries, now := 0, time.Now()
		for try := 1; try < 1000 && tries == 0; try++ {
			if now = now.Add(time.Second); failed.hopeless(now, c.kind, c.unexplained) {
				tries = try
			}
		}
		if tries != c.tries {
			t.Errorf("%s: it gave up after %d tries, want %d", c.name, tries, c.tries)
		}
	}
}
