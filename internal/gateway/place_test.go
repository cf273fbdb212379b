package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// fleetOf returns hosts with 200 to 300 sandboxes each.
func fleetOf(n int) (hosts []ledger.Status) {
	for i := range n {
		load := &api.Load{Resident: 200 + rand.Uint32N(100), MemoryLimit: 4 << 30}
		hosts = append(hosts, ledger.Status{ID: ledger.IncarnationID(fmt.Sprint(i)), Load: load, Beat: 1})
	}
	return hosts
}

func TestGatewaysWithOneStaleViewDoNotHerd(t *testing.T) {
	hosts, got := fleetOf(400), map[ledger.IncarnationID]int{}
	for range 6 {
		p := newPlacer()
		for range 2000 / 6 {
			got[p.choose(hosts, wish{count: 1}).ID]++
		}
	}
	most := slices.Max(slices.Collect(maps.Values(got)))
	if t.Logf("%d hosts were used, and the busiest got %d", len(got), most); most > 18 {
		t.Error("that is over three times its share")
	}
}

func TestAnyGatewayForksWhereTheSnapshotWasTaken(t *testing.T) {
	hosts := fleetOf(400)
	hosts[7].Load.Resident, hosts[8].Load.Resident = 260, 400
	if got := newPlacer().choose(hosts, wish{count: 16, parent: "a", home: "7"}); got.ID != "7" {
		t.Errorf("it chose %s", got.ID)
	}
	if got := newPlacer().choose(hosts, wish{count: 16, parent: "b", home: "8"}); got.ID == "8" {
		t.Error("it chose a home that has far more than its share")
	}
}
