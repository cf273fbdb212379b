package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	defaultPastLogs, maxPastLogs = 20, 200
	// pastLogsTimeout keeps a host whose disk hangs from holding a call for ever.
	pastLogsTimeout = 20 * time.Second
	pastLogsAtOnce  = 32
)

// ListLogs implements Yard.
func (g *Gateway) ListLogs(ctx context.Context, req *api.ListRequest) (*api.PastLogs, error) {
	if req.Limit > maxPastLogs {
		return nil, invalid("at most %d logs are listed", maxPastLogs)
	}
	if err := checkLabels(req.Labels); err != nil {
		return nil, err
	}
	logs, err := g.pastLogs(ctx, &api.PastLogsRequest{Labels: req.Labels, Limit: cmp.Or(req.Limit, defaultPastLogs)}, "")
	return &api.PastLogs{Logs: logs}, err
}

// pastLog returns that of a sandbox that is gone.
func (g *Gateway) pastLog(ctx context.Context, req *api.GetRequest) (*api.CommandLog, error) {
	for _, host := range slices.Compact([]string{req.Host, ""}) {
		logs, err := g.pastLogs(ctx, &api.PastLogsRequest{Sandbox: req.Id, Limit: 1}, host)
		if len(logs) > 0 && (logs[0].Last || host == "" && err == nil) {
			log := cmp.Or(logs[0].Log, &api.CommandLog{})
			log.MaybePartial = !logs[0].Last
			return log, nil
		}
		if host == "" && err != nil {
			return nil, err
		}
	}
	return nil, api.Errorf(api.NotFound, "there is no sandbox or snapshot %q, and no host has kept a log of it", req.Id)
}

// pastLogs asks the host of that name, or all. It returns what it has found even if one has not answered.
func (g *Gateway) pastLogs(ctx context.Context, req *api.PastLogsRequest, only string) (logs []*api.PastLog, err error) {
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(pastLogsAtOnce)
	for _, host := range g.members.List() {
		if host.Role != ledger.Host || host.State != ledger.Live || only != "" && host.Name != only {
			continue
		}
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, pastLogsTimeout)
			defer cancel()
			res, err := g.peer(host).host.ListPastLogs(ctx, req)
			if err != nil {
				return api.Errorf(api.Unavailable, "host %s has not said which logs it keeps: %v", host.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			logs = append(logs, res.GetLogs()...)
			slices.SortFunc(logs, func(a, b *api.PastLog) int {
				if req.Sandbox != "" {
					return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.Epoch, a.Epoch))
				}
				return b.Ended.AsTime().Compare(a.Ended.AsTime())
			})
			logs = logs[:min(len(logs), int(req.Limit))]
			return nil
		})
	}
	err = all.Wait()
	return logs, err
}
