package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// MaxCommit is how many records one Commit may name in all. A sandbox taken
	// from another incarnation counts twice, and Once counts as one.
	MaxCommit = kv.MaxNestedCmps - 3
	// MaxLabels bounds the labels of a record, and the distinct labels of a fork.
	MaxLabels = 64
	// KeyMemory is how long a Commit's Once is remembered.
	KeyMemory = 15 * time.Minute
	// maxRecordBytes keeps one record from crowding out a transaction.
	maxRecordBytes = maxBytes / 4
)

// Commit is a change to records that happens entirely or not at all. Every
// record that it names must still be as it was read.
//
// A record that is put may hold packs of Upload, and packs that any record named
// here held when it was read. For sandboxes, moreover:
//   - Only By can claim one, which must raise its Epoch. It must be paused, or
//     Failed, or its incarnation fenced; the last two must also raise its Generation.
//   - Otherwise, while it belongs to an incarnation other than By that is not fenced, it
//     cannot be deleted, and its state and place cannot change (ErrOwned).
//     Anybody can set Destroyed, Spec, TTL, Expires and LastKey.
//   - A tombstone stays one, where it is.
type Commit struct {
	// By is the writer, which must be live. It is nil for a gateway.
	By *Incarnation
	// Upload, unless zero, must be By's and open. Every pack that the records
	// take from it must be in the store already. Any proof of that store must still hold (ErrStoreUnproved).
	Upload pack.UploadID
	// CloseUpload closes Upload, if the commit succeeds.
	CloseUpload bool
	// Witness spares By's next WitnessSince its transaction. Set it only where RaiseWitness may be called.
	Witness bool
	// Once, if set, is a name from DeriveID. For KeyMemory, any other commit with it fails with ErrRepeated.
	Once string
	// Answer, if set, is remembered with it.
	Answer *api.Answer
	// Holders are not changed, but lend their packs.
	Holders []Record
	// Put writes records, and creates snapshots and images whose Rev is zero.
	// Only Fork creates sandboxes.
	Put    []Record
	Delete []Record

	// also, if set, has more guards and writes, such as the rest of a fork that replaces one of the records.
	also *change
}

// Commit applies c, and then brings the Rev of the records in c.Put up to date.
// It fails with a *DeadError, ErrUploadClosed, a *ConflictError, ErrOwned,
// ErrInvalid, ErrFull (space.go), ErrUnavailable or ErrUnknown. The last two need ctx to end, so
// with a context that lasts as long as the incarnation the outcome is definite.
func (l *Ledger) Commit(ctx context.Context, c Commit) error {
	return l.CommitEach(ctx, []Commit{c})[0]
}

// CommitEach applies any number of commits in few transactions and no set order,
// and returns the outcome of each. They may share an upload, if none closes it.
func (l *Ledger) CommitEach(ctx context.Context, commits []Commit) []error {
	errs := make([]error, len(commits))
	var plain, grouped []*change
	which := make(map[*change]int, len(commits))
	for i, c := range commits {
		ch, err := c.change()
		var done func()
		if err == nil {
			done, err = l.admit(ctx, &c, ch)
		}
		if errs[i] = err; err != nil {
			continue
		}
		defer done()
		if moved := l.Guard.movedRev.Load(); moved != nil && c.Upload != (pack.UploadID{}) {
			ch.require(kv.Unchanged(storeMovedKey, *moved), ErrStoreUnproved)
		}
		if which[ch] = i; len(ch.members) == 0 {
			plain = append(plain, ch)
		} else {
			grouped = append(grouped, ch)
		}
	}
	requests := l.conn.submit(ctx, plain...)
	if len(grouped) > 0 {
		l.Space.awaitRelief(ctx)
	}
	for _, r := range slices.Concat(requests, l.submitToGroups(ctx, grouped)) {
		wait, i := l.conn.wait, which[r.change]
		if len(r.members) > 0 {
			wait = l.waitForGroup
		}
		rev, err := wait(r)
		if errs[i] = err; err != nil {
			continue
		}
		for _, m := range r.members {
			if m.leaves {
				m.record.group, m.record.lifeRev = nil, 0
			} else if m.next != nil {
				m.record.lifeRev = m.next.lifeRev
			}
		}
		for _, record := range commits[i].Put {
			record.landed(rev)
		}
	}
	return errs
}

func (c *Commit) writer() IncarnationID {
	if c.By == nil {
		return ""
	}
	return c.By.ID
}

