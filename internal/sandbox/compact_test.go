package sandbox

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// rewriteAQuarter rewrites a random quarter of a heap and of a file for each line that it is sent, in pieces of a
// given size. First it checks that the heap is as it left it.
const rewriteAQuarter = `mkfifo /in /out; python3 -c '
import hashlib, os, random
size, piece = 64 << 20, %d
heap = bytearray(os.urandom(size))
left = hashlib.sha1(heap).digest()
while open("/in").read():
    same = hashlib.sha1(heap).digest() == left
    for i in random.sample(range(size // piece), size // piece // 4):
        heap[i * piece:(i + 1) * piece] = os.urandom(piece)
    left = hashlib.sha1(heap).digest()
    open(f"/file{random.randrange(4)}", "wb").write(os.urandom(1 << 20))
    with open("/out", "w") as out: print(same, file=out)
'`

func testScratchIsCompacted(t *testing.T, y *yard) {
	// The heap, Python's own memory, and the files.
	const live = (64 + 6 + 4) << 20
	for name, c := range map[string]struct {
		piece   int
		capture func(b box)
		most    uint64
	}{
		"whole chunks, parked": {64 << 10, func(b box) { check(b.t, b.Park(b.t.Context())) }, 2*live + scratchAllowance},
		"single pages, parked": {4 << 10, func(b box) { check(b.t, b.Park(b.t.Context())) }, 2*live + scratchAllowance},
		"snapshots": {64 << 10, func(b box) {
			c, err := b.Snapshot(b.t.Context())
			check(b.t, err)
			c.Release()
			if b.Scratch.WantsCompaction() { // as a host does
				check(b.t, b.Park(b.t.Context()))
			}
		}, 2*live + 2*scratchAllowance},
	} {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.must(&api.ExecRequest{Script: fmt.Sprintf(rewriteAQuarter, c.piece), Background: true})
			b.sh("until [ -p /out ]; do sleep 0.01; done")
			for round := range 16 {
				equal(t, b.sh("echo >/in; cat /out"), "True\n")
				c.capture(b)
				if held := b.Scratch.Bytes(); held > c.most {
					t.Fatalf("after round %d it holds %d MiB of scratch for %d MiB", round, held>>20, live>>20)
				}
			}
			equal(t, b.move(y).sh("echo >/in; cat /out"), "True\n")
		})
	}
}
