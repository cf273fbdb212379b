package sandbox

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// pauseSome leaves a host that has no pool waiting for that many sandboxes, each of which has its number in a file and in a process.
func pauseSome(t *testing.T, y *yard, count int) (saved []snapshot.Root) {
	y.reserve.mu.Lock()
	y.reserve.pooled = 0
	y.reserve.mu.Unlock()
	var boxes []box
	for i := range count {
		boxes = append(boxes, y.create(t, nil))
		boxes[i].sh(fmt.Sprintf("echo %d >/own-%[1]d; sleep 100%[1]d &>/dev/null & echo $! >/pid", i))
	}
	for _, b := range boxes {
		c, err := b.Stop(t.Context())
		check(t, err)
		t.Cleanup(c.Release)
		b.Destroy()
		saved = append(saved, c.Root)
	}
	eventually(t, "the idle host has built their jails", func() bool { return y.jails.Reserve().Len() >= count })
	return saved
}

func TestPausedSandboxesComeBackOnTheReserve(t *testing.T) {
	y := newYard(t)
	saved := pauseSome(t, y, 3)

	// A stranger borrows from the reserve, finds nothing of theirs, and the host makes up for it.
	stranger := y.start(t, y.base, Options{Child: true})
	equal(t, stranger.sh("ls / | grep -c 'own-\\|pid' || true"), "0\n")
	stranger.Destroy()
	eventually(t, "the reserve is whole again", func() bool { return y.jails.Reserve().Len() >= len(saved) })

	for i, root := range saved {
		b := y.start(t, root, Options{})
		equal(t, b.sh(`until [ "$(cat /proc/$(cat /pid)/comm)" = sleep ]; do :; done; cat /own-*; tr '\0' ' ' </proc/$(cat /pid)/cmdline`), fmt.Sprintf("%d\nsleep 100%[1]d ", i))
		b.Destroy()
	}
	equal(t, y.reserve.update(), 0)
	eventually(t, "the reserve is empty", func() bool { return y.jails.Reserve().Len() == 0 })
}

func TestTheReserveGivesWayToSandboxesThatNeedItsMemory(t *testing.T) {
	y := newYard(t)
	pauseSome(t, y, 3)
	y.start(t, y.base, Options{Child: true}).sh("python3 -c 'import time; heap = b\"x\" * (160 << 20); open(\"/ready\", \"w\"); time.sleep(1e6)' &>/dev/null & until [ -e /ready ]; do sleep 0.05; done")
	eventually(t, "the reserve is kept", func() bool { return y.jails.Reserve().Len() >= 2 })
	y.LimitMemory(300 << 20)
	eventually(t, "the reserve is empty", func() bool { return y.jails.Reserve().Len() == 0 })
}
