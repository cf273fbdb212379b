package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// The store is rule 5's second authority. A host that gets no answer from etcd extends its term there, for as long as it is
// enrolled and nobody has revoked that. So whoever ends a host's term revokes first, and only then waits it out.
// test/model/terms.pml checks this, and journal/riding-out-etcd.md says why it is so.
//
// Each incarnation has a folder of empty objects under termPrefix. A listing passes a proof before any revocation.
const (
	termPrefix = "term/"

	enrolmentName  = "enrolled-" // + era
	proofName      = "proof-"    // + a random name
	revocationName = "revoked-"  // + a random name

	// LongestExtension is how long after it sent its last good renewal a host may still extend its term.
	LongestExtension = time.Hour
	// storeCalls is how many folders are worked on at once.
	storeCalls = 32
)

// ErrRevoked says that only etcd can renew the term.
var ErrRevoked = errors.New("the host has no lease in the store, or a janitor has revoked it")

func folderOf(id IncarnationID) string { return termPrefix + string(id) + "/" }

// A folder is the names of one incarnation's objects.
type folder []string

func (f folder) all(kind string) []string {
	return slices.DeleteFunc(slices.Clone(f), func(name string) bool { return !strings.Contains(name, "/"+kind) })
}

func (f folder) has(kind string) bool { return len(f.all(kind)) > 0 }

// An Enrolment is a host's own handle on its standing in the store.
type Enrolment struct {
	ledger *Ledger
	store  blob.Store
	inc    *Incarnation
	folder string
	era    uint64
	// wanted is the term that Keep enrols for.
	wanted time.Duration

	mu sync.Mutex
	// valid says that a renewal has succeeded since the enrolment was stored. Whoever declares a restore then finds it.
	valid bool
	// term is the one that it was stored with.
	term time.Duration
	// returned is the beat of the last suspicion that it has told the store of (returns.go).
	returned int64
	// proofs has until when each must stay in the store, which is as long as the extension that it has earned. Zero means that it is being listed.
	proofs map[string]time.Time
}

// NewEnrolment returns one that allows nothing until Keep has succeeded. era must have been read after inc registered.
func (l *Ledger) NewEnrolment(store blob.Store, inc *Incarnation, era uint64) *Enrolment {
	return &Enrolment{ledger: l, store: store, inc: inc, folder: folderOf(inc.ID), era: era, wanted: ShortTerm, proofs: map[string]time.Time{}}
}

// Keep enrols the host, and clears the revocations of suspicions that it has outlived. renew must renew it in etcd.
// Calls must not overlap.
func (e *Enrolment) Keep(ctx context.Context, renew func(context.Context) error) error {
	var before folder
	before, err := blob.Names(ctx, e.store, e.folder)
	if err != nil {
		return err
	}
	e.mu.Lock()
	e.valid = e.valid && before.has(enrolmentName) && before.lease() == e.wanted
	valid := e.valid
	maps.DeleteFunc(e.proofs, func(_ string, until time.Time) bool { return !until.IsZero() && time.Now().After(until) })
	spent := slices.DeleteFunc(before.all(proofName), func(name string) bool {
		_, needed := e.proofs[name]
		return needed
	})
	e.mu.Unlock()
	if !valid {
		if err := e.enrol(ctx); err != nil {
			return err
		}
	}
	if !valid || before.has(revocationName) {
		// Each of those revocations is for an earlier beat, which nobody can fence after this.
		if err := renew(ctx); err != nil {
			return err
		}
	}
	e.mu.Lock()
	e.valid, e.term = true, e.wanted
	e.mu.Unlock()
	// Without the revocations it can extend its lease again.
	if err := e.storeReturn(ctx); err != nil {
		return err
	}
	return deleteObjects(ctx, e.store, slices.Concat(spent, before.earlierReturns(), before.all(revocationName)))
}

// enrol writes only to a store that has the cluster's mark, by which janitors know where to revoke.
func (e *Enrolment) enrol(ctx context.Context) error {
	mark, err := e.ledger.Guard.GetStoreMark(ctx)
	if err != nil {
		return err
	}
	names, err := blob.Names(ctx, e.store, StoreMarkPrefix)
	if _, top := StoreMarkCounts(names); err != nil || mark.Stored == 0 || top < mark.Stored {
		return errors.Join(ErrRevoked, err)
	}
	if err := e.storeLease(ctx); err != nil {
		return err
	}
	return e.store.Put(ctx, e.name(), nil)
}

func (e *Enrolment) name() string { return fmt.Sprint(e.folder, enrolmentName, e.era) }

// Reach succeeds if the store answers. It costs far less than Extend, and extends nothing.
func (e *Enrolment) Reach(ctx context.Context) error {
	_, err := e.store.Get(ctx, e.name(), 0, blob.ToEnd)
	return err
}

// Extend is Renew through the store: if it succeeds, the host may act until the Term that it had before
// has passed since Extend was called. It must not be called once LongestExtension has passed.
func (e *Enrolment) Extend(ctx context.Context) error {
	// A listing that has this name is no older than this call, whatever a proxy may cache.
	proof := e.folder + proofName + randomName()
	e.mu.Lock()
	if !e.valid {
		e.mu.Unlock()
		return ErrRevoked
	}
	e.proofs[proof] = time.Time{}
	e.mu.Unlock()

	var found folder
	err := e.store.Put(ctx, proof, nil)
	if err == nil {
		found, err = blob.Names(ctx, e.store, e.folder)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.proofs, proof)
	switch {
	case err != nil:
		return err
	case !slices.Contains(found, proof):
		return errors.New("the store's listing is out of date")
	case !e.valid || !found.has(enrolmentName) || found.has(revocationName):
		return ErrRevoked
	}
	e.proofs[proof] = time.Now().Add(FenceDelay(e.term))
	return nil
}

