package cache

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/pack"
)

type passingKey struct{}

// Passing says that what Each reads with the result will stay in memory for long. It is then fetched in large requests,
// which give way to readers who are waiting, and leaves no copy on the disk. See journal/preemption-of-a-full-host.md.
func Passing(ctx context.Context) context.Context { return context.WithValue(ctx, passingKey{}, true) }

// readPassing gives out what it can straight from the store. Whatever fails is left for the usual way, which reports it.
func (b *bulk) readPassing(ctx context.Context) {
	room, free := borrow(0)
	defer free()
	for wanted := b.pending(); len(wanted) > 0; {
		s, n := b.nextSpan(wanted, pack.Size)
		if !s.pack.IsScratch() && !b.viaPeers(s.pack) && b.flights.find(s) == nil {
			records, err := b.readAside(ctx, s)
			if err != nil {
				return
			}
			b.giveRecords(wanted[:n], s, records, room)
		}
		wanted = wanted[n:]
	}
}

// readAside is a prefetch that nobody can join. The request outlives ctx, since one that is cut short counts against the store.
func (c *Cache) readAside(ctx context.Context, s span) ([]byte, error) {
	select {
	case c.prefetchSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	f := &flight{done: make(chan struct{})}
	go func() {
		f.data, f.err = c.readStore(s)
		<-c.prefetchSlots
		close(f.done)
	}()
	if err := f.wait(ctx); err != nil {
		return nil, err
	}
	return f.data, nil
}
