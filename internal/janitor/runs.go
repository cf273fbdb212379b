package janitor

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// A lapsed run is paused again after as long as it has been lapsed, up to longestRunRest. A worker may have outlived its trainer.
	longestRunRest = time.Hour
	pausedTogether = 128
)

// A lapse is a run as it has been since its lease was first seen to be over.
type lapse struct{ since, next time.Time }

// tendRuns returns the task that pauses the runs whose leases have lapsed, and later removes them.
func (j *Janitor) tendRuns() func(context.Context) error {
	type version struct {
		name string
		rev  int64
	}
	var lapses map[version]lapse
	return func(ctx context.Context) error {
		runs, err := j.ledger.Runs(ctx)
		if err != nil || j.ledger.Space.Crowded() { // then a renewal may have been refused
			return err
		}
		before := lapses
		lapses = map[version]lapse{}
		for _, run := range runs {
			if run.Over(j.clock) {
				slog.Info("janitor: removing a run whose lease has expired", "run", run.Name)
				if failure := j.ledger.RemoveRun(ctx, run); !errors.Is(failure, ledger.ErrConflict) {
					err = errors.Join(err, failure)
				}
			} else if run.Lapsed(j.clock) {
				l, known := before[version{run.Name, run.Rev}]
				if !known {
					slog.Info("janitor: pausing a run whose lease has expired", "run", run.Name)
					l.since = time.Now()
				}
				if time.Now().After(l.next) {
					err = errors.Join(err, j.pauseRun(ctx, run))
					l.next = time.Now().Add(min(time.Since(l.since), longestRunRest))
				}
				lapses[version{run.Name, run.Rev}] = l
			}
		}
		return err
	}
}

// pauseRun stops if the run is renewed meanwhile. It displaces the sandboxes, so that a trainer that was only slow need not resume them.
func (j *Janitor) pauseRun(ctx context.Context, run ledger.Run) error {
	for page := ""; ; {
		records, next, err := j.ledger.ListSandboxes(ctx, run.Labels(), page, ledger.MaxPage)
		if err != nil {
			return err
		}
		now, err := j.ledger.Runs(ctx)
		if !slices.ContainsFunc(now, func(r ledger.Run) bool { return r.Name == run.Name && r.Rev == run.Rev }) {
			return err
		}
		running := map[ledger.IncarnationID][]string{}
		for _, s := range records {
			if !s.Paused() && s.Failed == nil {
				running[s.Incarnation] = append(running[s.Incarnation], s.ID)
			}
		}
		var calls errgroup.Group
		calls.SetLimit(hostsAtOnce)
		for host, ids := range running {
			calls.Go(func() error {
				for ids := range slices.Chunk(ids, pausedTogether) {
					_, _ = askHost(ctx, j, host, "pauses", apiconnect.HostClient.Pause, &api.HostBatch{Ids: ids, Displaces: true}, pauseTimeout) // it is asked again
				}
				return nil
			})
		}
		if page, err = next, calls.Wait(); page == "" {
			return err
		}
	}
}
