package sandbox

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
)

// A park comes during each wake, and waits for it. If the park went first, the call would have to wake the sandbox again, without end.
func TestACallGoesBeforeAParkThatCameDuringItsWake(t *testing.T) {
	const mostParks = 10
	y := newYard(t)
	var parked atomic.Pointer[Sandbox]
	var wakes atomic.Int32
	var parks sync.WaitGroup
	y.connect = func(table *command.Table, r *command.Run, streams map[uint64]*os.File) error {
		if s := parked.Load(); s != nil && wakes.Add(1) <= mostParks {
			parks.Go(func() {
				if err := s.Park(t.Context()); err != nil {
					t.Error(err)
				}
			})
			// Taking none of a semaphore fails only if somebody waits for it.
			eventually(t, "the park waits for the wake", func() bool { return !s.gate.TryAcquire(0) })
		}
		return table.Connect(r, streams)
	}
	b := y.create(t, &api.Spec{StillBetweenCalls: new(true)}) // so only the call wakes it
	check(t, b.Park(t.Context()))
	parked.Store(b.Sandbox)
	var needed int32
	check(t, b.commands.Once(t.Context(), "", func(*command.Run) error {
		parked.Store(nil)
		needed = wakes.Load()
		return nil
	}))
	parks.Wait()
	if needed != 1 {
		t.Errorf("the call had to wake the sandbox %d times", needed)
	}
	equal(t, b.sh("echo awake"), "awake\n")
}
