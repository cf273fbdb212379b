package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestAReserveKeepsClosedLayersUntilItIsTrimmed(t *testing.T) {
	const count = 12 // three times what the pool wants
	h := newHost(t)
	fill := func() (added int) {
		for h.pool.Settle(); must(h.pool.AddToReserve()); {
			added++
		}
		return added
	}
	var boxes []*box
	for range count {
		boxes = append(boxes, h.attach(snapshot.Tree{}))
	}
	h.pool.SetReserve(h.size, count)
	for _, b := range boxes {
		h.pool.Settle()
		b.close()
	}
	if added := fill(); added > count/2 { // a layer whose overlay is slow to go is not used again
		t.Errorf("%d of %d layers had to be made", added, count)
	}

	h.pool.SetReserve(h.size, 0)
	h.pool.TrimReserve()
	h.pool.SetReserve(h.size, count)
	if added := fill(); added < count-4 || added > count {
		t.Errorf("%d layers were made for a reserve of %d that had been given up", added, count)
	}
}
