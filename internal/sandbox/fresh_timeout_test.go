//go:build known

package sandbox

import (
	"strconv"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// A job's threads are looked at once a second, so some of these waits begin after the last look.
func TestAFreezeDoesNotStartAJobsNewTimeoutAfresh(t *testing.T) {
	if knownbug.Shows(t, "PS-4", `a wait of 2 s took`) {
		return
	}
	const job = "import select, time; time.sleep(1); t = time.time(); select.epoll().poll(2); print(time.time() - t, end='')"
	y := newYard(t)
	b := y.create(t, nil)
	for range 15 {
		b.sh(`rm -f /took; python3 -c "` + job + `" &>/took &`)
		time.Sleep(1500 * time.Millisecond)
		y.fence(t, func() {})
		took, err := strconv.ParseFloat(b.sh("until [ -s /took ]; do sleep 0.05; done; cat /took"), 64)
		if check(t, err); took > 2.25 {
			t.Fatalf("a wait of 2 s took %.2f", took)
		}
	}
}
