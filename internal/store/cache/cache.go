// Package cache reads chunks: from memory, from local disk, from a peer or from the store, whichever has them first.
//
// Invariants:
//   - Every chunk returned has been checked against its hash, wherever it came from.
//   - Nothing here is irreplaceable. Losing, damaging or filling the cache costs time and never fails a read;
//     only bad bytes from the store itself, or from a scratch pack, are chunk.ErrCorrupt.
//   - Readers of the same bytes share one request, and requests to the store are capped.
//
// Several processes may each have a Cache over one directory. No lock is held while another is taken.
package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// Config describes a cache. Zero limits get defaults.
type Config struct {
	Dir           string // for copies of stored packs; none if empty
	ScratchDir    string // where scratch packs are read from
	Store         blob.Store
	MaxBytes      int64 // of Dir
	MemoryBytes   int64 // of chunks and decoded nodes; as much again may go to peers, and half to what Dir cannot take
	MaxStoreReads int   // at once
	// Scratch takes the place of ScratchDir in the process that writes there. It has the packs in memory too.
	Scratch *pack.Scratch
}

func (cfg Config) scratchPath(id pack.ID) string {
	if cfg.Scratch != nil {
		return cfg.Scratch.Path(id)
	}
	return filepath.Join(cfg.ScratchDir, id.FileName())
}

const (
	defaultMaxBytes      = 16 << 30
	defaultMemoryBytes   = 32 << 20
	defaultMaxStoreReads = 32

	// decodedGrowth is about how much larger a node is in memory than as bytes.
	decodedGrowth = 6
	entryOverhead = 200
	// storeTries is how often all of the store's endpoints must give bad bytes, or lack a pack, before they are believed: a network can flip bits too.
	storeTries = 2
)

// Stats counts what a Cache has done since it was made.
type Stats struct {
	MemoryHits, DiskHits       int64
	StoreReads, StoreReadBytes int64 // including those made for peers
	StoreFailures              int64 // of those reads
	PeerReads, PeerReadBytes   int64
	PeerFailures               int64 // reads that went to the store after all
	ServedBytes                int64 // to peers
	Rejected                   int64 // chunks from a peer or the store that failed their hash
}

// Cache is safe for concurrent use.
type Cache struct {
	scratch    func(pack.ID) string // a scratch pack's path
	ownScratch *pack.Scratch        // may be nil
	store      blob.Store
	memory     *otter.Cache[key, entry]
	decoding   sync.Map // by pack.Ref: a channel that is closed when that is over
	mirror     *mirror
	flights    flights
	storeReads storeReads
	peers      peers
	kept       kept
	needed     needed
	damage     damage
	distance   distance
	runs       runs
	// fetchedAhead is for PrefetchWide.
	fetchedAhead allowance
	otherCopy    atomic.Pointer[OtherCopy]

	storeSlots, prefetchSlots, wideSlots, decodeSlots chan struct{}

	memoryHits, diskHits atomic.Int64
	statsMu              sync.Mutex
	stats                Stats
}

// key has the location in it, because nodes of equal hash may lead to different packs.
type key struct {
	pack.Ref
	decoded bool
}

type entry struct {
	data    []byte
	decoded any
	weight  int
}

// New returns a cache, which picks up whatever is in cfg.Dir already.
func New(cfg Config) (*Cache, error) {
	memoryBytes := cmp.Or(cfg.MemoryBytes, defaultMemoryBytes)
	reads := cmp.Or(cfg.MaxStoreReads, defaultMaxStoreReads)
	if memoryBytes < 0 || reads < 0 || cfg.MaxBytes < 0 {
		return nil, errors.New("a cache's limits cannot be negative")
	}
	c := &Cache{
		scratch: cfg.scratchPath, ownScratch: cfg.Scratch,
		store: cfg.Store,
		memory: otter.Must(&otter.Options[key, entry]{
			MaximumWeight: uint64(memoryBytes),
			Weigher:       func(_ key, e entry) uint32 { return uint32(e.weight + entryOverhead) },
		}),
		mirror:        newMirror(cfg.Dir, cmp.Or(cfg.MaxBytes, defaultMaxBytes)),
		flights:       flights{byPack: map[pack.ID][]*flight{}, maxHeld: memoryBytes / 2},
		decodeSlots:   make(chan struct{}, runtime.GOMAXPROCS(0)),
		wideSlots:     make(chan struct{}, max(reads, defaultMaxStoreReads)/wideShare),
		storeSlots:    make(chan struct{}, reads),
		prefetchSlots: make(chan struct{}, max(reads*3/4, 1)),
	}
	c.kept = kept{sweeps: make(chan struct{}, keptSweeps), keepers: map[pack.ID]keeper{}}
	c.peers.init(memoryBytes)
	return c, nil
}

