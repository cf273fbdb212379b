package host

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox can keep the probe of the disk waiting, but only behind other writes. So a disk is silent when the probe
// waits and its device ends no write at all. Some file systems have no one device, and then only a long wait tells.
const (
	leastDiskSilence = stall.Tolerated
	blindDiskSilence = 5 * time.Second
)

// A diskWatch tells a disk that does not answer from one that is merely busy.
type diskWatch struct {
	// probing is when the probe that is under way began, or nil.
	probing atomic.Pointer[time.Time]
	// stats is the file with the device's counts.
	stats string
	// The device's count of ended writes, and when that was first seen.
	writes string
	seen   time.Time
}

func statsOf(dir string) string {
	var st unix.Stat_t
	_ = unix.Stat(dir, &st) // no device has the number zero
	return fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(st.Dev), unix.Minor(st.Dev))
}

// silence suits sandbox.Config.
func (w *diskWatch) silence() time.Duration {
	const endedWrites = 4
	began := w.probing.Load()
	if began == nil {
		return 0
	}
	silent, least := time.Since(*began), blindDiskSilence
	text, _ := os.ReadFile(w.stats)
	if counts := strings.Fields(string(text)); len(counts) > endedWrites {
		if counts[endedWrites] != w.writes {
			w.writes, w.seen = counts[endedWrites], time.Now()
		}
		silent, least = min(silent, time.Since(w.seen)), leastDiskSilence
	}
	if silent < least {
		return 0
	}
	return silent
}
