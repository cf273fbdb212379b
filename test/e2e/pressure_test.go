package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A host whose memory is mostly shared offloads what siblings have written, and leaves them running.
func TestAFullHostOffloadsWrittenMemory(t *testing.T) {
	t.Parallel()
	// It is not a copy: what the import leaves in the host's memory is part of what fills it.
	c := clustertest.Start(t, "--new-cluster", "--hosts", "1", "--host-memory", "1GiB").AcceptInterrupted()
	parent := must(c.Create(t.Context(), "base", client.Options{}))(t)
	serve(t, parent, `
heap = bytearray(os.urandom(1 << 20)) * 360
def scatter(first):
    for at in range(first << 12, len(heap), 23 << 12):
        heap[at:at + 8] = os.urandom(8)
    return sha(heap)`)
	snap := must(parent.Snapshot(t.Context(), client.Options{}))(t)
	must(c.Destroy(t.Context(), client.Batch{Sandboxes: []*client.Sandbox{parent}}))(t)
	boxes := must(snap.Fork(t.Context(), 8, client.Options{Queue: time.Minute}))(t)
	sums := make([]string, len(boxes))
	checkAll := func() {
		each(boxes, func(i int, box *client.Sandbox) { wantOutput(t, box, ask("sha(heap)"), sums[i]) })
	}
	for round := range 2 {
		each(boxes, func(i int, box *client.Sandbox) { sums[i] = sh(t, box, ask(fmt.Sprintf("scatter(%d)", 2*i+round))) })
		eventually(t, "a running sandbox held less than it had written", func() bool {
			checkAll()
			return slices.ContainsFunc(boxes, func(box *client.Sandbox) bool {
				usage := usageOf(t, box)
				return !usage.Parked && usage.PrivateBytes < 12<<20*uint64(round+1)
			})
		})
		checkAll()
	}
	must(c.Pause(t.Context(), client.Batch{Sandboxes: boxes}))(t)
	must(c.Resume(t.Context(), client.Batch{Sandboxes: boxes}))(t)
	checkAll()
}
