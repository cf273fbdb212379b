package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

type slowReads struct{ blob.Store }

func (slowReads) Get(context.Context, string, int64, int64) ([]byte, error) {
	time.Sleep(time.Minute)
	return nil, blob.ErrNotFound
}

// SLOW-1.
func TestOnlyStartsThatWaitForASlowPackGiveUpTheirTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		chunks, err := cache.New(cache.Config{Store: slowReads{}})
		if err != nil {
			t.Fatal(err)
		}
		slow, quick := pack.ID{Upload: pack.NewUploadID()}, pack.ID{Upload: pack.NewUploadID()}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_ = chunks.Prefetch(ended, []pack.Ref{{Location: pack.Location{Pack: slow, Length: 1}}})
		room, turns := make(stuckStarts, 2), make(chan struct{}, 5)
		var ends []func()
		for _, id := range []pack.ID{slow, slow, slow, quick, quick} {
			turns <- struct{}{}
			ends = append(ends, room.watch(chunks, func() { <-turns }, &ledger.Sandbox{Root: snapshot.Root{Packs: []pack.ID{id}}}))
		}
		time.Sleep(2 * stuckAfter)
		if len(turns) != 3 || len(room) != 2 {
			t.Errorf("%d turns are held, and %d starts are stuck", len(turns), len(room))
		}
		for _, end := range ends {
			end()
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(turns)+len(room) != 0 {
			t.Errorf("in the end %d turns are held, and %d starts are stuck", len(turns), len(room))
		}
	})
}
