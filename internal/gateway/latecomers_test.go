package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

func TestAPauseByLabelEndsAlthoughForksKeepComing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	run := map[string]string{"run": "r"}
	ours := y.save(&ledger.Snapshot{ID: "s", Labels: map[string]string{"run": "r", "task": "t"}})
	theirs := y.save(&ledger.Snapshot{ID: "t", Labels: map[string]string{"run": "another"}})
	var forks sync.WaitGroup
	defer forks.Wait() // those that were delayed succeed
	// Before each listing a fork is made, unless it has to wait.
	list := func(listing context.Context, labels map[string]string, page string, limit int) ([]*ledger.Sandbox, string, error) {
		forked := make(chan struct{})
		forks.Go(func() {
			defer close(forked)
			must(ours.Fork(ctx, 2))
		})
		select {
		case <-forked:
		case <-time.After(time.Second):
			must(theirs.Fork(ctx, 1))
		}
		return y.ledger.ListSandboxes(listing, labels, page, limit)
	}
	if err := y.gateway.runBatch(ctx, &api.BatchRequest{Labels: run}, list, y.gateway.pauseRound, pausing, func(*api.Progress) error { return nil }); err != nil {
		t.Fatal(err)
	}
}
