package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

// fleetOf returns hosts with 200 to 300 sandboxes each.
func fleetOf(n int) (hosts []ledger.Status) {
	for i := range n {
		load := &api.Load{Resident: 200 + rand.Uint32N(100), MemoryLimit: 4 << 30}
		hosts = append(hosts, ledger.Status{ID: ledger.IncarnationID(fmt.Sprint(i)), Load: load, Beat: 1})
		hosts[i].Cores = 4
	}
	return hosts
}

// place runs a contest against hosts that are as busy as busy says, and adds to that as they would.
func place(p *placer, hosts []ledger.Status, w wish, busy map[ledger.IncarnationID]float64) ledger.IncarnationID {
	for c := p.choose(hosts, w); ; {
		host, most := c.offer()
		if now := 1 + busy[host.ID]; most > 0 && now > most {
			c.declined(now)
			continue
		}
		busy[host.ID] += api.Rush(w.count, int(host.Cores))
		return host.ID
	}
}

func TestGatewaysWithOneStaleViewDoNotHerd(t *testing.T) {
	hosts, got, busy := fleetOf(400), map[ledger.IncarnationID]int{}, map[ledger.IncarnationID]float64{}
	for range 6 {
		p := newPlacer()
		for range 2000 / 6 {
			got[place(p, hosts, wish{count: 1}, busy)]++
		}
	}
	most := slices.Max(slices.Collect(maps.Values(got)))
	if t.Logf("%d hosts were used, and the busiest got %d", len(got), most); most > 15 {
		t.Error("that is over three times its share")
	}
}

func TestAnyGatewayForksWhereTheSnapshotWasTaken(t *testing.T) {
	hosts := fleetOf(400)
	hosts[7].Load.Resident, hosts[8].Load.Resident = 260, 400
	for _, c := range []struct {
		what  string
		home  ledger.IncarnationID
		packs int
		busy  float64
		want  bool
	}{
		{"an idle home", "7", 3, 0, true},
		{"a home with far more than its share", "8", 3, 0, false},
		{"the busy home of a small snapshot", "7", 3, 2, false},
		{"the busy home of a large snapshot", "7", 50, 2, true},
	} {
		got := place(newPlacer(), hosts, wish{count: 16, parent: "a", home: c.home, packs: c.packs}, map[ledger.IncarnationID]float64{c.home: c.busy})
		if (got == c.home) != c.want {
			t.Errorf("with %s, %s, it chose %s", c.what, c.home, got)
		}
	}
}

func TestForksGoToQuickMachinesButNewTasksEvenThemOut(t *testing.T) {
	hosts := fleetOf(2)
	hosts[0].Load.Resident, hosts[0].Load.Slowness = 250, 2000
	hosts[1].Load.Resident, hosts[1].Load.Slowness = 270, 1000
	for _, c := range []struct {
		what string
		wish wish
		want ledger.IncarnationID
	}{
		{"a new task", wish{count: 1}, "0"},
		{"its first children", wish{count: 16, parent: "a", home: "0", packs: 3, fresh: true}, "0"},
		{"later ones", wish{count: 16, parent: "a", home: "0", packs: 3}, "1"},
	} {
		if got := place(newPlacer(), hosts, c.wish, map[ledger.IncarnationID]float64{}); got != c.want {
			t.Errorf("%s went to %s", c.what, got)
		}
	}
}

// silentHost answers no Reserve until it is let go.
type silentHost struct {
	apiconnect.HostClient
	heard    chan struct{}
	released chan string
}

func (h silentHost) Reserve(context.Context, *api.ReserveRequest) (*api.ReserveResponse, error) {
	<-h.heard
	return &api.ReserveResponse{Reservation: "late"}, nil
}

func (h silentHost) Start(_ context.Context, req *api.StartRequest) (*api.HostOutcomes, error) {
	h.released <- req.Reservation
	return &api.HostOutcomes{}, nil
}

func TestASilentHostIsPassedOverAndGetsItsRoomBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := silentHost{heard: make(chan struct{}), released: make(chan string)}
		_, err := reserveOn(t.Context(), &peer{host: host}, 16, terms{mostBusy: 2})
		if _, declined := errors.AsType[tooBusy](err); !declined {
			t.Error(err)
		}
		close(host.heard)
		if got := <-host.released; got != "late" {
			t.Errorf("it released %q", got)
		}
	})
}

func TestTheLeastBusyIsTakenWhenAllDecline(t *testing.T) {
	busy := map[ledger.IncarnationID]float64{"0": 9, "1": 4, "2": 9}
	hosts := fleetOf(3)
	for _, host := range hosts {
		host.Load.Resident = 250
	}
	if got := place(newPlacer(), hosts, wish{count: 16}, busy); got != "1" {
		t.Errorf("it chose %s", got)
	}
}

func TestTheEmptiestHostDoesNotGetAllTheNewTasks(t *testing.T) {
	hosts, busy, p, got := fleetOf(8), map[ledger.IncarnationID]float64{}, newPlacer(), 0
	for i := range hosts {
		hosts[i].Load.Resident, hosts[i].Cores = 800, 1
	}
	hosts[5].Load.Resident = 200
	for range 40 {
		if place(p, hosts, wish{count: 1}, busy) == "5" {
			got++
		}
	}
	if got < 8 || got > 16 {
		t.Errorf("it got %d of 40, where its share is 5", got)
	}
}
