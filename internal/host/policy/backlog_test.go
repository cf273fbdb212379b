package policy

import (
	"slices"
	"testing"
	"time"
)

// A host of 10,000 MiB and 4 cores has 400 sandboxes that each need 100 MiB for every call. Offloading keeps that on
// the disk between calls, so every call is cold. Each takes 2 s, and so the queue is over two minutes long.
func TestAHostThatIsFarBehindRefusesGroups(t *testing.T) {
	for name, c := range map[string]struct {
		sandboxes int
		admitted  bool
	}{"control": {4, true}, "overloaded": {400, false}} {
		t.Run(name, func(t *testing.T) {
			p, host := New(Defaults()), idleHost(10000*mib)
			host.Memory.Used, host.Memory.Services = 7400*mib, 500*mib
			type call struct {
				ticket         Ticket
				asked, granted time.Duration
			}
			calls := make([]call, c.sandboxes)
			var longest time.Duration
			begin := func(granted []Ticket) {
				for i := range calls {
					if slices.Contains(granted, calls[i].ticket) {
						calls[i].granted = host.Now
						longest = max(longest, host.Now-calls[i].asked)
					}
				}
			}
			for range 4 * 60 * 10 {
				host.Now += 100 * time.Millisecond
				host.Sandboxes, host.Memory.Private = nil, 0
				for i, call := range calls {
					s := Sandbox{ID: ID(i + 1), Queued: true, Private: 2 * mib, Offloaded: 100 * mib}
					if call.granted != 0 {
						s = Sandbox{ID: s.ID, InCall: true, Private: 102 * mib, Offloadable: 100 * mib, CPU: host.Now / 100, Commands: 1, Demand: 1, DemandAt: host.Now}
					}
					host.Sandboxes = append(host.Sandboxes, s)
					host.Memory.Private += s.Private
				}
				begin(p.Step(host).Granted)
				for i := range calls {
					if done := calls[i]; done.ticket == 0 || done.granted != 0 && host.Now-done.granted >= 2*time.Second {
						if done.ticket != 0 {
							begin(p.Finish(host.Now, done.ticket))
						}
						ticket, granted := p.Ask(host.Now, Request{Kind: Command, Sandbox: ID(i + 1), Gap: time.Millisecond})
						calls[i] = call{ticket: ticket, asked: host.Now}
						begin(granted)
					}
				}
			}
			ticket, granted := p.Ask(host.Now, Request{Kind: Group, Count: 16})
			if admitted := slices.Contains(granted, ticket); admitted != c.admitted {
				t.Errorf("%d commands wait, for up to %v, and their sandboxes use %d MiB; a new group is admitted: %v",
					p.Waiting(), longest, 102*c.sandboxes, admitted)
			}
		})
	}
}

// Forty old sandboxes keep a host just over its capacity with commands of 50 ms. A new one goes last, and so waits for seconds.
func TestAShortQueueRefusesNoGroupAlthoughItsLastWaitsLong(t *testing.T) {
	const old, newcomer = 40, ID(41)
	p, host := New(Defaults()), idleHost(10000*mib)
	for id := range newcomer {
		host.Sandboxes = append(host.Sandboxes, Sandbox{ID: id + 1, InCall: true, CPU: time.Second})
	}
	p.Step(host)
	owners := map[Ticket]ID{}
	var running []Ticket
	ask := func(id ID, spent time.Duration) Ticket {
		ticket, granted := p.Ask(host.Now, Request{Kind: Command, Sandbox: id, Spent: spent})
		owners[ticket], running = id, append(running, granted...)
		return ticket
	}
	for id := range ID(old) {
		ask(id+1, time.Minute)
	}
	last := ask(newcomer, 0)
	for range 100 {
		host.Now += 50 * time.Millisecond
		ending := running
		running = nil
		for _, ticket := range ending {
			running = append(running, p.Finish(host.Now, ticket)...)
			ask(owners[ticket], 0)
		}
	}
	if !slices.ContainsFunc(p.queue.waiting, func(r *request) bool { return r.ticket == last }) {
		t.Fatal("the new sandbox has not had to wait for 5 s, although the others came with a head start")
	}
	if ticket, granted := p.Ask(host.Now, Request{Kind: Group, Count: 16}); !slices.Contains(granted, ticket) {
		t.Errorf("a new group waits: %v", p.Why(ticket))
	}
}
