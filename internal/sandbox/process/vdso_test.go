package process

import (
	"errors"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/cpuclass"
)

func TestMovesBetweenKernelsLeaveOneProxy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	otherKernel := false
	w.otherKernel = func() bool { return otherKernel }
	// Looking time up again makes the loader read the old vDSO's symbols.
	b := w.start(`exec python3 -uc 'import ctypes, time
libc, last = ctypes.CDLL(None), time.monotonic()
libc.getauxval.restype = ctypes.c_ulong
while True:
    assert time.monotonic() >= last and abs(libc["time"](None) - time.time()) < 60 and time.clock_getres(1) > 0
    last, maps = time.monotonic(), [line.split() for line in open("/proc/self/maps")]
    real = [int(m[0].split("-")[0], 16) for m in maps if m[-1] == "[vdso]"]
    direct, anonymous = real == [libc.getauxval(33)], sum(m[1] == "r-xp" and m[4] == "0" for m in maps)
    if direct: before = anonymous
    print("direct" if direct else "proxied", anonymous <= before + 2, len(real))
    input()'`)
	b.expect("direct True 1")
	// A first capture adds pages of stubs, as many as the distribution's libraries need. A proxy adds the old vDSO and its thunks.
	b = b.move(Forking)
	if got := b.ask(""); got != "direct True 1" {
		t.Fatal(got, b.unread)
	}
	otherKernel = true
	for range 8 {
		b = b.move(Forking)
		if got := b.ask(""); got != "proxied True 1" {
			t.Fatal(got, b.unread)
		}
	}
}

func TestARunningHandlerNeedsItsVendor(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startPython(`handler = ctypes.CFUNCTYPE(None)(lambda: print("handling", flush=True) or input() and None); libc.signal(10, handler)
print("ready", flush=True); input(); signal.raise_signal(10)`)
	for _, step := range []struct {
		tie  tie
		next string
	}{{tie{}, "handling"}, {tie{vendor: true}, "ready"}, {tie{}, "fine"}} {
		if got := b.capture(true).Needs; got != step.tie.needs() || cpuclass.Compatible(got, Class()) != nil {
			t.Errorf("before %q it needs %s", step.next, got)
		}
		if got := b.ask(""); got != step.next {
			t.Fatal(got)
		}
	}
	if err := cpuclass.Compatible(tie{vendor: true}.needs(), tie{}.needs()); err == nil || !strings.Contains(err.Error(), "signal_frames") {
		t.Errorf("on another vendor's processor: %v", err)
	}
}

// Given a line, its handler waits for the next one once it has interrupted the vDSO: just after the processor's counter was
// read if the line was "c", or else at some other place than the last time.
const interruptedReader = `gcc -O1 -w -o /tmp/reader -x c - <<'END'
#include "check.h"
#include <sys/auxv.h>
char line[2], *last;
void handle(int signal, siginfo_t *info, void *context) {
	ucontext_t *at = context;
	char *ip = (char *)at->uc_mcontext.gregs[REG_RIP];
	int counter = !memcmp(ip - 3, "\x0f\x01\xf9", 3) || !memcmp(ip - 2, "\x0f\x31", 2);
	if ((unsigned long)ip - getauxval(AT_SYSINFO_EHDR) < 2 * PAGE && counter == (*line == 'c') && (counter || ip != last))
		last = ip, write(1, "staying\n", 8), read(0, line, 2);
}
int main() {
	sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, 0);
	write(1, "ready\n", 6), read(0, line, 2), ualarm(1000, 1000);
	for (double before = 0, next;; before = next)
		CHECK((next = now()) >= before);
}
END
exec /tmp/reader`

func TestNoCaptureSplitsAReadingOfTheClock(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(interruptedReader)
	b.expect("ready")
	stay := func(where string) {
		t.Helper()
		if got := b.ask(where); got != "staying" {
			t.Fatal(got)
		}
	}
	// Just after the counter it starts again, so a restore changes nothing.
	stay("c")
	_, err := b.tryCapture(true)
	check(t, err)
	b = b.move(Forking)
	// Anywhere else it is refused, for as long as it keeps moving.
	for range 3 {
		stay("e")
		for range 20 {
			_, err := b.tryCapture(true)
			if refusal, ok := errors.AsType[*UncapturableError](err); !ok || !refusal.Transient {
				t.Fatalf("got %v", err)
			}
		}
	}
	// One that stays there must not make its sandbox uncapturable.
	if needs := b.capture(true).Needs; needs != (tie{vdso: true, vendor: true}).needs() {
		t.Errorf("it needs %s", needs)
	}
	b = b.move(Waking)
	stay("c")
}
