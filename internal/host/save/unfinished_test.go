package save

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

type anyUpload struct{}

func (anyUpload) OpenUpload(context.Context) (pack.UploadID, error) { return pack.NewUploadID(), nil }
func (anyUpload) CloseUpload(pack.UploadID)                         {}

// OP-8. The store is put back between two tries, or while one waits for it.
func TestAnUploadDoesNotTrustPacksThatWentWithTheStore(t *testing.T) {
	chunk.Encode(make([]byte, 4096)) // the codec makes its channels on first use, which must be outside a bubble
	for _, sameTry := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, scratch := t.Context(), new(oneChunk)
			store, err := blob.Open(ctx, t.TempDir())
			check(err)
			p := New(Config{Ledger: anyUpload{}, Store: store, Chunks: scratch, Check: context.Context.Err, Written: func(uint64) {}})
			save := func(up *Upload, state string) (name string, err error) {
				root, err := snapshot.Write(ctx, scratch, &snapshot.Manifest{State: []byte(state)})
				check(err)
				saved, err := up.Add(ctx, root)
				check(err)
				return saved.Root.Manifest.Pack.String(), up.Flush(ctx)
			}
			up, err := p.Resume(ctx, "a")
			check(err)
			name, err := save(up, "first")
			check(err)
			check(store.Delete(ctx, name))
			time.Sleep(time.Minute)
			if sameTry {
				if _, err := save(up, "second"); err == nil {
					t.Error("an upload that lacks a pack was flushed")
				}
			}
			up.KeepFor("a")

			up, err = p.Resume(ctx, "a")
			check(err)
			name, err = save(up, "first")
			check(err)
			_, err = store.Get(ctx, name, 0, 1)
			check(err)
		})
	}
}