func (c *Commit) change() (*change, error) {
	ch := new(change)
	if c.By != nil {
		ch.requireLive(c.By.ID)
	}
	if c.Witness {
		ch.witness = c.By
	}
	if c.Upload != (pack.UploadID{}) {
		if c.By == nil {
			return nil, invalid("an upload without its incarnation")
		}
		ch.require(kv.Exists(uploadKey(c.By.ID, c.Upload)), ErrUploadClosed)
		if c.CloseUpload {
			ch.delete(uploadKey(c.By.ID, c.Upload))
		}
	}
	ch.spend(c.Once, c.Answer)
	held := map[pack.ID]bool{}
	for _, r := range slices.Concat(c.Put, c.Delete, c.Holders) {
		ch.requireUnchanged(r)
		if was := r.stored(); was != nil {
			for _, id := range was.packs() {
				held[id] = true
			}
		} else if r.revision() != 0 || !slices.Contains(c.Put, r) {
			return nil, invalid("%v was not read from the ledger", r)
		}
	}
	written := map[string]bool{}
	for i, r := range slices.Concat(c.Put, c.Delete) {
		if written[r.key()] {
			return nil, invalid("%v is written twice", r)
		}
		written[r.key()] = true
		if i >= len(c.Put) {
			c.delete(ch, r)
		} else if err := c.put(ch, r, held); err != nil {
			return nil, err
		}
	}
	if c.also != nil {
		for i, guard := range c.also.guards {
			ch.require(guard, c.also.refusals[i])
		}
		ch.write(c.also)
	}
	return ch, nil
}

func (c *Commit) put(ch *change, r Record, held map[pack.ID]bool) error {
	switch r := r.(type) {
	case *Sandbox:
		if err := c.checkSandbox(ch, r); err != nil {
			return err
		}
	case *Snapshot:
		if r.ID == "" || len(r.Labels) > MaxLabels {
			return invalid("a snapshot needs an id, and at most %d labels", MaxLabels)
		}
	case *Image:
		if r.Name == "" {
			return invalid("an image needs a name")
		}
	}
	if root := RootOf(r); !slices.Contains(root.Packs, root.Manifest.Pack) {
		return invalid("%v does not list its manifest's pack", r)
	}
	for _, id := range r.packs() {
		if id.IsScratch() || !held[id] && (id.Upload != c.Upload || c.Upload == pack.UploadID{}) {
			return invalid("%v refers to pack %v, which neither the upload nor a named record holds", r, id)
		}
	}
	m := ch.member(r)
	if m == nil {
		return ch.putRecord(r)
	}
	m.next = m.record.rewritten()
	bytes, err := m.bytesAlone()
	ch.bytes += bytes
	return err
}

func (c *change) requireUnchanged(r Record) {
	if was, ok := r.stored().(*Sandbox); !ok || was.group == nil {
		c.require(kv.Unchanged(r.key(), r.revision()), &ConflictError{r})
	} else if c.member(r) == nil {
		c.members = append(c.members, &memberEdit{record: r.(*Sandbox), was: was})
	}
}

// member returns nil unless r is in a group.
func (c *change) member(r Record) *memberEdit {
	for _, m := range c.members {
		if r == Record(m.record) {
			return m
		}
	}
	return nil
}

func (c *Commit) checkSandbox(ch *change, s *Sandbox) error {
	if s.stored() == nil {
		return invalid("only a fork creates a sandbox")
	}
	was, by := s.was, c.writer()
	moves := s.Incarnation != was.Incarnation
	foreign := !was.Paused() && was.Incarnation != by
	switch {
	case !s.labelsAreIndexed(was):
		return invalid("%v: labels change only by an update", s)
	case len(s.Labels) > max(len(was.Labels), MaxLabels/2): // a snapshot may add as many
		return invalid("%v can have at most %d labels", s, MaxLabels/2)
	case s.Epoch < was.Epoch || s.Generation < was.Generation:
		return invalid("%v: epoch and generation cannot fall", s)
	case was.Destroyed && (!s.Destroyed || moves), s.Destroyed && s.Paused():
		return invalid("%v: a tombstone stays with its host until it is deleted", s)
	case moves && !s.Paused() && (s.Incarnation != by || s.Epoch == was.Epoch):
		return invalid("%v: a host claims a sandbox for itself, with a raised epoch", s)
	case moves && foreign && s.Generation == was.Generation:
		return invalid("%v: taking it from another host must raise its generation", s)
	}
	if s.Paused() {
		s.Running = nil
	} else if moves && len(s.Running) == 0 {
		s.Running = s.Root.Packs
	}
	if moves && !s.Paused() && was.Failed != nil {
		return nil // its host ended it before writing Failed, and must claim it too to run it again
	}
	if foreign && (moves || s.Epoch != was.Epoch || s.Generation != was.Generation || (s.Failed == nil) != (was.Failed == nil) ||
		s.Root.Manifest != was.Root.Manifest || !slices.Equal(s.packs(), was.packs())) {
		ch.requireFenced(was)
	}
	return nil
}

