//go:build known

package lazyfs

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The store answers for all other names. This stands in for a pack that has rotted under MinIO.
func TestAFetchThatNeverEndsEndsItsReader(t *testing.T) {
	if knownbug.Shows(t, "XPL-3", `the reader still waits`) {
		return
	}
	store, err := blob.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	data, u := []byte("data"), pack.NewUploader(store, pack.NewUploadID(), nil)
	ref := pack.Ref{Hash: chunk.Sum(data)}
	ref.Location, err = u.Add(t.Context(), ref.Hash, data)
	if err := errors.Join(err, u.Flush(t.Context())); err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		mended, served := make(chan struct{}), make(chan fuse.Status)
		chunks, err := cache.New(cache.Config{Store: delayedStore{store, func() error { <-mended; return nil }, true}})
		if err != nil {
			t.Fatal(err)
		}
		shown := &listing{fixed: make([]snapshot.Entry, 1), owners: []*attachment{{users: 1}}}
		fs := &filesystem{server: &server{chunks: chunks, upcalls: make(chan Upcall, 1)}, nodes: map[uint64]*node{1: {sources: []source{{listing: shown}}}}}
		go func() {
			served <- fs.serve(&fuse.InHeader{NodeId: 1}, func(ctx context.Context, _ *node, _ *snapshot.Entry) error {
				_, err := chunks.Get(ctx, ref)
				return err
			})
		}()
		if time.Sleep(5 * patience); len(fs.upcalls) == 0 {
			t.Errorf("the reader still waits after %v", 5*patience)
		}
		close(mended)
		<-served
	})
}
