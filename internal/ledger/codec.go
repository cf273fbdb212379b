package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// formatVersion 1 is the same, but its writers did not stamp shards.
const formatVersion = 2

func marshal(m proto.Message) ([]byte, error) { return appendMessage([]byte{formatVersion}, m) }

func appendMessage(to []byte, m proto.Message) ([]byte, error) {
	value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(to, m)
	if err != nil {
		return nil, invalid("%v", err)
	}
	return value, nil
}

// mustMarshal is for messages with no string from outside, which cannot fail.
func mustMarshal(m proto.Message) []byte {
	value, err := marshal(m)
	if err != nil {
		panic(err)
	}
	return value
}

// unmarshal leaves m empty if the key is absent.
func unmarshal(p kv.Pair, m proto.Message) error {
	if p.Rev == 0 {
		return nil
	}
	if len(p.Value) == 0 || p.Value[0] == 0 || p.Value[0] > formatVersion {
		return damaged(p, "unknown format")
	}
	if err := proto.Unmarshal(p.Value[1:], m); err != nil {
		return damaged(p, err.Error())
	}
	return nil
}

func damaged(p kv.Pair, why string) error { return fmt.Errorf("%w: %s: %s", ErrDamaged, p.Key, why) }

// encodePacks takes about a byte for each pack, and 13 for each upload.
func encodePacks(ids []pack.ID) (out []byte) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), pack.ID.Compare))
	for len(ids) > 0 {
		n := 1
		for n < len(ids) && ids[n].Upload == ids[0].Upload {
			n++
		}
		out = binary.AppendUvarint(append(out, ids[0].Upload[:]...), uint64(n))
		last := uint32(0)
		for _, id := range ids[:n] {
			out, last = binary.AppendUvarint(out, uint64(id.Seq-last)), id.Seq
		}
		ids = ids[n:]
	}
	return out
}

func decodePacks(data []byte) (ids []pack.ID, ok bool) {
	next := func() (uint64, bool) {
		v, n := binary.Uvarint(data)
		data = data[max(n, 0):]
		return v, n > 0
	}
	for len(data) > 0 {
		var id pack.ID
		data = data[copy(id.Upload[:], data):]
		count, ok := next()
		if !ok {
			return nil, false
		}
		for range count {
			gap, ok := next()
			if !ok || gap > uint64(math.MaxUint32-id.Seq) {
				return nil, false
			}
			id.Seq += uint32(gap)
			ids = append(ids, id)
		}
	}
	return ids, true
}

func encodeRoot(root snapshot.Root) *recordpb.Root {
	ref := root.Manifest
	return &recordpb.Root{
		Hash: ref.Hash[:], Pack: encodePacks([]pack.ID{ref.Pack}), Offset: ref.Offset, Length: ref.Length, Lead: ref.Lead,
		Packs: encodePacks(root.Packs),
	}
}

func decodeRoot(p kv.Pair, m *recordpb.Root) (root snapshot.Root, err error) {
	first, ok := decodePacks(m.GetPack())
	if ok {
		root.Packs, ok = decodePacks(m.GetPacks())
	}
	ref := &root.Manifest
	if !ok || len(first) != 1 || len(m.GetHash()) != len(ref.Hash) {
		return root, damaged(p, "bad root")
	}
	copy(ref.Hash[:], m.Hash)
	ref.Location = pack.Location{Pack: first[0], Offset: m.Offset, Length: m.Length, Lead: m.Lead}
	return root, nil
}

func encodeTime(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMicro()
}

func decodeTime(us int64) time.Time {
	if us == 0 {
		return time.Time{}
	}
	return time.UnixMicro(us)
}

func (s *Sandbox) encode() ([]byte, error) {
	m := s.fields()
	m.Root = encodeRoot(s.Root)
	return marshal(m)
}

// fields returns all of s but its root.
func (s *Sandbox) fields() *recordpb.Sandbox {
	m := &recordpb.Sandbox{
		Needs: s.Needs, Spec: s.Spec, Labels: s.Labels,
		Created: encodeTime(s.Created), Expires: encodeTime(s.Expires), TtlNs: int64(s.TTL),
		Parent: s.Parent, Line: s.Line, Incarnation: string(s.Incarnation), Epoch: s.Epoch, Generation: s.Generation,
		Failed: s.Failed, Destroyed: s.Destroyed, Displaced: s.Displaced, Saved: s.Saved, LastKey: s.LastKey,
		PauseKey: s.PauseKey, ResumeKey: s.ResumeKey, OnHold: s.OnHold, IdleKeys: s.earlierKeys, Starting: s.Starting, OpenFileBytes: s.OpenFileBytes,
		FromBackup: s.FromBackup, Lapsed: s.lapsed, RunsOnRoot: slices.Equal(s.Running, s.Root.Packs),
		AskedAt: encodeTime(s.AskedAt), OwnLabels: s.ownLabels, UndoneAfter: encodeTime(s.undoneAfter), UndoneUntil: encodeTime(s.undoneUntil),
	}
	if !m.RunsOnRoot {
		m.Running = encodePacks(s.Running)
	}
	return m
}

