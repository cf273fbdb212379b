package cache

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestPeersStandInForASilentNodeButNotForTheStore(t *testing.T) {
	for _, whole := range []bool{false, true} {
		store, refs := fill(t, 200, pack.NewUploader)
		caches := cluster(t, store, 3)
		reader, damaged, writer := caches[0], caches[1], caches[2]
		for _, ref := range refs {
			if !writer.Mirrored(ref.Pack) {
				data := must(store.Get(t.Context(), ref.Pack.String(), 0, blob.ToEnd))
				writer.Keep(ref.Pack, data)
				damaged.Keep(ref.Pack, make([]byte, len(data)))
			}
		}
		store.onRead = func(_ int64, data []byte) {
			if whole || len(data) > 0 {
				<-t.Context().Done()
			}
		}
		if !whole {
			readAll(t, reader, refs)
			if reader.StoreWaits().Outage() == 0 {
				t.Error("the silence does not show")
			}
			continue
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := reader.Get(ctx, refs[0]); err == nil {
			t.Error("peers were asked in an outage")
		}
	}
}
