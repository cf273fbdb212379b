package process

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startCase starts a case of release.c, and waits until it is ready.
func startCase(t *testing.T, name string) *box {
	b := newWorld(t).start("gcc release.c -O1 -w -pthread -o /tmp/program && exec /tmp/program " + name)
	b.expect("ready")
	return b
}

// PS-3 and PS-5. The leader has the lowest priority, so any other thread that is let go with it runs first.
func TestTheLeaderTakesASignalSentBeforeOrAfterARelease(t *testing.T) {
	t.Parallel()
	b := startCase(t, "signalled_by_the_test")
	signal := func() error {
		pids, err := childrenOf(b.init)
		check(t, err)
		return unix.Kill(pids[0], unix.SIGUSR1)
	}
	for range 3 {
		frozen, err := b.Freeze(t.Context())
		check(t, err)
		check(t, signal())
		frozen.Thaw()
		b.expect("taken")

		b.HideFreeze(func() { _ = signal() }, func() {}, time.Time{})
		b.expect("taken")

		b = b.move(Waking)
		check(t, signal())
		b.expect("taken")
	}
}

// PS-1 (J-4).
func TestNoProgramSeesThreadsBeingLetGo(t *testing.T) {
	t.Parallel()
	stopAgainAndAgain(t, "looking", time.Second)
}

// stopAgainAndAgain is for a case that checks all the time.
func stopAgainAndAgain(t *testing.T, name string, d time.Duration) {
	b := startCase(t, name)
	for began := time.Now(); time.Since(began) < d; {
		frozen, err := b.Freeze(t.Context())
		check(t, err)
		frozen.Thaw()
		if line, said := b.line(2 * time.Millisecond); said {
			t.Fatal(line)
		}
	}
}