func decodeSandbox(p kv.Pair) (*Sandbox, error) {
	var m recordpb.Sandbox
	if err := unmarshal(p, &m); err != nil {
		return nil, err
	}
	root, err := decodeRoot(p, m.Root)
	if err != nil {
		return nil, err
	}
	s, err := sandboxOf(p, &m, root)
	if err == nil {
		s.landed(p.Rev)
	}
	return s, err
}

func sandboxOf(p kv.Pair, m *recordpb.Sandbox, root snapshot.Root) (*Sandbox, error) {
	running, ok := decodePacks(m.Running)
	if !ok {
		return nil, damaged(p, "bad running packs")
	}
	if m.RunsOnRoot {
		running = slices.Clip(root.Packs)
	}
	return &Sandbox{
		ID: strings.TrimPrefix(p.Key, sandboxPrefix), Root: root, Needs: m.Needs, Spec: m.Spec, Labels: m.Labels,
		Created: decodeTime(m.Created), Expires: decodeTime(m.Expires), TTL: time.Duration(m.TtlNs),
		Parent: m.Parent, Line: m.Line, Incarnation: IncarnationID(m.Incarnation), Epoch: m.Epoch, Generation: m.Generation,
		Failed: m.Failed, Destroyed: m.Destroyed, Displaced: m.Displaced, Saved: m.Saved, LastKey: m.LastKey, Running: running,
		FromBackup: m.FromBackup, lapsed: m.Lapsed, PauseKey: m.PauseKey, ResumeKey: m.ResumeKey, OnHold: m.OnHold, earlierKeys: m.IdleKeys, bytes: int64(len(p.Value)), Starting: m.Starting, OpenFileBytes: m.OpenFileBytes,
		AskedAt: decodeTime(m.AskedAt), ownLabels: m.OwnLabels, undoneAfter: decodeTime(m.UndoneAfter), undoneUntil: decodeTime(m.UndoneUntil),
	}, nil
}

func (s *Snapshot) encode() ([]byte, error) {
	return marshal(&recordpb.Snapshot{
		Root: encodeRoot(s.Root), Needs: s.Needs, Spec: s.Spec.WithoutSecrets(), Labels: s.Labels,
		Created: encodeTime(s.Created), Expires: encodeTime(s.Expires),
		Parent: s.Parent, Sandbox: s.Sandbox, NewBytes: s.NewBytes, LogicalBytes: s.LogicalBytes, Home: string(s.Home),
		Untried: s.Untried, OutsideConnections: s.OutsideConnections,
	})
}

func decodeSnapshot(p kv.Pair) (*Snapshot, error) {
	var m recordpb.Snapshot
	if err := unmarshal(p, &m); err != nil {
		return nil, err
	}
	root, err := decodeRoot(p, m.Root)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{
		ID: strings.TrimPrefix(p.Key, snapshotPrefix), Root: root, Needs: m.Needs, Spec: m.Spec, Labels: m.Labels,
		Created: decodeTime(m.Created), Expires: decodeTime(m.Expires),
		Parent: m.Parent, Sandbox: m.Sandbox, NewBytes: m.NewBytes, LogicalBytes: m.LogicalBytes, Home: IncarnationID(m.Home),
		Untried: m.Untried, OutsideConnections: m.OutsideConnections,
	}
	s.landed(p.Rev)
	return s, nil
}

func (i *Image) encode() ([]byte, error) {
	// An image's parent is its manifest in a registry.
	return (&Snapshot{Root: i.Root, Needs: i.Needs, Spec: i.Spec, Created: i.Created, LogicalBytes: i.LogicalBytes, Parent: i.Manifest}).encode()
}

func decodeImage(p kv.Pair) (*Image, error) {
	s, err := decodeSnapshot(p)
	if err != nil {
		return nil, err
	}
	i := &Image{Name: strings.TrimPrefix(p.Key, imagePrefix), Root: s.Root, Needs: s.Needs, Spec: s.Spec, Created: s.Created, LogicalBytes: s.LogicalBytes}
	i.Manifest = s.Parent
	i.landed(p.Rev)
	return i, nil
}
