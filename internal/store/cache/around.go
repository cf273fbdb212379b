package cache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// A program that reads a thousand files waits for a distant store a thousand times. So once its misses in a pack have cost as
// much as all of the pack would, the rest is fetched behind them: at 30 ms a request, after the second. Only one reader's own
// run of misses counts, so siblings that read a file each fetch no byte more. See journal/distant-store.md.
const (
	// A run is leastRun misses, each within runGap of the last.
	leastRun, runGap = 8, 2 * time.Second
	// mostRuns bounds the readers that are followed, and mostRunPacks the packs of each.
	mostRuns, mostRunPacks = 1024, 1024
	// Reads of over maxRequest may be one part in wideShare of all that are made at once, unless somebody waits for them.
	wideShare = 4
	// leastWorth is a gap that costs even a nearby store less than half of what another request does.
	leastWorth = 256 << 10
)

type readerKey struct{}

// ForReader says that the reads made with the result are for one thread, which waits for each in turn.
func ForReader(ctx context.Context, thread uint32) context.Context {
	return context.WithValue(ctx, readerKey{}, thread)
}

// A run is one reader's latest misses.
type run struct {
	misses int
	last   time.Time
	// byPack counts them, for each pack.Size of a pack. It is negative for what has been fetched.
	byPack map[span]int64
}

type runs struct {
	mu       sync.Mutex
	byReader map[uint32]*run
}

// note counts a miss, at which a request is worth that many bytes. It reports whether the reader is on a run, and whether to fetch the pack.
func (rs *runs) note(reader uint32, whole span, worth int64) (running, fetch bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.byReader[reader]
	if r == nil || time.Since(r.last) > runGap || len(r.byPack) >= mostRunPacks {
		if rs.byReader == nil || len(rs.byReader) >= mostRuns {
			rs.byReader = map[uint32]*run{}
		}
		r = &run{byPack: map[span]int64{}}
		rs.byReader[reader] = r
	}
	r.misses++
	r.last = time.Now()
	if r.byPack[whole] >= 0 {
		r.byPack[whole]++
	}
	running = r.misses >= leastRun
	if fetch = running && r.byPack[whole]*worth >= pack.Size; fetch {
		r.byPack[whole] = -1
	}
	return running, fetch
}

// noteMiss is for a read that has just had to start a flight.
func (c *Cache) noteMiss(ctx context.Context, at pack.Location) {
	reader, known := ctx.Value(readerKey{}).(uint32)
	if !known {
		return
	}
	from := int64(at.Offset) / pack.Size * pack.Size
	whole := span{at.Pack, from, from + pack.Size}
	switch running, fetch := c.runs.note(reader, whole, c.distance.worth()); {
	case fetch && c.mirror.hasRoom():
		c.flights.mu.Lock()
		defer c.flights.mu.Unlock()
		if c.flights.findLocked(whole) == nil {
			c.startWideLocked(whole)
		}
	case running:
		c.measure(at.Pack) // peers may have served all the misses
	}
}

// PrefetchAround starts a Prefetch that saves requests with whatever lies between the chunks, as far as the store's distance makes that pay.
func (c *Cache) PrefetchAround(refs []pack.Ref) {
	if !c.mirror.hasRoom() {
		return
	}
	worth := c.distance.worth()
	c.fetchAs(refs, func(missing []pack.Ref) (started []*flight) {
		spans := coalesce(missing)
		if worth > 0 || !c.viaPeers(missing[0].Pack) {
			spans = bridge(spans, max(worth, leastWorth))
		}
		for _, s := range spans {
			if s.size() > maxRequest {
				c.startWideLocked(s)
			} else {
				c.startLocked(s, nil)
			}
		}
		return nil
	})
}

// PrefetchWide is Prefetch for many megabytes that lie together and are not wanted yet. It makes requests of up to a pack.
// It fetches nothing once such calls have lately filled most of the disk's cache, as they would then push out each other's chunks.
func (c *Cache) PrefetchWide(ctx context.Context, refs []pack.Ref) error {
	var bytes int64
	refs = slices.Compact(refs)
	for _, ref := range refs {
		bytes += int64(ref.Length)
	}
	if bytes == 0 || !c.mirror.hasRoom() || !c.fetchedAhead.take(bytes, c.mirror.maxBytes*3/4) {
		return nil
	}
	bytes = min(bytes, mostUnwritten)
	if err := c.mirror.unwritten.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer c.mirror.unwritten.Release(bytes)
	defer c.mirror.writeOut(ctx, refs)
	return waitAll(ctx, c.fetchAs(refs, func(missing []pack.Ref) (started []*flight) {
		for _, s := range bridge(coalesce(missing), freeGap) {
			started = append(started, c.launchLocked(&flight{span: s, wide: true, forLater: true}))
		}
		return started
	}))
}

// An allowance counts bytes, and forgets them after a minute in which it has given none.
type allowance struct {
	mu    sync.Mutex
	taken int64
	last  time.Time
}

func (a *allowance) take(bytes, most int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.last) > time.Minute {
		a.taken = 0
	}
	if a.taken+bytes > most {
		return false
	}
	a.taken, a.last = a.taken+bytes, time.Now()
	return true
}

// bridge joins those of one pack's spans, which are in order, that are at most gap apart, up to pack.Size.
func bridge(spans []span, gap int64) (joined []span) {
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.from-joined[last].to <= gap && s.to-joined[last].from <= pack.Size {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
