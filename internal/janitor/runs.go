package janitor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// A lapsed run is paused again after as long as it has been lapsed, up to longestRunRest. A worker may have outlived its trainer.
	longestRunRest = time.Hour
	// runsAtOnce is how many runs are listed at a time, and how many are removed. Any number wait for their hosts.
	runsAtOnce = 4
)

// runs pauses the runs whose leases have lapsed, and later removes them. None waits for another's saves.
// Meanwhile none of their sandboxes expires (ledger/expiry.go).
type runs struct {
	*Janitor
	listing, removing chan struct{}
	errands           map[runStage]*errand
}

// A runStage is a run in one lapse, or at its end. A removal rewrites the run, so it has no revision.
type runStage struct {
	name string
	rev  int64
}

// An errand is the work on one stage.
type errand struct {
	since, next time.Time
	// These are nil unless a round is under way.
	done chan error
	stop context.CancelFunc
}

func (j *Janitor) tendRuns() func(context.Context) error {
	return (&runs{Janitor: j, listing: make(chan struct{}, runsAtOnce), removing: make(chan struct{}, runsAtOnce)}).step
}

// step begins the rounds that are due, and stops those of runs that have been renewed. It returns the errors of those that have ended.
func (r *runs) step(ctx context.Context) error {
	all, err := r.ledger.Runs(ctx)
	if err != nil || r.ledger.Space.Crowded() { // then a renewal may have been refused
		return err
	}
	before := r.errands
	r.errands = map[runStage]*errand{}
	for _, run := range all {
		stage, verb, round := runStage{run.Name, run.Rev}, "pausing", r.pause
		if run.Over(r.clock) {
			stage.rev, verb, round = 0, "removing", r.remove
		} else if !run.Lapsed(r.clock) {
			continue
		}
		e := before[stage]
		delete(before, stage)
		if e == nil {
			slog.Info("janitor: "+verb+" a run whose lease has expired", "run", run.Name)
			e = &errand{since: time.Now()}
		}
		r.errands[stage] = e
		err = errors.Join(err, e.advance(ctx, func(ctx context.Context) error { return round(ctx, run) }))
	}
	for _, e := range before {
		if e.stop != nil {
			e.stop()
		}
	}
	return err
}

// advance returns the error of a round that has ended, and begins the next if that is due. After an error it is at once.
func (e *errand) advance(ctx context.Context, round func(context.Context) error) (err error) {
	select {
	case err = <-e.done:
		e.stop()
		e.done, e.stop = nil, nil
		if err == nil {
			e.next = time.Now().Add(min(time.Since(e.since), longestRunRest))
		}
	default:
	}
	if e.done == nil && !time.Now().Before(e.next) {
		done := make(chan error, 1)
		ctx, e.stop = context.WithCancel(ctx)
		e.done = done
		go func() { done <- round(ctx) }()
	}
	return err
}

func inTurn(ctx context.Context, turns chan struct{}, do func() error) error {
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *runs) remove(ctx context.Context, run ledger.Run) error {
	if err := inTurn(ctx, r.removing, func() error { return r.ledger.RemoveRun(ctx, run) }); !errors.Is(err, ledger.ErrConflict) {
		return err
	}
	return nil
}

// pause gives each host all its sandboxes at once. It displaces them, so that a trainer that was only slow need not resume them.
func (r *runs) pause(ctx context.Context, run ledger.Run) error {
	var running map[ledger.IncarnationID][]string
	err := inTurn(ctx, r.listing, func() (err error) {
		running, err = run.Running(ctx, r.ledger)
		return err
	})
	var calls sync.WaitGroup
	for host, ids := range running {
		calls.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go r.cancelIfSilent(ctx, host, cancel)
			_, _ = askHost(ctx, r.Janitor, host, "pauses", apiconnect.HostClient.Pause, &api.HostBatch{Ids: ids, Displaces: true}, longestRunRest) // it is asked again
		})
	}
	calls.Wait()
	return err
}

func (r *runs) cancelIfSilent(ctx context.Context, host ledger.IncarnationID, cancel func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(hostTimeout):
		}
		if status, _ := r.members.Get(host); status.State != ledger.Live {
			cancel()
		}
	}
}
