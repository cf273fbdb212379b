package janitor

import (
	"context"
	"maps"
	"runtime/debug"
	"sync"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A store may have any number of chunks, and any number of callers may ask for work on all of them. So each job is sized by the
// janitor's heap, and callers take turns (rule 11). One compaction and one check can run side by side.
type memory struct {
	// chunks is how many a survey holds at a time, and how many nodes it remembers. hashes is how many a check counts exactly.
	chunks, hashes int
	// cacheBytes is for one job's reader, and packBytes for the whole packs that it is checking or writing.
	cacheBytes, packBytes int64
	// A turn at checking is for a call, which waits for the turns at checkingPart of this janitor and others.
	checking, checkingPart, diffing turns
	forDiffs                        *sharedReader
}

type sharedReader struct {
	sync.Mutex
	reader snapshot.Reader
}

const (
	// chunkBytes is about what a chunk takes in a survey, a plan and a rewrite, and hashBytes what one takes in a count.
	chunkBytes, hashBytes = 512, 32
	// A heap with no limit counts as largestHeap.
	largestHeap = 32 << 30
	mostCached  = 512 << 20
	diffsAtOnce = 4
)

func newMemory() memory {
	heap := min(debug.SetMemoryLimit(-1), largestHeap)
	return memory{
		chunks: int(heap / 6 / chunkBytes), hashes: int(heap / 16 / hashBytes),
		cacheBytes: min(heap/16, mostCached), packBytes: max(heap/8, pack.LargeSize),
		checking: make(turns, 1), checkingPart: make(turns, 1), diffing: make(turns, diffsAtOnce), forDiffs: new(sharedReader),
	}
}

type turns chan struct{}

func (t turns) take(ctx context.Context) (done func(), err error) {
	select {
	case t <- struct{}{}:
		return func() { <-t }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A liveCount adds up the lengths of distinct chunks. Past most of them it keeps an even sample, chosen by their hashes, and estimates.
type liveCount struct {
	most    int
	lengths map[uint64]uint32
	// Only hashes that end in this many zero bits are kept.
	zeros int
}

func (c *liveCount) add(hash uint64, length uint32) {
	if _, seen := c.lengths[hash]; seen || !c.samples(hash) {
		return
	}
	c.lengths[hash] = length
	if len(c.lengths) > c.most {
		c.zeros++
		maps.DeleteFunc(c.lengths, func(hash uint64, _ uint32) bool { return !c.samples(hash) })
	}
}

func (c *liveCount) samples(hash uint64) bool { return hash&(1<<c.zeros-1) == 0 }

func (c *liveCount) bytes() (sum uint64) {
	for _, length := range c.lengths {
		sum += uint64(length)
	}
	return sum << c.zeros
}
