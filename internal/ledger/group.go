package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Siblings that a fork puts on one host share one etcd record, a group (journal/group-records.md, test/model/groups.pml).
// Callers see none of this: each member is a *Sandbox with a Rev of its own, and no sibling's change conflicts with it.
//
//   - Exactly one record owns an id. A member leaves its group in the transaction that makes its own record, and never returns.
//   - A read of an id takes both places at one revision.
//   - A group is written only by compare-and-swap, and carries over the members that the writer does not name.
const (
	// GroupSize is how many consecutive children can share a group.
	GroupSize = 32
	// groupMark ends a group's name, which so sorts just after the last id that it can have.
	groupMark = "~"
	// A group has records of up to 1 KiB << weight, for a weight below weights. Larger ones get no group.
	weights = 4
	// Members whose change would take their group past maxGroupBytes leave it.
	maxGroupBytes = 64 << 10
)

// A group is the content of a group's record.
type group struct {
	name    string
	members []*Sandbox // in order of id
	weight  int
}

// A groupRef is how members know their group: as the latest version that was seen by those that were read together.
type groupRef struct {
	name   string
	latest atomic.Pointer[kv.Pair]
	// read is kept until the first write.
	read atomic.Pointer[decodedGroup]
}

// A decodedGroup has members that no caller holds, and so never change.
type decodedGroup struct {
	kv.Pair
	group
}

func isGroup(name string) bool { return strings.HasSuffix(name, groupMark) }

// childNumber undoes childID, also for a group's name.
func childNumber(id string) (int, bool) {
	digits := strings.TrimSuffix(id[len(Family(id)):], groupMark)
	n, err := strconv.ParseUint(digits, 16, 16)
	return int(n), err == nil && len(digits) == childLen
}

// groupOf names the one group that id can be in. It is "" for what no fork makes.
func groupOf(id string) string {
	n, ok := childNumber(id)
	if !ok {
		return ""
	}
	return childID(Family(id), n|(GroupSize-1)) + groupMark
}

// idsUnder returns every id that the names in an index can stand for.
func idsUnder(names []string) (ids []string) {
	for _, name := range names {
		if !isGroup(name) {
			ids = append(ids, name)
			continue
		}
		last, _ := childNumber(name)
		for n := last &^ (GroupSize - 1); n <= last; n++ {
			ids = append(ids, childID(Family(name), n))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// indexedAs is the name that stands for s in the indexes of owners and of expiry.
func (s *Sandbox) indexedAs() string {
	if s.group != nil {
		return s.group.name
	}
	return s.ID
}

func sizeIndex(weight, members int) string {
	return fmt.Sprintf("%s%x%02x", groupSizePrefix, weight, members)
}

// indexKeys are in order.
func (g *group) indexKeys() (keys []string) {
	for _, s := range g.members {
		keys = append(keys, s.indexKeys()...)
	}
	if len(g.members) > 1 {
		keys = append(keys, sizeIndex(g.weight, len(g.members))+g.name)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// putGroup replaces was with now, whose encoding is value. A member whose Rev is zero counts as written by c.
func (c *change) putGroup(was, now *group, value []byte) {
	key := sandboxPrefix + now.name
	if c.stamp(key); len(now.members) == 0 {
		c.delete(key)
	} else {
		c.put(key, value)
	}
	c.reindex(was.indexKeys(), now.indexKeys())
}

// putAlone gives a member a record of its own. Its life goes on from when it began.
func (c *change) putAlone(s Sandbox) error {
	s.group, s.was = nil, nil
	if err := c.putRecord(&s); err != nil {
		return err
	}
	for i, op := range c.writes {
		if s.lifeRev != 0 && strings.HasPrefix(op.Key, sandboxExpiryPrefix) {
			c.writes[i].Value = binary.AppendVarint(nil, s.lifeRev)
		}
	}
	return nil
}

// rewritten returns a copy of a member that has been changed, as its group is to have it.
func (s *Sandbox) rewritten() *Sandbox {
	next, was := *s, s.was
	next.Rev, next.lifeRev, next.group = 0, 0, was.group
	if s.mortal() && was.mortal() && timeKey(s.Expires) == timeKey(was.Expires) {
		next.lifeRev = cmp.Or(was.lifeRev, was.Rev)
	}
	return &next
}

// sizeReads count the groups of each weight and size.
var sizeReads = func() (ops []kv.Op) {
	for weight := range weights {
		for members := 2; members <= GroupSize; members++ {
			ops = append(ops, kv.Prefix(sizeIndex(weight, members)).Count())
		}
	}
	return slices.Clip(ops)
}()

// spared returns how many records groups make needless, and at most how many bytes, from the replies to sizeReads.
func spared(replies []kv.Reply) (records int, bytes int64) {
	for i, reply := range replies[:len(sizeReads)] {
		n := reply.Count * (1 + i%(GroupSize-1))
		records, bytes = records+n, bytes+int64(n)<<(10+i/(GroupSize-1))
	}
	return records, bytes
}

// sparedBytes measures what spared returns. While there are few groups, listing them costs etcd less than sizeReads.
func (sp *Space) sparedBytes(ctx context.Context) (int64, error) {
	res, err := sp.conn.try(ctx, 0, kv.Txn{Then: []kv.Op{kv.Prefix(groupSizePrefix).Keys().First(len(sizeReads))}}, time.Second)
	if err != nil {
		return 0, err
	}
	if listed := res.Replies[0]; listed.Count == len(listed.Pairs) {
		res.Replies = make([]kv.Reply, len(sizeReads))
		for _, p := range listed.Pairs {
			if i := slices.IndexFunc(sizeReads, func(op kv.Op) bool { return strings.HasPrefix(p.Key, op.Key) }); i >= 0 {
				res.Replies[i].Count++
			}
		}
	} else if res, err = sp.conn.try(ctx, 0, kv.Txn{Then: sizeReads}, time.Second); err != nil {
		return 0, err
	}
	_, bytes := spared(res.Replies)
	return bytes, nil
}

// membersOn returns the ids of the named groups' members that an incarnation had at rev.
func (l *Ledger) membersOn(ctx context.Context, owner IncarnationID, groups []string, rev int64) (ids []string, err error) {
	for names := range slices.Chunk(groups, kv.MaxOps) {
		ops := make([]kv.Op, len(names))
		for i, name := range names {
			ops[i] = kv.Get(sandboxPrefix + name).At(rev)
		}
		res, err := l.conn.read(ctx, ops...)
		if err != nil {
			return nil, err
		}
		for _, reply := range res.Replies {
			g, err := decodeGroup(reply.One())
			if err != nil {
				return nil, err
			}
			for _, s := range g.members {
				if s.Incarnation == owner {
					ids = append(ids, s.ID)
				}
			}
		}
	}
	return ids, nil
}

// rewrite replaces the sandboxes in a pair with those of them that edit returns. The caller guards the pair.
func (c *change) rewrite(p kv.Pair, edit func([]*Sandbox) []*Sandbox) error {
	all, err := decodeSandboxes(p)
	if err != nil {
		return err
	}
	kept := edit(all)
	if !isGroup(p.Key) {
		if len(kept) > 0 {
			return c.putRecord(kept[0])
		}
		c.deleteRecord(all[0])
		return nil
	}
	was, err := decodeGroup(p)
	if err != nil {
		return err
	}
	now := &group{name: was.name}
	for _, s := range kept {
		now.members = append(now.members, s.rewritten())
	}
	value, _, err := now.encode()
	c.putGroup(was, now, value)
	return err
}
