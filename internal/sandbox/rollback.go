package sandbox

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// TryRollback restores root on trial, with the sandbox's limits, while the sandbox runs on. It succeeds only if root
// has restored, as a rollback cannot be undone.
func (s *Sandbox) TryRollback(ctx context.Context, root snapshot.Root) error {
	err := s.trials.restore(ctx, &Capture{Root: root}, forRollback)
	switch {
	case errors.Is(err, errRebuilt) || ctx.Err() != nil:
		return ctx.Err()
	case willNotRestore(err):
		return err
	case errors.Is(err, errNoRoom):
		return api.Errorf(api.Refused, "the host has no room to try whether the snapshot restores, so the sandbox is as it was; ask again, or with `force`")
	}
	return api.Errorf(api.Unavailable, "the trial of the snapshot was spoilt, so the sandbox is as it was: %v", err)
}

// willNotRestore reports whether a trial of a stored state has failed in a way that does not pass.
func willNotRestore(err error) bool {
	kind := api.KindOf(err)
	return kind == api.Corrupt || kind == api.Incompatible || kind == api.LimitExceeded
}
