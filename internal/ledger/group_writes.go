package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A process has one write of a group under way at a time. Commits that name its members wait meanwhile, and then go
// together, as a bundle. A bundle is sent again only after etcd has refused it: without the commit that was to blame,
// on the newer version of the group that came with the refusal, or one commit at a time if it was invalid.

// A memberEdit is what a commit does to a member: it replaces it, deletes it, or only needs it unchanged.
type memberEdit struct {
	// record is the caller's. Nothing but the caller's goroutine looks inside it.
	record    *Sandbox
	was, next *Sandbox
	deletes   bool
	// leaves takes next out of the group.
	leaves bool
}

// bytesAlone is about what the member takes if it leaves. It is encoded only if it may have grown much.
func (m *memberEdit) bytesAlone() (int, error) {
	const packBytes, keysAndIndexes, small = 14, 384, 4 << 10
	was, next := m.was, m.next
	guess := was.fieldBytes + keysAndIndexes + packBytes*(len(next.Root.Packs)+len(next.Running)) + len(next.Saved.GetUntried())
	if was.fieldBytes > 0 && guess <= small && next.Spec == was.Spec && next.Failed == nil && maps.Equal(next.Labels, was.Labels) {
		return guess, nil
	}
	var alone change
	m.record.fieldBytes = 0
	err := alone.putAlone(*next)
	return alone.bytes, err
}

// errGroupChanged is the refusal of a group's guard, which verdict turns into a *newerGroup.
var errGroupChanged = errors.New("a group changed")

type newerGroup struct{ kv.Pair }

func (*newerGroup) Error() string { return errGroupChanged.Error() }

// A blame is the refusal of a guard that came into a bundle with one of its requests.
type blame struct {
	request *request
	guard   int
}

func (b *blame) Error() string { return b.request.refusals[b.guard].Error() }

type groupWrites struct {
	mu sync.Mutex // comes before lanes.mu
	// ready has the requests that takeBundles has yet to look at.
	ready []*request
	// busy has an entry for each group that is being written, by name, with the requests that wait for that.
	busy map[string][]*request
}

// A bundle is requests that become one change.
type bundle struct {
	requests []*request
	// versions has the latest that is known of each group.
	versions []kv.Pair
	// written says of each key that they touch whether they write it. A member counts by the key that it would have alone.
	written               map[string]bool
	guards, writes, bytes int
	sent                  *change
}

// chooseLeavers takes out of its group each running member that is written with no sibling: it is likely to be so again.
func chooseLeavers(changes []*change) {
	written := map[string]int{}
	for _, ch := range changes {
		for _, m := range ch.members {
			if m.next != nil {
				written[m.was.group.name]++
			}
		}
	}
	for _, ch := range changes {
		for _, m := range ch.members {
			m.leaves = m.next != nil && written[m.was.group.name] == 1 && (!m.was.Paused() || !m.next.Paused())
		}
	}
}

// submitToGroups is submit for changes that name members. Use waitForGroup.
func (l *Ledger) submitToGroups(ctx context.Context, changes []*change) []*request {
	chooseLeavers(changes)
	requests := make([]*request, len(changes))
	for i, ch := range changes {
		requests[i] = &request{change: ch, ctx: ctx, done: make(chan struct{})}
	}
	if w := &l.groups; len(requests) > 0 {
		w.mu.Lock()
		w.ready = append(w.ready, requests...)
		w.mu.Unlock()
		l.sendBundles()
	}
	return requests
}

func (l *Ledger) waitForGroup(r *request) (int64, error) {
	select {
	case <-r.done:
	case <-r.ctx.Done():
	}
	select {
	case <-r.done:
		return r.rev, r.err
	default:
	}
	w := &l.groups
	w.mu.Lock()
	defer w.mu.Unlock()
	if !r.bundled { // takeBundles will drop it
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, r.ctx.Err())
	}
	return 0, fmt.Errorf("%w: %w", ErrUnknown, r.ctx.Err())
}

func (r *request) finish(rev int64, err error) {
	r.rev, r.err = rev, err
	close(r.done)
}

