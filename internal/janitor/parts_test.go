package janitor

import (
	"fmt"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestThePartsOfACompactionCoverEveryRecord(t *testing.T) {
	y := newYard(t, kvtest.New(), newBucket())
	var tasks []ledger.Record
	for i := range uint64(12) {
		setUp := y.snapshot(fmt.Sprint("setup", i), y.image, map[string][]byte{"own": noise(2*i+1, 40<<10), "build": noise(2*i+2, 200<<10)})
		tasks = append(tasks, y.snapshot(fmt.Sprint("task", i), setUp, map[string][]byte{"build": nil}))
		y.remove(setUp)
	}
	var parts sync.WaitGroup
	for i := range uint32(3) {
		parts.Go(func() {
			if res, err := y.Compact(y.ctx, &api.CompactRequest{Part: i, Parts: 3}); err != nil || res.WrittenBytes == 0 {
				t.Errorf("part %d: %v, %v", i, res, err)
			}
		})
	}
	parts.Wait()
	check(t, y.collect(y.ctx, new(api.CollectResponse)))
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged) > 0 || res.StoredBytes > res.LiveBytes*13/10 {
		t.Error(res)
	}
	for i, task := range tasks {
		y.wantFile(task, "own", noise(uint64(2*i+1), 40<<10))
	}
}
