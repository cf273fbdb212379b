package ledger

import (
	"context"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Roots is everything that holds packs, at one revision.
type Roots struct {
	Rev int64
	// Packs has every pack that a record holds. It is true for those that
	// compaction cannot free, since a host or a pending fork holds them.
	Packs   map[pack.ID]bool
	Uploads map[pack.UploadID]bool
}

// Reach reports whether a root holds the pack.
func (r *Roots) Reach(id pack.ID) bool {
	_, held := r.Packs[id]
	return held || r.Uploads[id.Upload]
}

func (r *Roots) hold(ids []pack.ID, pinned bool) {
	for _, id := range ids {
		r.Packs[id] = r.Packs[id] || pinned
	}
}

// ReadRoots reads every root at revision rev, or at the present one if rev is
// zero. It fails if any cannot be read. visit, unless nil, sees each record but
// the children of pending forks: images, then snapshots, then sandboxes.
func (l *Ledger) ReadRoots(ctx context.Context, rev int64, visit func(Record)) (*Roots, error) {
	roots, hidden, err := l.readUnfinished(ctx, rev)
	if err != nil {
		return nil, err
	}
	// Siblings are neighbours, and often hold the same packs.
	var last []pack.ID
	lastPinned := false
	for _, prefix := range []string{imagePrefix, snapshotPrefix, sandboxPrefix} {
		err := l.scan(ctx, prefix, roots.Rev, func(p kv.Pair) error {
			records, err := decodeRecords(p)
			for _, r := range records {
				if packs, pinned := r.packs(), pins(r); pinned != lastPinned || !slices.Equal(packs, last) {
					roots.hold(packs, pinned)
					last, lastPinned = packs, pinned
				}
				if visit != nil && !isHidden(r, hidden) {
					visit(r)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return roots, nil
}

// readUnfinished reads the roots that are not records, and names the families that are hidden.
func (l *Ledger) readUnfinished(ctx context.Context, rev int64) (roots *Roots, hidden map[string]bool, err error) {
	res, err := l.conn.read(ctx, kv.Get(clusterKey).At(rev), kv.Prefix(uploadPrefix).Keys().At(rev), kv.Prefix(pendingPrefix).At(rev))
	if err != nil {
		return nil, nil, err
	}
	if err := l.conn.checkCluster(res.Replies[0].One()); err != nil {
		return nil, nil, err
	}
	if rev == 0 {
		rev = res.Rev
	}
	roots = &Roots{Rev: rev, Packs: map[pack.ID]bool{}, Uploads: map[pack.UploadID]bool{}}
	for _, p := range res.Replies[1].Pairs {
		id, err := decodeUpload(p)
		if err != nil {
			return nil, nil, err
		}
		roots.Uploads[id] = true
	}
	hidden = map[string]bool{}
	for _, p := range res.Replies[2].Pairs {
		var m recordpb.Pending
		if err := unmarshal(p, &m); err != nil {
			return nil, nil, err
		}
		root, err := decodeRoot(p, m.Root)
		if err != nil {
			return nil, nil, err
		}
		roots.hold(root.Packs, true)
		hidden[suffix(p.Key, pendingPrefix, 0)] = true
	}
	return roots, hidden, nil
}

// pins reports whether a host may be running on r's packs.
func pins(r Record) bool {
	s, ok := r.(*Sandbox)
	return ok && !s.Paused()
}

func isHidden(r Record, hidden map[string]bool) bool {
	s, ok := r.(*Sandbox)
	return ok && hidden[Family(s.ID)]
}

// decodeRecords is decodeRecord for a pair that may be a group.
func decodeRecords(p kv.Pair) (records []Record, err error) {
	if !strings.HasPrefix(p.Key, sandboxPrefix) {
		return decodeAll([]kv.Pair{p}, decodeRecord)
	}
	all, err := decodeSandboxes(p)
	for _, s := range all {
		records = append(records, s)
	}
	return records, err
}

func decodeRecord(p kv.Pair) (Record, error) {
	switch {
	case strings.HasPrefix(p.Key, sandboxPrefix):
		return decodeSandbox(p)
	case strings.HasPrefix(p.Key, snapshotPrefix):
		return decodeSnapshot(p)
	default:
		return decodeImage(p)
	}
}

// scanPage is how many records a scan reads at a time.
const scanPage = 4000

// scan visits every pair under prefix at rev, in order. etcd counts a whole
// range whatever the limit, so paging through one takes quadratic time. Names
// are hashes, though, so their first two letters cut it into even parts.
func (l *Ledger) scan(ctx context.Context, prefix string, rev int64, visit func(kv.Pair) error) error {
	const parts = len(alphabet) * len(alphabet)
	all := kv.Prefix(prefix).At(rev).First(scanPage)
	op, part, stride := all, 0, 0
	for {
		reply, err := l.conn.readOne(ctx, op)
		if err != nil {
			return err
		}
		for _, p := range reply.Pairs {
			if err := visit(p); err != nil {
				return err
			}
		}
		n := len(reply.Pairs)
		switch {
		case n == reply.Count && op.End == all.End:
			return nil
		case n == reply.Count:
			op.Key = op.End
		case stride == 0:
			op, stride = op.After(reply.Pairs[n-1].Key), max(1, parts*scanPage*3/4/reply.Count)
		default:
			op = op.After(reply.Pairs[n-1].Key)
			continue
		}
		for op.End = ""; op.End <= op.Key; {
			if part += stride; part >= parts {
				op.End = all.End
				break
			}
			op.End = prefix + string([]byte{alphabet[part/len(alphabet)], alphabet[part%len(alphabet)]})
		}
	}
}
