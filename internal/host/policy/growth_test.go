package policy

import (
	"slices"
	"testing"
	"time"
)

// growTogether has 24 siblings each add 160 MiB in one command, on a host of 2 GiB. It reports whether one is parked in the midst of that.
func growTogether(t *testing.T, cores int, family string) (interrupted bool) {
	const siblings, size, each = 24, 160 * mib, 8 * mib
	p, host := New(Defaults()), idleHost(2048*mib)
	host.Cores, host.Memory.Ceiling, host.Memory.Services = cores, 1536*mib, 200*mib
	for id := range ID(siblings) {
		host.Sandboxes = append(host.Sandboxes, Sandbox{ID: id + 1, Private: 2 * mib, Queued: true})
	}
	tickets, left := map[Ticket]*Sandbox{}, siblings
	start := func(granted []Ticket) {
		for _, ticket := range granted {
			s := tickets[ticket]
			s.Queued, s.InCall, s.Commands, s.Demand = false, true, 1, 1
		}
	}
	step := func() Plan {
		host.Now += 50 * time.Millisecond
		sample := host
		sample.Sandboxes = slices.Clone(host.Sandboxes)
		for _, s := range sample.Sandboxes {
			sample.Memory.Private += s.Private
		}
		sample.Memory.Used = sample.Memory.Private + sample.Memory.Services
		return p.Step(sample)
	}
	step()
	for i := range host.Sandboxes {
		ticket, granted := p.Ask(host.Now, Request{Kind: Command, Sandbox: host.Sandboxes[i].ID, Family: family})
		tickets[ticket] = &host.Sandboxes[i]
		start(granted)
	}
	for steps := 0; left > 0; steps++ {
		if steps > 5000 {
			t.Fatalf("%d commands have not ended", left)
		}
		for ticket := range Ticket(siblings) {
			switch s := tickets[ticket+1]; {
			case s.Acting != NoVerb && steps%60 == 0:
				s.Acting, s.Parked, s.Private, s.Offloadable = NoVerb, s.Acting != Offload, 0, 0
			case s.InCall && s.Private < size:
				s.Private, s.Offloadable, s.DemandAt = s.Private+each, s.Offloadable+each, host.Now
			case s.InCall:
				s.InCall, s.Commands, s.LastCall, left = false, 0, host.Now, left-1
				start(p.Finish(host.Now, ticket+1))
			}
		}
		plan := step()
		for _, a := range plan.Actions {
			if a.Verb == ParkBusy && host.Sandboxes[a.Sandbox-1].InCall {
				return true
			}
			if a.Verb == Offload || a.Verb == ParkIdle || a.Verb == ParkBusy {
				host.Sandboxes[a.Sandbox-1].Acting = a.Verb
			}
		}
		start(plan.Granted)
	}
	return false
}

// With so many cores, slots hold none of them back.
func TestSiblingsThatGrowTogetherWaitBetweenCommands(t *testing.T) {
	if !growTogether(t, 32, "") {
		t.Fatal("the control, whose sandboxes have no family, overfills nothing")
	}
	if growTogether(t, 32, "task") {
		t.Error("a command was parked halfway")
	}
}
