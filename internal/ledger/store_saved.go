package ledger

import (
	"context"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A store that restarts on a recent copy has the latest mark, but may lack the saves since. Each save is followed by a Witness
// anyway, so hosts publish the name of their last such one in etcd, once a second, and renewals bring the latest to every role.
// A store that lacks that very object is the wrong one (test/model/saved.pml):
//
//   - A witness is published only if the endpoint that took it had the one that was published before.
//   - A later witness proves nothing, as a resume may have put it in the copy.
//   - A witness is deleted only once a later one has been published, or if it never will be.
type savedWitnesses struct {
	mu sync.Mutex
	// own has been stored by this process. It outlasts its publication, since a reply that etcd gave before that can arrive after it.
	own Witness
	// ownUntilMark says that own has been published, and so is dropped once the mark changes.
	ownUntilMark bool
	// published is as etcd last gave it, and markRev is the revision at which the latest mark was confirmed.
	published kv.Pair
	markRev   int64
}

func decodeSaved(p kv.Pair) Witness {
	w, _ := Witnesses([]string{string(p.Value)})
	return w
}

// note takes in the pairs of savedKey and storedMarkKey.
func (s *savedWitnesses) note(published, mark kv.Pair) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ownUntilMark && mark.Rev != s.markRev {
		s.own, s.ownUntilMark = Witness{}, false
	}
	s.published, s.markRev = published, mark.Rev
}

// sought returns the witness that the store must have. It is zero if the mark is later, as a janitor has then looked for it.
func (s *savedWitnesses) sought() Witness {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch published := decodeSaved(s.published); {
	case s.own.compare(published) > 0:
		return s.own
	case s.published.Rev > s.markRev:
		return published
	}
	return Witness{}
}

// StoreSavedWitness puts w, which follows a save. From then on this process takes no store for its own that lacks it.
// The caller must keep it until PublishWitness has been given a later one.
func (l *Ledger) StoreSavedWitness(ctx context.Context, store blob.Store, w Witness) error {
	if l.Level() < level.Four {
		return store.Put(ctx, w.Name(), nil)
	}
	if err := store.Put(blob.GuardAfter(ctx), w.Name(), nil); err != nil {
		return err
	}
	s := &l.proof.saved
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own, s.ownUntilMark = w, false
	return nil
}

// PublishWitness tells every role of a witness that StoreSavedWitness has put, unless a later one has been published. It fails with a *DeadError.
func (l *Ledger) PublishWitness(ctx context.Context, inc *Incarnation, w Witness) error {
	s := &l.proof.saved
	s.mu.Lock()
	seen := s.published
	s.mu.Unlock()
	for l.Level() >= level.Four && w.compare(decodeSaved(seen)) > 0 {
		reads := []kv.Op{kv.Get(savedKey), kv.Get(storedMarkKey)}
		put := kv.Txn{If: []kv.Cmp{kv.Unchanged(savedKey, seen.Rev)}, Then: []kv.Op{kv.Put(savedKey, []byte(w.Name()))}}
		res, err := l.retry(ctx, kv.Txn{If: append(inc.remembered(), kv.Absent(floorKey)), Then: append([]kv.Op{kv.Nest(put)}, reads...)})
		if err != nil {
			return err
		}
		if !res.Succeeded {
			return &DeadError{inc.ID}
		}
		seen = res.Replies[1].One()
		s.note(seen, res.Replies[2].One())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.own == w {
		s.ownUntilMark = true
	}
	return nil
}

// findLatest is findMark, but looks for the last save's witness instead if that is later. It asks etcd only if that is missing.
func (l *Ledger) findLatest(ctx context.Context, endpoint blob.View) error {
	for {
		w := l.proof.saved.sought()
		if w != (Witness{}) && endpoint.Has(ctx, w.Name()) {
			return nil
		}
		if err := l.findMark(ctx, endpoint); err != nil || w == (Witness{}) {
			return err
		}
		names, err := endpoint.Names(ctx, StoreMarkPrefix)
		if err != nil || slices.Contains(names, w.Name()) {
			return err
		}
		// It may have been deleted since this process last heard from etcd.
		asking, cancel := context.WithTimeout(ctx, RenewInterval)
		_, err = l.GetStoreMark(asking)
		cancel()
		latest, _ := Witnesses(names)
		switch {
		case err != nil && latest.compare(w) > 0: // uploads go on without etcd
			return nil
		case l.proof.saved.sought() == w:
			return ErrWrongStore
		}
	}
}

// NeedlessWitnesses returns the names of those that a janitor may delete after it has put a later mark than m.
func (l *Ledger) NeedlessWitnesses(m Marks) []string {
	_, earlier := Witnesses(m.Names)
	if l.Level() < level.Four {
		return earlier
	}
	// A host may yet publish any of this era that is later than the published one.
	kept := Witness{era: m.Era(), count: m.saved.count}
	return slices.DeleteFunc(earlier, func(name string) bool {
		w, _ := Witnesses([]string{name})
		return w.compare(kept) >= 0
	})
}

// LatestName is that of the last object that is known to have reached the store: a mark, or a save's witness.
func (m StoreMark) LatestName() string {
	if m.savedRev > m.storedRev {
		return m.saved.Name()
	}
	return StoreMarkName(m.Stored)
}
