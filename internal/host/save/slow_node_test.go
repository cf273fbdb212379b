package save

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// storageNodes is a store of twelve. A write waits for three copies, and for three nodes of the bucket's index. The first
// few nodes are slow, and also serve the writes that were given up. Those are never stored.
type storageNodes struct {
	blob.Store
	slow int

	mu      sync.Mutex
	random  *rand.Rand
	freeAt  [12]time.Time
	sent    int
	objects map[string][]byte
}

const slowNodeSpeed = 1 << 20

func (s *storageNodes) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	s.sent += len(data)
	wait := 30 * time.Millisecond
	for _, size := range []int{len(data), 4 << 10} {
		for _, node := range s.random.Perm(len(s.freeAt))[:3] {
			if node < s.slow {
				queued := max(time.Until(s.freeAt[node]), 0) + time.Duration(size)*time.Second/slowNodeSpeed
				s.freeAt[node], wait = time.Now().Add(queued), max(wait, queued)
			}
		}
	}
	s.mu.Unlock()
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[name] = bytes.Clone(data)
	return nil
}

func (s *storageNodes) Get(_ context.Context, name string, off, n int64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if data, ok := s.objects[name]; ok {
		return bytes.Clone(data[off : off+n]), nil
	}
	return nil, blob.ErrNotFound
}

type storedChunks struct{ blob.Store }

func (s storedChunks) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	record, err := s.Store.Get(ctx, ref.Pack.String(), int64(ref.Offset), int64(ref.Length))
	if err != nil {
		return nil, err
	}
	return chunk.Decode(ref.Hash, record)
}

// memoryScratch is filled before it is read.
type memoryScratch struct {
	mu     sync.Mutex
	chunks [][]byte
}

func (s *memoryScratch) Add(_ context.Context, _ chunk.Hash, data []byte) (pack.Location, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chunks = append(s.chunks, bytes.Clone(data))
	return pack.Location{Pack: pack.ID{Seq: 1 << 31}, Offset: uint32(len(s.chunks) - 1), Length: uint32(len(data))}, nil
}

func (s *memoryScratch) Get(_ context.Context, ref pack.Ref) ([]byte, error) {
	return s.chunks[ref.Offset], nil
}

// pauseOn saves groups of siblings, each through one upload, and reads them back from the store alone.
// It returns the time, and the bytes that were sent over those that are needed.
func pauseOn(t *testing.T, store *storageNodes, groups, siblings, own int) (took time.Duration, sent float64) {
	ctx, scratch, source := t.Context(), new(memoryScratch), rand.NewChaCha8([32]byte{})
	common := make([]byte, 256<<10)
	states, roots := make([][]byte, groups*siblings), make([]snapshot.Root, groups*siblings)
	for i := range roots {
		if i%siblings == 0 {
			_, _ = source.Read(common)
		}
		states[i] = slices.Concat(common, make([]byte, own))
		_, _ = source.Read(states[i][len(common):])
		var err error
		if roots[i], err = snapshot.Write(ctx, scratch, &snapshot.Manifest{State: states[i]}); err != nil {
			t.Fatal(err)
		}
	}
	p := New(Config{Ledger: anyUpload{}, Store: store, Chunks: scratch, Check: context.Context.Err, Written: func(uint64) {}})
	began, saves := time.Now(), make([]*Saved, len(roots))
	var all sync.WaitGroup
	for g := range groups {
		all.Go(func() {
			time.Sleep(time.Duration(g) * time.Second)
			up, err := p.Begin(ctx, Options{Movable: true})
			if err != nil {
				t.Error(err)
				return
			}
			defer up.Close()
			for i := g * siblings; i < (g+1)*siblings && err == nil; i++ {
				saves[i] = new(Saved)
				*saves[i], err = up.Add(ctx, roots[i])
			}
			if err == nil {
				err = up.Flush(ctx, saves[g*siblings:(g+1)*siblings]...)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	took = time.Since(began)
	for i, s := range saves {
		if manifest, err := snapshot.Open(ctx, storedChunks{store}, s.Root); err != nil || !bytes.Equal(manifest.State, states[i]) {
			t.Fatalf("sandbox %d does not read back: %v", i, err)
		}
	}
	return took, float64(store.sent) / float64(groups*(len(common)+siblings*own))
}

// SLOW-1. The times are simulated. The slow node alone would need a quarter of a second for each MiB.
func TestASlowNodeIsGoneRoundAndASlowStoreIsNot(t *testing.T) {
	chunk.Encode(make([]byte, 4096)) // the codec makes its channels on first use, which must be outside a bubble
	for name, c := range map[string]struct {
		slow, groups, siblings, own int
		within                      time.Duration
		mostSent                    float64
	}{
		"small groups, one slow node":    {1, 16, 16, 384 << 10, 20 * time.Second, 2.5},
		"one large group, one slow node": {1, 1, 32, 3 << 20, 12 * time.Second, 2.5},
		"every node slow":                {12, 16, 16, 384 << 10, time.Minute, 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				store := &storageNodes{slow: c.slow, random: rand.New(rand.NewPCG(1, 1)), objects: map[string][]byte{}}
				took, sent := pauseOn(t, store, c.groups, c.siblings, c.own)
				if t.Logf("%v, and %.2f times the bytes", took, sent); took > c.within || sent > c.mostSent {
					t.Fail()
				}
			})
		})
	}
}
