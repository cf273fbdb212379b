package ledger

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// groupFormat is the first byte of a group's record. A build that knows no groups takes that for damage, and so collects nothing.
const groupFormat = 3

// commonPacks returns, in order, the packs that every member's root has.
func (g *group) commonPacks() (common []pack.ID) {
	for i, s := range g.members {
		if i > 0 && slices.Equal(s.Root.Packs, g.members[i-1].Root.Packs) {
			continue
		}
		packs := slices.SortedFunc(slices.Values(s.Root.Packs), pack.ID.Compare)
		if i > 0 {
			packs = slices.DeleteFunc(packs, func(id pack.ID) bool { return !hasPack(common, id) })
		}
		common = packs
	}
	return common
}

func hasPack(sorted []pack.ID, id pack.ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, pack.ID.Compare)
	return found
}

// encode also sets g's weight. light says that no member is too large for that.
func (g *group) encode() (value []byte, light bool, err error) {
	common := g.commonPacks()
	m, largest := &recordpb.Group{Packs: encodePacks(common)}, 0
	var last, shared []byte
	var extra []pack.ID
	for i, s := range g.members {
		if i == 0 || !slices.Equal(s.Root.Packs, g.members[i-1].Root.Packs) {
			extra = slices.DeleteFunc(slices.Clone(s.Root.Packs), func(id pack.ID) bool { return hasPack(common, id) })
		}
		fields := s.fields()
		own := &recordpb.Sibling{
			Root: encodeRoot(snapshot.Root{Manifest: s.Root.Manifest, Packs: extra}), Saved: fields.Saved, Expires: fields.Expires, Rev: s.Rev, LifeRev: s.lifeRev,
		}
		// Maps are slow to encode, and the parts of a message can be joined.
		if i == 0 || s.Spec != g.members[i-1].Spec || !maps.Equal(s.Labels, g.members[i-1].Labels) {
			if shared, err = appendMessage(nil, &recordpb.Sandbox{Spec: s.Spec, Labels: s.Labels}); err != nil {
				return nil, false, err
			}
		}
		fields.Saved, fields.Expires, fields.Spec, fields.Labels = nil, 0, nil, nil
		kind, err := appendMessage(slices.Clip(shared), fields)
		if err != nil {
			return nil, false, err
		}
		at := slices.IndexFunc(m.Kinds, func(other []byte) bool { return bytes.Equal(other, kind) })
		if at < 0 {
			at, m.Kinds = len(m.Kinds), append(m.Kinds, kind)
		}
		own.Kind = uint32(at)
		data, err := appendMessage(nil, own)
		if err != nil {
			return nil, false, err
		}
		if largest = max(largest, len(kind)+len(data)); bytes.Equal(data, last) {
			data = nil
		} else {
			last = data
		}
		number, _ := childNumber(s.ID)
		m.Numbers, m.Owns = append(m.Numbers, uint32(number)), append(m.Owns, data)
	}
	weight := bits.Len(uint(largest+len(m.Packs)) >> 10)
	g.weight = min(weight, weights-1)
	m.Weight = uint32(g.weight)
	value, err = appendMessage([]byte{groupFormat}, m)
	return value, weight < weights && len(value) <= maxGroupBytes, err
}

// decodeGroup returns an empty group if the key is absent.
func decodeGroup(p kv.Pair) (*group, error) {
	g := &group{name: suffix(p.Key, sandboxPrefix, 0)}
	if p.Rev == 0 {
		return g, nil
	}
	var m recordpb.Group
	if len(p.Value) == 0 || p.Value[0] != groupFormat {
		return nil, damaged(p, "unknown format")
	}
	err := proto.Unmarshal(p.Value[1:], &m)
	common, ok := decodePacks(m.Packs)
	if err != nil || !ok || len(m.Numbers) != len(m.Owns) || len(m.Owns) == 0 {
		return nil, damaged(p, "bad group")
	}
	kinds := make([]recordpb.Sandbox, len(m.Kinds))
	for i := range kinds {
		if err := proto.Unmarshal(m.Kinds[i], &kinds[i]); err != nil {
			return nil, damaged(p, err.Error())
		}
	}
	ref := &groupRef{name: g.name}
	ref.latest.Store(&p)
	g.weight, g.members = int(m.Weight), make([]*Sandbox, len(m.Owns))
	read := &decodedGroup{p, group{g.name, make([]*Sandbox, len(m.Owns)), g.weight}}
	ref.read.Store(read)
	largestKind := 0
	for _, kind := range m.Kinds {
		largestKind = max(largestKind, len(kind))
	}
	for i, data := range m.Owns {
		var s *Sandbox
		if i > 0 && len(data) == 0 {
			s = new(*g.members[i-1])
		} else if s, err = decodeMember(p, data, kinds, common); err != nil {
			return nil, err
		}
		s.ID, s.group, s.bytes = childID(Family(g.name), int(m.Numbers[i])), ref, int64(len(p.Value)/len(m.Owns))
		if last, _ := childNumber(g.name); int(m.Numbers[i])|(GroupSize-1) != last || i > 0 && m.Numbers[i] <= m.Numbers[i-1] {
			return nil, damaged(p, "bad member")
		}
		s.fieldBytes = max(s.fieldBytes, largestKind+len(data))
		s.landed(s.Rev)
		g.members[i], read.members[i] = s, s.was
	}
	return g, nil
}

func decodeMember(p kv.Pair, data []byte, kinds []recordpb.Sandbox, common []pack.ID) (*Sandbox, error) {
	var own recordpb.Sibling
	if proto.Unmarshal(data, &own) != nil || int(own.Kind) >= len(kinds) {
		return nil, damaged(p, "bad member")
	}
	root, err := decodeRoot(p, own.Root)
	if err != nil {
		return nil, err
	}
	root.Packs = slices.Concat(common, root.Packs)
	slices.SortFunc(root.Packs, pack.ID.Compare)
	root.Packs = slices.Clip(root.Packs)
	s, err := sandboxOf(p, &kinds[own.Kind], root)
	if err != nil {
		return nil, err
	}
	if s.Saved, s.Expires, s.Rev, s.lifeRev = own.Saved, decodeTime(own.Expires), own.Rev, own.LifeRev; s.Rev == 0 {
		s.Rev = p.Rev
	}
	return s, nil
}

// decodeSandboxes returns the one sandbox, or the group's members, that a pair under sandboxPrefix holds.
func decodeSandboxes(p kv.Pair) ([]*Sandbox, error) {
	if !isGroup(p.Key) {
		return decodeAll([]kv.Pair{p}, decodeSandbox)
	}
	g, err := decodeGroup(p)
	if err != nil {
		return nil, err
	}
	return g.members, nil
}
