//go:build known

package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func TestASandboxsOwnHoldCutsNoTracedWriteShort(t *testing.T) {
	if knownbug.Shows(t, "KN-26", `the write ended after \d+ bytes`) {
		return
	}
	b := newYard(t).create(t, nil)
	finish := b.blockAWrite()
	b.trace("$(cat /writer)")
	b.freezeFor(stall.Own, 0)
	if wrote := strings.TrimSpace(finish().out()); wrote != "1000000" {
		t.Errorf("the write ended after %s bytes", wrote)
	}
}
