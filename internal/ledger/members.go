package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/version"
)

// A member that renews every RenewInterval with ShortTerm rides out an etcd
// election, and is fenced about two terms after it dies. Hosts may have a longer one (lease.go).
const (
	ShortTerm     = 5 * time.Second
	RenewInterval = time.Second
)

// IncarnationID names one life of a member. It is never used again.
type IncarnationID string

// Role is what a member does.
type Role string

// The roles that register.
const (
	Host    Role = "host"
	Janitor Role = "janitor"
)

// Member is what a host or a janitor says of itself.
type Member struct {
	Name    string
	Role    Role
	Address string
	// Term is the longest that it may act after it sent a renewal. Zero means ShortTerm.
	Term  time.Duration
	Cores uint32
	// Class says which snapshots it can run.
	Class string
	// Version is that of its program, and Level the highest that it knows. Register fills them in.
	Version string
	Level   level.Level
}

// Incarnation is a member's own handle on its registration.
type Incarnation struct {
	ID IncarnationID
	Member

	mu sync.Mutex
	// beats is how often its beat key is known to have been put.
	beats int64
	// suspectedAt is the beat of the last suspicion that a renewal has found.
	suspectedAt int64
	// witnessed is the count of its last Witness.
	witnessed int64
	// raised is the last one, and raisedAt its revision. That is zero after a raise has been refused.
	raised   Witness
	raisedAt int64
	// abandoned has uploads for Renew to close.
	abandoned []pack.UploadID
	// capped says that the store had a capacity at its last Reserve.
	capped atomic.Bool
}

// NeedsReservations reports whether the store had a capacity at inc's last Reserve.
func (inc *Incarnation) NeedsReservations() bool { return inc.capped.Load() }

// State is how far an incarnation's life has gone.
type State uint8

// The states of an incarnation.
const (
	// Fenced runs nothing any more. So does every incarnation that has no record.
	Fenced State = iota
	// Dead has been given up, but its last term may not be over. Unless it is only Suspected, it can neither renew nor commit.
	Dead
	// Live has not been given up.
	Live
)

func (s State) String() string { return [...]string{"fenced", "dead", "live"}[s] }

// Status is what the ledger knows of an incarnation. A fenced one has only its ID.
type Status struct {
	ID IncarnationID
	Member
	State State
	// Suspected says that it is Dead only until it next renews (suspects.go). A view without loads has it as Live.
	Suspected bool
	// Load is from its last renewal, and Beat rises with each.
	Load *api.Load
	Beat int64
	// Heard is when a Members view last saw Beat rise.
	Heard time.Time
	// RenewsHere says that a Members view with loads has seen it register or renew. Until then, nobody may call it (own_members.go).
	RenewsHere bool

	rev int64
	// seen is when a Members view first had it.
	seen time.Time
	// justRenewed says that its Beat is later than the view before.
	justRenewed bool
}

func (m Member) encode(dead bool) ([]byte, error) {
	return marshal(&recordpb.Member{
		Name: m.Name, Role: string(m.Role), Address: m.Address, TermNs: int64(m.Term), Cores: m.Cores, Class: m.Class, Version: m.Version, Dead: dead,
		Level: uint32(m.Level),
	})
}

func decodeStatus(p kv.Pair) (Status, error) {
	var m recordpb.Member
	err := unmarshal(p, &m)
	s := Status{
		ID: IncarnationID(suffix(p.Key, memberPrefix, 0)), State: Live, rev: p.Rev,
		Member: Member{Name: m.Name, Role: Role(m.Role), Address: m.Address, Term: time.Duration(m.TermNs), Cores: m.Cores, Class: m.Class, Version: m.Version},
	}
	s.Level = max(level.Level(m.Level), level.One)
	if m.Dead {
		s.State = Dead
	}
	return s, err
}

