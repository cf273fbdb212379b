package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// Commands have queued for cores for 3 s, and the host is spending those on offloads. Each further group makes it do so more.
func TestAHostThatOffloadsOnBusyCoresTakesNoGroup(t *testing.T) {
	if knownbug.Shows(t, "LIM-9", `a new group is admitted`) {
		return
	}
	p, host := New(Defaults()), idleHost(10000*mib)
	for id := range ID(130) {
		s := Sandbox{ID: id + 1, Private: 50 * mib, Offloadable: 48 * mib, CPU: time.Second}
		if id < 8 {
			s.InCall, s.Commands, s.Demand = true, 1, 1
		}
		host.Sandboxes = append(host.Sandboxes, s)
		host.Memory.Private += s.Private
	}
	host.Memory.Used = host.Memory.Private
	p.Step(host)
	for id := range ID(64) {
		p.Ask(host.Now, Request{Kind: Command, Sandbox: id + 1})
	}
	host.Now += 3 * time.Second
	if plan := p.Step(host); !plan.CoresBusy || p.Waiting() == 0 || plan.Readings.WorkingSet < Defaults().Watermarks[Low] {
		t.Fatal("the host is not short of both")
	}
	if ticket, granted := p.Ask(host.Now, Request{Kind: Group, Count: 16}); slices.Contains(granted, ticket) {
		t.Error("a new group is admitted")
	}
}
