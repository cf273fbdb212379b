package policy

import (
	"testing"
	"time"
)

func TestCommandsThatWaitForTheDiskMakeWay(t *testing.T) {
	for _, test := range []struct {
		blocked  bool
		runnable float64
		usedMiB  uint64
		want     int
	}{{false, 0, 7000, 12}, {true, 0, 7000, 24}, {true, 2, 7000, 12}, {false, 2, 7000, 6}, {true, 0, 9900, 12}} {
		const commands = 30
		p, host := New(Defaults()), idleHost(10000*mib)
		host.Memory.Used, host.Runnable = test.usedMiB*mib, 2
		for id := range ID(commands) {
			host.Sandboxes = append(host.Sandboxes, Sandbox{ID: id + 1, InCall: true, Blocked: test.blocked})
		}
		p.Step(host)
		for _, s := range host.Sandboxes {
			p.Ask(host.Now, Request{Kind: Command, Sandbox: s.ID})
		}
		host.Runnable = test.runnable
		for range 5 {
			host.Now += 50 * time.Millisecond
			p.Step(host)
		}
		if got := commands - p.Waiting(); got != test.want {
			t.Errorf("%+v: %d run", test, got)
		}
	}
}