// sendBundles sends whatever is waiting for no other write.
func (l *Ledger) sendBundles() {
	for again := true; again; {
		again = false
		var sent []*request
		for _, b := range l.groups.takeBundles() {
			ch, err := b.change()
			if err != nil || len(b.requests) == 0 {
				l.groups.settle(b, 0, err)
				again = true
				continue
			}
			ctx, cancel := b.requests[0].ctx, context.CancelFunc(func() {})
			if slices.ContainsFunc(b.requests, func(r *request) bool { return r.ctx.Done() != ctx.Done() }) {
				ctx, cancel = whileWanted(l.conn.closed, b.requests)
			}
			r := &request{change: ch, ctx: ctx, done: make(chan struct{})}
			r.then = func() {
				cancel()
				l.groups.settle(b, r.rev, r.err)
				l.sendBundles()
			}
			sent = append(sent, r)
		}
		if len(sent) > 0 {
			l.conn.enqueue(sent)
		}
	}
}

// takeBundles makes their groups busy, until settle.
func (w *groupWrites) takeBundles() (bundles []*bundle) {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := map[string]*bundle{}
	for _, r := range w.ready {
		if err := r.ctx.Err(); err != nil {
			r.finish(0, fmt.Errorf("%w: %w", ErrUnavailable, err))
			continue
		}
		first := r.members[0].was.group.name
		b := open[first]
		if i := slices.IndexFunc(r.members, func(m *memberEdit) bool {
			_, busy := w.busy[m.was.group.name]
			return busy && (b == nil || open[m.was.group.name] != b)
		}); i >= 0 {
			name := r.members[i].was.group.name
			w.busy[name] = append(w.busy[name], r)
			continue
		}
		if b == nil {
			b = &bundle{written: map[string]bool{}}
			bundles = append(bundles, b)
		}
		if r.bundled = b.add(r); !r.bundled {
			w.busy[first] = append(w.busy[first], r)
			continue
		}
		for _, m := range r.members {
			if name := m.was.group.name; open[name] == nil {
				w.busy[name], open[name] = nil, b
			}
		}
	}
	w.ready = nil
	return bundles
}

// add reports whether r can go with the others, as the first always does. See lanes.takeLocked.
func (b *bundle) add(r *request) bool {
	if len(b.requests) > 0 && (r.alone || b.requests[0].alone) {
		return false
	}
	written := map[string]bool{}
	for _, guard := range r.guards {
		written[guard.Key] = false
	}
	for _, op := range r.writes {
		written[op.Key] = true
	}
	for _, m := range r.members {
		written[m.was.key()] = m.deletes || m.next != nil
	}
	guards := b.guards
	for _, guard := range r.guards {
		if len(b.requests) == 0 || !slices.Contains(b.requests[0].guards, guard) {
			guards++
		}
	}
	for key, writes := range written {
		if other, touched := b.written[key]; touched && (writes || other) {
			return false
		}
	}
	if len(b.requests) > 0 && (guards+len(b.versions)+len(r.members) > kv.MaxNestedCmps || b.writes+len(r.writes) > kv.MaxNestedWrites/2 ||
		b.bytes+r.bytes+(len(b.versions)+len(r.members))*maxGroupBytes > maxBytes/2) {
		return false
	}
	for key, writes := range written {
		b.written[key] = writes
	}
	b.requests, b.guards, b.writes, b.bytes = append(b.requests, r), guards, b.writes+len(r.writes), b.bytes+r.bytes
	for _, m := range r.members {
		latest := *m.was.group.latest.Load()
		if i := b.indexOf(latest.Key); i < 0 {
			b.versions = append(b.versions, latest)
		} else if latest.Rev > b.versions[i].Rev {
			b.versions[i] = latest
		}
	}
	return true
}

func (b *bundle) indexOf(key string) int {
	return slices.IndexFunc(b.versions, func(p kv.Pair) bool { return p.Key == key })
}

func (g *group) indexOf(id string) int {
	return slices.IndexFunc(g.members, func(s *Sandbox) bool { return s.ID == id })
}

// decode is decodeGroup, unless its members were read from that very pair.
func (b *bundle) decode(p kv.Pair) (*group, error) {
	if read := b.requests[0].members[0].was.group.read.Swap(nil); read != nil && read.Key == p.Key && read.Rev == p.Rev && bytes.Equal(read.Value, p.Value) {
		return &read.group, nil
	}
	return decodeGroup(p)
}

