package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

var ctx = context.Background()

var _ cachingReader = (*cache.Cache)(nil)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

// generate returns bytes that are half noise and half text, as the main job's are.
func generate(seed uint64, n int) []byte {
	source := rand.NewChaCha8([32]byte(chunk.Sum(fmt.Append(nil, seed))))
	data := make([]byte, n)
	source.Read(data)
	for off := 0; off < n; off += PageSize {
		text := data[min(off+PageSize/2, n):min(off+PageSize, n)]
		for word := fmt.Appendf(nil, "line %d of some text\n", off); len(text) > 0; {
			text = text[copy(text, word):]
		}
	}
	return data
}

// rig is one host's storage, over a store that counts what is read.
type rig struct {
	tb      testing.TB
	store   *countingStore
	scratch *pack.Scratch
	sink    *pack.ScratchWriter
	cache   *cache.Cache
}

type countingStore struct {
	blob.Store
	reads, bytes atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, off, n)
	s.reads.Add(1)
	s.bytes.Add(int64(len(data)))
	return data, err
}

func newRig(tb testing.TB) *rig {
	r := &rig{tb: tb, store: &countingStore{Store: must(blob.Open(ctx, tb.TempDir()))}, scratch: must(pack.OpenScratch(tb.TempDir()))}
	r.sink = r.scratch.NewWriter()
	tb.Cleanup(func() { r.sink.Close() })
	r.cache = must(cache.New(cache.Config{ScratchDir: r.scratch.Dir(), Store: r.store}))
	return r
}

// cold returns another host's cache, and starts the store's counts afresh.
func (r *rig) cold() *cache.Cache {
	r.store.reads.Store(0)
	r.store.bytes.Store(0)
	return must(cache.New(cache.Config{Store: r.store}))
}

func (r *rig) blob(data []byte) Blob { return must(WriteBlob(ctx, r.sink, bytes.NewReader(data))) }

// upload runs fn with a Rewriter, and returns how much it stored.
func (r *rig) upload(move func(pack.ID) bool, fn func(*Rewriter)) int64 {
	u := pack.NewUploader(r.store, pack.NewUploadID(), nil)
	fn(NewRewriter(r.cache, u, move))
	check(u.Flush(ctx))
	return u.Bytes()
}

func (r *rig) save(m *Manifest, known ...Root) (saved Root, stored int64) {
	root := must(Write(ctx, r.sink, m))
	stored = r.upload(pack.ID.IsScratch, func(w *Rewriter) { saved = must(w.Rewrite(ctx, root, known...)) })
	if saved.Digest() != root.Digest() || slices.ContainsFunc(saved.Packs, pack.ID.IsScratch) {
		r.tb.Fatalf("saving %+v gave %+v", root, saved)
	}
	return saved, stored
}

// files returns a tree of dirs directories of perDir files, whose contents depend on seed and whose times on stamp.
func (r *rig) files(seed uint64, stamp, dirs, perDir, size int) Tree {
	var top []Entry
	for d := range dirs {
		var entries []Entry
		for f := range perDir {
			data := r.blob(generate(seed<<32+uint64(d*perDir+f), size))
			entries = append(entries, Entry{Name: fmt.Sprint("file", f), Mode: 0o100644, Ino: uint64(stamp + d*perDir + f), Data: data})
		}
		top = append(top, Entry{Name: fmt.Sprint("dir", d), Mode: 0o40755, Dir: must(WriteDir(ctx, r.sink, entries))})
	}
	return must(WriteDir(ctx, r.sink, top))
}

// scatter changes pages of b at random, and of its copy in model.
func (r *rig) scatter(b Blob, model []byte, seed uint64, pages int) Blob {
	e, fresh := Edit(r.cache, r.sink, b), generate(seed, pages*PageSize)
	random := rand.New(rand.NewPCG(seed, 0))
	for page := range slices.Chunk(fresh, PageSize) {
		off := random.Int64N(b.Size()/PageSize) * PageSize
		check(e.Write(ctx, off, page))
		copy(model[off:], page)
	}
	return must(e.Finish(ctx))
}

func contents(r Reader, b Blob) []byte {
	data := make([]byte, b.Size())
	must(b.ReadAt(ctx, r, data, 0))
	return data
}

// audit reads all of a root, and panics unless its list of packs is exact.
func audit(r Reader, root Root) {
	packs := map[pack.ID]bool{}
	check(Walk(ctx, r, root, func(ref pack.Ref, _ bool) (bool, error) {
		packs[ref.Pack] = true
		_, err := r.Get(ctx, ref)
		return true, err
	}))
	if reached := slices.SortedFunc(maps.Keys(packs), pack.ID.Compare); !slices.Equal(reached, root.Packs) {
		panic(fmt.Sprintf("the root lists %v and reaches %v", root.Packs, reached))
	}
}
