package cache

import (
	"cmp"
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// maxRequest is where a run of chunks is cut, so that its parts load in parallel. Beyond it size costs more
	// than the request does.
	maxRequest = 1 << 20
	// A request bridges any gap of up to freeGap, and larger ones while they stay under one part in wasteShare of
	// the bytes that are wanted.
	freeGap    = 4 << 10
	wasteShare = 3
)

// Prefetch brings chunks into the cache in few requests, which give way to readers who are waiting. It returns when
// they have arrived. They are checked when they are read.
func (c *Cache) Prefetch(ctx context.Context, refs []pack.Ref) error {
	return waitAll(ctx, c.fetch(ctx, refs))
}

// Load is Prefetch for a reader who is waiting.
func (c *Cache) Load(ctx context.Context, refs []pack.Ref) error {
	flights := c.fetch(ctx, refs)
	for _, f := range flights {
		f.promote()
	}
	return waitAll(ctx, flights)
}

// PrefetchWhole starts to fetch packs in one request each, but for those that are mostly at hand, or on their way.
// A few chunks of one may well have come already, for a relative that was started alone.
func (c *Cache) PrefetchWhole(ids []pack.ID) {
	for _, id := range ids {
		if c.mirror.dir == "" || c.mirror.hasMostOf(id) {
			continue
		}
		c.flights.mu.Lock()
		if !slices.ContainsFunc(c.flights.byPack[id], func(f *flight) bool { return f.from == 0 && f.to >= pack.Size }) {
			c.startLocked(span{id, 0, pack.Size}, nil).unsought.Store(true)
		}
		c.flights.mu.Unlock()
	}
}

// HasMostOf reports whether PrefetchWhole would find all of some packs mostly at hand.
func (c *Cache) HasMostOf(ids []pack.ID) bool {
	return !slices.ContainsFunc(ids, func(id pack.ID) bool { return !id.IsScratch() && (c.mirror.dir == "" || !c.mirror.hasMostOf(id)) })
}

// LoadWhole is PrefetchWhole, and returns when all that is on its way of those packs has arrived, or something has failed.
func (c *Cache) LoadWhole(ctx context.Context, ids []pack.ID) error {
	if len(ids) == 0 || !c.mirror.hasRoom() {
		return nil
	}
	c.PrefetchWhole(ids)
	var flights []*flight
	c.flights.mu.Lock()
	for _, id := range ids {
		flights = append(flights, c.flights.byPack[id]...)
	}
	c.flights.mu.Unlock()
	return waitAll(ctx, flights)
}

func waitAll(ctx context.Context, flights []*flight) error {
	for i, f := range flights {
		if err := f.wait(ctx); err != nil {
			return err
		}
		flights[i] = nil // so that a large prefetch is never all in memory
	}
	return nil
}

// fetch returns flights for those of refs that are not at hand.
func (c *Cache) fetch(ctx context.Context, refs []pack.Ref) []*flight {
	var missed []pack.Location
	flights := c.fetchAs(refs, func(missing []pack.Ref) (started []*flight) {
		missed = append(missed, missing[0].Location)
		for _, s := range coalesce(missing) {
			started = append(started, c.startLocked(s, nil))
		}
		return started
	})
	for _, at := range missed {
		c.noteMiss(ctx, at)
	}
	return flights
}

// fetchAs is fetch with a way to start flights. That is given one pack's refs in order, and is called with flights.mu held.
func (c *Cache) fetchAs(refs []pack.Ref, startLocked func(missing []pack.Ref) []*flight) []*flight {
	var wanted []pack.Ref
	for _, ref := range refs {
		if ref.Pack.IsScratch() || checkRef(ref) != nil {
			continue
		}
		if _, ok := c.memory.GetEntryQuietly(key{ref, ref.Hash.IsNode()}); !ok {
			wanted = append(wanted, ref)
		}
	}
	slices.SortFunc(wanted, func(a, b pack.Ref) int {
		return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Offset-a.Lead, b.Offset-b.Lead))
	})
	wanted = slices.Compact(wanted)
	var flights []*flight
	for len(wanted) > 0 {
		n := 1
		for n < len(wanted) && wanted[n].Pack == wanted[0].Pack {
			n++
		}
		// As in read: first the flights, then the mirror, and the flights again while starting new ones.
		c.flights.mu.Lock()
		missing := c.joinLocked(wanted[:n], &flights)
		c.flights.mu.Unlock()
		missing = c.mirror.missing(missing)
		c.flights.mu.Lock()
		if missing = c.joinLocked(missing, &flights); len(missing) > 0 {
			flights = append(flights, startLocked(missing)...)
		}
		c.flights.mu.Unlock()
		wanted = wanted[n:]
	}
	return flights
}

// joinLocked adds to joined the flights that cover any of refs, and returns the other refs.
func (c *Cache) joinLocked(refs []pack.Ref, joined *[]*flight) []pack.Ref {
	return slices.DeleteFunc(refs, func(ref pack.Ref) bool {
		f := c.flights.findLocked(recordOf(ref))
		if n := len(*joined); f != nil && (n == 0 || (*joined)[n-1] != f) {
			*joined = append(*joined, f)
		}
		return f != nil
	})
}

// coalesce plans the requests for refs, which are in one pack and in order.
func coalesce(refs []pack.Ref) []span {
	var spans []span
	var waste int64 // in the last span
	for _, ref := range refs {
		s := withLead(ref)
		if len(spans) > 0 {
			last := &spans[len(spans)-1]
			gap, size := max(s.from-last.to, 0), max(s.to, last.to)-last.from
			if s.from < last.to || size <= maxRequest && (gap <= freeGap || (waste+gap)*(wasteShare+1) <= size) {
				last.to, waste = last.from+size, waste+gap
				continue
			}
		}
		spans, waste = append(spans, s), 0
	}
	return spans
}

// PrefetchUpTo starts to fetch a manifest, and in the same request what was written just before it. For a small save that is
// all that it has changed, which a start would otherwise find out one level at a time.
func (c *Cache) PrefetchUpTo(manifest pack.Ref) {
	const before = 128 << 10
	manifest.Lead = min(manifest.Lead+before, manifest.Offset, maxRequest)
	c.PrefetchAround([]pack.Ref{manifest})
}
