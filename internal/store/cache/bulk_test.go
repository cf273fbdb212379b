package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
		must(0, must(New(cfg)).Each(t.Context(), refs, func(i int, data []byte) {
			if given[i]++; chunk.Sum(data) != refs[i].Hash {
				t.Errorf("%s: chunk %d is wrong", name, i)
			}
		}))
		if slices.Min(given) != 1 || slices.Max(given) != 1 {
			t.Errorf("%s: they were given %v times", name, given)
		}
	}

	refs[3].Hash = refs[4].Hash
	if err := must(New(cfg)).Each(t.Context(), refs, func(int, []byte) {}); !errors.Is(err, chunk.ErrCorrupt) {
		t.Errorf("a chunk that fails its hash gave %v", err)
	}
}
