//go:build known

package gateway

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
)

// Only a fleet can show the time. This shows one of its two causes, with that fleet's numbers: the busiest survivor sets the time.
func TestADeadMachinesSandboxesAreSpreadEvenly(t *testing.T) {
	if knownbug.Shows(t, "FLT-3", `the busiest host gets`) {
		return
	}
	const survivors, families, siblings = 36, 187, 16
	y := newYard(t)
	for i := len(y.hosts); i < survivors; i++ {
		y.addHost(fmt.Sprint("host", i), nil)
	}
	await(func() bool {
		hosts, _ := y.gateway.candidates(wish{})
		return len(hosts) == survivors
	})
	given := map[string]int{}
	for family := range families {
		for sibling := range siblings {
			target, _ := y.gateway.failoverTarget(&ledger.Sandbox{ID: fmt.Sprint(family, "-", sibling), Parent: fmt.Sprint("task-", family)})
			given[target.Name]++
		}
	}
	if most, even := slices.Max(slices.Collect(maps.Values(given))), families*siblings/survivors; most > even+siblings {
		t.Errorf("the busiest host gets %d sandboxes, where an even share is %d", most, even)
	}
}
