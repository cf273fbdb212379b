package janitor

import (
	"context"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// Of the running janitors' capacities the lowest counts.

// offerCapacity is for a janitor that is starting. It replaces any capacity but a lower one of another that is still there.
func (j *Janitor) offerCapacity(ctx context.Context) error {
	set, by, err := j.ledger.Accounts.GetCapacity(ctx)
	if err == nil {
		err = j.members.Refresh(ctx)
	}
	if err != nil || set > 0 && !j.wantsLess(set) && by != j.config.Self.Name && j.isListed(by) {
		return err
	}
	return j.ledger.Accounts.SetCapacityAs(ctx, j.config.Capacity, j.config.Self.Name)
}

func (j *Janitor) isListed(name string) bool {
	return slices.ContainsFunc(j.members.List(), func(s ledger.Status) bool { return s.Role == ledger.Janitor && s.Name == name })
}

func (j *Janitor) wantsLess(than uint64) bool {
	return j.config.Capacity > 0 && (than == 0 || j.config.Capacity < than)
}

// capacityOutlasts is how long a janitor may be away, as in a restart, before one with no capacity lifts its limit.
const capacityOutlasts = 20 * time.Second

// keepCapacity returns what sets this janitor's again after another has lifted or raised it, or has gone.
func (j *Janitor) keepCapacity() func(context.Context) error {
	backed := time.Now()
	return func(ctx context.Context) error {
		set, by, err := j.ledger.Accounts.GetCapacity(ctx)
		if err != nil {
			backed = time.Now()
			return err
		}
		j.capped.Store(set > 0)
		orphaned := set > 0 && by != "" && by != j.config.Self.Name && !j.isListed(by)
		if !orphaned {
			backed = time.Now()
		}
		if j.wantsLess(set) || orphaned && (j.config.Capacity > 0 || time.Since(backed) > capacityOutlasts) {
			return j.ledger.Accounts.SetCapacityAs(ctx, j.config.Capacity, j.config.Self.Name)
		}
		return nil
	}
}

func (j *Janitor) measureIfCapped(ctx context.Context) (err error) {
	if j.capped.Load() {
		_, err = j.measure(ctx)
	}
	return err
}
