//go:build known

package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// The workers fit their limit and their host. A copy for each does not fit the host.
func TestWorkersWhoseMemoryHasMovedAreRestoredOnASmallHost(t *testing.T) {
	if knownbug.Shows(t, "MEM-8", `restoring processes|ran out of memory for the copies`) {
		return
	}
	y := newYard(t).another(t, 300<<20, Config{})
	b := y.startObeying(t, 128)
	b.have(`import mmap, signal; f = open("/data", "w+"); f.truncate(1 << 30); heap = mmap.mmap(f.fileno(), 64 << 20, mmap.MAP_PRIVATE)`)
	b.have("others = []; [heap.write(os.urandom(1 << 20)) for _ in range(64)]")
	b.have("[(os.fork() or signal.pause(), others.append(mmap.mmap(-1, 400 << 20)), heap.resize(len(heap) + (80 << 20))) for _ in range(10)]")
	equal(t, b.move(y).sh(countLiving), "11\n")
}
