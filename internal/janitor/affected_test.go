package janitor

import (
	"slices"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// OPS-4: it named one, so the remedy took a whole check for each.
func TestFsckNamesEveryRecordThatNeedsAMissingPack(t *testing.T) {
	store := newBucket()
	y := newYard(t, kvtest.New(), store)
	parent := y.snapshot("a", nil, map[string][]byte{"data": noise(1, 100<<10)})
	y.snapshot("b", parent, map[string][]byte{"own": noise(2, 100)})
	y.snapshot("c", parent, map[string][]byte{"own": noise(3, 100)})
	y.snapshot("stranger", y.image, map[string][]byte{"own": noise(4, 100)})
	check(t, store.Delete(y.ctx, parent.Root.Packs[0].String()))
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); !slices.Equal(res.Affected, []string{"snapshot a", "snapshot b", "snapshot c"}) {
		t.Errorf("fsck: %v", res)
	}
}
