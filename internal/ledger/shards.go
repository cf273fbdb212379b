package ledger

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// The first letters of its id put a sandbox or snapshot in a shard. Whatever
// transaction writes or deletes one also stamps its shard, with a value that no
// other has. A stamp is removed only from an empty shard. So a shard with the
// same stamp at two revisions has the same records at both, even if etcd has been
// restored in between, and a shard with no stamp has none.
const shardLen = 3

func shardOf(id string) string { return id[:min(len(id), shardLen)] }

// stamp notes that the record at key is written or deleted.
func (c *change) stamp(key string) {
	if strings.HasPrefix(key, imagePrefix) {
		c.hint(imagesKey)
	}
	for _, prefix := range []string{snapshotPrefix, sandboxPrefix} {
		if id, ok := strings.CutPrefix(key, prefix); ok {
			c.hint(stampPrefix + shardOf(id))
		}
	}
}

// shardReads are the reads of a shard's snapshots and sandboxes.
func shardReads(name string) []kv.Op {
	if len(name) < shardLen {
		return []kv.Op{kv.Get(snapshotPrefix + name), kv.Get(sandboxPrefix + name)}
	}
	return []kv.Op{kv.Prefix(snapshotPrefix + name), kv.Prefix(sandboxPrefix + name)}
}

// A shard is what some records hold. It never changes once it has been read.
type shard struct {
	stamp kv.Pair
	packs []heldPack
	// resting has the pairs with a record that no host runs on.
	resting []kv.Pair
	// unstamped is set if it has records and no stamp, as those of version 1 may.
	unstamped bool
}

type heldPack struct {
	id     pack.ID
	pinned bool
}

func (s *shard) add(p kv.Pair) error {
	records, err := decodeRecords(p)
	for _, r := range records {
		s.hold(r)
	}
	if slices.ContainsFunc(records, func(r Record) bool { return !pins(r) }) {
		s.resting = append(s.resting, p)
	}
	return err
}

func (s *shard) hold(r Record) {
	pinned := pins(r)
	for _, id := range r.packs() {
		at, found := slices.BinarySearchFunc(s.packs, id, func(h heldPack, id pack.ID) int { return h.id.Compare(id) })
		if !found {
			s.packs = slices.Insert(s.packs, at, heldPack{id: id})
		}
		s.packs[at].pinned = s.packs[at].pinned || pinned
	}
}

// A RootReader reads the roots again and again, and each time only the shards
// that have changed. It is safe for concurrent use.
type RootReader struct {
	ledger *Ledger
	// last is a lock too, which a caller can give up waiting for. It holds nil if all must be read.
	last chan map[string]*shard
}

// NewRootReader returns a reader whose first Read reads everything.
func (l *Ledger) NewRootReader() *RootReader {
	r := &RootReader{ledger: l, last: make(chan map[string]*shard, 1)}
	r.last <- nil
	return r
}

// Read returns what ReadRoots does. But resting, unless nil, sees only the
// records that no host runs on, and in no set order of kinds.
func (r *RootReader) Read(ctx context.Context, rev int64, resting func(Record)) (*Roots, error) {
	roots, hidden, err := r.ledger.readUnfinished(ctx, rev)
	if err != nil {
		return nil, err
	}
	images := new(shard)
	if err := r.ledger.scan(ctx, imagePrefix, roots.Rev, images.add); err != nil {
		return nil, err
	}
	shards, err := r.shards(ctx, roots.Rev)
	if err != nil {
		return nil, err
	}
	for _, s := range append([]*shard{images}, shards...) {
		for _, h := range s.packs {
			roots.Packs[h.id] = roots.Packs[h.id] || h.pinned
		}
		for i := 0; i < len(s.resting) && resting != nil; i++ {
			records, err := decodeRecords(s.resting[i])
			if err != nil {
				return nil, err
			}
			for _, record := range records {
				if !pins(record) && !isHidden(record, hidden) {
					resting(record)
				}
			}
		}
	}
	return roots, nil
}

