package lazyfs

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Stats are the server's counters since it started, and its present size.
type Stats struct {
	Lookups, Listings, Reads, ReadBytes int64 // requests from the kernel
	WarmedBytes                         int64 // given to it unasked
	Retries                             int64 // tries that failed to get a chunk
	Attachments, Nodes                  int   // closed attachments that are kept count too
	Cache                               cache.Stats
}

// Target names a tree with its locations. Like Upcall, it is
// exported only for net/rpc: both ends are the same binary.
type Target struct {
	Volume  volume
	Value   string
	Layered bool
}

// Advice is a working set of files on the wire.
type Advice struct {
	Tree  []byte
	Hints []snapshot.Hint
}

// Stuck is a Failure on the wire.
type Stuck struct {
	PID       int
	Names     []string
	Message   string
	Permanent bool
}

// controller has the methods that a Client calls.
type controller struct{ *server }

// Attached is an Attachment on the wire.
type Attached struct {
	Names []string // of its layers, from the top down
	Large bool
}

func (c *controller) Attach(target Target, attached *Attached) (err error) {
	*attached, err = c.volumes[target.Volume].attach(target)
	return err
}

func (c *controller) Detach(target Target, _ *struct{}) error {
	c.volumes[target.Volume].detach(target)
	return nil
}

func (c *controller) AddProxy(pid int, _ *struct{}) error {
	c.proxyID.Store(int64(pid))
	return nil
}

func (c *controller) Prefetch(advice Advice, _ *struct{}) error {
	var m snapshot.Manifest
	if err := m.Files.Unmarshal(advice.Tree); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, tryTimeout)
	defer cancel()
	return snapshot.Prefetch(ctx, c.chunks, &m, advice.Hints)
}

func (c *controller) DropCache(target Target, _ *struct{}) error {
	c.volumes[target.Volume].dropCache(target)
	return nil
}

func (c *controller) Touched(target Target, hints *[]snapshot.Hint) error {
	*hints = c.volumes[target.Volume].hints(target)
	return nil
}

func (c *controller) Evict(e cache.Eviction, _ *struct{}) error {
	unkept := cache.Eviction{Keep: e.Keep}.Matcher()
	for _, fs := range c.volumes {
		fs.evict(unkept) // any other tree may have some of the same files, from other packs
	}
	return c.chunks.Evict(e)
}

func (c *controller) Share(packs []pack.ID, _ *struct{}) error {
	c.chunks.Share(packs)
	return nil
}

func (c *controller) Needed(_ struct{}, needed *api.Sketch) error {
	*needed = c.chunks.Needed()
	return nil
}

func (c *controller) StoreWaits(_ struct{}, waits *cache.StoreWaits) error {
	*waits = c.chunks.StoreWaits()
	return nil
}

func (c *controller) Stats(_ struct{}, stats *Stats) error {
	*stats = Stats{
		Lookups:     c.lookups.Load(),
		Listings:    c.listings.Load(),
		Reads:       c.reads.Load(),
		ReadBytes:   c.readBytes.Load(),
		WarmedBytes: c.warmedBytes.Load(),
		Retries:     c.retries.Load(),
		Cache:       c.chunks.Stats(),
	}
	for _, fs := range c.volumes {
		fs.mu.Lock()
		stats.Attachments += len(fs.byTarget) - 1 // the empty one
		stats.Nodes += len(fs.nodes)
		fs.mu.Unlock()
	}
	return nil
}

// NextUpcalls waits for work for the client.
func (c *controller) NextUpcalls(clientPID int, upcalls *[]Upcall) error {
	c.clientID.Store(int64(clientPID))
	select {
	case e := <-c.upcalls:
		*upcalls = append(*upcalls, e)
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
	for range len(c.upcalls) {
		*upcalls = append(*upcalls, <-c.upcalls)
	}
	return nil
}
