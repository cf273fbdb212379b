package janitor

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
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
	bubble.Test(t, func(t *testing.T) {
		store := &forgetful{bucket: newBucket()}
		y := newYard(t, kvtest.New(), store)
		y.chunks = func() (snapshot.Reader, error) { return direct{store.bucket}, nil }
		y.doubt, store.until = cache.DoubtFor, time.Now().Add(2*time.Second)
		if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged) > 0 {
			t.Error(res)
		}
	})
}

// unlisted lists no packs, as when a proxy's page is taken for a listing.
type unlisted struct{ *bucket }

func (u unlisted) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	if strings.HasPrefix(prefix, pack.Prefix) {
		return nil
	}
	return u.bucket.List(ctx, prefix, fn)
}

func TestFsckDoesNotReportWhatAListingHasLeftOut(t *testing.T) {
	y := newYard(t, kvtest.New(), unlisted{newBucket()})
	if res, err := y.Fsck(y.ctx, new(api.FsckRequest)); api.KindOf(err) != api.Unavailable {
		t.Error(res, err)
	}
}
