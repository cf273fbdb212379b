package ledger

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Record is a *Sandbox, a *Snapshot or an *Image.
//
// A record remembers how it was when it was read or last committed. To change
// one, set fields on it or on a plain copy (next := *s), and commit that. Copies
// share maps, slices and messages, so replace those instead of editing them.
type Record interface {
	String() string
	key() string
	revision() int64
	// packs lists what the record holds.
	packs() []pack.ID
	indexKeys() []string
	encode() ([]byte, error)
	// stored returns the record as etcd has it at its revision, or nil.
	stored() Record
	// landed notes that etcd has the record as it is now, at rev.
	landed(rev int64)
}

// Sandbox is a sandbox's record. It is paused if it names no incarnation, and
// lost if it names a dead one or has Failed.
type Sandbox struct {
	ID   string
	Spec *api.Spec
	// Only Update changes Labels. ownLabels names those that it has set.
	Labels    map[string]string
	ownLabels []string
	// Parent is the snapshot that it was forked from, and Line the one that it
	// last took, was forked from or was rolled back to.
	Parent, Line string
	// Every snapshot of its own that a rollback has undone was taken between these.
	undoneAfter, undoneUntil time.Time

	Incarnation IncarnationID
	// Epoch rises whenever an incarnation claims the sandbox, and Generation
	// whenever its state goes backwards.
	Epoch, Generation uint64
	// Failed says why the sandbox was lost on a host that is still live. That host
	// sets it once the sandbox's processes are gone, and any host may then claim it.
	Failed *api.Failure
	// Destroyed makes this a tombstone, until the host confirms or is fenced.
	Destroyed bool
	// Displaced says that its host paused it unasked, in a drain or to free its disk. No client will think to resume it.
	Displaced bool
	// AskedAt is when a client last paused it while it was displaced.
	AskedAt time.Time
	// OnHold says that only an explicit resume ends its last pause. It means nothing unless the sandbox is paused.
	OnHold bool

	// Root is the last acknowledged state, which Saved describes to clients.
	Root  snapshot.Root
	Saved *api.Saved
	Needs string
	// FromBackup says that a restore of etcd has brought Root back, so that later saves may have been acknowledged.
	FromBackup bool
	// OpenFileBytes is what starting from its last pause writes to a host's disk. It is zero for any other Root.
	OpenFileBytes uint64
	// Running holds the packs that its host may still read. Commit empties it
	// on a pause, and sets it to Root's packs on a claim that leaves it empty.
	Running []pack.ID

	Created time.Time
	// Expires is zero for never, and is ignored while a client has the sandbox paused.
	// Whoever resumes it sets Expires afresh from TTL.
	TTL     time.Duration
	Expires time.Time
	// Starting says that its fork has not been answered, and that until then it has startGrace to live instead of TTL.
	Starting bool
	// lapsed says that its time to live ended while it was not running, and that Expires is LapsedLife after that.
	lapsed bool
	// These are the idempotency keys of its last rollback, pause and resume.
	LastKey, PauseKey, ResumeKey string
	// earlierKeys stand for those before them, and for those of pauses and resumes that had nothing to do (repeats.go).
	earlierKeys []string

	// Rev is the etcd revision at which the record was last written.
	Rev int64
	was *Sandbox
	// source is nil unless it was read by id or listed.
	source *source
	// fieldBytes is about what a member takes but for its packs, or zero if that is not known.
	fieldBytes int
	// bytes is its size when it was read.
	bytes int64
	// group is nil if it has a record of its own. lifeRev is when a member's Expires was written, unless that was at Rev.
	group   *groupRef
	lifeRev int64
	// renewedRev is when Expires was written. Only Expire knows that.
	renewedRev int64
}

// Paused reports whether the sandbox is on no host.
func (s *Sandbox) Paused() bool { return s.Incarnation == "" }

// NeverRan reports whether it is a child that its host has paused, unasked, without having started it.
// A pause of one that has run saves it under no name.
func (s *Sandbox) NeverRan() bool {
	return s.Paused() && s.Displaced && s.Generation == 1 && s.Saved.GetSnapshot() != "" && s.Line == s.Parent
}

