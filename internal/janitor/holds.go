package janitor

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

// sweepHolds returns the task that sees recorded holds through, and then removes them.
func sweepHolds(j *Janitor) func(context.Context) error {
	remind := func(ctx context.Context, key string, labels map[string]string, held []*ledger.Sandbox) {
		byHost := map[ledger.IncarnationID][]string{}
		for _, s := range held {
			byHost[s.Incarnation] = append(byHost[s.Incarnation], s.ID)
		}
		var calls errgroup.Group
		calls.SetLimit(hostsAtOnce)
		for host, ids := range byHost {
			calls.Go(func() error {
				batch := &api.HostBatch{Ids: ids, Key: key, Labels: labels, Hold: true, Detached: true}
				_, _ = askHost(ctx, j, host, "holds", apiconnect.HostClient.Pause, batch, hostTimeout) // it is asked again
				return nil
			})
		}
		_ = calls.Wait() // none fails
	}
	return (&ledger.HoldSweeper{Holds: ledger.Holds{Ledger: j.ledger}, Remind: remind}).Sweep
}
