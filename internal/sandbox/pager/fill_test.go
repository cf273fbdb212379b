package pager

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A meetingStore gives out no data until wanted readers wait for it at once.
type meetingStore struct {
	chunks  sync.Map
	wanted  int32
	waiting atomic.Int32
	met     context.Context
	meet    func()
}

func (s *meetingStore) Add(_ context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	s.chunks.Store(hash, bytes.Clone(data))
	return pack.Location{Pack: pack.ID{Upload: pack.UploadID{1}}, Length: uint32(len(data))}, nil
}

func (s *meetingStore) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	data, _ := s.chunks.Load(ref.Hash)
	if ref.Hash.IsNode() {
		return data.([]byte), nil
	}
	defer s.waiting.Add(-1)
	if s.waiting.Add(1) >= s.wanted {
		s.meet()
	}
	select {
	case <-s.met.Done():
		return data.([]byte), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSiblingsFillDifferentWindows(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store := &meetingStore{wanted: 2 * workers}
	store.met, store.meet = context.WithCancel(t.Context())
	want := make([]byte, 12*windowSize)
	_, _ = rand.Read(want)
	blob, err := snapshot.WriteBytes(t.Context(), store, want)
	must(err)
	p, err := New(Config{Dir: t.TempDir(), Chunks: store})
	must(err)
	defer func() { must(p.Close()) }()
	fill := func() (*Group, *Source, <-chan struct{}) {
		g := p.NewGroup(func(error) {})
		source, err := g.Share(blob)
		must(err)
		return g, source, g.Fill(source, []Range{{End: uint64(len(want))}})
	}

	leaver, _, left := fill()
	for store.waiting.Load() < workers {
		select {
		case <-left:
			t.Fatal("a fill ended with nothing read")
		case <-time.After(time.Millisecond):
		}
	}
	var siblings sync.WaitGroup
	for range 4 {
		g, source, done := fill()
		siblings.Go(func() {
			defer g.Close()
			<-done
			got := make([]byte, len(want))
			if _, err := source.File().ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
				t.Errorf("a fill has ended, and the base is not whole: %v", err)
			}
		})
	}
	leaver.Close() // with windows claimed
	siblings.Wait()
}
