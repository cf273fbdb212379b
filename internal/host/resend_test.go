package host

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// slowDisks takes as long over each put as delay says, and notes the last that it has finished.
type slowDisks struct {
	blob.Store
	delay  func(put int64) time.Duration
	puts   atomic.Int64
	stored atomic.Pointer[string]
}

func (s *slowDisks) Put(ctx context.Context, name string, _ []byte) error {
	if !sleep(ctx, s.delay(s.puts.Add(1))) {
		return ctx.Err()
	}
	s.stored.Store(&name)
	return nil
}

// saveOften makes n saves, and wants each to be in the store and to leave no upload open.
func saveOften(t *testing.T, store *slowDisks, n int) {
	ctx := t.Context()
	records, err := ledger.OpenStore(ctx, kvtest.New())
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	h := &Host{config: Config{Store: store}, ledger: records, life: ctx}
	if h.self, err = records.Register(ctx, ledger.Member{Role: ledger.Host}); err != nil {
		t.Fatal(err)
	}
	write := func(ctx context.Context, up *upload) ([]snapshot.Root, error) {
		at, err := up.Add(ctx, chunk.Hash{}, []byte("state"))
		return []snapshot.Root{{Packs: []pack.ID{at.Pack}}}, err
	}
	for range n {
		up, openErr := h.newUpload(ctx, pack.NewUploader)
		roots, writeErr := write(ctx, up)
		stored, err := h.flush(ctx, written{up, roots}, write)
		if err := errors.Join(openErr, writeErr, err); err != nil {
			t.Fatal(err)
		}
		if id := stored.roots[0].Packs[0]; id.Upload != stored.id || id.String() != *store.stored.Load() {
			t.Fatalf("it would commit %v through %v, and the store has %s", id, stored.id, *store.stored.Load())
		}
		up.close()
		stored.close()
	}
	synctest.Wait()
	if counts, err := records.Count(ctx); err != nil || counts.Uploads != 0 {
		t.Errorf("%d uploads are open: %v", counts.Uploads, err)
	}
}

func TestALateSaveIsWrittenAgainElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		saveOften(t, &slowDisks{delay: func(put int64) time.Duration {
			if put%5 < 2 {
				return time.Minute
			}
			return 20 * time.Millisecond
		}}, 100)
		if took := time.Since(began); took > time.Minute {
			t.Errorf("the saves took %v", took)
		}
	})
}

func TestAStoreThatIsSlowForAllGetsLittleMoreToDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &slowDisks{delay: func(int64) time.Duration { return 10 * time.Second }}
		if saveOften(t, store, 100); store.puts.Load() > 110 {
			t.Errorf("100 saves took %d puts", store.puts.Load())
		}
	})
}
