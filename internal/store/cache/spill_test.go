package cache

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// spillStore counts its open uploads.
type spillStore struct {
	blob.Store
	open int
}

func (s *spillStore) OpenUpload(context.Context) (pack.UploadID, error) {
	s.open++
	return pack.NewUploadID(), nil
}

func (s *spillStore) CloseUpload(pack.UploadID) { s.open-- }

func TestScratchThatFitsNeitherDiskNorMemoryIsReadFromTheStore(t *testing.T) {
	store := &spillStore{Store: must(blob.Open(t.Context(), t.TempDir()))}
	scratch := must(pack.OpenScratch(t.TempDir()))
	scratch.Spare(1<<62, 0)
	scratch.AllowMemory(pack.Size)
	scratch.SpillTo(store)
	c := must(New(Config{Dir: t.TempDir(), Store: store, Scratch: scratch}))
	w := scratch.NewWriter()
	w.UseReserve()
	refs := make([]pack.Ref, 4*pack.Size/chunkSize)
	for i := range refs {
		data := make([]byte, chunkSize)
		rand.Read(data)
		refs[i] = pack.Ref{Hash: chunk.Sum(data), Location: must(w.Add(t.Context(), chunk.Sum(data), data))}
	}
	must(0, c.Each(t.Context(), refs[1:], func(i int, data []byte) bool {
		if chunk.Sum(data) != refs[1+i].Hash {
			t.Errorf("chunk %d differs", 1+i)
		}
		return false
	}))

	held := []pack.ID{refs[0].Pack}
	scratch.Retain(held)
	must(0, w.Close())
	if readAll(t, c, refs[:1]); store.open != 1 {
		t.Errorf("%d uploads are open while a pack is held", store.open)
	}
	if scratch.Release(held); store.open != 0 || scratch.MemoryBytes() != 0 {
		t.Errorf("%d uploads and %d bytes are left", store.open, scratch.MemoryBytes())
	}
}
