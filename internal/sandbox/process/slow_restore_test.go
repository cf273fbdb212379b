package process

import (
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// clockWatcher prints how many seconds each of its clocks and timers has seen go by while it waited for a line.
const clockWatcher = `exec python3 -uc '
import ctypes, os, signal, struct, subprocess, sys, threading, time
libc, timer, spec = ctypes.CDLL(None), ctypes.c_void_p(), ctypes.create_string_buffer(32)
long = struct.pack("4q", 0, 0, 1000, 0)
libc.timer_create(0, None, ctypes.byref(timer))
libc.timer_settime(timer, 0, long, None)
fd = libc.timerfd_create(1, 0)
libc.timerfd_settime(fd, 0, long, None)
signal.alarm(1000)
made = threading.Event()
def bear():
    global child
    child = subprocess.Popen([sys.executable, "-uc", "import time\nwhile True: input(); print(time.monotonic())"],
        stdin=-1, stdout=-1, bufsize=0, preexec_fn=lambda: libc.prctl(1, %d))
    made.set()
    time.sleep(1000)
threading.Thread(target=bear, daemon=True).start()
made.wait()
def read():
    left = lambda failed: failed - struct.unpack("4q", spec)[2] - struct.unpack("4q", spec)[3] / 1e9
    child.stdin.write(b"\n")
    return [time.monotonic(), time.clock_gettime(time.CLOCK_BOOTTIME), float(child.stdout.readline()),
        float(subprocess.check_output([sys.executable, "-c", "import time; print(time.monotonic())"])),
        left(libc.timer_gettime(timer, spec)), left(libc.timerfd_gettime(fd, spec)), -signal.getitimer(0)[0]]
before = read()
print("ready"); input()
print(*(new - old for old, new in zip(before, read())))'`

func TestClocksStandStillDuringASlowRestore(t *testing.T) {
	t.Parallel()
	const slow = 3 * time.Second
	for name, deathSignal := range map[string]int{"threads": 0, "a bearer": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			began := time.Now()
			b := w.start(fmt.Sprintf(clockWatcher, deathSignal))
			b.expect("ready")
			s := b.capture(false)
			b.jail.Close()
			b = w.emptyFor(s)
			b.hold(s)
			var rewound time.Duration
			ends, err := b.Restore(t.Context(), s.Image, RestoreOptions{
				Reader: b.env.Chunks, CapturedAt: s.clocks.Monotonic, Rewound: func(by time.Duration) { rewound += by },
				Fetched: func() []snapshot.Hint { time.Sleep(slow); return nil },
			})
			check(t, err)
			b.in, b.out = ends[0], ends[1]
			answer := b.ask("")
			most := (time.Since(began) - slow + ClockTick).Seconds()
			var seen [7]float64
			_, err = fmt.Sscan(answer, &seen[0], &seen[1], &seen[2], &seen[3], &seen[4], &seen[5], &seen[6])
			check(t, err)
			seen[1] -= slow.Seconds() // the boot clock runs on
			for i, what := range []string{"the monotonic clock", "the boot clock", "a child", "a new process", "a POSIX timer", "a timerfd", "an alarm"} {
				if seen[i] < 0 || seen[i] > most {
					t.Errorf("%s saw %.2f s go by, and at most %.2f s did outside the restore's wait", what, seen[i], most)
				}
			}
			if rewound < slow-ClockTick {
				t.Errorf("the clocks were said to have gone back by %v", rewound)
			}
		})
	}
}
