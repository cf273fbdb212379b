package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// Here lazyfs has no more weight than anything else, so an overloaded machine can really keep it from answering.
// A test lets that one interruption pass, and only if it has seen for itself stalls that add up to it, while that command ran.

// slowAnswers has the questions that lazyfs was slow to answer, each with the time until which it was open.
var slowAnswers sync.Map // of time.Time to time.Time

func watchForStalls(ctx context.Context, env *lazyfstest.Env) {
	for ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
		asked := time.Now()
		var staged atomic.Bool // a test has stopped it, which excuses nothing
		looked := make(chan struct{})
		overdue := time.AfterFunc(stall.LeastSilence*2/3, func() {
			defer close(looked)
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", env.ServerPID))
			if staged.Store(bytes.Contains(status, []byte("State:\tT"))); !staged.Load() {
				slowAnswers.Store(asked, asked.Add(time.Hour)) // it still is
			}
		})
		_, _ = env.Files.StoreWaits(ctx) // it fails at once when the test is over
		if !overdue.Stop() {
			if <-looked; !staged.Load() {
				slowAnswers.Store(asked, time.Now())
			}
		}
	}
}

// machineStalled reports whether a command that has just ended was interrupted for such stalls.
func machineStalled(exit *api.Exit) bool {
	const delivery = 3 * time.Second                                       // from its end to the test
	lasted := exit.GetTiming().GetRunUs() + exit.GetStalled().GetPauseUs() // its clock stands still in a pause
	began := time.Now().Add(-delivery - time.Duration(lasted)*time.Microsecond)
	var seen time.Duration
	for asked, open := range slowAnswers.Range {
		until := min(time.Since(began), open.(time.Time).Sub(began))
		seen += max(until-max(asked.(time.Time).Sub(began), 0), 0)
	}
	return exit.GetStalled().GetReason() == filesSilent && seen > stall.Tolerated/2
}

// wantInterrupted is for a command that has just ended.
func (b box) wantInterrupted(exit *api.Exit, want bool) {
	b.t.Helper()
	if exit.Stalled.GetInterrupted() != want && !machineStalled(exit) {
		b.t.Fatalf("it ended with %v, and interrupted should be %t", exit.Stalled, want)
	}
}
