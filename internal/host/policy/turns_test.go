package policy

import (
	"slices"
	"testing"
	"time"
)

func TestATurnLeavesOutTheTimeThatItsSandboxIsHindered(t *testing.T) {
	const tick, size = 100 * time.Millisecond, 256 * mib
	settings := Defaults()
	for name, c := range map[string]struct{ eachTick, want time.Duration }{
		"never":         {0, settings.Turn},
		"three in four": {tick * 3 / 4, 4 * settings.Turn},
		"always":        {tick, settings.Turn + settings.MaxOvertime},
	} {
		t.Run(name, func(t *testing.T) {
			p, host := New(settings), idleHost(512*mib)
			p.Step(host)
			p.memory.overfullUntil = time.Hour
			began := host.Now
			p.Ask(began, Request{Kind: Wake, Sandbox: 1, Bytes: size})
			p.Ask(began, Request{Kind: Wake, Sandbox: 2, Bytes: size})
			running := Sandbox{ID: 1, InCall: true, Private: size}
			host.Memory.Private = size
			for parked := false; !parked && host.Now < time.Hour; {
				host.Now += tick
				running.Hindered += c.eachTick
				host.Sandboxes = []Sandbox{running, {ID: 2, Parked: true, Waking: true}}
				plan := p.Step(host)
				if len(plan.Granted) > 0 {
					t.Fatalf("after %v the next is let in, with no memory for it", host.Now-began)
				}
				parked = slices.ContainsFunc(plan.Actions, func(a Action) bool { return a.Verb == ParkBusy })
			}
			if took := host.Now - began; (took - c.want).Abs() > 5*tick {
				t.Errorf("the turn took %v, want %v", took, c.want)
			}
		})
	}
}
