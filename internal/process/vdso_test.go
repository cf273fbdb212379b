package process

import "testing"

func TestMovesBetweenKernelsLeaveOneProxy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.otherKernel = func() bool { return true }
	// Looking time up again makes the loader read the old vDSO's symbols.
	b := w.start(`exec python3 -uc 'import ctypes, time
libc, last = ctypes.CDLL(None), time.monotonic()
libc.getauxval.restype = ctypes.c_ulong
while True:
    assert time.monotonic() >= last and abs(libc["time"](None) - time.time()) < 60 and time.clock_getres(1) > 0
    last, maps = time.monotonic(), [line.split() for line in open("/proc/self/maps")]
    real = [int(m[0].split("-")[0], 16) for m in maps if m[-1] == "[vdso]"]
    print("direct" if real == [libc.getauxval(33)] else "proxied", sum(m[1] == "r-xp" and m[4] == "0" for m in maps) <= 3, len(real))
    input()'`)
	b.expect("direct True 1")
	for range 8 {
		b = b.move(Forking)
		if got := b.ask(""); got != "proxied True 1" {
			t.Fatal(got, b.unread)
		}
	}
}
