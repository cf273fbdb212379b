package cache

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// span is the bytes [from, to) of a pack.
type span struct {
	pack     pack.ID
	from, to int64
}

func (s span) size() int64 { return s.to - s.from }

func recordOf(ref pack.Ref) span {
	return span{ref.Pack, int64(ref.Offset), int64(ref.Offset) + int64(ref.Length)}
}

func withLead(ref pack.Ref) span {
	s := recordOf(ref)
	s.from -= int64(ref.Lead)
	return s
}

// flight is one fetch, shared by all who want its bytes. It outlives the caller that started it.
type flight struct {
	span
	// doubted is the chunk that it fetches, if that was missing or had a bad hash. It then asks no peer, and if need be
	// every endpoint of the store.
	doubted *pack.Ref
	// forLater says that nobody will read it soon, so it is not worth a place in the page cache.
	forLater bool
	// wide says that it has many bytes to save requests, so it asks no peer: that would make one for each block.
	wide    bool
	promote func()          // says that somebody is waiting for it
	urgent  <-chan struct{} // closed by promote
	// unsought says that it is a whole pack, in which no reader has yet looked for a chunk.
	unsought atomic.Bool
	// askedAt is when it left the cache's own queues. It is nil until then, and once it has ended.
	askedAt atomic.Pointer[time.Time]
	done    chan struct{} // closed once the fields below are set

	data      []byte // short if the pack is
	fromPeers bool
	err       error
}

func (f *flight) wait(ctx context.Context) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// part returns as much of s, which lies inside the flight, as was fetched.
func (f *flight) part(s span) []byte {
	n := int64(len(f.data))
	return f.data[min(s.from-f.from, n):min(s.to-f.from, n)]
}

// flights holds the fetches under way, and the latest finished ones whose bytes could not go to disk.
type flights struct {
	maxHeld int64

	mu        sync.Mutex
	byPack    map[pack.ID][]*flight
	held      []*flight // oldest first
	heldBytes int64
}

func (fs *flights) find(s span) *flight {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.findLocked(s)
}

func (fs *flights) findLocked(s span) *flight {
	for _, f := range fs.byPack[s.pack] {
		if f.from <= s.from && s.to <= f.to {
			f.unsought.Store(false)
			return f
		}
	}
	return nil
}

func (fs *flights) remove(f *flight) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.removeLocked(f)
}

func (fs *flights) removeLocked(f *flight) {
	if fs.byPack[f.pack] = slices.DeleteFunc(fs.byPack[f.pack], func(g *flight) bool { return g == f }); len(fs.byPack[f.pack]) == 0 {
		delete(fs.byPack, f.pack)
	}
}

// hold keeps a finished flight findable for a while.
func (fs *flights) hold(f *flight) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.held, fs.heldBytes = append(fs.held, f), fs.heldBytes+f.size()+entryOverhead
	for fs.heldBytes > fs.maxHeld && len(fs.held) > 1 {
		oldest := fs.held[0]
		fs.held[0] = nil
		fs.held, fs.heldBytes = fs.held[1:], fs.heldBytes-oldest.size()-entryOverhead
		fs.removeLocked(oldest)
	}
}

// drop makes some packs' flights unfindable. Whoever waits for one still gets it.
func (fs *flights) drop(goes func(pack.ID) bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id := range fs.byPack {
		if goes(id) {
			delete(fs.byPack, id)
		}
	}
}

// Overdue reports whether a read of one of the packs has been under way for that long.
func (c *Cache) Overdue(ids []pack.ID, after time.Duration) bool {
	c.flights.mu.Lock()
	defer c.flights.mu.Unlock()
	for _, id := range ids {
		for _, f := range c.flights.byPack[id] {
			if at := f.askedAt.Load(); at != nil && time.Since(*at) >= after {
				return true
			}
		}
	}
	return false
}

// start returns a flight that covers need, starting one for want if there is none.
func (c *Cache) start(need, want span, doubted *pack.Ref) *flight {
	c.flights.mu.Lock()
	defer c.flights.mu.Unlock()
	f := c.flights.findLocked(need)
	if f == nil {
		f = c.startLocked(want, doubted)
	}
	return f
}

// startLocked starts a flight, as a prefetch until it is promoted. The caller holds flights.mu.
func (c *Cache) startLocked(s span, doubted *pack.Ref) *flight {
	return c.launchLocked(&flight{span: s, doubted: doubted})
}

func (c *Cache) startWideLocked(s span) { c.launchLocked(&flight{span: s, wide: true}) }

func (c *Cache) launchLocked(f *flight) *flight {
	urgent := make(chan struct{})
	f.urgent, f.promote, f.done = urgent, sync.OnceFunc(func() { close(urgent) }), make(chan struct{})
	c.flights.byPack[f.pack] = append(c.flights.byPack[f.pack], f)
	go c.fly(f)
	return f
}

func (c *Cache) fly(f *flight) {
	if f.wide {
		select {
		case c.wideSlots <- struct{}{}:
			defer func() { <-c.wideSlots }()
		case <-f.urgent:
		}
	}
	// Prefetches queue here, and so can never take all the store's slots, nor stand in line before a demand.
	select {
	case c.prefetchSlots <- struct{}{}:
		defer func() { <-c.prefetchSlots }()
	case <-f.urgent:
	}
	f.askedAt.Store(new(time.Now()))
	defer f.askedAt.Store(nil)
	prepared := c.mirror.prepare(f.pack)
	if f.doubted != nil {
		f.data, f.err = c.readStoreOrKept(blob.WithCheck(context.Background(), func(record []byte) bool {
			_, err := chunk.Decode(f.doubted.Hash, bytes.Clone(record))
			return err == nil
		}), f)
	} else if f.wide {
		f.data, f.err = c.readStoreOrKept(context.Background(), f)
	} else if f.data, f.fromPeers = c.readPeers(f.span); !f.fromPeers {
		f.data, f.err = c.readStoreOrKept(context.Background(), f)
	}
	prepared(f.err == nil)
	write := writeCached
	if f.forLater {
		write = pagecache.WritePast
	}
	if f.err != nil || c.mirror.writeWith(write, f.pack, f.from, f.data) {
		c.flights.remove(f)
	} else {
		c.flights.hold(f)
	}
	close(f.done)
}

// readStore has no deadline of its own: the store bounds its tries, and each waiter has a context.
func (c *Cache) readStore(s span) ([]byte, error) {
	return c.readStoreIn(context.Background(), &flight{span: s})
}

func (c *Cache) readStoreIn(ctx context.Context, f *flight) ([]byte, error) {
	c.storeSlots <- struct{}{}
	defer func() { <-c.storeSlots }()
	began, progress := time.Now(), c.storeReads.begin(&f.unsought)
	data, err := c.store.Get(progress.Watch(ctx), f.pack.String(), f.from, f.size())
	c.storeReads.end(progress, err)
	if err != nil {
		c.count(func(s *Stats) { s.StoreFailures++ })
	} else {
		c.distance.note(len(data), time.Since(began))
	}
	c.count(func(s *Stats) { s.StoreReads, s.StoreReadBytes = s.StoreReads+1, s.StoreReadBytes+int64(len(data)) })
	return data, asOutage(err)
}
