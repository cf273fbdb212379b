package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A host has quickDestroy, and quickDestroyEach for each sandbox of the round, as all share etcd, before its own get tombstones.
const quickDestroy, quickDestroyEach, longestQuickDestroy = 250 * time.Millisecond, 25 * time.Millisecond, 15 * time.Second

// destroyRound leaves a tombstone for each sandbox that its host does not soon destroy. Such a sandbox counts
// as destroyed only once that host has confirmed it, or is fenced.
func (g *Gateway) destroyRound(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	if len(req.Labels) == 0 { // a host kills before it looks at a record, whose labels may have changed
		records = g.destroyIdle(ctx, records, report)
	}
	ids := idsOf(records)
	tombstones, spared, err := g.ledger.Select(destroying, req.Key, req.Labels).Destroy(ctx, records)
	if err != nil {
		report(allFailed(ids, err)...)
		return
	}
	report(allFailed(slices.Collect(maps.Keys(spared)), ledger.ErrNotFound)...)
	waiting := map[string]bool{}
	for _, record := range tombstones {
		waiting[record.ID] = true
	}
	report(allFailed(slices.DeleteFunc(ids, func(id string) bool { return waiting[id] || spared[id] }), nil)...)
	callHosts(ctx, g.sort(ctx, tombstones, report).live, apiconnect.HostClient.Destroy, "", report)
}

// destroyIdle has hosts end their idle sandboxes and delete the records, which takes etcd one write. It reports those, and returns the others.
func (g *Gateway) destroyIdle(ctx context.Context, records []*ledger.Sandbox, report report) (left []*ledger.Sandbox) {
	live := map[*peer][]string{}
	for _, r := range records {
		if owner, known := g.members.Get(r.Incarnation); known && !r.Destroyed && g.state(owner) == "live" {
			p := g.peer(owner)
			live[p] = append(live[p], r.ID)
		}
	}
	patience := min(quickDestroy+quickDestroyEach*time.Duration(len(records)), longestQuickDestroy)
	var mu sync.Mutex
	gone := map[string]bool{}
	var hosts sync.WaitGroup
	for p, ids := range live {
		hosts.Go(func() {
			callHosts(ctx, map[*peer][]string{p: ids}, destroyWhileQuick(patience), "", func(outcomes ...*api.Outcome) {
				outcomes = slices.DeleteFunc(outcomes, func(o *api.Outcome) bool { return o.Failure != nil })
				mu.Lock()
				for _, o := range outcomes {
					gone[o.Id] = true
				}
				mu.Unlock()
				report(outcomes...)
			})
		})
	}
	hosts.Wait()
	return slices.DeleteFunc(records, func(s *ledger.Sandbox) bool { return gone[s.ID] })
}

// destroyWhileQuick returns a call for one host, which is not made again once it has failed.
func destroyWhileQuick(patience time.Duration) hostCall {
	var failure atomic.Pointer[error]
	return func(host apiconnect.HostClient, ctx context.Context, batch *api.HostBatch) (*api.HostOutcomes, error) {
		if err := failure.Load(); err != nil {
			return nil, *err
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		batch.IfIdle = true
		res, err := host.Destroy(ctx, batch)
		if err != nil {
			failure.Store(&err)
		}
		return res, err
	}
}
