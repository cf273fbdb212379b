package pack

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// pacedStore takes perMiB over each MiB of a put.
type pacedStore struct {
	blob.Store
	perMiB  time.Duration
	objects sync.Map
}

func (s *pacedStore) Put(_ context.Context, name string, data []byte) error {
	time.Sleep(s.perMiB * time.Duration(len(data)) >> 20)
	s.objects.Store(name, bytes.Clone(data))
	return nil
}

func (*pacedStore) Get(context.Context, string, int64, int64) ([]byte, error) { return nil, nil }

func TestPacksGrowOnlyOnAQuickStore(t *testing.T) {
	for perMiB, want := range map[time.Duration]struct{ packs, kept int }{10 * time.Millisecond: {12, 9}, time.Second: {21, 21}} {
		synctest.Test(t, func(t *testing.T) {
			store := &pacedStore{perMiB: perMiB}
			var kept atomic.Int32
			u := NewUploader(store, NewUploadID(), func(ID, []byte) { kept.Add(1) })
			u.Grow()
			record := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 100_000) }
			var all []Location
			for i := range 840 {
				at, err := u.AddRecord(t.Context(), record(i))
				if err != nil {
					t.Fatal(err)
				}
				all = append(all, at)
			}
			if err := u.Flush(t.Context()); err != nil || len(u.Packs()) != want.packs || int(kept.Load()) != want.kept {
				t.Fatalf("at %v a MiB it made %d packs and kept %d: %v", perMiB, len(u.Packs()), kept.Load(), err)
			}
			for i, at := range all {
				if data, _ := store.objects.Load(at.Pack.String()); !bytes.Equal(data.([]byte)[at.Offset:][:at.Length], record(i)) {
					t.Fatalf("record %d is not at %v", i, at)
				}
			}
		})
	}
}
