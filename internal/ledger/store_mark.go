package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// StoreMark ties etcd to its store. A collector raises Count in etcd, reads the roots
// at that very revision, and writes Count to the store before it deletes
// anything. So a store that is ahead of etcd means that etcd was restored, and
// one that is behind Stored is the wrong store.
type StoreMark struct {
	Count uint64
	// Stored is a count that is known to have reached the store.
	Stored uint64
	// Rev is when Count was raised.
	Rev int64
	// Moved says that Count was raised in another etcd cluster than this one.
	Moved bool
	// Restored says that a restore has been declared, and not yet cleared.
	Restored bool
	// Wanted says that a role has asked for a new mark since Rev.
	Wanted bool
	// Held says that the operator has stopped collection.
	Held bool
	// ReadAt is etcd's revision when the mark was read.
	ReadAt int64
	// ColdStart says that collection is locked until the operator takes the store over (cold_start.go).
	ColdStart bool

	etcd    uint64
	witness Witness
	// saved is the published witness, if savedRev is not zero (store_saved.go).
	saved savedWitness
	// awaited is what Stored must reach before any save is committed.
	awaited uint64
	// heard has the asks that were in the store of the mark Stored.
	heard string

	restoredRev, eraRev, storedRev, movedRev, savedRev, coldStartRev int64
}

// Era changes whenever a restore is declared.
func (m StoreMark) Era() uint64 { return m.witness.era }

// GetStoreMark reads the mark.
func (g *StoreGuard) GetStoreMark(ctx context.Context) (StoreMark, error) {
	asked := g.newest.beginRead()
	res, err := g.conn.read(ctx, kv.Get(markKey), kv.Get(storedMarkKey), kv.Get(restoredKey), kv.Get(clusterKey), kv.Get(eraKey), kv.Get(witnessKey),
		kv.Get(storeMovedKey), kv.Get(wantedMarkKey), kv.Get(heardKey), kv.Get(holdKey), kv.Get(provisionalKey), kv.Get(coldStartKey), kv.Get(savedKey))
	if err != nil {
		return StoreMark{}, err
	}
	if err := g.conn.checkCluster(res.Replies[3].One()); err != nil {
		return StoreMark{}, err
	}
	var m recordpb.Mark
	err = unmarshal(res.Replies[0].One(), &m)
	mark := StoreMark{Count: m.Count, Rev: res.Replies[0].One().Rev, etcd: res.Cluster, restoredRev: res.Replies[2].One().Rev}
	saved := res.Replies[12].One()
	g.newest.note(asked, res.Replies[1].One(), saved)
	mark.Stored, _ = binary.Uvarint(res.Replies[1].One().Value)
	mark.saved, mark.savedRev = decodeSaved(saved), saved.Rev
	mark.heard, mark.Held = string(res.Replies[8].One().Value), res.Replies[9].One().Rev != 0
	mark.Moved, mark.Restored = mark.Rev != 0 && m.EtcdCluster != res.Cluster, mark.restoredRev != 0
	mark.witness, mark.eraRev = decodeWitness(res.Replies[4].One(), res.Replies[5].One()), res.Replies[4].One().Rev
	mark.awaited, _ = binary.Uvarint(res.Replies[6].One().Value)
	mark.storedRev, mark.movedRev, mark.Wanted = res.Replies[1].One().Rev, res.Replies[6].One().Rev, res.Replies[7].One().Rev > mark.Rev
	coldStart := res.Replies[11].One()
	mark.ColdStart, mark.coldStartRev = coldStart.Rev != 0 && string(coldStart.Value) != coldStartEnded, coldStart.Rev
	if res.Replies[10].One().Rev == 0 {
		g.conn.provisional.Store(false)
	}
	mark.ReadAt = res.Rev
	g.era.Store(new(mark.Era()))
	return mark, err
}

// ClearRestore ends the restore that m has seen, if any. It fails with ErrConflict if there has been another.
func (g *StoreGuard) ClearRestore(ctx context.Context, m StoreMark) error {
	ch := new(change)
	ch.require(kv.Unchanged(eraKey, m.eraRev), ErrConflict)
	ch.delete(restoredKey)
	_, err := g.conn.apply(ctx, ch)
	return err
}

// StoreMarkPrefix starts the name of an empty object in the store, which ends in a mark's count or is a Witness.
// Each count has a name of its own, so a slow janitor cannot lower it.
const StoreMarkPrefix = "mark/"

// StoreMarkName is that of a count's object.
func StoreMarkName(count uint64) string { return StoreMarkPrefix + strconv.FormatUint(count, 10) }

// StoreMarkCounts returns the counts in the names that the store has under StoreMarkPrefix, and the highest.
func StoreMarkCounts(names []string) (counts []uint64, top uint64) {
	for _, name := range names {
		if count, err := strconv.ParseUint(strings.TrimPrefix(name, StoreMarkPrefix), 10, 63); err == nil {
			counts, top = append(counts, count), max(top, count)
		}
	}
	return counts, top
}

