package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

const (
	// MaxFork is the most children that one fork can have.
	MaxFork = 1 << (4 * childLen)
	// ForkMemory is how long a fork's key is remembered after its last child has gone.
	ForkMemory = time.Hour
	// startGrace is the least that a child has to live until its fork is answered, which an outage may hold up.
	startGrace = 10 * time.Minute
	// forkPatience is how long a fork waits for another try with the same key,
	// before it takes that one for dead.
	forkPatience = 5 * time.Second
	// forkReserve is the guards and writes that a fork needs beside its children's.
	forkReserve = 3
)

var (
	errKeyTaken = errors.New("another fork has this key")
	errAborted  = fmt.Errorf("%w: the fork took too long and was undone", ErrUnavailable)
)

// Fork creates children from source, a *Snapshot or an *Image as it was read:
// all of them or none. The caller sets each child's Incarnation, Spec, Labels,
// TTL and Starting, and perhaps its Generation; Fork sets the rest, and returns the same slice. It fails with a
// *ConflictError if source has changed, and a *DeadError if an incarnation is
// not live, and ErrFull if etcd has no room. A host that dies during the call may still get children, lost ones.
//
// source may also be a *Sandbox, which its one child then replaces (replace.go).
//
// If key has been used, Fork returns what Forked does and repeated is true.
func (l *Ledger) Fork(ctx context.Context, key string, source Record, children []*Sandbox) (_ []*Sandbox, repeated bool, err error) {
	f, err := newFork(key, source, children, l.conn.batchBytes/2, !l.ungrouped)
	if err != nil {
		return nil, false, err
	}
	bytes := f.spared
	for _, part := range f.parts {
		bytes += int64(part.bytes)
	}
	done, err := l.Space.claimSpace(bytes, newRecords)
	if err != nil {
		return nil, false, err
	}
	defer done()
	for began := time.Now(); ; {
		if err = l.tryFork(ctx, f); !errors.Is(err, errKeyTaken) {
			if err != nil {
				return nil, false, err
			}
			return children, false, nil
		}
		res, err := l.conn.read(ctx, kv.Get(familyPrefix+f.family), kv.Get(pendingPrefix+f.family))
		if err != nil {
			return nil, false, err
		}
		receipt, pending := res.Replies[0].One(), res.Replies[1].One()
		switch {
		case receipt.Rev != 0:
			children, err = l.childrenOf(ctx, receipt, f.receipt)
			return children, err == nil, err
		case pending.Rev != 0 && time.Since(began) > forkPatience:
			err, began = l.AbortFork(ctx, PendingFork{f.family, pending.Rev}), time.Now()
		default:
			err = sleep(ctx, 100*time.Millisecond)
		}
		if err != nil {
			return nil, false, err
		}
	}
}

// FirstGeneration is that of the children of a fork whose key a restore of etcd may have forgotten. Handles on
// the children that it has forgotten have the same ids, and must not take these for theirs.
func (l *Ledger) FirstGeneration(ctx context.Context, key string) (uint64, error) {
	res, err := l.conn.read(ctx, kv.Get(eraKey), kv.Get(familyPrefix+familyName(key)))
	if err != nil {
		return 0, err
	}
	restore, receipt := res.Replies[0].One(), res.Replies[1].One()
	if receipt.Rev != 0 && receipt.Created < restore.Rev {
		return 1, nil
	}
	era, _ := binary.Uvarint(restore.Value) // zero before any restore
	return max(era, 1), nil
}

