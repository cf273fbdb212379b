package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// Here lazyfs has no more weight than anything else, so an overloaded machine can really keep it from answering.
// A test lets that one interruption pass, and only if it has seen such a stall for itself.

var lastStall atomic.Pointer[time.Time]

func watchForStalls(ctx context.Context, env *lazyfstest.Env) {
	for ctx.Err() == nil {
		var staged atomic.Bool // a test has stopped it, which excuses nothing
		overdue := time.AfterFunc(stall.LeastSilence*2/3, func() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", env.ServerPID))
			if staged.Store(bytes.Contains(status, []byte("State:\tT"))); !staged.Load() {
				lastStall.Store(new(time.Now()))
			}
		})
		time.Sleep(20 * time.Millisecond)
		_, _ = env.Files.StoreWaits(ctx) // it fails at once when the test is over
		if !overdue.Stop() && !staged.Load() {
			lastStall.Store(new(time.Now()))
		}
	}
}

// machineStalled reports whether a command that has just ended was interrupted for such a stall.
func machineStalled(exit *api.Exit) bool {
	ran, last := time.Duration(exit.GetTiming().GetRunUs())*time.Microsecond, lastStall.Load()
	return exit.GetStalled().GetReason() == filesSilent && last != nil && time.Since(*last) < ran+10*time.Second
}

// wantInterrupted is for a command that has just ended.
func (b box) wantInterrupted(exit *api.Exit, want bool) {
	b.t.Helper()
	if exit.Stalled.GetInterrupted() != want && !machineStalled(exit) {
		b.t.Fatalf("it ended with %v, and interrupted should be %t", exit.Stalled, want)
	}
}