func (c *Commit) delete(ch *change, r Record) {
	if s, ok := r.stored().(*Sandbox); ok {
		if !s.Paused() && s.Incarnation != c.writer() {
			ch.requireFenced(s)
		}
		ch.hint(shrunkPrefix + Family(s.ID))
	}
	if m := ch.member(r); m != nil {
		m.deletes = true
	} else {
		ch.deleteRecord(r)
	}
}

func (c *change) requireLive(id IncarnationID) {
	c.require(kv.Exists(beatPrefix+string(id)), &DeadError{id})
}

func (c *change) requireFenced(s *Sandbox) {
	c.require(kv.Absent(memberPrefix+string(s.Incarnation)), fmt.Errorf("%w: incarnation %s", ErrOwned, s.Incarnation))
}

// putRecord writes r, and the difference that this makes to the indexes.
func (c *change) putRecord(r Record) error {
	value, err := r.encode()
	if err != nil {
		return err
	}
	if len(value) > maxRecordBytes {
		return invalid("%v takes %d bytes, and the limit is %d", r, len(value), maxRecordBytes)
	}
	c.put(r.key(), value)
	c.stamp(r.key())
	var before []string
	if was := r.stored(); was != nil {
		before = was.indexKeys()
	}
	c.reindex(before, r.indexKeys())
	return nil
}

func (c *change) deleteRecord(r Record) {
	c.delete(r.key())
	c.stamp(r.key())
	for _, key := range r.stored().indexKeys() {
		c.delete(key)
	}
}

// Destroy is for anybody but the sandboxes' host. It deletes those that are
// paused or whose incarnation is fenced, and makes tombstones of the others.
// It returns the tombstones, whose hosts should be told. Unknown ids are ignored.
func (l *Ledger) Destroy(ctx context.Context, ids []string) ([]*Sandbox, error) {
	return l.destroyIf(ctx, ids, func(*Sandbox) bool { return true })
}

func (l *Ledger) destroyIf(ctx context.Context, ids []string, doomed func(*Sandbox) bool) ([]*Sandbox, error) {
	return destroyUnlessHeldSince(ctx, l, Orders{}, ids, doomed)
}

var errHeldSince = errors.New("a hold may have named the sandbox meanwhile")

// destroyUnlessHeldSince passes over the sandboxes that a hold may have named since orders was read.
func destroyUnlessHeldSince(ctx context.Context, l *Ledger, orders Orders, ids []string, doomed func(*Sandbox) bool) (tombstones []*Sandbox, failure error) {
	for len(ids) > 0 {
		records, err := l.GetSandboxes(ctx, ids)
		if err != nil {
			return tombstones, err
		}
		records = slices.DeleteFunc(records, func(s *Sandbox) bool { return s == nil || !doomed(s) })
		fenced, err := l.fencedOwners(ctx, records)
		if err != nil {
			return tombstones, err
		}
		var commits []Commit
		var subjects []*Sandbox
		for _, s := range records {
			switch {
			case s.Paused() || fenced[s.Incarnation]:
				commits, subjects = append(commits, Commit{Delete: []Record{s}, also: orders.unchanged(s, errHeldSince)}), append(subjects, s)
			case s.Destroyed:
				tombstones = append(tombstones, s)
			default:
				s.Destroyed = true
				commits, subjects = append(commits, Commit{Put: []Record{s}, also: orders.unchanged(s, errHeldSince)}), append(subjects, s)
			}
		}
		ids = nil
		for i, err := range l.CommitEach(ctx, commits) {
			switch {
			case errors.Is(err, errHeldSince):
			case errors.Is(err, ErrConflict):
				ids = append(ids, subjects[i].ID)
			case err != nil:
				failure = err
			case commits[i].Put != nil:
				tombstones = append(tombstones, subjects[i])
			}
		}
	}
	return tombstones, failure
}
