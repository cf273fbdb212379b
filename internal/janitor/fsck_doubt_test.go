package janitor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// forgetful lacks every object until a time.
type forgetful struct {
	*bucket
	until time.Time
}

func (f *forgetful) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if time.Now().Before(f.until) {
		return nil, blob.ErrNotFound
	}
	return f.bucket.Get(ctx, name, off, n)
}

func TestFsckDoesNotReportAMomentOfNoSuchKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &forgetful{bucket: newBucket()}
		y := newYard(t, kvtest.New(), store)
		y.chunks = func() (snapshot.Reader, error) { return direct{store.bucket}, nil }
		y.doubt, store.until = cache.DoubtFor, time.Now().Add(2*time.Second)
		if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged) > 0 {
			t.Error(res)
		}
	})
}
