package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// RT-1.
func TestMemoryThatWasFreedLazilyStaysFree(t *testing.T) {
	y := newYard(t)
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			b.tell("import mmap; old = mmap.mmap(-1, 80 << 20, mmap.MAP_PRIVATE); old[::4096] = b\"x\" * (80 << 8); old.madvise(mmap.MADV_FREE)")
			equal(t, b.sh("cat /out"), "done\n")
			b = interlude(b, y)
			b.tell("heap.append(os.urandom(80 << 20))")
			equal(t, b.sh("cat /out & while pgrep python3 >/dev/null && kill -0 $! 2>/dev/null; do sleep 0.02; done; kill $! 2>/dev/null; :"), "done\n")
			_, _, err := b.current().limiter.Count(128 << 20)
			check(t, err)
			equal(t, b.current().limiter.Kills(), 0)
		})
	}
}

// PS-4. The call is made again with what is left of its timeout, which /proc shows.
func TestAFreezeDoesNotStartATimeoutAfresh(t *testing.T) {
	const whole = 600_000
	y := newYard(t)
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Argv: []string{"python3", "-c", "import select; select.epoll().poll(600)"}, Background: true})
	left := func() (ms int) {
		call := b.sh("until grep -E '^(232|281) ' /proc/$(pgrep python3)/syscall; do sleep 0.02; done")
		_, err := fmt.Sscan(strings.Fields(call)[4], &ms)
		check(t, err)
		return ms
	}
	equal(t, left(), whole)
	for round := 1; round <= 2; round++ {
		time.Sleep(1500 * time.Millisecond)
		y.fence(t, func() {})
		if ms := left(); ms > whole-round*1000 {
			t.Fatalf("after freeze %d, %d ms are left", round, ms)
		}
	}
}