// BeginLives counts from now the time to live of those children that are still Starting. It is for a fork that is about
// to be answered. It brings the records up to date, except those that are gone.
func (l *Ledger) BeginLives(ctx context.Context, children []*Sandbox) error {
	for {
		children = slices.DeleteFunc(slices.Clone(children), func(s *Sandbox) bool { return !s.Starting || s.Destroyed })
		if len(children) == 0 {
			return nil
		}
		commits := make([]Commit, len(children))
		for i, s := range children {
			s.RestartTTL()
			commits[i].Put = []Record{s}
		}
		var changed []*Sandbox
		var ids []string
		for i, err := range l.CommitEach(ctx, commits) {
			if errors.Is(err, ErrConflict) {
				changed, ids = append(changed, children[i]), append(ids, children[i].ID)
			} else if err != nil {
				return err
			}
		}
		if len(ids) == 0 {
			return nil
		}
		records, err := l.GetSandboxes(ctx, ids)
		if err != nil {
			return err
		}
		for i, now := range records {
			if now != nil {
				*changed[i] = *now
			}
		}
		children = changed
	}
}

// Forked returns the children of the fork with this key as they are now, or
// nothing if there was none. One that is gone has only its ID and Destroyed set.
// Asking first lets a repeated call succeed after its source was deleted.
func (l *Ledger) Forked(ctx context.Context, key string) ([]*Sandbox, error) {
	reply, err := l.conn.readOne(ctx, kv.Get(familyPrefix+familyName(key)))
	if err != nil || len(reply.Pairs) == 0 {
		return nil, err
	}
	return l.childrenOf(ctx, reply.One(), nil)
}

// childrenOf checks the receipt against want, if that is given.
func (l *Ledger) childrenOf(ctx context.Context, receipt kv.Pair, want *recordpb.Family) ([]*Sandbox, error) {
	var m recordpb.Family
	if err := unmarshal(receipt, &m); err != nil {
		return nil, err
	}
	if want != nil && m.Count > 0 && (want.Source != m.Source || want.Count != m.Count) {
		return nil, invalid("the key was used to fork %s %d ways", m.Source, m.Count)
	}
	ids := make([]string, min(m.Count, MaxFork))
	for i := range ids {
		ids[i] = childID(suffix(receipt.Key, familyPrefix, 0), i)
	}
	children, err := l.GetSandboxes(ctx, ids)
	for i, child := range children {
		if child == nil {
			children[i] = &Sandbox{ID: ids[i], Destroyed: true}
		}
	}
	return children, err
}

// A fork is cut into parts that each fit a transaction.
type fork struct {
	family   string
	source   Record
	receipt  *recordpb.Family
	parts    []change
	children [][]*Sandbox // by part
	// spared is what its groups take less than a record for each would.
	spared int64
}

func newFork(key string, source Record, children []*Sandbox, partBytes int, inGroups bool) (*fork, error) {
	if key == "" || len(children) == 0 || len(children) > MaxFork {
		return nil, invalid("a fork needs a key, and 1 to %d children", MaxFork)
	}
	now := time.Now()
	var first Sandbox
	switch was := originOf(source).stored().(type) {
	case *Snapshot:
		first = Sandbox{Needs: was.Needs, Parent: was.ID, Line: was.ID, Saved: &api.Saved{Snapshot: was.ID, At: timestamp(was.Created)}}
	case *Image:
		first = Sandbox{Needs: was.Needs, Saved: &api.Saved{Snapshot: was.Name, At: timestamp(was.Created)}}
	case *Sandbox:
		if len(children) > 1 || was.Destroyed {
			return nil, invalid("only one sandbox can replace %v", was)
		}
		first = startOfHeir(was)
	default:
		return nil, invalid("a fork's source must be a snapshot or an image that was read from the ledger")
	}
	first.Root = *RootOf(source.stored())
	first.Saved.Digest = first.Root.Digest().String()

	f := &fork{family: familyName(key), source: source}
	labels := map[string]bool{}
	for i, s := range children {
		*s = Sandbox{
			ID: childID(f.family, i), Incarnation: s.Incarnation, Spec: s.Spec, Labels: s.Labels, TTL: s.TTL,
			Root: first.Root, Needs: first.Needs, Parent: first.Parent, Line: first.Line, Saved: first.Saved, OpenFileBytes: first.OpenFileBytes,
			Epoch: 1, Generation: max(s.Generation, 1), Created: now, Starting: s.Starting && s.TTL > 0 && s.TTL < startGrace,
		}
		if s.TTL > 0 {
			s.Expires = now.Add(s.life())
		}
		if i == 0 || !maps.Equal(s.Labels, children[i-1].Labels) {
			for _, hash := range labelHashes(s.Labels) {
				labels[hash] = true
			}
		}
		if !s.Paused() {
			s.Running = s.Root.Packs
		}
	}
	for siblings := range slices.Chunk(children, GroupSize) {
		if err := f.add(siblings, partBytes, inGroups); err != nil {
			return nil, err
		}
	}
	if len(labels) > MaxLabels {
		return nil, invalid("a fork can have at most %d labels", MaxLabels)
	}
	f.receipt = &recordpb.Family{Source: originOf(source).String(), Count: uint32(len(children)), Labels: slices.Sorted(maps.Keys(labels))}
	return f, nil
}

