package policy

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// Their sandboxes are owed two cores each, and use one.
func TestEndlessGradersKeepNoOtherFromIdleCores(t *testing.T) {
	if knownbug.Shows(t, "J-9", `waited for`) {
		return
	}
	d := newDrawnHost(1)
	d.host.Cores = 4
	d.add(2, 0, Request{Bounded: true, CPUs: 2}, endless)
	d.mustStartWithin(t, 10*time.Second, d.add(1, time.Second, Request{Bounded: true, CPUs: 2}, echo))
}

// Both serve a request that computes, so their offloads are declined.
func TestAFullHostResetsNoRequestThatIsBeingServed(t *testing.T) {
	if knownbug.Shows(t, "CLI-7", `is parked`) {
		return
	}
	p, host := New(Defaults()), idleHost(10000*mib)
	host.Memory.Private, host.Memory.Used = 8800*mib, 8800*mib
	for range 10 {
		host.Now += 50 * time.Millisecond
		host.Sandboxes = nil
		for id := range ID(2) {
			host.Sandboxes = append(host.Sandboxes, Sandbox{ID: id + 1, Private: 4400 * mib, Offloadable: 4400 * mib, Connected: true})
		}
		for _, a := range p.Step(host).Actions {
			if a.Verb == ParkBusy {
				t.Fatalf("sandbox %d is parked", a.Sandbox)
			}
		}
	}
}

// On a host with a cold cache, a grader's first look finds it waiting for the store.
func TestAGraderThatWaitsForTheStoreKeepsItsCores(t *testing.T) {
	if knownbug.Shows(t, "VHO-4", `lost`) {
		return
	}
	d := newDrawnHost(1)
	d.host.Cores = 2
	graders := d.add(2, 0, Request{Bounded: true, CPUs: 2}, stage{length: 6 * time.Second, threads: 2})
	for _, cold := range []bool{true, false} {
		for _, j := range graders {
			j.blocked, j.Blocked = cold, cold
		}
		d.run(time.Second, graders)
	}
	d.mustLoseNothing(t, graders)
}