// Behind reports whether etcd was restored and that is yet to be declared, given the store's names under StoreMarkPrefix from before m was read.
func (m StoreMark) Behind(names []string) bool {
	_, top := StoreMarkCounts(names)
	latest, _ := Witnesses(names)
	return latest.compare(m.witness) > 0 || !m.Unclaimed() && (m.Moved || top > m.Count)
}

// NoticeRestore declares a restore that the names under StoreMarkPrefix show. A host calls it before it registers, as it may be sooner than any janitor.
func (g *StoreGuard) NoticeRestore(ctx context.Context, names []string) error {
	m, err := g.GetStoreMark(ctx)
	if err != nil || !m.Behind(names) {
		return err
	}
	return g.declareShown(ctx, m, names)
}

// declareShown declares the restore that names show, unless one has been declared since m was read.
func (g *StoreGuard) declareShown(ctx context.Context, m StoreMark, names []string) error {
	latest, _ := Witnesses(names)
	return g.declareRestored(ctx, max(latest.era, m.witness.era), kv.Unchanged(eraKey, m.eraRev), "")
}

// DeclareRestore is for an operator who has restored etcd together with the store, of which nothing may be left to tell.
// once is as in Commit.
func (g *StoreGuard) DeclareRestore(ctx context.Context, once string) error {
	m, err := g.GetStoreMark(ctx)
	if err != nil {
		return err
	}
	return g.declareRestored(ctx, m.witness.era, kv.Unchanged(eraKey, m.eraRev), once)
}

// declareRestored begins a later era than after, if the guard holds. That stops collection, voids every
// incarnation, and so every upload, and raises every sandbox's generation.
func (g *StoreGuard) declareRestored(ctx context.Context, after uint64, guard kv.Cmp, once string) error {
	ch := new(change)
	ch.require(guard, ErrConflict)
	ch.spend(once, nil)
	ch.put(restoredKey, nil)
	ch.delete(savedKey)
	ch.delete(holdKey) // which every backup that was made under one has
	// Clients may have seen generations that etcd has forgotten, those of an earlier restore too. None rises as fast as time.
	era := binary.AppendUvarint(nil, max(uint64(time.Now().UnixMilli()), after+1))
	ch.put(floorKey, era)
	ch.put(eraKey, era)
	if _, err := g.conn.apply(ctx, ch); err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrRepeated) {
		return err
	}
	return g.VoidRestored(ctx)
}

// VoidRestored marks dead every incarnation that is older than a declared
// restore, if there is one, and then raises the generations. It finishes a
// declaration that was cut short. Nobody can register until it has, so no sandbox runs meanwhile.
func (g *StoreGuard) VoidRestored(ctx context.Context) error {
	res, err := g.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Exists(floorKey)}, Then: []kv.Op{kv.Get(floorKey), readMembers()}})
	if err != nil || !res.Succeeded {
		return err
	}
	floor := res.Replies[0].One()
	members, err := decodeAll(res.Replies[1].Pairs, decodeStatus)
	if err != nil {
		return err
	}
	var changes []*change
	for _, s := range members {
		if s.State == Live {
			ch, err := markDead(s)
			if err != nil {
				return err
			}
			changes = append(changes, ch)
		}
	}
	if err := unlessConflict(g.conn.applyEach(ctx, changes)); err != nil {
		return err
	}
	if err := g.raiseGenerations(ctx, floor); errors.Is(err, ErrConflict) {
		return g.VoidRestored(ctx) // a record has changed, or another has finished
	} else if err != nil {
		return err
	}
	return g.conn.deleteUnchanged(ctx, []kv.Pair{floor})
}

// raiseGenerations tells every client that its sandbox may have gone back (rule 6).
func (g *StoreGuard) raiseGenerations(ctx context.Context, floor kv.Pair) error {
	generation, _ := binary.Uvarint(floor.Value)
	raise := func(all []*Sandbox) []*Sandbox {
		for _, s := range all {
			if s.Generation < generation {
				s.Generation, s.FromBackup = generation, true
			}
		}
		return all
	}
	dropped := false
	return g.conn.eachPage(ctx, kv.Prefix(sandboxPrefix), func(pairs []kv.Pair) error {
		var changes []*change
		for _, p := range pairs {
			all, err := decodeSandboxes(p)
			if err != nil || !slices.ContainsFunc(all, func(s *Sandbox) bool { return s.Generation < generation }) { // nobody can use one that is damaged
				continue
			}
			ch := new(change)
			ch.require(kv.Unchanged(floorKey, floor.Rev), ErrConflict)
			ch.require(kv.Unchanged(p.Key, p.Rev), ErrConflict)
			if err := ch.rewrite(p, raise); err != nil {
				return err
			}
			changes = append(changes, ch)
		}
		if len(changes) > 0 && !dropped {
			dropped = true
			g.space.dropHistory(ctx)
		}
		return errors.Join(g.conn.applyEach(ctx, changes)...)
	})
}
