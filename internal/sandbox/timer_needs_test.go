package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Only a kernel that lets a timer's id be chosen can restore a high one. Any other refuses the capture, and shows nothing.
func TestASnapshotSaysThatItNeedsAHighTimerID(t *testing.T) {
	y := newYard(t)
	snapshotWithTimer := func(id string) (*Capture, error) {
		b := y.create(t, nil)
		b.sh(`python3 -c '
import ctypes, signal
libc, timer = ctypes.CDLL(None), ctypes.c_long()
while libc.timer_create(1, None, ctypes.byref(timer)) == 0 and timer.value < ` + id + `: libc.timer_delete(timer)
open("/ready", "w"); signal.pause()' >/dev/null 2>&1 &
until [ -e /ready ]; do sleep 0.02; done; grep -qx 'ID: ` + id + `' /proc/$!/timers`)
		return b.Snapshot(t.Context())
	}
	low, err := snapshotWithTimer("1")
	check(t, err)
	defer low.Release()
	high, err := snapshotWithTimer("20000")
	if api.KindOf(err) == api.Uncapturable {
		return
	}
	check(t, err)
	defer high.Release()
	if high.Needs == low.Needs {
		t.Errorf("it needs no more of a host than one with a low id: %s", high.Needs)
	}
}
