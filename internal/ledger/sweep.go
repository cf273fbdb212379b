package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// sweepPage is how many index entries a sweep takes at a time.
const sweepPage = 2000

// A Clock says which lifetimes are over. Their ends are by the wall clocks of other machines.
type Clock interface {
	// Now is the wall clock. Nothing that ends later is over.
	Now() time.Time
	// Over judges a lifetime that was written at rev.
	Over(rev int64, life time.Duration, end time.Time) bool
	// IsFenced reports whether the incarnation with that id was fenced when it was last looked at. One that is only suspected may come back.
	IsFenced(incarnation string) bool
}

// due reads the entries of a time index that are due at now.
func due(prefix string, now time.Time) kv.Op {
	return kv.Op{Key: prefix, End: prefix + timeKey(now)}
}

func suffixes(pairs []kv.Pair, prefix string, skip int) []string {
	names := make([]string, len(pairs))
	for i, p := range pairs {
		names[i] = suffix(p.Key, prefix, skip)
	}
	return names
}

// revisions returns when the life in each entry of an index of expiry began. One that has left a group says so itself.
func revisions(pairs []kv.Pair) map[string]int64 {
	revs := make(map[string]int64, len(pairs))
	for _, p := range pairs {
		earlier, _ := binary.Varint(p.Value)
		revs[p.Key] = cmp.Or(earlier, p.Rev)
	}
	return revs
}

// Tombstones deletes those whose incarnation is fenced, and returns the ids of
// the others by incarnation.
func (l *Ledger) Tombstones(ctx context.Context) (map[IncarnationID][]string, error) {
	waiting := map[IncarnationID][]string{}
	return waiting, l.conn.sweep(ctx, kv.Prefix(tombstonePrefix).Keys(), func(pairs []kv.Pair) error {
		left, err := l.destroyIf(ctx, suffixes(pairs, tombstonePrefix, 0), func(s *Sandbox) bool { return s.Destroyed })
		for _, s := range left {
			waiting[s.Incarnation] = append(waiting[s.Incarnation], s.ID)
		}
		return err
	})
}

// Tidy removes the ledger's own leftovers: uploads of dead incarnations, label
// entries and old receipts of empty families, stamps of empty shards, old keys of calls, and unused lanes. It also removes old temporary images.
func (l *Ledger) Tidy(ctx context.Context, clock Clock) error {
	now := clock.Now()
	return errors.Join(
		l.Uploads.closeOrphanedUploads(ctx),
		l.removeStamps(ctx),
		removeTemporaryImages(ctx, l, clock),
		l.conn.forgetDepartures(ctx, clock),
		l.conn.removeRefusals(ctx),
		l.conn.sweep(ctx, kv.Prefix(shrunkPrefix).Keys(), func(hints []kv.Pair) error {
			return inChunks(ctx, hints, kv.MaxOps/2, func(ctx context.Context, _ int, hints []kv.Pair) error {
				return l.retireFamilies(ctx, hints, now)
			})
		}),
		l.forget(ctx, clock, forgetPrefix, familyPrefix, ForkMemory),
		l.forget(ctx, clock, spentExpiryPrefix, spentPrefix, KeyMemory),
		l.conn.sweep(ctx, kv.Prefix(lanePrefix), func(pairs []kv.Pair) error {
			return l.conn.deleteUnchanged(ctx, slices.DeleteFunc(pairs, func(p kv.Pair) bool {
				var m recordpb.Lane
				return unmarshal(p, &m) != nil && string(p.Value) != barValue || !clock.Over(p.Rev, laneLifetime, decodeTime(m.Used).Add(laneLifetime))
			}))
		}))
}

// forget deletes the keys under prefix whose entries in a time index have lasted for memory.
func (l *Ledger) forget(ctx context.Context, clock Clock, index, prefix string, memory time.Duration) error {
	return l.conn.sweep(ctx, due(index, clock.Now()), func(pairs []kv.Pair) error {
		pairs = slices.DeleteFunc(pairs, func(p kv.Pair) bool { return !clock.Over(p.Rev, memory, timeIn(p.Key, index)) })
		changes := make([]*change, len(pairs))
		for i, p := range pairs {
			changes[i] = consume(p)
			changes[i].delete(prefix + suffix(p.Key, index, timeLen))
		}
		return unlessConflict(l.conn.applyEach(ctx, changes))
	})
}

// retireFamilies takes the hinted families that are empty out of the label
// index. A family never grows, so it stays empty for as long as its receipt.
func (l *Ledger) retireFamilies(ctx context.Context, hints []kv.Pair, now time.Time) error {
	var ops []kv.Op
	families := suffixes(hints, shrunkPrefix, 0)
	for _, family := range families {
		ops = append(ops, kv.Get(familyPrefix+family), kv.Prefix(sandboxPrefix+family).Count())
	}
	res, err := l.conn.read(ctx, ops...)
	if err != nil {
		return err
	}
	changes := make([]*change, len(hints))
	for i, family := range families {
		ch, receipt := consume(hints[i]), res.Replies[2*i].One()
		changes[i] = ch
		var m recordpb.Family
		if err := unmarshal(receipt, &m); err != nil {
			return err
		}
		if receipt.Rev == 0 || m.Empty || res.Replies[2*i+1].Count > 0 {
			continue
		}
		ch.require(kv.Unchanged(receipt.Key, receipt.Rev), ErrConflict)
		for _, hash := range m.Labels {
			ch.delete(familyLabelPrefix + hash + family)
		}
		m.Labels, m.Empty = nil, true
		ch.put(receipt.Key, mustMarshal(&m))
		ch.put(forgetPrefix+timeKey(now.Add(ForkMemory))+family, nil)
	}
	return unlessConflict(l.conn.applyEach(ctx, changes))
}

// Revision returns etcd's present revision.
func (l *Ledger) Revision(ctx context.Context) (int64, error) {
	res, err := l.conn.read(ctx, kv.Get(clusterKey))
	return res.Rev, err
}

// CompactHistory lets etcd forget what came before rev. A ReadRoots or a write
// that still needs it fails, so keep a few minutes.
func (l *Ledger) CompactHistory(ctx context.Context, rev int64) error {
	if err := l.conn.store.Compact(ctx, rev); !errors.Is(err, kv.ErrCompacted) {
		return err
	}
	return nil
}