// Get returns a chunk, which the caller must not change. Beside the store's errors it returns chunk.ErrCorrupt, and
// blob.ErrNotFound for a pack that is gone; trying again helps with neither.
func (c *Cache) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	if e, ok := c.memory.GetIfPresent(key{Ref: ref}); ok {
		c.memoryHits.Add(1)
		return e.data, nil
	}
	data, err := c.read(ctx, ref)
	if err == nil {
		c.memory.Set(key{Ref: ref}, entry{data: data, weight: cap(data)})
	}
	return data, err
}

// Decoded returns decode's result for a chunk, and remembers it. A chunk must always be given the same decode.
func (c *Cache) Decoded(ctx context.Context, ref pack.Ref, decode func([]byte) (any, error)) (any, error) {
	// Those who look up many paths at once all want the same nodes, so they wait for the first. If it fails, the next tries.
	var done chan struct{}
	for {
		if e, ok := c.memory.GetIfPresent(key{ref, true}); ok {
			c.memoryHits.Add(1)
			return e.decoded, nil
		}
		done = make(chan struct{})
		other, busy := c.decoding.LoadOrStore(ref, done)
		if !busy {
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer close(done)
	defer c.decoding.Delete(ref)
	if e, ok := c.memory.GetIfPresent(key{ref, true}); ok { // another has finished since we looked
		return e.decoded, nil
	}
	data, err := c.read(ctx, ref)
	if err != nil {
		return nil, err
	}
	// Any number may ask at once, and a node is many times larger once decoded.
	c.decodeSlots <- struct{}{}
	defer func() { <-c.decodeSlots }()
	v, err := decode(data)
	if err == nil {
		c.memory.Set(key{ref, true}, entry{decoded: v, weight: len(data) * decodedGrowth})
	}
	return v, err
}

func checkRef(ref pack.Ref) error {
	if ref.Length == 0 || ref.Length > chunk.MaxRecordSize || ref.Lead > min(ref.Offset, maxRequest) {
		return fmt.Errorf("%w: chunk %s has an impossible location", chunk.ErrCorrupt, ref.Hash)
	}
	return nil
}

func (c *Cache) read(ctx context.Context, ref pack.Ref) ([]byte, error) {
	if err := checkRef(ref); err != nil {
		return nil, err
	}
	if ref = c.located(ref); ref.Pack.IsScratch() {
		data, err := c.readScratch(ref)
		if err == nil {
			return data, nil
		}
		if ref = c.elsewhere(ctx, ref); ref.Pack.IsScratch() {
			return nil, err
		}
	}
	c.needed.add(ref)
	// A flight ends only after its bytes are in the mirror, so looking in this order misses nothing.
	f := c.flights.find(recordOf(ref))
	if f == nil {
		if record := c.mirror.read(recordOf(ref)); record != nil {
			if data, err := chunk.Decode(ref.Hash, record); err == nil {
				c.diskHits.Add(1)
				return data, nil
			}
		}
		f = c.start(recordOf(ref), withLead(ref), nil)
		c.noteMiss(ctx, ref.Location)
	}
	for bad := 0; ; f = c.start(recordOf(ref), recordOf(ref), &ref) {
		f.promote()
		err := f.wait(ctx)
		subject := ref
		if errors.Is(err, blob.ErrNotFound) {
			subject = pack.Ref{Location: pack.Location{Pack: ref.Pack}} // all its chunks are missing together
		} else if err != nil {
			return nil, err
		} else {
			var data []byte
			if data, err = chunk.Decode(ref.Hash, bytes.Clone(f.part(recordOf(ref)))); err == nil {
				return data, nil
			}
			c.count(func(s *Stats) { s.Rejected++ })
			c.flights.remove(f)
			err = fmt.Errorf("%s at %d: %w", ref.Pack, ref.Offset, err)
		}
		if f.doubted == nil || *f.doubted != ref {
			continue
		}
		bad++
		if blob.Replicated(c.store) && !blob.IsOptional(ctx) && !c.damage.believes(subject, bad) {
			if bad == 1 {
				defer c.storeReads.doubt()()
			}
			select {
			case <-time.After(doubtPause):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		} else if bad >= storeTries {
			return nil, err
		}
	}
}

// located follows a scratch pack that has been spilled to the store.
func (c *Cache) located(ref pack.Ref) pack.Ref {
	if c.ownScratch != nil && ref.Pack.IsScratch() {
		if stored, ok := c.ownScratch.Spilled(ref.Pack); ok {
			ref.Pack = stored
		}
	}
	return ref
}

func (c *Cache) readScratch(ref pack.Ref) ([]byte, error) {
	if record, found := c.AppendStaged(nil, ref.Location); found {
		return chunk.Decode(ref.Hash, record)
	}
	data, err := readFile(c.scratch(ref.Pack), recordOf(ref))
	switch pagecache.NoteRead(err); {
	case errors.Is(err, fs.ErrNotExist):
		err = blob.ErrNotFound
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = fmt.Errorf("%w: truncated", chunk.ErrCorrupt)
	case err == nil:
		data, err = chunk.Decode(ref.Hash, data)
	}
	if err != nil {
		return nil, fmt.Errorf("scratch pack %s at %d: %w", ref.Pack.FileName(), ref.Offset, err)
	}
	return data, nil
}

// Keep caches a whole pack that has just been written. It suits pack.NewUploader.
func (c *Cache) Keep(id pack.ID, data []byte) { c.mirror.write(id, 0, data) }

// DropPages asks the kernel to forget the page cache of the packs.
// It mostly repeats what readers hold decompressed.
func (c *Cache) DropPages() { c.mirror.sweeper.Sweep(c.mirror.dir, 0) }

// Yield gives that much of the disk back, or all that the cache has.
func (c *Cache) Yield(bytes uint64) { c.mirror.trim(int64(bytes)) }

// Mirrored reports whether any of a pack is on disk.
func (c *Cache) Mirrored(id pack.ID) bool {
	_, err := os.Stat(c.mirror.path(id))
	return c.mirror.dir != "" && err == nil
}

// Eviction chooses packs to drop from a cache.
type Eviction struct {
	Only []pack.ID // all, if empty
	Keep []pack.ID // even if in Only
}

// Matcher returns a function that reports whether a pack is to go.
func (e Eviction) Matcher() func(pack.ID) bool {
	goes := map[pack.ID]bool{}
	for _, id := range e.Only {
		goes[id] = true
	}
	for _, id := range e.Keep {
		goes[id] = false
	}
	return func(id pack.ID) bool {
		g, named := goes[id]
		return g || !named && len(e.Only) == 0
	}
}

// Evict drops packs. Their files go, and so does the page cache that held them.
// Other processes' caches over the same directory keep what they have in memory.
func (c *Cache) Evict(e Eviction) error {
	goes := e.Matcher()
	if len(e.Only) == 0 {
		c.needed.reset()
	}
	c.flights.drop(goes)
	for k := range c.memory.Keys() {
		if goes(k.Pack) {
			c.memory.Invalidate(k)
		}
	}
	for b := range c.peers.blocks.Keys() {
		if goes(b.pack) {
			c.peers.blocks.Invalidate(b)
		}
	}
	return c.mirror.evict(goes)
}

// Stats returns the counts so far.
func (c *Cache) Stats() Stats {
	c.statsMu.Lock()
	defer c.statsMu.Unlock()
	s := c.stats
	s.MemoryHits, s.DiskHits = c.memoryHits.Load(), c.diskHits.Load()
	return s
}

func (c *Cache) count(add func(*Stats)) {
	c.statsMu.Lock()
	defer c.statsMu.Unlock()
	add(&c.stats)
}
