package janitor

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// XPL-4: each held its turn while it waited for its caller.
func TestUnreadDiffsHoldUpNoOther(t *testing.T) {
	y := newYard(t, kvtest.New(), newBucket())
	y.snapshot("changed", y.image, map[string][]byte{"new": noise(1, 100)})
	req, read := &api.DiffRequest{From: "base", To: "changed"}, make(chan struct{})
	var sending, all sync.WaitGroup
	for range diffsAtOnce {
		sending.Add(1)
		all.Go(func() {
			_ = y.diff(y.ctx, req, func(*api.DiffResponse) error {
				sending.Done()
				<-read
				return nil
			})
		})
	}
	sending.Wait()
	ctx, cancel := context.WithTimeout(y.ctx, 20*time.Second)
	defer cancel()
	if err := y.diff(ctx, req, func(*api.DiffResponse) error { return nil }); err != nil {
		t.Error(err)
	}
	close(read)
	all.Wait()
}
