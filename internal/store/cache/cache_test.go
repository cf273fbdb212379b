package cache

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const chunkSize = 32 << 10

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// testStore counts reads, and lets a test step into them.
type testStore struct {
	blob.Store
	reads, bytes atomic.Int64
	onRead       func(off int64, data []byte)
}

func (s *testStore) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, off, n)
	s.reads.Add(1)
	s.bytes.Add(int64(len(data)))
	if s.onRead != nil {
		s.onRead(off, data)
	}
	return data, err
}

// fill returns a store of n random chunks.
func fill(t testing.TB, n int, open func(blob.Store, pack.UploadID, func(pack.ID, []byte)) *pack.Uploader) (*testStore, []pack.Ref) {
	store := &testStore{Store: must(blob.Open(t.Context(), t.TempDir()))}
	u := open(store, pack.NewUploadID(), nil)
	refs := make([]pack.Ref, n)
	for i := range refs {
		data := make([]byte, chunkSize)
		rand.Read(data)
		refs[i] = pack.Ref{Hash: chunk.Sum(data), Location: must(u.Add(t.Context(), chunk.Sum(data), data))}
	}
	must(0, u.Flush(t.Context()))
	return store, refs
}

func readAll(t testing.TB, c *Cache, refs []pack.Ref) {
	t.Helper()
	for _, ref := range refs {
		if data, err := c.Get(t.Context(), ref); err != nil || chunk.Sum(data) != ref.Hash {
			t.Errorf("chunk at %d: %v", ref.Offset, err)
		}
	}
}

func TestReadersShareFetchesAndProcessesShareTheDirectory(t *testing.T) {
	store, refs := fill(t, 200, pack.NewUploader)
	cfg := Config{Dir: t.TempDir(), Store: store}
	c := must(New(cfg))
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() { readAll(t, c, refs) })
	}
	wg.Wait()
	other := must(New(cfg))
	must(0, other.Prefetch(t.Context(), refs))
	readAll(t, other, refs)
	if n := store.reads.Load(); n > 220 || other.Stats().StoreReads > 0 {
		t.Errorf("%d reads for 200 chunks; %+v", n, other.Stats())
	}
}

func TestPrefetchCoalescesWithLittleWaste(t *testing.T) {
	for name, c := range map[string]struct {
		wanted   func(int) bool
		maxReads int64
	}{
		"all":       {func(int) bool { return true }, 5},
		"most":      {func(i int) bool { return i%8 != 0 }, 5},
		"half":      {func(i int) bool { return i%2 == 0 }, 60},
		"scattered": {func(i int) bool { return i%20 == 0 }, 6},
	} {
		// No directory, a good one, and one that cannot be written.
		for _, dir := range []string{"", t.TempDir(), "/dev/null/cache"} {
			store, refs := fill(t, 120, pack.NewUploader)
			var wanted []pack.Ref
			for i, ref := range refs {
				if c.wanted(i) {
					wanted = append(wanted, ref)
				}
			}
			cache := must(New(Config{Dir: dir, Store: store}))
			must(0, cache.Prefetch(t.Context(), wanted))
			readAll(t, cache, wanted)
			if store.reads.Load() > c.maxReads || store.bytes.Load() > int64(len(wanted))*chunkSize*14/10 {
				t.Errorf("%s in %q: %d reads of %d bytes for %d chunks", name, dir, store.reads.Load(), store.bytes.Load(), len(wanted))
			}
		}
	}
}

func TestHarmToTheCacheNeverFailsARead(t *testing.T) {
	store, refs := fill(t, 20, pack.NewUploader)
	cfg := Config{Dir: filepath.Join(t.TempDir(), "cache"), Store: store}
	path := filepath.Join(cfg.Dir, refs[0].Pack.FileName())
	for name, harm := range map[string]func() error{
		"garbage":   func() error { return os.WriteFile(path, bytes.Repeat([]byte{1, 2, 3}, 1<<18), 0o600) },
		"truncated": func() error { return os.Truncate(path, 100_000) },
		"removed":   func() error { return os.RemoveAll(cfg.Dir) },
	} {
		readAll(t, must(New(cfg)), refs)
		must(0, harm())
		readAll(t, must(New(cfg)), refs)
		healed := must(New(cfg))
		if readAll(t, healed, refs); healed.Stats().StoreReads > 0 {
			t.Errorf("%s: the cache was not repaired", name)
		}
	}
}