// shards returns them as they are at rev, in order.
func (r *RootReader) shards(ctx context.Context, rev int64) (all []*shard, err error) {
	var last map[string]*shard
	select {
	case last = <-r.last:
		defer func() { r.last <- last }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	now := map[string]*shard{}
	var changed []string
	err = r.ledger.scan(ctx, stampPrefix, rev, func(p kv.Pair) error {
		name := suffix(p.Key, stampPrefix, 0)
		if s := last[name]; s != nil && s.stamp.Rev == p.Rev && slices.Equal(s.stamp.Value, p.Value) {
			now[name] = s
		} else {
			now[name], changed = &shard{stamp: p}, append(changed, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if last == nil {
		err = r.ledger.fillAll(ctx, rev, now)
	} else {
		err = r.ledger.fill(ctx, rev, now, changed)
	}
	if err != nil {
		return nil, err
	}
	unstamped := false
	for _, name := range slices.Sorted(maps.Keys(now)) {
		all, unstamped = append(all, now[name]), unstamped || now[name].unstamped
	}
	// Only a read of everything finds a shard that has no stamp.
	if last = now; unstamped {
		last = nil
	}
	return all, nil
}

// fillAll reads every record into shards, which are empty, and adds those that have no stamp.
func (l *Ledger) fillAll(ctx context.Context, rev int64, shards map[string]*shard) error {
	for _, prefix := range []string{snapshotPrefix, sandboxPrefix} {
		err := l.scan(ctx, prefix, rev, func(p kv.Pair) error {
			name := shardOf(suffix(p.Key, prefix, 0))
			if shards[name] == nil {
				shards[name] = &shard{unstamped: true}
			}
			return shards[name].add(p)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fill reads the records of the named shards, which are empty.
func (l *Ledger) fill(ctx context.Context, rev int64, shards map[string]*shard, names []string) error {
	// One fork can put thousands of records in a shard. Those are read on their own.
	const most = 256
	for names := range slices.Chunk(names, kv.MaxOps/2) {
		var ops []kv.Op
		for _, name := range names {
			for _, op := range shardReads(name) {
				ops = append(ops, op.At(rev).First(most))
			}
		}
		res, err := l.conn.read(ctx, ops...)
		if err != nil {
			return err
		}
		for i, reply := range res.Replies {
			addAll := func(pairs []kv.Pair) (err error) {
				for k := 0; k < len(pairs) && err == nil; k++ {
					err = shards[names[i/2]].add(pairs[k])
				}
				return err
			}
			if len(reply.Pairs) < reply.Count {
				err = l.conn.eachPage(ctx, ops[i], addAll)
			} else {
				err = addAll(reply.Pairs)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// removeStamps takes the stamps off empty shards. It looks only at those stamped since it last did.
func (l *Ledger) removeStamps(ctx context.Context) error {
	rev, err := l.Revision(ctx)
	if err != nil {
		return err
	}
	var fresh []kv.Pair
	since := l.stampsSeen.Load()
	err = l.scan(ctx, stampPrefix, rev, func(p kv.Pair) error {
		if p.Rev > since || since > rev {
			fresh = append(fresh, p)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var bare []kv.Pair
	for stamps := range slices.Chunk(fresh, kv.MaxOps/2) {
		var ops []kv.Op
		for _, p := range stamps {
			for _, op := range shardReads(suffix(p.Key, stampPrefix, 0)) {
				ops = append(ops, op.At(rev).Count())
			}
		}
		res, err := l.conn.read(ctx, ops...)
		if err != nil {
			return err
		}
		for i, p := range stamps {
			if res.Replies[2*i].Count+res.Replies[2*i+1].Count == 0 {
				bare = append(bare, p)
			}
		}
	}
	if err = l.conn.deleteUnchanged(ctx, bare); err == nil {
		l.stampsSeen.Store(rev)
	}
	return err
}
