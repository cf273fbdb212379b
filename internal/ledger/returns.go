package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
)

// While a janitor cannot read etcd, a suspected host may renew, and a restore of etcd may then forget that. So that the janitor need
// not wait out a lease again after each such gap, the store knows of those renewals too. Until a host that has been suspected has put
// an object that names that suspicion, it clears no revocation, and takes only ShortTerm from etcd, which is over before any restore is.
// test/model/leases.pml checks this.

const returnName = "returned-" // + the beat at which the host was suspected

// returnOf has a fixed width, so a listing that an earlier name has vanished from has the later one that replaced it.
func returnOf(id IncarnationID, beat int64) string {
	return fmt.Sprintf("%s%s%019d", folderOf(id), returnName, beat)
}

// hasReturned reports whether the host has told the store of its return from the suspicion at that beat.
func (f folder) hasReturned(id IncarnationID, beat int64) bool {
	return slices.ContainsFunc(f.all(returnName), func(name string) bool { return name >= returnOf(id, beat) })
}

// earlierReturns returns all but the last.
func (f folder) earlierReturns() []string {
	names := slices.Sorted(slices.Values(f.all(returnName)))
	return names[:max(len(names)-1, 0)]
}

// suspicions returns the beats of the last one that a renewal has found, and of the last that the store knows the host to have outlived.
func (e *Enrolment) suspicions() (found, stored int64) {
	e.inc.mu.Lock()
	found = e.inc.suspectedAt
	e.inc.mu.Unlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	return found, e.returned
}

func (e *Enrolment) storeReturn(ctx context.Context) error {
	found, stored := e.suspicions()
	if found <= stored {
		return nil
	}
	if err := e.store.Put(ctx, returnOf(e.inc.ID, found), nil); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.returned = max(e.returned, found)
	return nil
}

// KeepRenewing is Ledger.KeepRenewing for a host. It also says what term a renewal that has succeeded gives.
func (e *Enrolment) KeepRenewing(ctx context.Context, begin func() (*api.Load, func(term time.Duration, err error))) {
	beginOne := func() (*api.Load, func(error)) {
		_, stored := e.suspicions()
		load, done := begin()
		return load, func(err error) {
			term := e.Term()
			if found, _ := e.suspicions(); found > stored {
				term = ShortTerm
			}
			done(term, err)
		}
	}
	e.ledger.KeepRenewing(ctx, e.inc, func() (*api.Load, func(error)) {
		load, done := beginOne()
		return load, func(err error) {
			done(err)
			if found, stored := e.suspicions(); found <= stored || e.Term() == ShortTerm {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, ShortTerm)
			defer cancel()
			// The host may be about to stall again, so it does not leave the long lease to its next renewal. That one mends any failure here.
			if e.storeReturn(ctx) == nil {
				load, done := beginOne()
				done(e.ledger.Renew(ctx, e.inc, load))
			}
		}
	})
}
