package save

import (
	"context"
	"errors"
	"slices"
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
	// busy is how long a save does other work between starting its puts and waiting for them.
	busy time.Duration
}

func (s *slowDisks) Put(ctx context.Context, name string, _ []byte) error {
	select {
	case <-time.After(s.delay(s.puts.Add(1))):
	case <-ctx.Done():
		return ctx.Err()
	}
	s.stored.Store(&name)
	return nil
}

type hostLedger struct {
	records *ledger.Ledger
	self    *ledger.Incarnation
}

func (l hostLedger) OpenUpload(ctx context.Context) (pack.UploadID, error) {
	return l.records.Uploads.OpenUpload(ctx, l.self)
}

func (l hostLedger) CloseUpload(id pack.UploadID) {
	go func() { _ = l.records.Uploads.CloseUpload(context.Background(), l.self, id) }()
}

// oneChunk is a scratch pack with an empty snapshot.
type oneChunk struct{ data []byte }

func (c *oneChunk) Add(_ context.Context, _ chunk.Hash, data []byte) (pack.Location, error) {
	c.data = slices.Clone(data)
	return pack.Location{Pack: pack.ID{Seq: 1 << 31}, Length: uint32(len(data))}, nil
}

func (c *oneChunk) Get(context.Context, pack.Ref) ([]byte, error) { return c.data, nil }

// saveOften makes n saves, and wants each to be in the store and to leave no upload open.
func saveOften(t *testing.T, store *slowDisks, n int) {
	ctx := t.Context()
	records, err := ledger.OpenStore(ctx, kvtest.New())
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	self, registerErr := records.Register(ctx, ledger.Member{Role: ledger.Host})
	scratch := new(oneChunk)
	root, err := snapshot.Write(ctx, scratch, new(snapshot.Manifest))
	if err := errors.Join(registerErr, err); err != nil {
		t.Fatal(err)
	}
	p := New(Config{Ledger: hostLedger{records, self}, Store: store, Chunks: scratch, Check: context.Context.Err, Written: func(uint64) {}})
	for range n {
		up, openErr := p.Begin(ctx, Options{Movable: true})
		saved, addErr := up.Add(ctx, root)
		size := up.Bytes()
		if store.busy > 0 {
			addErr = errors.Join(addErr, up.Cut(ctx))
			time.Sleep(store.busy)
		}
		if err := errors.Join(openErr, addErr, up.Flush(ctx, &saved)); err != nil {
			t.Fatal(err)
		}
		if up.Bytes() != size {
			t.Fatalf("a save of %d bytes counts as %d", size, up.Bytes())
		}
		if id := saved.Root.Packs[0]; id.Upload != up.ID() || id.String() != *store.stored.Load() {
			t.Fatalf("it would commit %v through %v, and the store has %s", id, up.ID(), *store.stored.Load())
		}
		up.Close()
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

func TestALatePackThatArrivesBeforeItIsWrittenAgainCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saveOften(t, &slowDisks{busy: time.Minute, delay: func(put int64) time.Duration {
			if put%10 == 0 {
				return 30 * time.Second
			}
			return 20 * time.Millisecond
		}}, 30)
	})
}
