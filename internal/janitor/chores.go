package janitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A chore is a periodic task. Nothing waits for it, so its failure would go unnoticed until something is full.
type chore struct {
	name     string
	interval time.Duration
	// It rests this many times as long as it took.
	rest time.Duration
	do   func(context.Context) error
	// onlyFirst leaves it to the first janitor.
	onlyFirst bool
	// freesEtcd lifts that while etcd is at its quota, since no janitor can then register to become the first.
	freesEtcd bool
}

// choreFailures is more than a short outage, which the status shows by itself, can cause.
const choreFailures = 3

// repeat does a chore until ctx ends, or the janitor must. Its failure is a problem in the status: at once if it lacks
// a right, and otherwise if it lasts. That puts the janitor behind the others, so it then goes on with that chore whether it is first or not.
func (j *Janitor) repeat(ctx context.Context, c chore) error {
	for failures, refused := 0, false; ctx.Err() == nil; {
		began, interval := time.Now(), c.interval
		var err error
		_, failing := j.failing.Load(c.name)
		if failing || !c.onlyFirst || j.isFirst() || c.freesEtcd && j.ledger.Space.CheckQuota() != nil {
			err = c.do(ctx)
		}
		if refused && err == nil { // another janitor may have left it nothing to write
			err = blob.ProbeWrite(ctx, j.store, "janitor-"+j.config.Self.Name, 0)
		}
		refused = blob.IsDenied(err) || blob.IsFull(err) || refused && err != nil
		if errors.Is(err, ledger.ErrWrongCluster) || errors.Is(err, ledger.ErrTooOld) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("janitor: "+c.name, "err", err)
		}
		if failures++; err == nil || j.isReported(err) {
			failures = 0
			j.failing.Delete(c.name)
		} else if failures >= choreFailures || refused || errors.Is(err, ledger.ErrDenied) {
			j.failing.Store(c.name, fmt.Sprintf("%s: %.500s", c.name, api.FailureOf(err).Message))
			interval = min(interval, collectInterval)
		}
		select {
		case <-time.After(max(interval, min(c.rest*time.Since(began), 20*c.interval))):
		case <-ctx.Done():
		}
	}
	return nil
}

// isReported reports whether the status has the cause of a chore's failure already.
func (j *Janitor) isReported(err error) bool {
	reported := []error{errRestored, errHeld, errBackingUp, errWrongStore, errColdStart, errOriginalRuns, ledger.ErrStoreInUse, blob.ErrLifecycle}
	return j.stranded() || slices.ContainsFunc(reported, func(cause error) bool { return errors.Is(err, cause) })
}

// awaitListed waits until the janitor can tell whether it is first, or until it finds that etcd is too full to list it.
func (j *Janitor) awaitListed(ctx context.Context) {
	isSelf := func(s ledger.Status) bool {
		self := j.self.Load()
		return self != nil && s.ID == self.ID
	}
	for ctx.Err() == nil && !slices.ContainsFunc(j.members.Janitors(), isSelf) && j.ledger.Space.CheckQuota() == nil {
		select {
		case <-time.After(ledger.RenewInterval):
		case <-ctx.Done():
		}
	}
}

// checkedStep finds a missing right at once, and not when the first compaction is due. There is nothing before revision 1.
func (h *history) checkedStep(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	err := h.ledger.CompactHistory(asking, 1)
	if errors.Is(err, ledger.ErrDenied) {
		return fmt.Errorf("it cannot compact etcd's history, which will fill etcd; give its user the role root: %w", err)
	}
	if err = h.step(ctx); err != nil {
		return fmt.Errorf("it cannot compact etcd's history, which will fill etcd: %w", err)
	}
	return nil
}
