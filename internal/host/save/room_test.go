package save

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A cloggedStore takes only small packs until it is opened.
type cloggedStore struct {
	blob.Store
	opened  chan struct{}
	waiting atomic.Int64
}

func (s *cloggedStore) Put(_ context.Context, _ string, data []byte) error {
	if len(data) > 1<<20 {
		s.waiting.Add(int64(len(data)))
		<-s.opened
	}
	return nil
}

type anyUploads struct{}

func (anyUploads) OpenUpload(context.Context) (pack.UploadID, error) { return pack.NewUploadID(), nil }
func (anyUploads) CloseUpload(pack.UploadID)                         {}

// PAG-1: each held up to 56 MiB, and 32 of them killed the daemon.
func TestUploadsThatWaitForTheStoreShareOnePool(t *testing.T) {
	const heap, snapshots = 256 << 20, 24
	chunk.Encode(make([]byte, 4096)) // the encoder must not be made inside the bubble
	synctest.Test(t, func(t *testing.T) {
		ctx, scratch := t.Context(), new(memoryScratch)
		rootOf := func(size int) snapshot.Root {
			data := make([]byte, size)
			rand.Read(data)
			memory, blobErr := snapshot.WriteBytes(ctx, scratch, data)
			root, err := snapshot.Write(ctx, scratch, &snapshot.Manifest{Memory: []snapshot.Blob{memory}})
			if err := errors.Join(blobErr, err); err != nil {
				t.Fatal(err)
			}
			return root
		}
		large, small := rootOf(12<<20), rootOf(64<<10)
		store := &cloggedStore{opened: make(chan struct{})}
		limit := debug.SetMemoryLimit(heap)
		p := New(Config{Ledger: anyUploads{}, Store: store, Chunks: scratch, Check: context.Context.Err, Written: func(uint64) {}})
		debug.SetMemoryLimit(limit)
		save := func(up *Upload, root snapshot.Root) {
			defer up.Close()
			saved, err := up.Add(ctx, root)
			if err := errors.Join(err, up.Flush(ctx, &saved)); err != nil || !up.Stored(saved) || saved.Root.Digest() != root.Digest() {
				t.Errorf("a save has failed: %v", err)
			}
		}
		var all sync.WaitGroup
		for range snapshots {
			up, _ := p.Begin(ctx, Options{})
			all.Go(func() { save(up, large) })
		}
		synctest.Wait()
		before := store.waiting.Load()
		if before == 0 || before > heap/3 {
			t.Errorf("%d snapshots have %d MiB of packs on their way, in a heap of %d MiB", snapshots, before>>20, heap>>20)
		}
		up, _ := p.Begin(ctx, Options{})
		save(up, small) // which waits for none of them
		pause, _ := p.Resume(ctx, "sandbox")
		all.Go(func() { save(pause, large) })
		if synctest.Wait(); store.waiting.Load() == before {
			t.Error("a pause waits for them")
		}
		close(store.opened)
		all.Wait()
	})
}
