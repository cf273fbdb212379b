package janitor

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// destroyTimeout bounds one call to a host. What it leaves is asked for again.
	destroyTimeout = 5 * time.Second
	pauseTimeout   = 5 * time.Minute
	// forkLifetime is how long a fork may stay pending before it is undone.
	forkLifetime = 30 * time.Second
	// historyKept is how many historyIntervals of etcd's history are kept.
	historyKept = 3
)

// expire ends what is past its time to live, and reminds hosts of their tombstones.
func (j *Janitor) expire(ctx context.Context) error {
	sleepy := map[ledger.IncarnationID][]string{}
	if err := j.ledger.Expire(ctx, j.clock, func(s *ledger.Sandbox) { sleepy[s.Incarnation] = append(sleepy[s.Incarnation], s.ID) }); err != nil {
		return err
	}
	waiting, err := j.ledger.Tombstones(ctx)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(128)
	for id, sandboxes := range waiting {
		calls.Go(func() error {
			j.askHost(ctx, id, "tombstones", apiconnect.HostClient.Destroy, sandboxes, destroyTimeout)
			return nil
		})
	}
	for id, sandboxes := range sleepy {
		calls.Go(func() error {
			// A large pause outlasts this step, and would never end if each step began it anew.
			if _, busy := j.pausing.LoadOrStore(id, true); !busy {
				stop, done := context.WithTimeout(ctx, destroyTimeout)
				go func() {
					defer done()
					defer j.pausing.Delete(id)
					j.askHost(context.WithoutCancel(ctx), id, "pauses", apiconnect.HostClient.Pause, sandboxes, pauseTimeout)
				}()
				<-stop.Done()
			}
			return nil
		})
	}
	return calls.Wait()
}

type hostCall func(apiconnect.HostClient, context.Context, *api.HostBatch) (*api.HostOutcomes, error)

func (j *Janitor) askHost(ctx context.Context, id ledger.IncarnationID, what string, call hostCall, sandboxes []string, timeout time.Duration) {
	host, ok := j.members.Get(id)
	if !ok || host.State != ledger.Live {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := call(j.config.Hosts(host.Address), ctx, &api.HostBatch{Ids: sandboxes}); err != nil {
		slog.Info("janitor: a host has not confirmed its "+what, "host", host.Name, "count", len(sandboxes), "err", err)
	}
}

// tidier removes what crashes leave in the ledger.
type tidier struct {
	ledger *ledger.Ledger
	clock  ledger.Clock
	// pending has when each pending fork was first seen. Gateways have no
	// incarnation, so age stands in for death; undoing a live one only fails it.
	pending map[ledger.PendingFork]time.Time
}

func (t *tidier) step(ctx context.Context) error {
	forks, err := t.ledger.PendingForks(ctx)
	if err != nil {
		return err
	}
	seen := map[ledger.PendingFork]time.Time{}
	for _, fork := range forks {
		since, ok := t.pending[fork]
		if !ok {
			since = time.Now()
		}
		if seen[fork] = since; time.Since(since) >= forkLifetime {
			err = errors.Join(err, t.ledger.AbortFork(ctx, fork))
		}
	}
	t.pending = seen
	return errors.Join(err, t.ledger.VoidRestored(ctx), t.ledger.Tidy(ctx, t.clock))
}

// history compacts etcd. It counts its own steps and not time, so that writers
// who lost a reply to an outage can still look up what became of their write.
type history struct {
	ledger    *ledger.Ledger
	revisions []int64
}

func (h *history) step(ctx context.Context) error {
	rev, err := h.ledger.Revision(ctx)
	if err != nil {
		return err
	}
	if n := len(h.revisions); n > 0 && rev < h.revisions[n-1] {
		h.revisions = nil
	}
	if h.revisions = append(h.revisions, rev); len(h.revisions) <= historyKept {
		return nil
	}
	rev, h.revisions = h.revisions[0], h.revisions[1:]
	ctx, cancel := context.WithTimeout(ctx, historyInterval)
	defer cancel()
	return h.ledger.CompactHistory(ctx, rev)
}
