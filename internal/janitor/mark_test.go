package janitor

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// overtaken has something happen in the middle of one listing of the marks. That
// then shows only what was there both before and after, as a store may.
type overtaken struct {
	*bucket
	meanwhile func()
}

func (o *overtaken) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	return o.bucket.List(ctx, prefix, func(info blob.Info) error {
		if meanwhile := o.meanwhile; prefix == ledger.StoreMarkPrefix && meanwhile != nil {
			o.meanwhile = nil
			meanwhile()
		}
		if len(o.names(info.Name)) == 0 {
			return nil
		}
		return fn(info)
	})
}

func TestAnotherCollectionDoesNotMakeTheStoreLookWrong(t *testing.T) {
	store := &overtaken{bucket: newBucket()}
	y := newYard(t, kvtest.New(), store)
	must(y.Collect(y.ctx, nil))
	store.meanwhile = func() { must(y.Collect(y.ctx, nil)) }
	_, err := y.Collect(y.ctx, nil)
	check(t, err)
}

// CI-52.
func TestWhatAComparisonOfEndpointsHasLeftIsSwept(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		s.startJanitor()
		check(t, s.bucket.Put(t.Context(), blob.ComparisonsPrefix+"left", nil))
		time.Sleep(10 * time.Minute)
		check(t, s.bucket.Put(t.Context(), blob.ComparisonsPrefix+"wanted", nil))
		time.Sleep(2 * historyInterval)
		if names := s.bucket.names(blob.ComparisonsPrefix); len(names) != 1 || names[0] != blob.ComparisonsPrefix+"wanted" {
			t.Errorf("there are %q", names)
		}
	})
}
