package cache

import (
	"sync"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// needed has the chunks that readers have asked for since the cache was last emptied, but for images'.
type needed struct {
	mu     sync.Mutex
	sketch api.Sketch
}

func (n *needed) add(ref pack.Ref) {
	if ref.Pack.IsShared() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sketch.Add(ref.Hash, ref.Length)
}

func (n *needed) reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sketch = nil
}

// Needed returns the stored chunks, but for images', that have been read since all packs were last
// evicted. Those that were only prefetched do not count.
func (c *Cache) Needed() (s api.Sketch) {
	c.needed.mu.Lock()
	defer c.needed.mu.Unlock()
	s.Merge(c.needed.sketch)
	return s
}
