package janitor

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// The codecs make their channels on first use, which must be outside any synctest bubble.
	data := bytes.Repeat([]byte("warm"), 1000)
	must(chunk.Decode(chunk.Sum(data), chunk.Encode(data)))
	os.Exit(m.Run())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// bucket is a blob.Store in memory.
type bucket struct {
	mu      sync.Mutex
	objects map[string]object
}

type object struct {
	data []byte
	at   time.Time
}

func newBucket() *bucket { return &bucket{objects: map[string]object{}} }

func (b *bucket) Put(_ context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects[name] = object{bytes.Clone(data), time.Now()}
	return nil
}

func (b *bucket) Get(_ context.Context, name string, off, n int64) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	o, ok := b.objects[name]
	if !ok {
		return nil, fmt.Errorf("%s: %w", name, blob.ErrNotFound)
	}
	data := o.data[min(off, int64(len(o.data))):]
	if n != blob.ToEnd {
		data = data[:min(n, int64(len(data)))]
	}
	return bytes.Clone(data), nil
}

func (b *bucket) List(_ context.Context, prefix string, fn func(blob.Info) error) error {
	b.mu.Lock()
	objects := maps.Clone(b.objects)
	b.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		if o := objects[name]; strings.HasPrefix(name, prefix) {
			if err := fn(blob.Info{Name: name, Size: int64(len(o.data)), Modified: o.at}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bucket) Delete(_ context.Context, name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, name)
	return nil
}

func (b *bucket) has(id pack.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, ok := b.objects[id.String()]
	return ok
}

func (b *bucket) names(prefix string) (names []string) {
	b.List(context.Background(), prefix, func(info blob.Info) error { names = append(names, info.Name); return nil })
	return names
}

// direct reads chunks with no cache.
type direct struct{ store blob.Store }

func (d direct) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	record, err := d.store.Get(ctx, ref.Pack.String(), int64(ref.Offset), int64(ref.Length))
	if err != nil {
		return nil, err
	}
	return chunk.Decode(ref.Hash, record)
}

// noise returns n bytes that do not compress, the same for the same seed.
func noise(seed uint64, n int) []byte {
	data, r := make([]byte, n), rand.NewPCG(seed, 0)
	for i := range data {
		data[i] = byte(r.Uint64())
	}
	return data
}

// edit writes to sink the snapshot that base becomes with these files, which may
// be nil to remove them.
func edit(ctx context.Context, r snapshot.Reader, sink pack.Sink, base snapshot.Root, state string, files map[string][]byte) (root snapshot.Root, err error) {
	var entries []snapshot.Entry
	if !base.IsZero() {
		m, err := snapshot.Open(ctx, r, base)
		if err != nil {
			return root, err
		}
		if entries, err = snapshot.ReadDir(ctx, r, m.Files); err != nil {
			return root, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		entries = slices.DeleteFunc(entries, func(e snapshot.Entry) bool { return e.Name == name })
		if files[name] != nil {
			data, err := snapshot.WriteBlob(ctx, sink, bytes.NewReader(files[name]))
			if err != nil {
				return root, err
			}
			entries = append(entries, snapshot.Entry{Name: name, Mode: 0o100644, Nlink: 1, Data: data})
		}
	}
	tree, err := snapshot.WriteDir(ctx, sink, entries)
	if err != nil {
		return root, err
	}
	return snapshot.Write(ctx, sink, &snapshot.Manifest{Files: tree, State: []byte(state)})
}
