package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// waitsTold has, for each sandbox, the clerk that was last told of its owner's wait.
var waitsTold sync.Map

func (c *clerk) NoteWait(_ context.Context, req *api.HostBatch) (*api.Empty, error) {
	for _, id := range req.Ids {
		waitsTold.Store(id, c)
	}
	return &api.Empty{}, nil
}

func awaitTold(t *testing.T, c *clerk, id string) {
	t.Helper()
	waitsTold.Delete(id)
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		if told, _ := waitsTold.Load(id); told == c {
			return
		}
	}
	t.Error("its host was not told that its owner is waiting")
}

// OU-10, OU-14.
func TestHostsHearOfAllThatASlowBatchKeepsWaiting(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	boxes := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 2, client.Options{Host: "a", TTL: time.Minute}))
	first, second := boxes[0].ID, boxes[1].ID
	req := &api.BatchRequest{Key: "key", Ids: []string{first, second}}
	slow := func(_ context.Context, _ *api.BatchRequest, _ []*ledger.Sandbox, report report) {
		awaitTold(t, y.hosts["a"], second) // it has not had its turn
		report(&api.Outcome{Id: first, Host: "b"})
		awaitTold(t, y.hosts["b"], first)
		report(allFailed(req.Ids[1:], api.Errorf(api.Unavailable, "not now"))...)
	}
	must(0, y.gateway.runBatch(ctx, req, nil, slow, resuming, func(*api.Progress) error { return nil }))
	for range 2 { // while the client repeats the rest
		awaitTold(t, y.hosts["b"], first)
	}
}
