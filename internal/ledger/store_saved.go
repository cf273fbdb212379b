package ledger

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A store that restarts on a recent copy has the latest mark, but may lack the saves since. Each save is followed by a Witness
// anyway, so a host's renewal publishes its last such one in etcd, and brings back the latest of any host.
// A store that lacks that very object is the wrong one (test/model/saved.pml):
//
//   - A witness is published only if the endpoint that took it had the one that was published before.
//   - No later object stands for it. A resume may have put a later witness in the copy, and a janitor a later mark.
//   - It stands for a mark only if its host had found that mark before it wrote the witness.
//   - A witness is deleted only once a later one has been published, or if it never will be.
type savedWitness struct {
	Witness
	// mark is the count of the latest mark that it stands for.
	mark uint64
}

// encode gives values that sort as their witnesses do.
func (w savedWitness) encode() []byte {
	value := binary.BigEndian.AppendUint64(nil, w.era)
	value = binary.BigEndian.AppendUint64(value, uint64(w.count))
	return binary.BigEndian.AppendUint64(value, w.mark)
}

func decodeSaved(p kv.Pair) savedWitness {
	if len(p.Value) < 24 {
		return savedWitness{}
	}
	word := binary.BigEndian.Uint64
	return savedWitness{Witness{era: word(p.Value), count: int64(word(p.Value[8:]))}, word(p.Value[16:])}
}

// namesToFind returns the objects by which a store shows that it has the mark with that count, and all saves up to w.
func (w savedWitness) namesToFind(mark uint64) (names []string) {
	if w.count > 0 {
		names = append(names, w.Name())
	}
	if mark > w.mark {
		names = append(names, StoreMarkName(mark))
	}
	return names
}

// NewestNames returns the objects that the right store has, and any earlier copy of it lacks one of.
func (m StoreMark) NewestNames() []string { return m.saved.namesToFind(m.Stored) }

// newestObjects is what this process knows of the latest mark and the last save.
type newestObjects struct {
	mu sync.Mutex
	// mark and published are etcd's. found is the last mark that the store has shown.
	mark, found uint64
	published   savedWitness
	// own has been stored by this process, and etcd is not known to have it or a later one.
	own savedWitness
	// changes counts those of mark and published.
	changes uint64
}

// beginRead must come before a request to etcd whose reply is given to note.
func (n *newestObjects) beginRead() (asked uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changes
}

// beginRenewal is beginRead, and also returns what publishes this process's witness unless etcd has a later one.
func (n *newestObjects) beginRenewal() (publication []kv.Op, asked uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own.count > 0 {
		put := kv.Txn{If: []kv.Cmp{kv.Absent(floorKey)}, Then: []kv.Op{kv.Put(savedKey, n.own.encode())}}
		// Any value of the same witness sorts after this prefix.
		isThere := kv.Cmp{Key: savedKey, Above: string(n.own.encode()[:16])}
		publication = []kv.Op{kv.Nest(kv.Txn{If: []kv.Cmp{isThere}, Else: []kv.Op{kv.Nest(put)}})}
	}
	return publication, n.changes
}

// note takes in the pairs of storedMarkKey and savedKey. Both rise, except at a restore or when an operator accepts a copy.
// Replies arrive in any order, so only one to a request from after the last change is believed if it has less.
func (n *newestObjects) note(asked uint64, storedMark, saved kv.Pair) {
	mark, _ := binary.Uvarint(storedMark.Value)
	published := decodeSaved(saved)
	n.mu.Lock()
	defer n.mu.Unlock()
	if asked != n.changes {
		mark = max(mark, n.mark)
		if published.Before(n.published.Witness) {
			published = n.published
		}
	}
	if mark != n.mark || published != n.published {
		n.mark, n.published, n.found = mark, published, min(n.found, mark)
		n.changes++
	}
	if !published.Before(n.own.Witness) {
		n.own = savedWitness{}
	}
}

// sought returns the mark and the witness that the store must have. Either may be zero.
func (n *newestObjects) sought() (mark uint64, w savedWitness) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.published.Before(n.own.Witness) {
		return n.mark, n.own
	}
	return n.mark, n.published
}

func (n *newestObjects) noteFound(mark uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.found = min(max(n.found, mark), n.mark)
}

// StoreSavedWitness puts w, which follows a save. From then on this process takes no store for its own that lacks it, and its
// renewals publish it. The caller must keep it until PublishedWitness is a later one.
func (g *StoreGuard) StoreSavedWitness(ctx context.Context, store blob.Store, w Witness) error {
	if g.conn.knownLevel() < level.Four {
		return store.Put(ctx, w.Name(), nil)
	}
	n := &g.newest
	n.mu.Lock()
	saved := savedWitness{w, n.found}
	n.mu.Unlock()
	if err := store.Put(blob.GuardAfter(ctx), w.Name(), nil); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own.Before(w) {
		n.own = saved
	}
	return nil
}

// PublishedWitness is as etcd has last given it.
func (g *StoreGuard) PublishedWitness() Witness {
	n := &g.newest
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.published.Witness
}

// findLatest is findMark, but also looks for the last save's witness. It asks etcd only if that is missing.
func (g *StoreGuard) findLatest(ctx context.Context, endpoint blob.View) error {
	n := &g.newest
	for {
		mark, w := n.sought()
		if w.count == 0 || n.lookFor(ctx, endpoint, w) {
			if mark > w.mark {
				if err := g.findMark(ctx, endpoint); err != nil {
					return err
				}
			}
			n.noteFound(mark)
			return nil
		}
		// It may have been deleted since this process last heard from etcd.
		var unheard error
		if n.seeks(w) {
			asking, cancel := context.WithTimeout(ctx, RenewInterval)
			_, unheard = g.GetStoreMark(asking)
			cancel()
		}
		if !n.seeks(w) {
			continue
		}
		names, err := endpoint.Names(ctx, StoreMarkPrefix)
		latest, _ := Witnesses(names)
		switch {
		case err != nil:
			return err
		case slices.Contains(names, w.Name()), unheard != nil && w.Before(latest): // uploads go on without etcd
			return g.findMark(ctx, endpoint)
		case n.seeks(w):
			return ErrWrongStore
		}
	}
}

func (n *newestObjects) seeks(w savedWitness) bool {
	_, now := n.sought()
	return now == w
}

// lookFor gives up a slow read once there is a later witness to look for, which lies on other disks.
func (n *newestObjects) lookFor(ctx context.Context, endpoint blob.View, w savedWitness) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep(ctx, RenewInterval/4) == nil && n.seeks(w) {
		}
		cancel()
	}()
	return endpoint.Has(ctx, w.Name())
}

// NeedlessWitnesses returns the names of those that a janitor may delete after it has put a later mark than m.
func (g *StoreGuard) NeedlessWitnesses(m Marks) []string {
	_, earlier := Witnesses(slices.DeleteFunc(slices.Clone(m.Names), isFromBackup))
	if g.conn.knownLevel() < level.Four {
		return earlier
	}
	// A host may yet publish any of this era that is later than the published one.
	kept := Witness{era: m.Era(), count: m.saved.count}
	return slices.DeleteFunc(earlier, func(name string) bool {
		w, _ := Witnesses([]string{name})
		return !w.Before(kept)
	})
}
