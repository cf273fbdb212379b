package host

import (
	"testing"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

func TestARunningHostNoticesThatTheClusterHasLeftItsStore(t *testing.T) {
	ctx := t.Context()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	records, err := ledger.OpenStore(ctx, kvtest.New())
	check(err)
	defer records.Close()
	store, err := blob.Open(ctx, t.TempDir())
	check(err)
	h := &Host{life: ctx, ledger: records, config: Config{Store: store}}
	for count, isHere := range []bool{true, true, false, true} {
		mark, err := records.GetStoreMark(ctx)
		check(err)
		mark, err = records.RaiseStoreMark(ctx, mark, uint64(count+1))
		check(err)
		if isHere {
			check(store.Put(ctx, ledger.StoreMarkName(mark.Count), nil))
		}
		check(records.ConfirmStoreMark(ctx, mark))
		h.recheckStore()
		if err := h.checkStore(ctx, ctx); (err == nil) != isHere {
			t.Errorf("mark %d is in its store: %v, and a save gets %v", mark.Count, isHere, err)
		}
	}
}
