package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A forgetfulStore lacks everything until a certain time.
type forgetfulStore struct {
	blob.Store
	until time.Time
}

func (s forgetfulStore) Get(context.Context, string, int64, int64) ([]byte, error) {
	if time.Now().Before(s.until) {
		return nil, blob.ErrNotFound
	}
	return []byte{0}, nil
}

func TestAfterARestoreAPackThatIsMissingForAMomentIsNoDamage(t *testing.T) {
	for lacks, isDamage := range map[time.Duration]bool{time.Millisecond: false, cache.DoubtFor: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			records, err := ledger.OpenStore(t.Context(), kvtest.New())
			if err != nil {
				t.Fatal(err)
			}
			defer records.Close()
			if err := records.Guard.NoticeRestore(t.Context(), []string{ledger.StoreMarkName(9)}); err != nil {
				t.Fatal(err)
			}
			h := &Host{ledger: records, config: Config{Store: forgetfulStore{until: time.Now().Add(lacks)}}}
			h.afterRestore.Store(true)
			err = h.checkStillStored(t.Context(), snapshot.Root{Packs: []pack.ID{{}}})
			if isDamage && api.KindOf(err) != api.Corrupt || !isDamage && err != nil {
				t.Errorf("if the store lacks a pack for %v, a start gets %v", lacks, err)
			}
		})
	}
}
