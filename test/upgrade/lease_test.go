package upgrade

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

func TestLongLeasesBeginWhenTheLevelIsRaised(t *testing.T) {
	c := startAs(t, levelThreeBuild, "--hosts", "1")
	c.AddFlags("--host-lease", "40s") // which that build does not know
	restartAs(c, thisBuild)
	status, err := c.Status(t.Context(), true)
	check(t, err)
	id, records := status.Hosts[0].Incarnation, ledgerOf(t, c)
	stored := func(name string) bool {
		found, err := filepath.Glob(filepath.Join(c.Dir, "store/*/term", id, name))
		check(t, err)
		return len(found) > 0
	}
	recorded := func() time.Duration {
		host, err := records.GetMember(t.Context(), ledger.IncarnationID(id))
		check(t, err)
		return host.Term
	}
	await(t, "the host's enrolment", func() bool { return stored("enrolled-*") })
	if recorded() != ledger.ShortTerm || stored("lease-*") {
		t.Fatalf("at level 3 it has a long lease: %v", recorded())
	}
	raise(t, c)
	await(t, "its long lease", func() bool { return stored("lease-40000000000") })
	if recorded() != 40*time.Second {
		t.Errorf("its record has %v", recorded())
	}
}
