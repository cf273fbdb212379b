package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	formatVersion = 1
	// maxDepth bounds recursion. No path that a program can name is nearly as deep.
	maxDepth = 1 << 16
)

var errTooDeep = fmt.Errorf("directories are nested over %d deep", maxDepth)

type kind byte

const (
	kindManifest kind = 1 + iota
	kindExtents       // the lowest level of a blob
	kindBranch        // the levels above
	kindEntries       // a directory, or a page of a large one
	kindPages         // a large directory
	kindBuffered      // a branch just above the extents, with some that are newer than its children's
)

// link leads to a chunk. The zero link leads nowhere: to a hole, or to an empty directory.
type link struct {
	pack.Ref
	bytes int64     // a leaf's length, or the data below a node
	packs []pack.ID // of a node: sorted, its own and all below it
}

func (l link) isZero() bool { return l.Length == 0 }

// reaches reports whether match holds for any pack that the link needs.
func (l link) reaches(match func(pack.ID) bool) bool {
	return match(l.Pack) || slices.ContainsFunc(l.packs, match)
}

// reach returns, sorted, the packs that links need and those in more.
func reach(links []link, more ...pack.ID) []pack.ID {
	ids := map[pack.ID]struct{}{}
	for _, id := range more {
		ids[id] = struct{}{}
	}
	for _, l := range links {
		if !l.isZero() {
			ids[l.Pack] = struct{}{}
		}
		for _, id := range l.packs {
			ids[id] = struct{}{}
		}
	}
	return slices.SortedFunc(maps.Keys(ids), pack.ID.Compare)
}

func refsOf(links []link) []pack.Ref {
	refs := make([]pack.Ref, len(links))
	for i, l := range links {
		refs[i] = l.Ref
	}
	return refs
}

// node is a decoded node. It is shared through the cache, so nobody changes it.
type node struct {
	kind    kind
	content []byte // as hashed
	links   []link
	hints   []Hint

	manifest *manifestBody
	extents  []extent                    // kindExtents and kindBuffered
	indexes  []int                       // kindBranch and kindBuffered: of each child, whose links come first
	entries  []Entry                     // kindEntries
	firsts   []string                    // kindPages: the first name under each link
	shifted  atomic.Pointer[shiftedPage] // the only part that changes
}

func load(ctx context.Context, r Reader, l link) (*node, error) {
	if !l.Hash.IsNode() {
		return nil, corrupt("%s is not a node", l.Hash)
	}
	if p, ok := r.(*pathReader); ok {
		return p.load(ctx, l)
	}
	if c, ok := r.(cachingReader); ok {
		n, err := c.Decoded(ctx, l.Ref, func(data []byte) (any, error) { return decodeNode(data) })
		if err != nil {
			return nil, err
		}
		return n.(*node), nil
	}
	data, err := r.Get(ctx, l.Ref)
	if err != nil {
		return nil, err
	}
	return decodeNode(data)
}

func loadKind(ctx context.Context, r Reader, l link, want kind) (*node, error) {
	n, err := load(ctx, r, l)
	if err == nil && n.kind != want {
		return nil, corrupt("node %s is of kind %d, not %d", l.Hash, n.kind, want)
	}
	return n, err
}