// change first fails, and drops, the requests whose members have changed.
func (b *bundle) change() (*change, error) {
	groups, err := decodeAll(b.versions, b.decode)
	if err != nil {
		return nil, err
	}
	b.requests = slices.DeleteFunc(b.requests, func(r *request) bool {
		for _, m := range r.members {
			g := groups[b.indexOf(sandboxPrefix+m.was.group.name)]
			if i := g.indexOf(m.was.ID); i < 0 || g.members[i].Rev != m.was.Rev {
				r.finish(0, &ConflictError{m.record})
				return true
			}
		}
		return false
	})
	ch := new(change)
	for _, p := range b.versions {
		ch.require(kv.Unchanged(p.Key, p.Rev), errGroupChanged)
	}
	edits := map[string][]*memberEdit{}
	for _, r := range b.requests {
		for i, guard := range r.guards {
			ch.require(guard, &blame{r, i})
		}
		ch.write(r.change)
		for _, m := range r.members {
			if m.deletes || m.next != nil {
				edits[m.was.group.name] = append(edits[m.was.group.name], m)
			}
		}
	}
	for _, g := range groups {
		if err := ch.editGroup(g, edits[g.name]); err != nil {
			return nil, err
		}
	}
	b.sent = ch
	return ch, nil
}

func (c *change) editGroup(was *group, edits []*memberEdit) error {
	if len(edits) == 0 {
		return nil
	}
	now, stay := &group{name: was.name, members: slices.Clone(was.members)}, false
	for _, m := range edits {
		if i := now.indexOf(m.was.ID); m.deletes || m.leaves {
			now.members = slices.Delete(now.members, i, i+1)
		} else {
			now.members[i], stay = m.next, true
		}
	}
	value, light, err := now.encode()
	if err != nil {
		return err
	}
	if stay && !light {
		for _, m := range edits {
			m.leaves = !m.deletes
		}
		return c.editGroup(was, edits)
	}
	c.putGroup(was, now, value)
	for _, m := range edits {
		if m.leaves {
			var alone change
			if err := alone.putAlone(*m.next); err != nil {
				return err
			}
			c.takeOver(&alone)
		}
	}
	return nil
}

// settle takes in how a bundle has ended, and frees its groups.
func (w *groupWrites) settle(b *bundle, rev int64, err error) {
	var news []kv.Pair
	newer, stale := errors.AsType[*newerGroup](err)
	refusal, refused := errors.AsType[*blame](err)
	if stale {
		news = append(news, newer.Pair)
	} else if err == nil {
		for _, op := range b.sent.writes {
			if b.indexOf(op.Key) >= 0 && op.Kind == kv.KindPut {
				news = append(news, kv.Pair{Key: op.Key, Value: op.Value, Rev: rev})
			}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range news {
		for _, r := range b.requests {
			r.learn(&p, true)
		}
		for _, r := range w.busy[suffix(p.Key, sandboxPrefix, 0)] {
			r.learn(&p, false)
		}
	}
	var again []*request
	for _, r := range b.requests {
		switch {
		case refused && slices.Equal(r.guards, refusal.request.guards):
			r.finish(0, r.refusals[refusal.guard])
		case refused || stale:
			again = append(again, r)
		case errors.Is(err, ErrInvalid) && len(b.requests) > 1:
			r.alone, again = true, append(again, r)
		default:
			r.finish(rev, err)
		}
	}
	for _, r := range again {
		r.bundled = false
	}
	for _, p := range b.versions {
		name := suffix(p.Key, sandboxPrefix, 0)
		again = append(again, w.busy[name]...)
		delete(w.busy, name)
	}
	w.ready = slices.Insert(w.ready, 0, again...)
}

// learn tells r's members of a version of a group. Unless that is surely later than theirs, its revision must say so:
// a deleted group has none, and a restore of etcd turns revisions back.
func (r *request) learn(p *kv.Pair, surely bool) {
	for _, m := range r.members {
		if known := m.was.group.latest.Load(); known.Key == p.Key && (surely || known.Rev != 0 && known.Rev < p.Rev) {
			m.was.group.latest.Store(p)
		}
	}
}