// API describes s to clients. host is its incarnation's status, unless it is paused.
func (s *Sandbox) API(host Status) *api.Sandbox {
	out := &api.Sandbox{
		Id: s.ID, State: api.Sandbox_PAUSED, Generation: s.Generation, Epoch: s.Epoch, Spec: s.Spec.WithoutSecrets(), Labels: s.Labels,
		Parent: s.Parent, Saved: s.Saved, Created: timestamp(s.Created), OnHold: s.Paused() && s.OnHold,
	}
	if !s.Paused() {
		out.State, out.Host = api.Sandbox_LIVE, host.Name
	}
	if s.TTL > 0 {
		out.Ttl = durationpb.New(s.TTL)
	}
	out.Displaced = s.Paused() && s.Displaced && !s.OnHold && (s.Expires.IsZero() || time.Now().Before(s.Expires))
	if s.mortal() {
		out.Expires = timestamp(s.Expires)
	}
	if s.Failed != nil || s.WentBack() || !s.Paused() && host.State == Fenced {
		out.State = api.Sandbox_LOST
	}
	return out
}

func (s *Sandbox) String() string   { return "sandbox " + s.ID }
func (s *Sandbox) key() string      { return sandboxPrefix + s.ID }
func (s *Sandbox) revision() int64  { return s.Rev }
func (s *Sandbox) packs() []pack.ID { return slices.Concat(s.Root.Packs, s.Running) }

// mortal reports whether its time to live is running. A pause that nobody has asked for does not stop that.
func (s *Sandbox) mortal() bool {
	return !s.Expires.IsZero() && (!s.Paused() || s.Displaced && !s.OnHold && !s.Spec.GetPauseOnExpiry())
}

// life is how long before Expires that was set.
func (s *Sandbox) life() time.Duration {
	switch {
	case s.lapsed:
		return LapsedLife
	case s.Starting:
		return startGrace
	}
	return s.TTL
}

func (s *Sandbox) indexKeys() (keys []string) {
	keys = s.ownLabelKeys()
	if !s.Paused() {
		keys = append(keys, ownerPrefix+string(s.Incarnation)+s.indexedAs())
	}
	if s.Destroyed {
		return append(keys, tombstonePrefix+s.ID)
	}
	if s.mortal() {
		return append(keys, sandboxExpiryPrefix+timeKey(s.Expires)+s.indexedAs())
	}
	return keys
}

func (s *Sandbox) stored() Record {
	if s.was == nil || s.was.Rev != s.Rev || s.was.ID != s.ID {
		return nil
	}
	return s.was
}

func (s *Sandbox) landed(rev int64) {
	s.Rev, s.was = rev, nil
	was := *s
	was.Root.Packs, was.Running = slices.Clone(s.Root.Packs), slices.Clone(s.Running)
	s.was = &was
}

// Snapshot is a snapshot's record. api.Snapshot explains its fields.
type Snapshot struct {
	// ID should come from DeriveID.
	ID, Parent, Sandbox    string
	Spec                   *api.Spec
	Labels                 map[string]string
	Created, Expires       time.Time
	NewBytes, LogicalBytes uint64
	Root                   snapshot.Root
	Needs, Untried         string
	OutsideConnections     []string
	// Home took it, and so is likely to have its data. It guides placement only.
	Home IncarnationID

	// Rev is zero for a snapshot that is to be created.
	Rev int64
	was *Snapshot
}

// API describes s to clients.
func (s *Snapshot) API() *api.Snapshot {
	return &api.Snapshot{
		Id: s.ID, Parent: s.Parent, Sandbox: s.Sandbox, Digest: s.Root.Digest().String(), Spec: s.Spec.WithoutSecrets(), Labels: s.Labels,
		Created: timestamp(s.Created), Expires: timestamp(s.Expires), NewBytes: s.NewBytes, LogicalBytes: s.LogicalBytes,
		Untried: s.Untried, OutsideConnections: s.OutsideConnections,
	}
}

