package sandbox

import (
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// growInKernel takes 200 MiB through system calls, which fail at a bare v1 limit where a page fault would wait.
// It reads a regular file, as any stop may cut a read of /dev/zero short.
const growInKernel = `python3 -c '
import mmap
source, heap = open("/usr/bin/python3", "rb", 0), []
for i in range(200):
    heap.append(mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE))
    source.seek(0)
    assert source.readinto(heap[i]) == 1 << 20
    heap[i][:] = bytes([i + 1]) * (1 << 20)
print(all(m[-1] == i + 1 for i, m in enumerate(heap)))
input()'`

// Four sandboxes want more than the ceiling between them. Nobody parks any until
// all have stalled, and each must still finish with the right answer.
func testCeilingStalls(t *testing.T, y *yard) {
	const ceiling = 600 << 20
	y = y.another(t, ceiling, Config{})
	var boxes []box
	var ready sync.WaitGroup
	for range 4 {
		b := y.create(t, &api.Spec{StillBetweenCalls: true})
		boxes = append(boxes, b)
		// Each keeps its memory until it is given a line.
		req := &api.ExecRequest{Target: key("grow"), Script: growInKernel, KeepStdin: true, Background: true}
		ready.Go(func() { b.must(req) })
	}
	ready.Wait()
	eventually(t, "the brake has let them crawl to a halt", func() bool {
		memory, err := y.cfg.Ceiling.Memory()
		check(t, err)
		return float64(memory.Private) > crawlBelow*ceiling
	})
	time.Sleep(200 * time.Millisecond)
	for _, b := range boxes {
		check(t, b.Park(t.Context()))
	}
	for _, b := range boxes {
		check(t, b.Input(t.Context(), &api.InputRequest{Command: "grow", Data: []byte("\n")}))
		r := b.attach("grow")
		equal(t, r.out()+r.stderr.String(), "True\n")
	}
}
