package policy

import (
	"slices"
	"testing"
	"time"
)

// crowd runs a host on which three sandboxes refuse to be parked, and a parked one waits to wake.
// It returns when each verb was first planned for each sandbox, and when the wake was granted.
func crowd(each uint64, frozen bool) (first map[Action]time.Duration, woken time.Duration) {
	p, host := New(Defaults()), idleHost(10000*mib)
	p.Step(host)
	began, first := host.Now, map[Action]time.Duration{}
	host.Sandboxes = []Sandbox{{ID: 4, Parked: true, Waking: true, InCall: true}}
	for id := ID(1); id <= 3; id++ {
		host.Sandboxes = append(host.Sandboxes, Sandbox{ID: id, InCall: true, Private: each + uint64(id), Uncapturable: true})
	}
	var wake Ticket
	for host.Now < began+2*time.Minute {
		host.Now += 100 * time.Millisecond
		host.Memory.Private = 0
		for _, s := range host.Sandboxes {
			host.Memory.Private += s.Private
		}
		if host.Memory.Used = host.Memory.Private; frozen && host.Memory.Private > 2*each+5 {
			host.Memory.Stalled += 100 * time.Millisecond
		}
		plan := p.Step(host)
		if wake == 0 {
			wake, plan.Granted = p.Ask(host.Now, Request{Kind: Wake, Sandbox: 4, Bytes: 10 * mib})
		}
		if slices.Contains(plan.Granted, wake) {
			woken = host.Now - began
		}
		for _, a := range plan.Actions {
			if a.Verb == Displace || a.Verb == End {
				first[Action{Verb: a.Verb, Sandbox: a.Sandbox}] = host.Now - began
				host.Sandboxes = slices.DeleteFunc(slices.Clone(host.Sandboxes), func(s Sandbox) bool { return s.ID == a.Sandbox })
			}
		}
	}
	return first, woken
}

func TestAFrozenHostMovesOthersAndThenEndsTheLargest(t *testing.T) {
	first, _ := crowd(3150*mib, true)
	moved, ended := first[Action{Verb: Displace, Sandbox: 4}], first[Action{Verb: End, Sandbox: 3}]
	if len(first) != 2 || moved == 0 || ended < moved+10*time.Second || ended > 40*time.Second {
		t.Errorf("it did %v", first)
	}
}

func TestAHostThatIsFullButRunsEndsNobodyAndWakesOthers(t *testing.T) {
	if first, woken := crowd(2880*mib, false); len(first) > 0 || woken == 0 || woken > 30*time.Second {
		t.Errorf("it did %v, and woke the parked one after %v", first, woken)
	}
}

// Parks that keep failing once kept all the workers, and were counted on to free the memory.
func TestSandboxesThatRefuseParksDoNotShieldOneThatHasNotBeenTried(t *testing.T) {
	p, host := New(Defaults()), idleHost(10000*mib)
	host.Sandboxes = []Sandbox{
		{ID: 1, Private: 3200 * mib, Uncapturable: true, Acting: ParkBusy},
		{ID: 2, Private: 3200 * mib, Uncapturable: true, InCall: true},
		{ID: 3, Private: 3000 * mib, InCall: true},
	}
	host.Memory.Private, host.Memory.Used = 9400*mib, 9400*mib
	if actions := p.Step(host).Actions; !slices.Contains(actions, Action{Verb: ParkBusy, Sandbox: 3, Why: PinnedMemory}) {
		t.Errorf("it did %v", actions)
	}
}