// Register starts a new incarnation. That counts as its first renewal.
func (l *Ledger) Register(ctx context.Context, m Member) (*Incarnation, error) {
	if m.Term <= 0 {
		m.Term = ShortTerm
	}
	m.Version, m.Level = version.String(), level.Top
	value, err := m.encode(false)
	if err != nil {
		return nil, err
	}
	l.conn.lanes.pace()
	if m.Role == Host {
		l.reading.Store(semaphore.NewWeighted(hostReads))
	}
	inc := &Incarnation{ID: IncarnationID(randomName()), Member: m, beats: 1}
	ch := &change{hints: []string{rosterKey}}
	ch.put(memberPrefix+string(inc.ID), value)
	ch.put(beatPrefix+string(inc.ID), mustMarshal(new(api.Load)))
	if m.Role == Host {
		ch.delete(missingPrefix + m.Name)
	}
	ch.require(kv.Absent(floorKey), ErrConflict)
	for {
		if _, err = l.conn.apply(ctx, ch); err == nil {
			return inc, nil
		}
		if errors.Is(err, ErrConflict) {
			err = l.Guard.VoidRestored(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

// Renew reports load, which may be nil. If it succeeds, inc may act until its
// Term has passed since Renew was called. A *DeadError is final: kill every
// sandbox and register again. After any other error, call it again.
func (l *Ledger) Renew(ctx context.Context, inc *Incarnation, load *api.Load) error {
	return l.renew(ctx, inc, load, l.conn.timeout)
}

// KeepRenewing begins a renewal every RenewInterval until ctx ends. They overlap, and each waits a whole short term
// for its answer, so an etcd that is slow keeps the term from running out for as long as it can. begin is
// called as each is sent; it returns the load to report, and what to call with Renew's result.
func (l *Ledger) KeepRenewing(ctx context.Context, inc *Incarnation, begin func() (*api.Load, func(error))) {
	var all sync.WaitGroup
	defer all.Wait()
	patience := min(inc.Term, ShortTerm) // then it turns to another member of etcd
	for ctx.Err() == nil {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			load, done := begin()
			done(l.renew(ctx, inc, load, func(int) time.Duration { return patience }))
		})
		_ = sleep(ctx, RenewInterval) // the loop asks
	}
}

func (l *Ledger) renew(ctx context.Context, inc *Incarnation, load *api.Load, timeout func(try int) time.Duration) error {
	key := beatPrefix + string(inc.ID)
	abandoned, deletions := inc.leftUploads()

	// It takes no lane, so nothing queues before it. Landing late or twice only
	// makes inc look alive for longer.
	txn := kv.Txn{
		If:   inc.remembered(),
		Then: []kv.Op{kv.Put(key, mustMarshal(load)), kv.Get(key).Keys(), kv.Get(levelKey), kv.Get(storedMarkKey), kv.Get(suspectPrefix + string(inc.ID))},
		Else: inc.whyForgotten(),
	}
	publication, asked := l.Guard.newest.beginRenewal()
	txn.Then = slices.Concat(txn.Then, deletions, publication, []kv.Op{kv.Get(savedKey)})
	res, err := l.conn.retryWithin(ctx, txn, timeout)
	if err != nil {
		return err
	}
	if !res.Succeeded {
		return l.forgotten(ctx, inc, res.Replies)
	}
	l.conn.noteLevel(res.Replies[2].One())
	l.Guard.newest.note(asked, res.Replies[3].One(), res.Replies[len(res.Replies)-1].One())
	inc.noteClosed(abandoned)
	inc.mu.Lock()
	defer inc.mu.Unlock()
	inc.beats = max(inc.beats, res.Replies[1].One().Version)
	inc.suspectedAt = max(inc.suspectedAt, decodeSuspicions(res.Replies[4].Pairs)[inc.ID])
	return nil
}

// remembered holds while inc is live, and etcd has all the renewals and witnesses that it has acknowledged to inc.
func (inc *Incarnation) remembered() []kv.Cmp {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	guards := []kv.Cmp{{Key: beatPrefix + string(inc.ID), MinVersion: inc.beats}}
	if inc.witnessed > 0 {
		guards = append(guards, kv.Cmp{Key: witnessKey, MinVersion: inc.witnessed})
	}
	return guards
}

func (inc *Incarnation) whyForgotten() []kv.Op {
	return []kv.Op{kv.Get(beatPrefix + string(inc.ID)).Keys(), kv.Get(clusterKey), kv.Get(provisionalKey)}
}

// forgotten is the error when remembered does not hold, given the replies to whyForgotten. If inc still has its beat, etcd was restored.
func (l *Ledger) forgotten(ctx context.Context, inc *Incarnation, why []kv.Reply) (err error) {
	beat, cluster := why[0].One(), why[1].One()
	// A member may be empty for a while, and any role that starts on it leaves a provisional cluster there.
	if id, _ := decodeCluster(cluster); cluster.Rev == 0 || id != l.conn.cluster && why[2].One().Rev != 0 {
		return fmt.Errorf("%w: the member that has answered holds no cluster", ErrUnavailable)
	}
	if beat.Rev != 0 {
		err = l.Guard.declareRestored(ctx, 0, kv.Exists(beat.Key), "")
	}
	return errors.Join(&DeadError{inc.ID}, err)
}

// Retire fences an incarnation at once. The caller must know that none of its
// sandboxes runs: it is that incarnation, or the warden that killed them.
func (l *Ledger) Retire(ctx context.Context, id IncarnationID) error {
	if _, err := l.conn.apply(ctx, fence(id)); err != nil {
		return err
	}
	return l.Uploads.closeUploadsOf(ctx, id)
}

func fence(id IncarnationID) *change {
	ch := &change{hints: []string{rosterKey}}
	ch.delete(memberPrefix + string(id))
	ch.delete(beatPrefix + string(id))
	ch.delete(suspectPrefix + string(id))
	return ch
}

// MarkDead marks members dead, as they were read with their loads. It passes over
// those that have renewed or changed since.
func (l *Ledger) MarkDead(ctx context.Context, members ...Status) error {
	outcomes, err := l.markEachDead(ctx, members)
	return errors.Join(err, unlessConflict(outcomes))
}

func (l *Ledger) markEachDead(ctx context.Context, members []Status) (outcomes []error, err error) {
	changes := make([]*change, len(members))
	for i, s := range members {
		if changes[i], err = markDead(s); err != nil {
			return nil, err
		}
		changes[i].require(kv.Unchanged(beatPrefix+string(s.ID), s.Beat), ErrConflict)
	}
	return l.conn.applyEach(ctx, changes), nil
}

func markDead(s Status) (*change, error) {
	value, err := s.encode(true)
	ch := &change{hints: []string{rosterKey}}
	ch.require(kv.Unchanged(memberPrefix+string(s.ID), s.rev), ErrConflict)
	ch.put(memberPrefix+string(s.ID), value)
	ch.delete(beatPrefix + string(s.ID))
	return ch, err
}

// Fence lets others take the members' sandboxes. The caller must have read each as Dead, revoked it if it
// Extends, and then waited for FenceDelay. It passes over suspects that have renewed since they were read.
func (l *Ledger) Fence(ctx context.Context, members ...Status) error {
	for _, s := range members {
		if s.State != Dead {
			return invalid("incarnation %s is %v", s.ID, s.State)
		}
	}
	members, err := l.convict(ctx, members)
	if err != nil || len(members) == 0 {
		return err
	}
	// The dead can open no more, so a fenced incarnation never has an upload.
	// The members are read meanwhile, since each trip to a slow etcd delays the failover.
	present, refreshed := l.NewPeers(), make(chan error, 1)
	go func() { refreshed <- present.Refresh(ctx) }()
	if err := errors.Join(l.Uploads.closeOrphanedUploads(ctx), <-refreshed); err != nil {
		return err
	}
	changes := make([]*change, len(members))
	for i, s := range members {
		changes[i] = fence(s.ID)
		noteMissing(changes[i], s, present.List())
	}
	return errors.Join(l.conn.applyEach(ctx, changes)...)
}

// GetMember returns an incarnation's status, without its load.
func (l *Ledger) GetMember(ctx context.Context, id IncarnationID) (Status, error) {
	res, err := l.conn.read(ctx, kv.Get(memberPrefix+string(id)), kv.Get(beatPrefix+string(id)).Keys(), kv.Get(suspectPrefix+string(id)))
	if err != nil || res.Replies[0].One().Rev == 0 {
		return Status{ID: id}, err
	}
	s, err := decodeStatus(res.Replies[0].One())
	if beat := res.Replies[1].One().Rev; beat != 0 {
		s.noteBeat(beat, decodeSuspicions(res.Replies[2].Pairs))
	}
	return s, err
}

// fencedOwners returns which of the records' incarnations are fenced.
func (l *Ledger) fencedOwners(ctx context.Context, records []*Sandbox) (map[IncarnationID]bool, error) {
	fenced := map[IncarnationID]bool{}
	var ids []string
	for _, s := range records {
		if !s.Paused() && !fenced[s.Incarnation] {
			fenced[s.Incarnation], ids = true, append(ids, string(s.Incarnation))
		}
	}
	present, err := getAll(ctx, l, memberPrefix, ids, decodeStatus)
	for _, s := range present {
		delete(fenced, s.ID)
	}
	return fenced, err
}
