package janitor

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// lifecycleInterval is short beside a day, which is the least age at which a rule acts.
const lifecycleInterval = time.Minute

// checkLifecycle finds a rule that the bucket has been given since the roles started.
func (j *Janitor) checkLifecycle(ctx context.Context) error {
	switch err := blob.CheckLifecycle(ctx, j.store); {
	case err == nil:
		j.lifecycleProblem.Store(nil)
	case errors.Is(err, blob.ErrLifecycle):
		j.lifecycleProblem.Store(new(err.Error()))
		return err
	}
	return nil // a key that may not read the rules was reported at the start
}

const (
	purgeInterval = time.Hour
	// versionsKept leaves an operator who keeps versions against accidents a day to use them. A lifecycle rule sets any other time.
	versionsKept = 24 * time.Hour
)

// purgeVersions stops as collection does: after a restore, old versions may be all that is left of what it needs.
func (j *Janitor) purgeVersions(ctx context.Context) error {
	first, err := j.ledger.Guard.GetStoreMark(ctx)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go j.stopWithoutEtcd(ctx, stop)
	var roots *ledger.Roots
	// A pack that a record holds was deleted by somebody else, which is the accident that versions are for.
	isNeeded := func(name string) bool {
		id, err := pack.Parse(name)
		return err == nil && roots.Reach(id)
	}
	return blob.PurgeVersions(ctx, j.store, versionsKept, func() (_ func(string) bool, err error) {
		if err = j.checkWritable(ctx); err == nil && roots == nil { // what none reaches now, none ever will
			roots, err = j.roots.Read(ctx, 0, nil)
		}
		if err == nil {
			err = j.checkEra(ctx, first)
		}
		return isNeeded, err
	})
}