// Extends reports whether s may have enrolled.
func (s Status) Extends() bool { return s.Role == Host }

// A Revocation ends one host's right to extend its term.
type Revocation struct {
	ID IncarnationID
	// Revoked is called once every later Extend will fail, until the host has renewed in etcd again.
	Revoked func()
	// Unextended may be nil. It is called after that if no extension is left either, so that only etcd's renewals have to be waited out.
	Unextended func()
	// Absent may be nil. It is called last if the host has neither taken a long lease nor cleared a revocation since it was suspected at Beat.
	Absent func()
	Beat   int64
}

// Revoke carries out revocations. The store must be known to have the cluster's mark.
func Revoke(ctx context.Context, store blob.Store, revocations []Revocation) error {
	name := revocationName + randomName()
	var all errgroup.Group
	all.SetLimit(storeCalls)
	for _, r := range revocations {
		all.Go(func() error {
			own := folderOf(r.ID) + name
			if err := store.Put(ctx, own, nil); err != nil {
				return err
			}
			r.Revoked()
			if r.Unextended == nil && r.Absent == nil {
				return nil
			}
			// Only a listing that has our name is known to be recent. Without one, the wait is longer.
			found, err := blob.Names(ctx, store, folderOf(r.ID))
			recent := err == nil && slices.Contains(found, own)
			if recent && r.Unextended != nil && !folder(found).has(proofName) {
				r.Unextended()
			}
			if recent && r.Absent != nil && !folder(found).hasReturned(r.ID, r.Beat) {
				r.Absent()
			}
			return nil
		})
	}
	return all.Wait()
}

// endedFolders returns the folders of the incarnations that can no longer renew.
func (l *Ledger) endedFolders(ctx context.Context, store blob.Store) (map[IncarnationID]folder, error) {
	names, err := blob.Names(ctx, store, termPrefix)
	if err != nil {
		return nil, err
	}
	// Each had registered before it was listed.
	members := l.NewPeers()
	if err := members.Refresh(ctx); err != nil {
		return nil, err
	}
	folders := map[IncarnationID]folder{}
	for _, name := range names {
		id, _, _ := strings.Cut(strings.TrimPrefix(name, termPrefix), "/")
		if s, _ := members.Get(IncarnationID(id)); s.State != Live {
			folders[s.ID] = append(folders[s.ID], name)
		}
	}
	return folders, nil
}

// outlast revokes those that are enrolled, and waits out their terms. It then deletes their enrolments, so that nobody does that again.
func outlast(ctx context.Context, store blob.Store, folders map[IncarnationID]folder) error {
	var enrolments []string
	var revocations []Revocation
	var longest time.Duration
	for id, f := range folders {
		if names := append(f.all(enrolmentName), f.all(leaseName)...); len(names) > 0 {
			revocations, enrolments = append(revocations, Revocation{ID: id, Revoked: func() {}}), append(enrolments, names...)
			longest = max(longest, f.lease())
		}
	}
	if err := Revoke(ctx, store, revocations); err != nil || len(revocations) == 0 {
		return err
	}
	if err := sleep(ctx, FenceDelay(longest)); err != nil {
		return err
	}
	return deleteObjects(ctx, store, enrolments)
}

// OutlastOtherEras returns once no host from before the last restore of etcd can act. That etcd may have forgotten such a host, or
// what it runs, and so no sandbox may start from a claim until then.
func (e *Enrolment) OutlastOtherEras(ctx context.Context) error {
	if e.era == 0 {
		return nil
	}
	folders, err := e.ledger.endedFolders(ctx, e.store)
	if err != nil {
		return err
	}
	for id, f := range folders {
		if slices.Contains(f, fmt.Sprint(folderOf(id), enrolmentName, e.era)) {
			delete(folders, id)
		}
	}
	return outlast(ctx, e.store, folders)
}

// A TermSweeper removes the folders of hosts that have gone.
type TermSweeper struct {
	Ledger *Ledger
	Store  blob.Store
	// ended has when each was first seen to have.
	ended map[IncarnationID]time.Time
}

// Sweep keeps a revocation until its host would have stopped extending anyway, since a write of its enrolment may still be on its way.
func (s *TermSweeper) Sweep(ctx context.Context) error {
	folders, err := s.Ledger.endedFolders(ctx, s.Store)
	if err != nil {
		return err
	}
	var old []string
	ended := map[IncarnationID]time.Time{}
	for id, f := range folders {
		since, seen := s.ended[id]
		if !seen {
			since = time.Now()
		}
		if ended[id] = since; time.Since(since) > 2*LongestExtension {
			old = append(old, f...)
		}
	}
	s.ended = ended
	return errors.Join(outlast(ctx, s.Store, folders), deleteObjects(ctx, s.Store, old))
}

func deleteObjects(ctx context.Context, store blob.Store, names []string) error {
	for _, name := range names {
		if err := store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