// add makes a group of siblings if it may, and if they are several, alike and light.
func (f *fork) add(siblings []*Sandbox, partBytes int, asGroup bool) error {
	first := siblings[0]
	unlike := func(s *Sandbox) bool { return s.Incarnation != first.Incarnation || !s.Expires.Equal(first.Expires) }
	if asGroup && len(siblings) > 1 && !slices.ContainsFunc(siblings, unlike) {
		g := &group{name: groupOf(first.ID), members: siblings}
		value, light, err := g.encode()
		if err != nil {
			return err
		}
		if light {
			ref := &groupRef{name: g.name}
			ref.latest.Store(&kv.Pair{Key: sandboxPrefix + g.name, Value: value})
			for _, s := range siblings {
				s.group = ref
			}
			f.spared += int64(len(siblings)-1) << (10 + g.weight)
			f.partFor(siblings, partBytes).putGroup(new(group), g, value)
			return nil
		}
	}
	for i, s := range siblings {
		if err := f.partFor(siblings[i:i+1], partBytes).putRecord(s); err != nil {
			return err
		}
	}
	return nil
}

// partFor returns the part that is to write children, which have one host and one record.
func (f *fork) partFor(children []*Sandbox, partBytes int) *change {
	n := len(f.parts) - 1
	if n < 0 || len(f.parts[n].guards) >= kv.MaxNestedCmps-forkReserve ||
		len(f.parts[n].writes) >= kv.MaxNestedWrites-MaxLabels-3*forkReserve || f.parts[n].bytes >= partBytes {
		f.parts, f.children, n = append(f.parts, change{}), append(f.children, nil), n+1
	}
	if !children[0].Paused() {
		f.parts[n].requireLive(children[0].Incarnation)
	}
	f.children[n] = append(f.children[n], children...)
	return &f.parts[n]
}

func (f *fork) withFreeKey() *change {
	ch := new(change)
	ch.require(kv.Absent(familyPrefix+f.family), errKeyTaken)
	ch.require(kv.Absent(pendingPrefix+f.family), errKeyTaken)
	return ch
}

// begin returns a change that needs the key to be free and the source unchanged.
func (f *fork) begin() *change {
	ch := f.withFreeKey()
	ch.require(kv.Unchanged(f.source.key(), f.source.revision()), &ConflictError{f.source})
	return ch
}

// publish adds the receipt and the label index to ch.
func (f *fork) publish(ch *change) *change {
	ch.put(familyPrefix+f.family, mustMarshal(f.receipt))
	for _, hash := range f.receipt.Labels {
		ch.put(familyLabelPrefix+hash+f.family, binary.AppendUvarint(nil, uint64(f.receipt.Count)))
	}
	return ch
}

// with adds other's guards and writes to c.
func (c *change) with(other change) *change {
	c.guards, c.refusals = append(c.guards, other.guards...), append(c.refusals, other.refusals...)
	c.writes, c.bytes = append(c.writes, other.writes...), c.bytes+other.bytes
	c.hints = append(c.hints, other.hints...)
	return c
}

