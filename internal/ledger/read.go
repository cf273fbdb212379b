package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// The size of a page when none is asked for, and at most.
const (
	DefaultPage = 1000
	MaxPage     = 10000
)

// familiesAtOnce is how many one read of a listing takes. A page's reads go side by side, as they set the pace of a batch by label.
const familiesAtOnce = 96

// hostReads is how many records a host reads at a time, single ones aside. A preemption reaches all hosts at once, and
// their renewals would wait while etcd read every record for them.
const hostReads = 32

// A reader is a connection's read or readInTurn.
type reader func(context.Context, ...kv.Op) (kv.Result, error)

// readSandboxes runs fewer than kv.MaxOps reads of sandbox records, and passes
// each record to visit with the index of its read, unless its fork is pending
// at the same revision.
func (l *Ledger) readSandboxes(ctx context.Context, read reader, ops []kv.Op, visit func(op int, s *Sandbox)) ([]kv.Reply, error) {
	asked := time.Now()
	res, err := read(ctx, append(slices.Clip(ops), kv.Prefix(pendingPrefix).Keys())...)
	if err != nil {
		return nil, err
	}
	hidden := map[string]bool{}
	for _, p := range res.Replies[len(ops)].Pairs {
		hidden[suffix(p.Key, pendingPrefix, 0)] = true
	}
	for i, reply := range res.Replies[:len(ops)] {
		for _, p := range reply.Pairs {
			all, err := decodeSandboxes(p)
			if err != nil {
				return nil, err
			}
			from := &source{p, asked}
			for _, s := range all {
				if s.source = from; !hidden[Family(s.ID)] {
					visit(i, s)
				}
			}
		}
	}
	return res.Replies[:len(ops)], nil
}

