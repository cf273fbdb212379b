//go:build known

package process

import (
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// It has shown only under the race detector, on a machine with far more work than processors.
func TestAHostsOwnSlownessInAConversionIsNotBlamedOnTheProcess(t *testing.T) {
	if knownbug.MayShow(t, "CHK-20", "it took too long to open an inherited file, or to move or discard its memory") {
		return
	}
	eachCase(t, "steps.c -DKNOWN", followSteps)
}
