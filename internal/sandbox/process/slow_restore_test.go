package process

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestASlowRestoreDoesNotCountAgainstAnAlarm(t *testing.T) {
	t.Parallel()
	const slow = 3 * time.Second
	w := newWorld(t)
	b := w.start(`exec python3 -uc '
import ctypes, signal, struct, time
libc, timer, spec = ctypes.CDLL(None), ctypes.c_void_p(), ctypes.create_string_buffer(32)
libc.timer_create(0, None, ctypes.byref(timer))
libc.timer_settime(timer, 0, struct.pack("4q", 0, 0, 1000, 0), None)
signal.alarm(1000)
left = lambda: (libc.timer_gettime(timer, spec) + struct.unpack("4q", spec)[2], signal.getitimer(0)[0])
before, began = left(), time.monotonic()
print("ready"); input()
passed = time.monotonic() - began
print([passed - (old - new) > 1.9 for old, new in zip(before, left())])'`)
	b.expect("ready")
	s := b.capture(false)
	b.jail.Close()
	b = w.emptyFor(s)
	b.hold(s)
	ends, err := b.Restore(t.Context(), s.Image, RestoreOptions{Reader: b.env.Chunks, CapturedAt: s.clocks.Monotonic,
		Fetched: func() []snapshot.Hint { time.Sleep(slow); return nil }})
	check(t, err)
	b.in, b.out = ends[0], ends[1]
	if got := b.ask(""); got != "[True, True]" {
		t.Errorf("whether the timers were spared: %s", got)
	}
}
