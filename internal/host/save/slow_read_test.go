package save

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// slowReads answers reads of the objects whose names contain a text only after a minute.
type slowReads struct {
	blob.Store
	of atomic.Pointer[string]
}

func (s *slowReads) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if text := s.of.Load(); text != nil && strings.Contains(name, *text) {
		select {
		case <-time.After(time.Minute):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.Store.Get(ctx, name, off, n)
}

// FLT-4. The pack on the slow disk may have gone with a restore of the store, so no root may need it afterwards.
func TestASaveDoesNotWaitForAReadFromOneSlowDisk(t *testing.T) {
	chunk.Encode(make([]byte, 4096)) // the codec makes its channels on first use, which must be outside a bubble
	for _, c := range []struct {
		name             string
		earlier          []string
		nextTry, allSlow bool
	}{
		{"in one try", []string{"first", "second"}, false, false},
		{"in one try, of its only pack", []string{"second"}, false, false},
		{"in the next try", []string{"first", "second"}, true, false},
		{"in the next try, of its only pack", []string{"second"}, true, false},
		{"but writes nothing again if all reads are slow", []string{"first", "second"}, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(c.name, err)
				}
			}
			ctx, scratch := t.Context(), new(memoryScratch)
			files, err := blob.Open(ctx, t.TempDir())
			check(err)
			store := &slowReads{Store: files}
			p := New(Config{Ledger: anyUpload{}, Store: store, Chunks: scratch, Check: context.Context.Err, Written: func(uint64) {}})
			up, err := p.Resume(ctx, "a")
			check(err)
			var saves []*Saved
			add := func(state string) pack.ID {
				root, err := snapshot.Write(ctx, scratch, &snapshot.Manifest{State: []byte(state)})
				check(err)
				saved, err := up.Add(ctx, root)
				check(err)
				check(up.Cut(ctx))
				synctest.Wait()
				saves = append(saves, &saved)
				return saved.Root.Manifest.Pack
			}
			var slow pack.ID
			for _, state := range c.earlier {
				slow = add(state)
			}
			store.of.Store(new(slow.String()))
			if c.allSlow {
				store.of.Store(new(""))
			}
			time.Sleep(time.Minute)
			began := time.Now()
			if c.nextTry {
				up.KeepFor("a")
				up, err = p.Resume(ctx, "a")
				check(err)
			}
			defer up.Close()
			add("third")
			check(up.Flush(ctx, saves...))
			needed := slices.ContainsFunc(saves, func(s *Saved) bool { return slices.Contains(s.Root.Packs, slow) })
			if took := time.Since(began); needed != c.allSlow || !c.allSlow && took > 15*time.Second {
				t.Errorf("%s: it took %v, and needs the pack on the slow disk: %v", c.name, took, needed)
			}
		})
	}
}
