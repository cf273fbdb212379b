package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestEachGivesEveryChunkOnceWhateverTheCacheHas(t *testing.T) {
	store, refs := fill(t, 100, pack.NewUploader)
	refs = slices.Concat(refs[50:], refs[:60], refs[7:8]) // out of order, and some twice
	cfg := Config{Dir: filepath.Join(t.TempDir(), "cache"), Store: store}
	path := filepath.Join(cfg.Dir, refs[0].Pack.FileName())
	for name, harm := range map[string]func() error{
		"whole":     func() error { return nil },
		"garbage":   func() error { return os.WriteFile(path, bytes.Repeat([]byte{1, 2, 3}, 1<<18), 0o600) },
		"truncated": func() error { return os.Truncate(path, 100_000) },
		"removed":   func() error { return os.RemoveAll(cfg.Dir) },
	} {
		readAll(t, must(New(cfg)), refs)
		must(0, harm())
		given := make([]int, len(refs))
		must(0, must(New(cfg)).Each(t.Context(), refs, func(i int, data []byte) bool {
			if given[i]++; chunk.Sum(data) != refs[i].Hash {
				t.Errorf("%s: chunk %d is wrong", name, i)
			}
			return false
		}))
		if slices.Min(given) != 1 || slices.Max(given) != 1 {
			t.Errorf("%s: they were given %v times", name, given)
		}
	}

	refs[3].Hash = refs[4].Hash
	if err := must(New(cfg)).Each(t.Context(), refs, func(int, []byte) bool { return false }); !errors.Is(err, chunk.ErrCorrupt) {
		t.Errorf("a chunk that fails its hash gave %v", err)
	}
}

func TestEachKeepsOnlyChunksThatWereUsedPartly(t *testing.T) {
	store, refs := fill(t, 2, pack.NewUploader)
	cfg := Config{Dir: filepath.Join(t.TempDir(), "cache"), Store: store}
	readAll(t, must(New(cfg)), refs)
	c := must(New(cfg))
	for range 2 {
		must(0, c.Each(t.Context(), refs, func(i int, _ []byte) bool { return i == 0 }))
	}
	if stats := c.Stats(); stats.MemoryHits != 1 || stats.DiskHits != 3 {
		t.Errorf("got %+v, want one chunk from memory and three from disk", stats)
	}
}

func TestReadersOfOneNodeShareItsDecoding(t *testing.T) {
	store, refs := fill(t, 1, pack.NewUploader)
	c := must(New(Config{Store: store}))
	errFirst := errors.New("the first try fails")
	var tries, failures atomic.Int64
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			_, err := c.Decoded(t.Context(), refs[0], func([]byte) (any, error) {
				time.Sleep(10 * time.Millisecond) // for the others to arrive
				if tries.Add(1) == 1 {
					return nil, errFirst
				}
				return "decoded", nil
			})
			if err != nil {
				failures.Add(1)
			}
		})
	}
	readers.Wait()
	if tries.Load() != 2 || failures.Load() != 1 {
		t.Errorf("it was decoded %d times and %d readers failed, want 2 and 1", tries.Load(), failures.Load())
	}
}
