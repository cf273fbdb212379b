package process

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

var twinSteps = flag.Int("twin-steps", 60, "how many steps TestPagedMemoryMatchesAnUnpagedTwin takes")

// twinProgram changes its heap as each line says, by a seed, and answers with the hash of some pages or of all.
const twinProgram = `exec python3 -uc '
import hashlib, mmap, os, random, sys
PAGE, PAGES = 4096, 4096
heap = mmap.mmap(-1, PAGES * PAGE, mmap.MAP_PRIVATE)
heap[:] = os.urandom(PAGES * PAGE)
print("ready")
for line in sys.stdin:
    seed, count = map(int, line.split())
    rng, digest = random.Random(seed), hashlib.sha1()
    for _ in range(count):
        at, size = rng.randrange(PAGES - 1) * PAGE, rng.choice([0, 1, 16, 200, PAGE])
        digest.update(heap[at : at + PAGE])
        if rng.random() < 0.01: heap.madvise(mmap.MADV_DONTNEED, at, PAGE)
        elif size == 0: heap[at] = heap[at]
        else: at += rng.randrange(PAGE); heap[at : at + size] = rng.randbytes(size)
    print((digest if count else hashlib.sha1(heap)).hexdigest())'`

// A sandbox is captured, offloaded and moved at random, while a sibling fills its base and the base is evicted.
func TestPagedMemoryMatchesAnUnpagedTwin(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t)
	twin := w.start(twinProgram)
	twin.expect("ready")
	first, original := twin.capture(true), twin.ask("0 0")
	b, sibling := w.fork(first), w.fork(first)
	for step := range *twinSteps {
		question := fmt.Sprint(rng.Uint32(), []int{0, 3, 30, 300, 1000}[rng.IntN(5)])
		evictAfter, reads := time.Duration(rng.IntN(60))*time.Millisecond, rng.IntN(3) == 0
		var others sync.WaitGroup
		others.Go(func() {
			if time.Sleep(evictAfter); evictAfter < 15*time.Millisecond {
				w.pager.Evict(1, time.Now().Add(time.Hour))
			}
		})
		if reads {
			_, err := sibling.in.WriteString("0 0\n")
			check(t, err)
		}
		got := b.ask(question)
		switch rng.IntN(6) {
		case 0, 1:
			b.offload()
		case 2, 3:
			b.capture(true)
		case 4:
			b = b.move(Occasion(rng.IntN(3)))
		}
		if others.Wait(); reads {
			sibling.expect(original)
		}
		if got != twin.ask(question) {
			t.Fatalf("step %d: the answers to %q differ", step, question)
		}
	}
	if b.move(Forking).ask("0 0") != twin.ask("0 0") {
		t.Error("the heaps differ")
	}
}
