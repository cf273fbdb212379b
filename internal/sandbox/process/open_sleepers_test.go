//go:build known

package process

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestTwoSignalsBetweenLooksDoNotMoveADeadline(t *testing.T) {
	if knownbug.Shows(t, "PS-6", `the timeout counts from`) {
		return
	}
	s := newWorld(t).startSleeper()
	s.look()
	time.Sleep(2 * time.Second)
	latest := monotonic() + int64(10*time.Minute)
	s.rouse()
	time.Sleep(100 * time.Millisecond)
	s.rouse()
	if s.deadline() >= latest {
		t.Error("the timeout counts from the last signal")
	}
}
