//go:build known

package sandbox

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// Host.Resume calls AwaitWarm in a goroutine with no recovery, and holds neither the box nor the gate. The governor
// may park the sandbox meanwhile, and a busy one wakes at once.
func TestAwaitWarmDuringAWake(t *testing.T) {
	if knownbug.MayShow(t, "HO-15", `the daemon would have died.*nil pointer`) {
		return
	}
	b := newYard(t).create(t, nil)
	b.sh("sleep 1000 >/dev/null 2>&1 &")
	var over atomic.Bool
	panicked := make(chan string, 1)
	go func() {
		defer close(panicked)
		defer func() {
			if cause := recover(); cause != nil {
				panicked <- fmt.Sprint(cause, "\n", string(debug.Stack()))
			}
		}()
		for !over.Load() {
			b.AwaitWarm(t.Context())
		}
	}()
	for i := 0; i < 200 && len(panicked) == 0; i++ {
		check(t, b.Park(t.Context()))
		check(t, b.Wake(t.Context()))
	}
	over.Store(true)
	if cause, did := <-panicked; did {
		t.Fatalf("the daemon would have died, and all its sandboxes with it: %s", cause)
	}
}
