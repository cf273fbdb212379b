package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestAFreezeForMemorySparesSmallSandboxes(t *testing.T) {
	y := newYard(t)
	small, large := y.start(t, y.base, Options{Child: true}), y.start(t, y.base, Options{Child: true})
	small.sh("sleep 0")
	large.sh("python3 -c 'import time; heap = b\"x\" * (400 << 20); open(\"/ready\", \"w\"); time.sleep(1e6)' &>/dev/null & until [ -e /ready ]; do sleep 0.05; done")
	used, err := y.cfg.Ceiling.Memory()
	check(t, err)
	y.LimitMemory(uint64(float64(used.Private+y.PagingBytes()) / 0.935))
	defer y.LimitMemory(1 << 40)
	eventually(t, "the host is frozen", func() bool { return y.Frozen() > time.Second/2 })

	before := y.Frozen()
	result := small.must(&api.ExecRequest{Script: "sleep 2"})
	if y.Frozen()-before < time.Second {
		t.Fatal("the freeze has not lasted")
	}
	if stalled := result.exit.GetStalled(); stalled.GetInterrupted() && stalled.Reason == "its host is short of memory" {
		t.Errorf("the small sandbox was frozen too: %v", stalled)
	}
}
