package janitor

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestAStallOfEtcdDelaysAFailoverOnlyForAsLongAsItLasts(t *testing.T) {
	if knownbug.Shows(t, "LEA-10", `fenced .* after the stall`) {
		return
	}
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		way := &link{Store: etcd}
		go newJanitor(t, way, store).Run(t.Context())
		h := takeLease(t, etcd, store)
		const before = 20 * time.Second
		time.Sleep(before)
		way.cut.Store(true)
		time.Sleep(6 * time.Second)
		way.cut.Store(false)
		if took := h.untilFenced(); took > ledger.FenceDelay(ledger.DefaultLease)+ledger.ShortTerm-before {
			t.Errorf("fenced %v after the stall", took)
		}
	})
}
