//go:build known

package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestAKillAtItsOwnLimitIsNoLossJustAfterTheHostsOverrun(t *testing.T) {
	if knownbug.Shows(t, "KN-34", `after a neighbour has overrun the host: .*its host ran out of memory`) {
		return
	}
	outer := jailtest.Ceiling(t, 1<<30)
	check(t, outer.SetMemory(400<<20))
	ceiling, err := outer.Child("sandboxes")
	check(t, err)
	check(t, ceiling.SetCeiling(6<<30))
	y := newYard(t).another(t, 0, Config{Ceiling: ceiling})
	overrun := func(mib uint64) error {
		_, err := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: mib}}).exec(&api.ExecRequest{Script: "exec tail /dev/zero"})
		return err
	}
	wantKind(t, overrun(64), api.OutOfMemory)
	wantLostForMemory(t, overrun(1024))
	if err := overrun(64); api.KindOf(err) != api.OutOfMemory {
		t.Errorf("after a neighbour has overrun the host: %v", err)
	}
}
