package janitor

import (
	"context"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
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
		err := j.ifFirst(do)(ctx)
		if state.failures++; err == nil {
			state.failures = 0
			state.problem.Store(nil)
		} else if state.failures >= choreFailures || blob.IsDenied(err) {
			state.problem.Store(&api.FailureOf(err).Message)
		}
		return err
	}
}
