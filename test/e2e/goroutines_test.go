package e2e

import (
	"regexp"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestEveryRoleDumpsItsGoroutinesAndCarriesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	roles := []int{c.PID("gateway"), c.PID("janitor"), c.PID("host0"), c.Part("host0", "daemon"), c.Part("host0", "lazyfs")}
	left := clustertest.Watch(roles)
	dump := c.Goroutines()
	for _, role := range []string{"gateway", "janitor", "host0", "host0 daemon", "host0 lazyfs"} {
		if !regexp.MustCompile(`== ` + role + `\ngoroutines of \d+:\ngoroutine profile`).MatchString(dump) {
			t.Errorf("the dump lacks %s", role)
		}
	}
	if len(left()) != len(roles) {
		t.Errorf("of %v only %v are left", roles, left())
	}
}