func TestOnlyTheStoresOwnDamageIsCorruption(t *testing.T) {
	store, refs := fill(t, 3, pack.NewUploader)
	c := must(New(Config{Dir: t.TempDir(), ScratchDir: t.TempDir(), Store: store}))
	var flips atomic.Int64
	store.onRead = func(_ int64, data []byte) {
		if len(data) > 9 && flips.Add(-1) >= 0 {
			data[9] ^= 1
		}
	}
	flips.Store(1)
	readAll(t, c, refs[:1])
	flips.Store(99)
	for want, changes := range map[error][]func(*pack.Ref){
		chunk.ErrCorrupt: {func(*pack.Ref) {}, func(r *pack.Ref) { r.Length = 1 << 31 }, func(r *pack.Ref) { r.Offset = 1 << 31 }, func(r *pack.Ref) { r.Lead = 1 << 31 }},
		blob.ErrNotFound: {func(r *pack.Ref) { r.Pack.Seq = 5 }, func(r *pack.Ref) { r.Pack.Seq = 1 << 31 }},
	} {
		for _, change := range changes {
			ref := refs[1]
			change(&ref)
			if _, err := c.Get(t.Context(), ref); !errors.Is(err, want) {
				t.Errorf("%+v: got %v, want %v", ref.Location, err, want)
			}
		}
	}
	flips.Store(0)
	readAll(t, c, refs) // the damage was not remembered
}

func TestDemandOvertakesPrefetchUnderTheCap(t *testing.T) {
	store, refs := fill(t, 100, pack.NewUploader)
	synctest.Test(t, func(t *testing.T) {
		var active atomic.Int64
		store.onRead = func(int64, []byte) {
			if active.Add(1) > 4 {
				t.Error("over the cap")
			}
			time.Sleep(time.Second)
			active.Add(-1)
		}
		c := must(New(Config{Store: store, MaxStoreReads: 4}))
		var wg sync.WaitGroup
		for i := 0; i < 98; i++ {
			wg.Go(func() { must(0, c.Prefetch(t.Context(), refs[i:i+1])) })
			synctest.Wait()
		}
		for _, i := range []int{97, 99} { // one that is queued as a prefetch, and one that is not
			began := time.Now()
			if readAll(t, c, refs[i:i+1]); time.Since(began) > time.Second {
				t.Errorf("chunk %d waited %v", i, time.Since(began))
			}
		}
		// A caller that gives up does not spoil the fetch for others.
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := c.Get(ctx, refs[98]); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		readAll(t, c, refs)
		wg.Wait()
	})
}

func TestTrimKeepsWhatWasUsedLately(t *testing.T) {
	m := newMirror(t.TempDir(), 1<<20)
	m.trimming = true // so that only the test trims
	for seq := range uint32(32) {
		m.write(pack.ID{Seq: seq}, 1<<30, make([]byte, 64<<10))
		then := time.Now().Add(time.Duration(seq)*time.Second - time.Hour)
		must(0, os.Chtimes(m.path(pack.ID{Seq: seq}), then, then))
	}
	m.read(span{pack.ID{}, 0, 1})
	m.trim(0)
	if ids := must(m.list()); len(ids) > 16 || len(ids) < 8 || ids[0].Seq != 0 || ids[1].Seq < 16 {
		t.Errorf("kept %v", ids)
	}
}

func TestEvictDropsWhatItIsTold(t *testing.T) {
	store, refs := fill(t, 130, pack.NewUploader)
	c := must(New(Config{Dir: t.TempDir(), Store: store}))
	ends := []pack.Ref{refs[0], refs[129]}
	readAll(t, c, ends)
	first, both := []pack.ID{ends[0].Pack}, []pack.ID{ends[0].Pack, ends[1].Pack}
	for _, step := range []struct {
		Eviction
		reads int64
	}{{Eviction{}, 2}, {Eviction{Keep: first}, 1}, {Eviction{Only: first}, 1}, {Eviction{Only: first, Keep: both}, 0}} {
		store.reads.Store(0)
		must(0, c.Evict(step.Eviction))
		if readAll(t, c, ends); store.reads.Load() != step.reads {
			t.Errorf("%+v: %d reads", step, store.reads.Load())
		}
	}
}

func TestAPackIsLoadedWholeThoughAChunkOfItHasCome(t *testing.T) {
	store, refs := fill(t, 40, pack.NewUploader)
	c := must(New(Config{Dir: t.TempDir(), Store: store}))
	readAll(t, c, refs[20:21])
	for range 2 {
		must(0, c.LoadWhole(t.Context(), []pack.ID{refs[0].Pack}))
		readAll(t, c, refs)
	}
	if reads := c.Stats().StoreReads; reads != 2 {
		t.Errorf("%d reads", reads)
	}
}
