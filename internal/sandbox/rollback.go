package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// TryRollback restores root on trial, with the sandbox's limits, while the sandbox runs on. It fails only if root is
// damaged or will not restore. Whatever else goes wrong can pass, and then a later start succeeds.
func (s *Sandbox) TryRollback(ctx context.Context, root snapshot.Root) error {
	err := s.trials.restore(ctx, &Capture{Root: root}, forRollback)
	if willNotRestore(err) {
		return err
	}
	return ctx.Err()
}

// willNotRestore reports whether a trial of a stored state has failed in a way that does not pass.
func willNotRestore(err error) bool {
	kind := api.KindOf(err)
	return kind == api.Corrupt || kind == api.Incompatible || kind == api.LimitExceeded
}
