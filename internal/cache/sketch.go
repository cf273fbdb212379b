package cache

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/forkyard/forkyard/internal/pack"
)

const sketchSize = 1024

// A Sketch estimates the stored size of a set of distinct chunks, to about 3%,
// and merges with other hosts' sketches. Each chunk draws from its hash an
// exponential variate whose rate is its length. The least of such variates has
// the sum of their rates, and a repeated chunk changes nothing. A Sketch holds
// the reciprocal of the least in each of its buckets, so that zero is empty.
type Sketch []float32

func (s *Sketch) add(ref pack.Ref) {
	if *s == nil {
		*s = make(Sketch, sketchSize)
	}
	bucket := &(*s)[binary.LittleEndian.Uint32(ref.Hash[:])%sketchSize]
	uniform := (float64(binary.LittleEndian.Uint32(ref.Hash[4:])) + 0.5) / (1 << 32)
	*bucket = max(*bucket, float32(float64(ref.Length)/-math.Log(uniform)))
}

// Merge adds the chunks of other to s.
func (s *Sketch) Merge(other Sketch) {
	if len(other) != sketchSize {
		return
	}
	if *s == nil {
		*s = make(Sketch, sketchSize)
	}
	for i, value := range other {
		(*s)[i] = max((*s)[i], value)
	}
}

// Bytes returns the estimate. It is too low for sets of under some ten thousand
// chunks, and zero if a bucket is empty.
func (s Sketch) Bytes() float64 {
	if len(s) == 0 {
		return 0
	}
	sum := 0.0
	for _, value := range s {
		sum += 1 / float64(value)
	}
	return sketchSize * (sketchSize - 1) / sum
}

// needed has the chunks that readers have asked for since the cache was last emptied, but for images'.
type needed struct {
	mu     sync.Mutex
	sketch Sketch
}

func (n *needed) add(ref pack.Ref) {
	if ref.Pack.IsShared() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sketch.add(ref)
}

func (n *needed) reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sketch = nil
}

// Needed returns the stored chunks, but for images', that have been read since all packs were last
// evicted. Those that were only prefetched do not count.
func (c *Cache) Needed() (s Sketch) {
	c.needed.mu.Lock()
	defer c.needed.mu.Unlock()
	s.Merge(c.needed.sketch)
	return s
}
