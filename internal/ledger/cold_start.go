package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A restore test that starts from a fresh copy of etcd's disk reads the same bytes, in etcd and in the store, as the real cluster
// would after an outage. No request can tell the two apart, but they have this in common: no running member has checked the store.
// That is a cold start, and two rules make it harmless if this etcd is a copy (test/model/cold_start.pml):
//
//   - The original may be stopped, and will need its packs. So nothing is deleted until the operator takes the store over.
//   - The original may be running, and would take a new mark for a restore of its own etcd, which ends its sandboxes.
//     So the janitor first claims the store, and puts no mark while any member of another etcd objects.
const (
	// HostClaimInterval is how often a host looks for a claim, which it does by probing the store.
	HostClaimInterval = 10 * time.Second
	// coldObjectionName is that of an empty object.
	coldObjectionName = "objection-to-cold-start"
	// coldStartEnded is the value of coldStartKey after a take-over. A deletion would leave a slower janitor nothing to notice.
	coldStartEnded = "ended"
)

// ErrOriginalRuns means that a host or janitor that this etcd does not hear from has objected to a cold start.
var ErrOriginalRuns = errors.New("a host or janitor of this cluster is using the store, and does not renew in this etcd, so nothing is saved or collected. " +
	"If this is a restore test, give it a copy of the store; otherwise stop that role, or let it reach etcd")

// JudgeStart comes before a janitor's first mark, and locks collection if the start is cold. self is that janitor, which must
// report its store as unchecked meanwhile. It fails with ErrOriginalRuns, and may then be called again.
func (l *Ledger) JudgeStart(ctx context.Context, store blob.Store, self IncarnationID, m StoreMark) error {
	// A new cluster has no copy. After a declared restore, the operator's take-over comes before any mark.
	if m.Stored == 0 || m.Unclaimed() || l.Level() < level.Four {
		return nil
	}
	members := l.NewMembers()
	silent, err := members.awaitRenewals(ctx, self)
	if err != nil || members.Vouched() {
		return err
	}
	// An earlier janitor may have met an objection, and then given the silent members up.
	var objection error
	if silent || m.ColdStart {
		objection = claimAtColdStart(ctx, store, members, binary.AppendUvarint(nil, m.Era()), self)
	}
	switch {
	case members.Vouched():
		return nil
	case blob.IsFull(objection): // it takes no mark either, and only a collection can make room
		objection = nil
	case objection != nil && !errors.Is(objection, ErrOriginalRuns):
		return objection
	}
	// Another janitor may have judged this start meanwhile, and the operator may already have ended its lock.
	lock := new(change)
	lock.require(kv.Unchanged(coldStartKey, m.coldStartRev), ErrConflict)
	lock.put(coldStartKey, nil)
	if _, err = l.conn.apply(ctx, lock); errors.Is(err, ErrConflict) {
		return objection
	}
	slog.Warn("no host or janitor was still running, so nothing is collected until `forkyard fsck --take-over`")
	return errors.Join(err, objection)
}

// awaitRenewals refreshes m until it is Vouched, or each member but self has had time for two renewals. It reports whether any has made none.
func (m *Members) awaitRenewals(ctx context.Context, self IncarnationID) (silent bool, err error) {
	for began := time.Now(); ; {
		if err := m.Refresh(ctx); err != nil {
			return false, err
		}
		others := slices.DeleteFunc(slices.Clone(m.List()), func(s Status) bool { return s.ID == self })
		if m.Vouched() || len(others) == 0 || time.Since(began) > 5*RenewInterval/2 {
			return slices.ContainsFunc(others, func(s Status) bool { return !s.RenewsHere }), nil
		}
		if err := sleep(ctx, RenewInterval/10); err != nil {
			return false, err
		}
	}
}

// claimAtColdStart keeps a claim in the store until every host has had time to see it, or until members is Vouched.
func claimAtColdStart(ctx context.Context, store blob.Store, members *Members, era []byte, self IncarnationID) error {
	if err := store.Delete(ctx, coldObjectionName); err != nil {
		return err
	}
	objected := false
	for began := time.Now(); time.Since(began) < HostClaimInterval+2*ClaimInterval && !members.Vouched(); {
		// An objector deletes the claim, and another janitor may replace it.
		if err := store.Put(ctx, ClaimName, append(era, self...)); err != nil {
			return err
		}
		if err := sleep(ctx, ClaimInterval); err != nil {
			return err
		}
		_, err := store.Get(ctx, coldObjectionName, 0, 1)
		if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return err
		}
		objected = objected || err == nil
		if err := members.Refresh(ctx); err != nil {
			return err
		}
	}
	if objected {
		return ErrOriginalRuns
	}
	return store.Delete(ctx, ClaimName)
}

// ObjectToColdStart answers a claim, unless it is a restored cluster's or this process's etcd lists the claimant. It reports whether it has objected.
func (l *Ledger) ObjectToColdStart(ctx context.Context, store blob.Store, claim []byte) (bool, error) {
	_, claimant := decodeClaim(claim)
	if claimant == "" {
		return false, nil
	}
	asking, cancel := context.WithTimeout(ctx, ClaimInterval)
	defer cancel()
	// A cluster whose etcd is silent still needs its store. If the claim is its own janitor's, that only tries again.
	status, err := l.GetMember(asking, claimant)
	if err == nil && status.State != Fenced {
		return false, nil
	}
	return true, errors.Join(store.Put(ctx, coldObjectionName, nil), store.Delete(ctx, ClaimName))
}

// EndColdStart is for an operator who says that no copy of this cluster needs the store.
func (l *Ledger) EndColdStart(ctx context.Context) error {
	if l.Level() < level.Four {
		return nil
	}
	unlock := new(change)
	unlock.put(coldStartKey, []byte(coldStartEnded))
	_, err := l.conn.apply(ctx, unlock)
	return err
}
