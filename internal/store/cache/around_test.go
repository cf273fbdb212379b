package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// away returns a cache whose store takes trip for each request and sends rate bytes a second, and every fifth of its chunks.
func away(t *testing.T, trip time.Duration, rate int) (*Cache, *testStore, []pack.Ref) {
	store, all := fill(t, 3*pack.Size/chunkSize, pack.NewUploader)
	store.onRead = func(_ int64, data []byte) {
		time.Sleep(trip + time.Duration(len(data))*time.Second/time.Duration(rate))
	}
	var refs []pack.Ref
	for i := 0; i < len(all); i += 5 {
		refs = append(refs, all[i])
	}
	c := must(New(Config{Dir: t.TempDir(), Store: store}))
	t.Cleanup(func() {
		time.Sleep(time.Minute) // for what is on its way
		c.memory.StopAllGoroutines()
		c.peers.blocks.StopAllGoroutines()
		c.peers.marked.StopAllGoroutines()
	})
	return c, store, refs
}

func TestTheRestOfAPackIsFetchedOnlyWhereThatPays(t *testing.T) {
	for name, test := range map[string]struct {
		trip          time.Duration
		rate, readers int
		wide          bool
	}{
		"one reader of a distant store": {30 * time.Millisecond, 100e6, 1, true},
		"siblings that read a few each": {30 * time.Millisecond, 100e6, 16, false},
		"a store nearby":                {3 * time.Millisecond, 100e6, 1, false},
		"a slow link":                   {3 * time.Millisecond, 2.5e6, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, store, refs := away(t, test.trip, test.rate)
				var needed int64
				for i, ref := range refs {
					data, err := c.Get(ForReader(context.Background(), uint32(i%test.readers)), ref)
					if needed += int64(ref.Length); err != nil || chunk.Sum(data) != ref.Hash {
						t.Fatal(err)
					}
				}
				reads, bytes := store.reads.Load(), store.bytes.Load()
				if test.wide && reads > 20 || !test.wide && bytes > needed+100 {
					t.Errorf("%d reads of %d bytes, for %d chunks of %d", reads, bytes, len(refs), needed)
				}
			})
		})
	}
}

func TestPrefetchAroundTakesARequestForEachPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store, refs := away(t, 30*time.Millisecond, 100e6)
		c.measure(refs[0].Pack)
		time.Sleep(100 * time.Millisecond)
		if !c.Distant() {
			t.Fatal("the store is taken to be near")
		}
		c.PrefetchAround(refs)
		readAll(t, c, refs)
		if reads := store.reads.Load(); reads > 5 {
			t.Errorf("%d reads for three packs", reads)
		}
	})
}

func TestABusyStoreIsNotTakenForADistantOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d distance
		for i := range 500 {
			took := 80 * time.Millisecond
			if i%40 == 0 {
				took = 3 * time.Millisecond
			}
			if d.note(100, took); d.worth() > 0 {
				t.Fatalf("after %d reads a request is worth %d bytes", i, d.worth())
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}