func decodeNode(data []byte) (*node, error) {
	content, annex, err := chunk.SplitNode(data)
	if err != nil {
		return nil, err
	}
	d, a := &decoder{rest: content}, &decoder{rest: annex}
	n := &node{content: content}
	n.kind, n.links = d.header()
	a.locations(n.links)
	n.hints = decodeHints(a)
	if err := a.finish(); err != nil && d.err == nil {
		return nil, err
	}
	d.links = n.links
	switch n.kind {
	case kindManifest:
		n.manifest = decodeManifest(d)
	case kindExtents:
		n.extents = decodeExtents(d, span(0))
	case kindBranch:
		n.indexes = decodeBranch(d, len(d.links))
	case kindBuffered:
		n.indexes = decodeBranch(d, d.count(1))
		n.extents = decodeExtents(d, span(1))
	case kindEntries:
		n.entries = decodeEntries(d)
	case kindPages:
		n.firsts = decodePages(d)
	default:
		d.fail("unknown kind of node")
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	return n, nil
}

// appendHeader starts a node's content.
func appendHeader(b []byte, k kind, links []link) []byte {
	b = binary.AppendUvarint(append(b, formatVersion, byte(k)), uint64(len(links)))
	for _, l := range links {
		b = binary.AppendUvarint(append(b, l.Hash[:]...), uint64(l.bytes))
	}
	return b
}

func (d *decoder) header() (kind, []link) {
	if v := d.uint(math.MaxUint8); v != formatVersion {
		d.fail(fmt.Sprintf("format version %d is not known to this build", v))
	}
	k := kind(d.uint(math.MaxUint8))
	links := make([]link, d.count(len(chunk.Hash{})+1))
	for i := range links {
		l := &links[i]
		copy(l.Hash[:], d.take(len(l.Hash)))
		l.bytes = int64(d.uint(math.MaxInt64))
		if !l.Hash.IsNode() && (l.bytes == 0 || l.bytes > SlotSize) {
			d.fail("a leaf of impossible length")
		}
	}
	return k, links
}

// appendLocations starts a node's annex: a table of packs, then where each link leads and what it reaches.
func appendLocations(b []byte, links []link, table []pack.ID) []byte {
	b = binary.AppendUvarint(slices.Grow(b, pack.IDSize*len(table)+8*len(links)), uint64(len(table)))
	index := make(map[pack.ID]uint64, len(table))
	for i, id := range table {
		b, index[id] = id.Append(b), uint64(i)
	}
	for _, l := range links {
		b = appendUints(b, index[l.Pack], uint64(l.Offset), uint64(l.Length))
		if l.Hash.IsNode() {
			b = appendUints(b, uint64(l.Lead), uint64(len(l.packs)))
			var next uint64
			for _, id := range l.packs {
				b, next = binary.AppendUvarint(b, index[id]-next), index[id]+1
			}
		}
	}
	return b
}

func (d *decoder) locations(links []link) {
	table := make([]pack.ID, d.count(pack.IDSize))
	for i := range table {
		table[i], _ = pack.FromBytes(d.take(pack.IDSize)) // count has checked the length
		if i > 0 && table[i-1].Compare(table[i]) >= 0 {
			d.fail("packs out of order")
		}
	}
	for i := range links {
		l := &links[i]
		own := d.index(0, len(table))
		l.Offset, l.Length = uint32(d.uint(math.MaxUint32)), uint32(d.uint(chunk.MaxRecordSize))
		if l.isZero() {
			d.fail("an empty chunk")
		}
		if d.err != nil {
			return
		}
		if l.Pack = table[own]; !l.Hash.IsNode() {
			continue
		}
		l.Lead = uint32(d.uint(uint64(min(l.Offset, maxLead))))
		l.packs = make([]pack.ID, d.count(1))
		for j, at := 0, -1; j < len(l.packs); j++ {
			if at = d.index(at+1, len(table)); d.err != nil {
				return
			}
			l.packs[j] = table[at]
		}
		if !slices.Contains(l.packs, l.Pack) {
			d.fail("a node that does not reach its own pack")
		}
	}
}

// joinNode returns a node's bytes, and its link without a location.
func joinNode(content []byte, links []link, hints []Hint, dataBytes int64) (link, []byte) {
	table := reach(links)
	hash, data := chunk.JoinNode(content, appendHints(appendLocations(nil, links, table), hints))
	return link{Ref: pack.Ref{Hash: hash}, bytes: dataBytes, packs: table}, data
}

// at completes a link from joinNode.
func (l link) at(loc pack.Location) link {
	l.Location = loc
	if i, found := slices.BinarySearchFunc(l.packs, loc.Pack, pack.ID.Compare); !found {
		l.packs = slices.Insert(l.packs, i, loc.Pack)
	}
	return l
}

// marshal encodes a Root, Tree or Blob by itself: like a node, but with the locations first and no checksum.
func (e *encoder) marshal() []byte {
	return append(appendLocations(appendHeader(nil, e.kind, e.links), e.links, reach(e.links)), e.body...)
}

func unmarshal[T any](want kind, data []byte, into *T, decode func(*decoder) T) error {
	d := &decoder{rest: data}
	k, links := d.header()
	if k != want {
		d.fail("a value of another kind")
	}
	d.locations(links)
	d.links = links
	v := decode(d)
	if d.finish() == nil {
		*into = v
	}
	return d.err
}