func (l *Ledger) tryFork(ctx context.Context, f *fork) (err error) {
	if old, ok := f.source.(*Sandbox); ok {
		return f.replace(ctx, l, old)
	}
	revs := make([]int64, len(f.parts))
	if len(f.parts) == 1 {
		revs[0], err = l.conn.apply(ctx, f.publish(f.begin().with(f.parts[0])))
	} else {
		err = l.forkInParts(ctx, f, revs)
	}
	if err != nil {
		return err
	}
	for i, children := range f.children {
		for _, s := range children {
			if s.landed(revs[i]); s.group != nil {
				s.group.latest.Load().Rev = revs[i] // nobody else has it yet
			}
		}
	}
	return nil
}

// forkInParts writes the children under a pending root, which holds the source's
// packs and hides them, and then removes it.
func (l *Ledger) forkInParts(ctx context.Context, f *fork, revs []int64) (err error) {
	begin := f.begin()
	begin.put(pendingPrefix+f.family, mustMarshal(&recordpb.Pending{Root: encodeRoot(*RootOf(f.source.stored()))}))
	pending := PendingFork{family: f.family}
	if pending.rev, err = l.conn.apply(ctx, begin); err != nil {
		return err
	}
	parts := make([]*change, len(f.parts))
	for i, part := range f.parts {
		parts[i] = pending.guarded().with(part)
	}
	writing, stop := context.WithCancel(ctx)
	for i, r := range l.conn.submit(writing, parts...) {
		if revs[i], err = l.conn.wait(r); err != nil {
			break
		}
	}
	stop()
	if err != nil {
		// If this fails too, a janitor finishes it. The children stay hidden.
		_ = l.AbortFork(ctx, pending)
		return err
	}
	reveal := f.publish(pending.guarded())
	reveal.delete(pendingPrefix + f.family)
	_, err = l.conn.apply(ctx, reveal)
	return err
}

// PendingFork is one try at a large fork, whose children are still hidden.
type PendingFork struct {
	family string
	rev    int64
}

func (p PendingFork) guarded() *change {
	ch := new(change)
	ch.require(kv.Unchanged(pendingPrefix+p.family, p.rev), errAborted)
	return ch
}

// PendingForks lists the forks that are under way or were left unfinished.
func (l *Ledger) PendingForks(ctx context.Context) (forks []PendingFork, err error) {
	reply, err := l.conn.readOne(ctx, kv.Prefix(pendingPrefix).Keys())
	for _, p := range reply.Pairs {
		forks = append(forks, PendingFork{suffix(p.Key, pendingPrefix, 0), p.Rev})
	}
	return forks, err
}

// AbortFork makes p fail and removes its children, unless it has ended already.
// It is safe at any time.
func (l *Ledger) AbortFork(ctx context.Context, p PendingFork) error {
	if err := l.abortFork(ctx, p); !errors.Is(err, errAborted) {
		return err
	}
	return nil
}

func (l *Ledger) abortFork(ctx context.Context, p PendingFork) error {
	key := pendingPrefix + p.family
	reply, err := l.conn.readOne(ctx, kv.Get(key))
	if err != nil || reply.One().Rev != p.rev {
		return err
	}
	var m recordpb.Pending
	if err := unmarshal(reply.One(), &m); err != nil {
		return err
	}
	if !m.Aborted {
		// A new revision stops the fork's own writes.
		m.Aborted = true
		ch := p.guarded()
		ch.put(key, mustMarshal(&m))
		if p.rev, err = l.conn.apply(ctx, ch); err != nil {
			return err
		}
	}
	for {
		// A child or a group has at most four keys.
		reply, err := l.conn.readOne(ctx, kv.Prefix(sandboxPrefix+p.family).First(kv.MaxNestedWrites/5))
		if err != nil {
			return err
		}
		ch := p.guarded()
		for _, pair := range reply.Pairs {
			if err := ch.rewrite(pair, func([]*Sandbox) []*Sandbox { return nil }); err != nil {
				return err
			}
		}
		last := reply.Count == len(reply.Pairs)
		if last {
			ch.delete(key)
		}
		if _, err := l.conn.apply(ctx, ch); err != nil || last {
			return err
		}
	}
}
