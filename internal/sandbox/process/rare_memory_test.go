//go:build known

package process

import (
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestDiscardsDoNotStarveAFault(t *testing.T) {
	if knownbug.MayShow(t, "MEM-11", `the program says "\d+ of 1000 pages were read`) {
		return
	}
	runScripted(t, "gcc rare_memory.c", "starved")
}
