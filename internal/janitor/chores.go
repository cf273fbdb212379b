package janitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A chore is a task that nothing waits for, so that its failure would go unnoticed until something is full.
type choreState struct {
	failures int // in a row
	problem  atomic.Pointer[string]
}

// choreFailures is more than a short outage, which the status shows by itself, can cause.
const choreFailures = 3

// chore is ifFirst for a task whose failure is a problem in the status: at once if it lacks a right, and otherwise if it lasts.
func (j *Janitor) chore(state *choreState, do func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		j.awaitListed(ctx)
		err := j.ifFirst(do)(ctx)
		if state.failures++; err == nil {
			state.failures = 0
			state.problem.Store(nil)
		} else if state.failures >= choreFailures || blob.IsDenied(err) || errors.Is(err, ledger.ErrDenied) {
			state.problem.Store(&api.FailureOf(err).Message)
		}
		return err
	}
}

// awaitListed waits until the janitor can tell whether it is first. One that has just started would otherwise sit out a whole interval.
func (j *Janitor) awaitListed(ctx context.Context) {
	isSelf := func(s ledger.Status) bool {
		self := j.self.Load()
		return self != nil && s.ID == self.ID
	}
	for ctx.Err() == nil && !slices.ContainsFunc(j.members.Janitors(), isSelf) {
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