func (s *Snapshot) String() string   { return "snapshot " + s.ID }
func (s *Snapshot) key() string      { return snapshotPrefix + s.ID }
func (s *Snapshot) revision() int64  { return s.Rev }
func (s *Snapshot) packs() []pack.ID { return s.Root.Packs }

func (s *Snapshot) indexKeys() (keys []string) {
	for _, hash := range labelHashes(s.Labels) {
		keys = append(keys, snapshotLabelPrefix+hash+s.ID)
	}
	if !s.Expires.IsZero() {
		keys = append(keys, snapshotExpiryPrefix+timeKey(s.Expires)+s.ID)
	}
	return keys
}

func (s *Snapshot) stored() Record {
	if s.was == nil || s.was.Rev != s.Rev || s.was.ID != s.ID {
		return nil
	}
	return s.was
}

func (s *Snapshot) landed(rev int64) {
	s.Rev, s.was = rev, nil
	was := *s
	was.Root.Packs, was.Labels = slices.Clone(s.Root.Packs), maps.Clone(s.Labels)
	s.was = &was
}

// Image is an image's record.
type Image struct {
	Name         string
	Spec         *api.Spec
	Created      time.Time
	LogicalBytes uint64
	Root         snapshot.Root
	Needs        string
	Manifest     string

	// Rev is zero for an image that is to be created. To replace one, set the
	// fields of the record that GetImage returned.
	Rev int64
	was *Image
}

// SpecToStart is what i's sandboxes begin with. What they may reach is for their creator to say, whatever an earlier release has stored.
func (i *Image) SpecToStart() *api.Spec {
	spec := proto.CloneOf(i.Spec)
	if spec != nil {
		spec.Services, spec.Restrictions, spec.RunOptions = nil, nil, nil
		if spec.Network != nil {
			spec.Network = &api.Network{}
		}
	}
	return spec
}

// API describes i to clients.
func (i *Image) API() *api.Image {
	return &api.Image{Name: i.Name, Digest: i.Root.Digest().String(), Spec: i.SpecToStart(), Created: timestamp(i.Created), LogicalBytes: i.LogicalBytes, Manifest: i.Manifest}
}

func (i *Image) String() string      { return "image " + i.Name }
func (i *Image) key() string         { return imagePrefix + i.Name }
func (i *Image) revision() int64     { return i.Rev }
func (i *Image) packs() []pack.ID    { return i.Root.Packs }
func (i *Image) indexKeys() []string { return nil }

func (i *Image) stored() Record {
	if i.was == nil || i.was.Rev != i.Rev || i.was.Name != i.Name {
		return nil
	}
	return i.was
}

func (i *Image) landed(rev int64) {
	i.Rev, i.was = rev, nil
	was := *i
	was.Root.Packs = slices.Clone(i.Root.Packs)
	i.was = &was
}

// RootOf returns r's Root field.
func RootOf(r Record) *snapshot.Root {
	switch r := r.(type) {
	case *Sandbox:
		return &r.Root
	case *Snapshot:
		return &r.Root
	default:
		return &r.(*Image).Root
	}
}

func timestamp(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

// Update applies the fields of req that are set.
func (s *Sandbox) Update(req *api.UpdateRequest) {
	if req.Ttl != nil {
		s.TTL = req.Ttl.AsDuration()
		s.RestartTTL()
	}
	if len(req.Labels)+len(req.RemoveLabels) > 0 {
		s.relabel(req.Labels, req.RemoveLabels)
	}
	if req.Network != nil {
		s.Spec = proto.CloneOf(s.Spec)
		s.Spec.Network = req.Network
	}
}

// RestartTTL counts the sandbox's time to live from now.
func (s *Sandbox) RestartTTL() {
	s.Expires, s.Starting, s.lapsed = time.Time{}, false, false
	if s.TTL > 0 {
		s.Expires = time.Now().Add(s.TTL)
	}
}
