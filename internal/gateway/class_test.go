package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

func TestPlacementAvoidsAProcessorWithMoreRegisters(t *testing.T) {
	const avx2, avx512 = "-1ffff", "-9ffff" // the second has bit 19 too
	y := newYard(t)
	y.addMember(ledger.Member{Name: "older", Cores: 1024, Class: avx2}, nil)
	y.addMember(ledger.Member{Name: "newer", Cores: 1024, Class: avx512}, nil)
	for len(y.gateway.members.List()) < len(y.hosts) {
		time.Sleep(10 * time.Millisecond)
	}
	snap := y.save(&ledger.Snapshot{ID: "s", Spec: &api.Spec{}, Needs: avx2})
	for range 20 {
		if host := y.record(must(snap.Fork(t.Context(), 1, client.Options{}))[0]).Incarnation; host != y.hosts["older"].self.ID {
			t.Fatalf("it was placed on %s", host)
		}
	}
	_, err := snap.Fork(t.Context(), 1, client.Options{Host: "newer"})
	if api.KindOf(err) != api.Incompatible || !strings.Contains(err.Error(), "without avx512f") {
		t.Errorf("on the newer processor: %v", err)
	}
}

func TestPlacementPrefersAHostWithEnoughCores(t *testing.T) {
	y := newYard(t)
	for name, cores := range map[string]uint32{"small": 32, "large": 64} {
		y.addMember(ledger.Member{Name: name, Cores: cores, Class: "-1"}, nil)
	}
	for len(y.gateway.members.List()) < len(y.hosts) {
		time.Sleep(10 * time.Millisecond)
	}
	snap := y.save(&ledger.Snapshot{ID: "s", Spec: &api.Spec{}, Needs: "-1"})
	with := func(cpus uint32) client.Options {
		return client.Options{Spec: &api.Spec{Limits: &api.Limits{Cpus: cpus}}}
	}
	for range 20 {
		if host := y.record(must(snap.Fork(t.Context(), 1, with(48)))[0]).Incarnation; host != y.hosts["large"].self.ID {
			t.Fatalf("it was placed on %s", host)
		}
	}
	must(snap.Fork(t.Context(), 1, with(128))) // no host has that many
}

func TestPlacementPrefersAHostThatCanHonourTheMemoryLimit(t *testing.T) {
	y := newYard(t)
	for name, most := range map[string]uint64{"small": 1 << 30, "large": 3 << 30} {
		y.addMember(ledger.Member{Name: name, Cores: 1024, Class: "-1"}, &api.Load{MemoryLimit: 4 << 30, MostSandboxMemory: most})
	}
	isLarge := func(s ledger.Status) bool { return s.Load.GetMostSandboxMemory() == 3<<30 }
	for len(y.gateway.members.List()) < len(y.hosts) || !slices.ContainsFunc(y.gateway.members.List(), isLarge) {
		time.Sleep(10 * time.Millisecond)
	}
	snap := y.save(&ledger.Snapshot{ID: "s", Spec: &api.Spec{}, Needs: "-1"})
	with := func(memoryMB uint64) client.Options {
		return client.Options{Spec: &api.Spec{Limits: &api.Limits{MemoryMb: memoryMB}}}
	}
	for range 20 {
		if host := y.record(must(snap.Fork(t.Context(), 1, with(2048)))[0]).Incarnation; host != y.hosts["large"].self.ID {
			t.Fatalf("it was placed on %s", host)
		}
	}
	must(snap.Fork(t.Context(), 1, with(8192))) // no host has that much
}