// GetSandboxes returns a record for each id, tombstones included, and nil for
// an id that has none. It takes any number of ids.
func (l *Ledger) GetSandboxes(ctx context.Context, ids []string) ([]*Sandbox, error) {
	records := make([]*Sandbox, len(ids))
	if len(ids) == 0 {
		return records, nil
	}
	if len(ids) == 1 {
		record, err := l.singles.get(ctx, ids[0])
		if err != nil {
			return nil, err
		}
		return []*Sandbox{record}, nil
	}
	size, reading := 4*GroupSize, l.reading.Load()
	paced := reading != nil
	if paced {
		size = hostReads
	}
	err := inChunks(ctx, ids, size, func(ctx context.Context, start int, ids []string) error {
		if paced {
			if err := reading.Acquire(ctx, int64(len(ids))); err != nil {
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			defer reading.Release(int64(len(ids)))
		}
		return l.getInto(ctx, l.conn.readInTurn, ids, records[start:])
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

// getInto reads each id's own key and its group's at one revision. Neighbours in ids that can share a group take one read.
func (l *Ledger) getInto(ctx context.Context, read reader, ids []string, records []*Sandbox) error {
	for len(ids) > 0 {
		var ops []kv.Op
		var runs [][2]int // of ids, by op
		end := 0
		for end < len(ids) && len(ops)+2 < kv.MaxOps {
			start, name := end, groupOf(ids[end])
			for end++; end < len(ids) && name != "" && groupOf(ids[end]) == name; {
				end++
			}
			op := kv.Get(sandboxPrefix + slices.Min(ids[start:end]))
			if end-start > 1 {
				op.End = sandboxPrefix + name + "\x00"
			} else if name != "" {
				ops, runs = append(ops, kv.Get(sandboxPrefix+name)), append(runs, [2]int{start, end})
			}
			ops, runs = append(ops, op), append(runs, [2]int{start, end})
		}
		_, err := l.readSandboxes(ctx, read, ops, func(op int, s *Sandbox) {
			for i, taken := runs[op][0], false; i < runs[op][1]; i++ {
				if ids[i] == s.ID {
					if records[i] = s; taken {
						records[i] = new(*s)
					}
					taken = true
				}
			}
		})
		if err != nil {
			return err
		}
		ids, records = ids[end:], records[end:]
	}
	return nil
}

// GetSandbox returns one record, which may be a tombstone, or ErrNotFound.
func (l *Ledger) GetSandbox(ctx context.Context, id string) (*Sandbox, error) {
	records, err := l.GetSandboxes(ctx, []string{id})
	if err != nil {
		return nil, err
	}
	if records[0] == nil {
		return nil, fmt.Errorf("sandbox %s: %w", id, ErrNotFound)
	}
	return records[0], nil
}

// OwnedBy returns the ids of the sandboxes and tombstones that name an
// incarnation. Some may belong to a pending fork, and have no record yet.
func (l *Ledger) OwnedBy(ctx context.Context, id IncarnationID) ([]string, error) {
	prefix := ownerPrefix + string(id)
	res, err := l.conn.read(ctx, kv.Prefix(prefix).Keys())
	if err != nil {
		return nil, err
	}
	names := suffixes(res.Replies[0].Pairs, prefix, 0)
	ids, err := l.membersOn(ctx, id, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isGroup(name) }), res.Rev)
	if err != nil {
		return nil, err
	}
	ids = append(ids, slices.DeleteFunc(names, isGroup)...)
	slices.Sort(ids)
	return ids, nil
}

// readIndex returns the suffixes of the keys that op reads.
func (l *Ledger) readIndex(ctx context.Context, op kv.Op, prefix string) ([]string, error) {
	reply, err := l.conn.readOne(ctx, op.Keys())
	return suffixes(reply.Pairs, prefix, 0), err
}

func pageSize(limit int) int {
	if limit <= 0 {
		return DefaultPage
	}
	return min(limit, MaxPage)
}

func matches(have, want map[string]string) bool {
	for name, value := range want {
		if got, ok := have[name]; !ok || got != value {
			return false
		}
	}
	return true
}

// rarest returns the index under prefix of the label that has fewest entries.
func (l *Ledger) rarest(ctx context.Context, prefix string, labels map[string]string) (string, error) {
	hashes := labelHashes(labels)
	if len(hashes) == 1 {
		return prefix + hashes[0], nil
	}
	ops := make([]kv.Op, min(len(hashes), MaxLabels))
	for i := range ops {
		ops[i] = kv.Prefix(prefix + hashes[i]).Count()
	}
	res, err := l.conn.read(ctx, ops...)
	best := 0
	for i, reply := range res.Replies {
		if reply.Count < res.Replies[best].Count {
			best = i
		}
	}
	return prefix + hashes[best], err
}

// ListSandboxes returns up to limit sandboxes that have all of labels, in order
// of id and without tombstones. page is empty at first and then the last call's
// next, which is empty at the end. Only the last page may be empty.
func (l *Ledger) ListSandboxes(ctx context.Context, labels map[string]string, page string, limit int) (found []*Sandbox, next string, err error) {
	return l.listSandboxes(ctx, labels, page, limit, false)
}

// ListWithTombstones is ListSandboxes with them.
func (l *Ledger) ListWithTombstones(ctx context.Context, labels map[string]string, page string, limit int) (found []*Sandbox, next string, err error) {
	return l.listSandboxes(ctx, labels, page, limit, true)
}

func (l *Ledger) listSandboxes(ctx context.Context, labels map[string]string, page string, limit int, tombstones bool) (found []*Sandbox, next string, err error) {
	limit = pageSize(limit)
	var index familyIndex
	if len(labels) > 0 {
		if index.prefix, err = l.rarest(ctx, familyLabelPrefix, labels); err != nil {
			return nil, "", err
		}
	}
	// Without an index, how many sandboxes a key holds is learnt on the way.
	for perKey := GroupSize; len(found) < limit; {
		ops, end, err := l.nextRanges(ctx, &index, page, limit-len(found), perKey)
		if err != nil {
			return nil, "", err
		}
		byOp, read, replies := make([][]*Sandbox, len(ops)), make([]int, len(ops)), make([]kv.Reply, len(ops))
		err = inChunks(ctx, ops, familiesAtOnce, func(ctx context.Context, start int, ops []kv.Op) error {
			some, err := l.readSandboxes(ctx, l.conn.readInTurn, ops, func(i int, s *Sandbox) {
				i += start
				if read[i]++; s.ID > page && (tombstones || !s.Destroyed) && matches(s.Labels, labels) {
					byOp[i] = append(byOp[i], s)
				}
			})
			copy(replies[start:], some)
			return err
		})
		if err != nil {
			return nil, "", err
		}
		for i, reply := range replies {
			slices.SortFunc(byOp[i], func(a, b *Sandbox) int { return strings.Compare(a.ID, b.ID) })
			if n := len(reply.Pairs); n < reply.Count {
				end, perKey = readUpTo(reply.Pairs), max(1, read[i]/n)
				found = append(found, slices.DeleteFunc(byOp[i], func(s *Sandbox) bool { return s.ID > end })...)
				break
			}
			found = append(found, byOp[i]...)
		}
		if page = end; page == "" {
			break
		}
	}
	if len(found) > limit {
		return found[:limit], found[limit-1].ID, nil
	}
	return found, page, nil
}

// readUpTo returns a name up to which pairs, of which there are more than GroupSize, hold every sandbox.
// The last few may have siblings in a group that was cut off.
func readUpTo(pairs []kv.Pair) string {
	names := suffixes(pairs[len(pairs)-GroupSize-1:], sandboxPrefix, 0)
	last := GroupSize
	for last > 0 && !isGroup(names[last]) && groupOf(names[last]) == groupOf(names[GroupSize]) {
		last--
	}
	return names[last]
}

// A familyIndex is the families that have a label. etcd walks all the rest to answer a read of a few, so they are read ahead.
type familyIndex struct {
	prefix string
	ahead  []kv.Pair
	// beyond is how many follow those.
	beyond int
}

// nextRanges returns reads of about want sandboxes past the id after, from the
// families in index or from all. end is an id that follows those reads' ranges,
// or empty if nothing does.
func (l *Ledger) nextRanges(ctx context.Context, index *familyIndex, after string, want, perKey int) (ops []kv.Op, end string, err error) {
	if index.prefix == "" {
		return []kv.Op{kv.Prefix(sandboxPrefix).After(sandboxPrefix + after).First(want/perKey + GroupSize + 1)}, "", nil
	}
	// "~" sorts after every child's number.
	families := kv.Prefix(index.prefix).First(kv.MaxOps - 1 + want/16)
	if families.Key = index.prefix + Family(after); after == Family(after)+"~" {
		families = families.After(index.prefix + after)
	}
	if index.ahead = slices.DeleteFunc(index.ahead, func(p kv.Pair) bool { return p.Key < families.Key }); len(index.ahead) == 0 {
		reply, err := l.conn.readOne(ctx, families)
		if err != nil {
			return nil, "", err
		}
		index.ahead, index.beyond = reply.Pairs, reply.Count-len(reply.Pairs)
	}
	// Families shrink, so read a few more than could fill the page.
	room := uint64(want + want/8 + 2*GroupSize)
	taken := 0
	for _, p := range index.ahead {
		family := Family(suffix(p.Key, index.prefix, 0))
		if taken++; end == family+"~" {
			continue
		}
		ops, end = append(ops, kv.Prefix(sandboxPrefix+family).After(sandboxPrefix+after).First(want+GroupSize)), family+"~"
		size, _ := binary.Uvarint(p.Value) // a label that was set later has none
		if room -= min(room, cmp.Or(size, GroupSize)); room == 0 {
			break
		}
	}
	if taken == len(index.ahead)+index.beyond {
		end = ""
	}
	return ops, end, nil
}

// getAll returns the records under prefix with these names, without absent ones.
func getAll[R any](ctx context.Context, l *Ledger, prefix string, names []string, decode func(kv.Pair) (R, error)) ([]R, error) {
	var pairs []kv.Pair
	for chunk := range slices.Chunk(names, kv.MaxOps) {
		ops := make([]kv.Op, len(chunk))
		for i, name := range chunk {
			ops[i] = kv.Get(prefix + name)
		}
		res, err := l.conn.readInTurn(ctx, ops...)
		if err != nil {
			return nil, err
		}
		for _, reply := range res.Replies {
			pairs = append(pairs, reply.Pairs...)
		}
	}
	return decodeAll(pairs, decode)
}

func decodeAll[R any](pairs []kv.Pair, decode func(kv.Pair) (R, error)) (records []R, err error) {
	records = make([]R, len(pairs))
	for i, p := range pairs {
		if records[i], err = decode(p); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func getOne[R any](ctx context.Context, l *Ledger, kind, prefix, name string, decode func(kv.Pair) (*R, error)) (*R, error) {
	records, err := getAll(ctx, l, prefix, []string{name}, decode)
	if err != nil {
		return nil, err
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%s %s: %w", kind, name, ErrNotFound)
	}
	return records[0], nil
}

// GetSnapshot returns a snapshot or ErrNotFound.
func (l *Ledger) GetSnapshot(ctx context.Context, id string) (*Snapshot, error) {
	return getOne(ctx, l, "snapshot", snapshotPrefix, id, decodeSnapshot)
}

// GetImage returns an image or ErrNotFound.
func (l *Ledger) GetImage(ctx context.Context, name string) (*Image, error) {
	return getOne(ctx, l, "image", imagePrefix, name, decodeImage)
}

// Reread returns r as it is now, or ErrNotFound.
func (l *Ledger) Reread(ctx context.Context, r Record) (Record, error) {
	switch r := r.(type) {
	case *Sandbox:
		return l.GetSandbox(ctx, r.ID)
	case *Snapshot:
		return l.GetSnapshot(ctx, r.ID)
	default:
		return l.GetImage(ctx, r.(*Image).Name)
	}
}

// ListSnapshots is like ListSandboxes.
func (l *Ledger) ListSnapshots(ctx context.Context, labels map[string]string, page string, limit int) (found []*Snapshot, next string, err error) {
	limit = pageSize(limit)
	index := snapshotPrefix
	if len(labels) > 0 {
		if index, err = l.rarest(ctx, snapshotLabelPrefix, labels); err != nil {
			return nil, "", err
		}
	}
	for len(found) < limit {
		want := limit - len(found)
		ids, err := l.readIndex(ctx, kv.Prefix(index).After(index+page).First(want), index)
		if err != nil {
			return nil, "", err
		}
		records, err := getAll(ctx, l, snapshotPrefix, ids, decodeSnapshot)
		if err != nil {
			return nil, "", err
		}
		found = append(found, slices.DeleteFunc(records, func(s *Snapshot) bool { return !matches(s.Labels, labels) })...)
		if len(ids) < want {
			return found, "", nil
		}
		page = ids[want-1]
	}
	return found, page, nil
}

// ListImages returns every image, in order of name.
func (l *Ledger) ListImages(ctx context.Context) ([]*Image, error) {
	return l.ListImagesWithPrefix(ctx, "")
}

// ImagesStamp changes whenever an image is written or deleted.
func (l *Ledger) ImagesStamp(ctx context.Context) (string, error) {
	reply, err := l.conn.readOne(ctx, kv.Get(imagesKey))
	return string(reply.One().Value), err
}

// ListImagesWithPrefix returns the images whose names begin with prefix, in order of name.
func (l *Ledger) ListImagesWithPrefix(ctx context.Context, prefix string) ([]*Image, error) {
	reply, err := l.conn.readOne(ctx, kv.Prefix(imagePrefix+prefix))
	if err != nil {
		return nil, err
	}
	return decodeAll(reply.Pairs, decodeImage)
}

// Counts is how many records there are.
type Counts struct {
	// Sandboxes leaves tombstones out, but not the children of pending forks.
	Sandboxes, Tombstones, Snapshots, Images, Uploads int
}

// Count walks etcd's index in memory, and reads no record.
func (l *Ledger) Count(ctx context.Context) (Counts, error) {
	boxes, err := l.conn.read(ctx, append([]kv.Op{kv.Prefix(sandboxPrefix).Count(), kv.Prefix(tombstonePrefix).Count()}, sizeReads...)...)
	if err != nil {
		return Counts{}, err
	}
	others, err := l.conn.read(ctx, kv.Prefix(snapshotPrefix).Count(), kv.Prefix(imagePrefix).Count(), kv.Prefix(uploadPrefix).Count())
	if err != nil {
		return Counts{}, err
	}
	b, r := boxes.Replies, others.Replies
	grouped, _ := spared(b[2:])
	return Counts{Sandboxes: b[0].Count + grouped - b[1].Count, Tombstones: b[1].Count, Snapshots: r[0].Count, Images: r[1].Count, Uploads: r[2].Count}, nil
}

// ImageToReplace returns the record that a new image of this name must be committed as.
func (l *Ledger) ImageToReplace(ctx context.Context, name string) (*Image, error) {
	image, err := l.GetImage(ctx, name)
	if errors.Is(err, ErrNotFound) {
		image, err = &Image{Name: name}, nil
	}
	if err != nil {
		return nil, err
	}
	image.Created = time.Now()
	return image, nil
}
