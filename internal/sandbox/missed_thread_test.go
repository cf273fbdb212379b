//go:build known

package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func TestAHoldCutsNoTracedWriteShort(t *testing.T) {
	if knownbug.MayShow(t, "KN-26", `the write ended after \d+ bytes`) {
		return
	}
	b := newYard(t).create(t, nil)
	finish := b.blockAWrite()
	b.trace("$(cat /writer)")
	end := b.stalls.Begin(stall.Host, "its host's disk is short")
	b.Hold(true)
	b.Hold(false)
	end()
	if r := finish(); r.out() != "1000000\n" && !r.exit.Stalled.GetInterrupted() {
		t.Errorf("the write ended after %s bytes", strings.TrimSpace(r.out()))
	}
}
