package sandbox

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// TryRollback restores root on trial, with the spec of the sandbox that is to be rolled back. The whole spec counts:
// egress and services hold ports that the state may want. It succeeds only if root has restored, as a rollback cannot be undone.
func (rt *Runtime) TryRollback(ctx context.Context, root snapshot.Root, spec *api.Spec) error {
	err := rt.restoreOnTrial(ctx, &Capture{Root: root}, spec, forRollback, func() {})
	switch {
	case errors.Is(err, errRebuilt) || ctx.Err() != nil:
		return ctx.Err()
	case willNotRestore(err):
		return err
	case errors.Is(err, errNoRoom):
		return api.Errorf(api.Refused, "the host has no capacity for a trial restore of the snapshot, so the sandbox is unchanged; try again, or pass `force`")
	}
	return api.Errorf(api.Unavailable, "the trial of the snapshot was spoilt, so the sandbox is as it was: %v", err)
}

// willNotRestore reports whether a trial of a stored state has failed in a way that does not pass.
func willNotRestore(err error) bool {
	kind := api.KindOf(err)
	return kind == api.Corrupt || kind == api.Incompatible || kind == api.LimitExceeded
}
