package pack

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// fillingStore takes a limited number of objects, and counts how often it has taken each.
type fillingStore struct {
	blob.Store
	mu    sync.Mutex
	limit int
	taken map[string]int
}

func (s *fillingStore) Put(_ context.Context, name string, _ []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.taken) >= s.limit {
		return errors.New("the store is away")
	}
	s.taken[name]++
	return nil
}

func TestRetrySendsOnlyWhatIsMissing(t *testing.T) {
	const packs = 5
	store := &fillingStore{limit: 2, taken: map[string]int{}}
	u := NewUploader(store, UploadID{1}, nil)
	added := 0
	fill := func() error {
		for ; added < packs; added++ {
			if _, err := u.AddRecord(t.Context(), make([]byte, Size*2/3)); err != nil {
				return err
			}
		}
		return u.Flush(t.Context())
	}
	if err := fill(); err == nil || u.Stored(u.Packs()) {
		t.Fatal("an upload that the store refused counts as stored")
	}
	store.mu.Lock()
	store.limit = packs
	store.mu.Unlock()
	u.Retry()
	if err := fill(); err != nil || !u.Stored(u.Packs()) || len(u.Packs()) != packs {
		t.Fatalf("after a retry it has %d packs: %v", len(u.Packs()), err)
	}
	for _, id := range u.Packs() {
		if n := store.taken[id.String()]; n != 1 {
			t.Errorf("pack %s was stored %d times", id, n)
		}
	}
}
