package sandbox

import (
	"strings"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func wantLostForMemory(t *testing.T, err error) {
	t.Helper()
	wantKind(t, err, api.SandboxLost)
	if !strings.Contains(err.Error(), "out of memory") {
		t.Errorf("the loss does not name its cause: %v", err)
	}
}

// Memory taken inside one system call cannot be stopped by freezing. The hard limit must hold all the same.
// Each filler keeps its memory, or they might take turns and never reach that limit.
func testOverfillInOneCall(t *testing.T, y *yard) {
	const ceiling = 400 << 20
	const fill = `python3 -c '
import mmap
input()
heap = mmap.mmap(-1, 300 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
print("filled")
input()'`
	y = y.another(t, ceiling, Config{})
	y.stop() // or else some might be frozen before their call begins
	go y.watchKills(t.Context())
	bystander := y.create(t, nil)
	var fillers []box
	for range 4 {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("fill"), Script: fill + "; sleep 1000", KeepStdin: true, Background: true})
		fillers = append(fillers, b)
	}
	var told sync.WaitGroup
	for _, b := range fillers {
		told.Go(func() { _ = b.commands.Input(t.Context(), &api.InputRequest{Command: "fill", Data: []byte("\n")}) })
	}
	told.Wait()
	eventually(t, "a sandbox is lost, though nobody calls it", func() bool {
		for _, b := range fillers {
			if b.Err() != nil {
				wantLostForMemory(t, b.Err())
				return true
			}
		}
		return false
	})
	if total := y.cfg.Ceiling.MemoryTotal(); total > 2*ceiling {
		t.Errorf("the sandboxes hold %d MiB under a ceiling of %d", total>>20, ceiling>>20)
	}
	equal(t, bystander.sh("echo fine"), "fine\n")
}

// A limit above the host, such as a container's, kills a server that no command is waiting for.
func testOuterLimitIsALoss(t *testing.T, y *yard) {
	outer := jailtest.Ceiling(t, 1<<30)
	check(t, outer.SetMemory(400<<20))
	ceiling, err := outer.Child("sandboxes")
	check(t, err)
	check(t, ceiling.SetCeiling(6<<30))
	y = y.another(t, 0, Config{Ceiling: ceiling})

	victim := y.create(t, nil)
	victim.sh(`python3 -c 'import time; heap = b"x" * (280 << 20); open("/ready", "w"); time.sleep(1000)' >/dev/null 2>&1 &
		until [ -e /ready ]; do sleep 0.1; done`)
	// The neighbour is too small to be chosen first, but may be killed as well before the victim's memory is free.
	_, _ = y.create(t, nil).exec(&api.ExecRequest{Script: `python3 -c 'heap = b"x" * (150 << 20)'`})

	_, err = victim.exec(&api.ExecRequest{Script: "true"})
	wantLostForMemory(t, err)
	_, err = victim.Snapshot(t.Context())
	wantLostForMemory(t, err)
}
