package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/gateway/accounts"
	"github.com/forkyard/forkyard/internal/ledger"
)

// reports is the part of the Yard service that adds up hosts' accounts.
type reports struct{ gateway *Gateway }

// GetReport implements Yard. A host that cannot answer leaves a gap, since a report is wanted most when one has failed.
func (r reports) GetReport(ctx context.Context, req *api.ReportRequest) (*api.Report, error) {
	if err := checkLabels(req.Labels); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	gaps := r.absent(ctx)
	sheet := accounts.New(req.By)
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(pastLogsAtOnce)
	members := r.gateway.members.List()
	for i, host := range members {
		if replaced := i+1 < len(members) && members[i+1].Name == host.Name; host.Role != ledger.Host || replaced {
			continue
		}
		all.Go(func() error {
			logs, gap := r.ask(ctx, host, req)
			mu.Lock()
			defer mu.Unlock()
			if gap != "" {
				gaps = append(gaps, describeGap(host.Name, gap))
			}
			return sheet.Add(logs)
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	res, err := sheet.Report()
	if err == nil {
		slices.Sort(gaps)
		res.Gaps = gaps
	}
	return res, err
}

func describeGap(host, why string) string {
	return fmt.Sprintf("What ran on %s is missing, as %s.", host, why)
}

// absent returns the gaps of the hosts that are no longer members.
func (r reports) absent(ctx context.Context) (gaps []string) {
	for _, name := range r.gateway.members.Missing() {
		gaps = append(gaps, describeGap(name, "it is dead"))
	}
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	departed, err := r.gateway.members.Departed(ctx)
	if err != nil {
		return append(gaps, describeGap("any host that has stopped", "etcd has not answered"))
	}
	for _, name := range departed {
		gaps = append(gaps, describeGap(name, "it has stopped"))
	}
	return gaps
}

func (r reports) ask(ctx context.Context, host ledger.Status, req *api.ReportRequest) (logs []*api.PastLog, gap string) {
	if host.State != ledger.Live {
		return nil, "it is not live"
	}
	ctx, cancel := context.WithTimeout(ctx, pastLogsTimeout)
	defer cancel()
	res, err := r.gateway.peer(host).host.ListPastLogs(ctx, &api.PastLogsRequest{Labels: req.Labels, Accounts: true, By: req.By})
	if err != nil {
		return nil, fmt.Sprintf("it has not answered (%v)", err)
	} else if !res.Accounts {
		return nil, "its release is too old"
	}
	return res.Logs, ""
}
