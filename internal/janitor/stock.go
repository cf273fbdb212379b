package janitor

import (
	"context"
	"maps"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// Packs are named in hexadecimal, at random, so the first digit cuts the store into even slices.
	sliceDigits = "0123456789abcdef"
	// largeStore is the number of packs from which a store is listed by slices.
	largeStore = 8000
)

// A listing is packs that were in the store. Other objects are never touched.
type listing map[pack.ID]blob.Info

func (l listing) bytes() (sum uint64) {
	for _, info := range l {
		sum += uint64(info.Size)
	}
	return sum
}

// stock remembers what listings have shown. A pack that was listed long ago was
// still listed before the roots are read, which is all that rule 4 asks.
type stock struct {
	// large is largeStore, but in tests.
	large int

	mu    sync.Mutex
	packs listing
	turn  int
}

func (s *stock) isLarge() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.packs) >= s.large
}

// list returns every pack that is in the store from before the call until after it.
func (j *Janitor) list(ctx context.Context) (listing, error) {
	prefixes := []string{""}
	if j.stock.isLarge() {
		prefixes = strings.Split(sliceDigits, "")
	}
	packs, err := j.listUnder(ctx, prefixes...)
	if err == nil {
		j.stock.mu.Lock()
		defer j.stock.mu.Unlock()
		j.stock.packs = maps.Clone(packs)
	}
	return packs, err
}

// listNext lists the next slice of a large store, and remembers the others.
func (j *Janitor) listNext(ctx context.Context) (listing, error) {
	s := &j.stock
	s.mu.Lock()
	s.turn++
	digit := string(sliceDigits[s.turn%len(sliceDigits)])
	s.mu.Unlock()
	fresh, err := j.listUnder(ctx, digit)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.packs, func(_ pack.ID, info blob.Info) bool { return strings.HasPrefix(info.Name, pack.Prefix+digit) })
	maps.Copy(s.packs, fresh)
	return maps.Clone(s.packs), nil
}

func (j *Janitor) listUnder(ctx context.Context, prefixes ...string) (listing, error) {
	var mu sync.Mutex
	packs := listing{}
	all, ctx := errgroup.WithContext(ctx)
	for _, prefix := range prefixes {
		all.Go(func() error {
			return j.store.List(ctx, pack.Prefix+prefix, func(info blob.Info) error {
				if id, err := pack.Parse(info.Name); err == nil {
					mu.Lock()
					defer mu.Unlock()
					packs[id] = info
				}
				return nil
			})
		})
	}
	return packs, all.Wait()
}

// forget drops packs that have been deleted.
func (s *stock) forget(deleted listing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range deleted {
		delete(s.packs, id)
	}
}
