//go:build known

package process

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestTheLeaderTakesASignalSentDuringARelease(t *testing.T) {
	if knownbug.Shows(t, "PS-8", `gettid\(\) == getpid\(\)`) {
		return
	}
	stopAgainAndAgain(t, "signalled_asleep", 20*time.Second)
	stopAgainAndAgain(t, "signalled_at_work", 20*time.Second)
}
