package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func testHeldDebugger(t *testing.T, y *yard) {
	b := y.create(t, nil)
	finish := b.blockAWrite()
	b.trace("$(cat /writer)")
	end := b.stalls.Begin(stall.Host, "its host's disk is short")
	b.Resources.Hold(true)
	b.Resources.Hold(false)
	end()
	if r := finish(); r.out() != "1000000\n" && !r.exit.Stalled.GetInterrupted() {
		t.Errorf("the write ended after %s bytes", strings.TrimSpace(r.out()))
	}
}

func testDebuggerEarnsNothing(t *testing.T, y *yard) {
	b := y.create(t, nil)
	finish := b.blockAWrite()
	b.trace("$(cat /writer)")
	end := b.stalls.Begin(stall.Own, "it has filled its host's disk")
	b.Resources.Hold(true)
	b.Resources.Hold(false)
	end()
	b.wantInterrupted(finish().exit, false)
}
