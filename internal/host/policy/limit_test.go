package policy

import (
	"math"
	"testing"
)

func TestReturnsWaitOnlyForOffloadsThatAreBehind(t *testing.T) {
	for name, test := range map[string]struct{ used, shared, leaving, want uint64 }{
		"room to spare":       {9000, 6000, 500, math.MaxUint64},
		"near the limit":      {9300, 6000, 500, 50 * mib},
		"at the limit":        {9900, 6000, 500, 0},
		"nothing to wait for": {9900, 6000, 50, math.MaxUint64},
		"only page cache":     {9900, 0, 500, math.MaxUint64},
	} {
		host := idleHost(10000 * mib)
		host.Memory.Used, host.Memory.SharedInUse, host.Memory.Private = test.used*mib, test.shared*mib, test.leaving*mib
		host.Sandboxes = []Sandbox{{ID: 1, Private: test.leaving * mib, Offloadable: test.leaving * mib, Acting: Offload}}
		if got := New(Defaults()).Step(host).Returns; got != test.want {
			t.Errorf("%s: got %d, want %d", name, got, test.want)
		}
	}
}
