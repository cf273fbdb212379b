// Package snapshot keeps a sandbox's memory and files as Merkle trees that share all unchanged nodes with their
// relatives. docs/snapshot-format.md describes the bytes.
//
// Invariants:
//   - Every value (Root, Tree, Blob) is immutable and complete: reading one never involves its ancestors.
//   - A hash covers content only. Locations lie beside it, so Rewrite moves chunks and keeps every hash.
//   - Each link to a node lists exactly the packs that the node reaches, so Root.Packs is exact without a walk.
//   - Children are stored before their parents.
//
// Since equal hashes may come with different locations, a node is cached by its whole Ref, never by hash alone.
package snapshot

import (
	"context"
	"fmt"
	"slices"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// MaxStateSize bounds Manifest.State.
const MaxStateSize = 1 << 30

// Reader returns verified chunks, which the caller must not change. It is safe for concurrent use.
type Reader interface {
	Get(ctx context.Context, ref pack.Ref) ([]byte, error)
}

// cachingReader is what a *cache.Cache offers beyond Reader. Reads are right without it, only slower.
type cachingReader interface {
	Decoded(ctx context.Context, ref pack.Ref, decode func([]byte) (any, error)) (any, error)
	Load(ctx context.Context, refs []pack.Ref) error
	Each(ctx context.Context, refs []pack.Ref, use func(i int, data []byte) (partly bool)) error
}

// Retaining returns r, but for chunks that others are about to read too: they stay in its memory, however many.
func Retaining(r Reader) Reader {
	if c, ok := r.(cachingReader); ok {
		return retaining{r, c, nil}
	}
	return r
}

// RetainingInherited is Retaining for only those chunks that an earlier save than b's has stored, which b's siblings have too.
func RetainingInherited(r Reader, b Blob) Reader {
	if c, ok := r.(cachingReader); ok {
		return retaining{r, c, &b.root.Pack.Upload}
	}
	return r
}

type retaining struct {
	Reader
	cachingReader
	// except, if set, is the upload whose chunks need not stay.
	except *pack.UploadID
}

func (r retaining) Each(ctx context.Context, refs []pack.Ref, use func(i int, data []byte) (partly bool)) error {
	if r.except == nil {
		preload(ctx, r, refs)
		return each(ctx, struct{ Reader }{r.Reader}, refs, use)
	}
	// What is in memory is given from there.
	inherited := slices.DeleteFunc(slices.Clone(refs), func(ref pack.Ref) bool { return ref.Pack.Upload == *r.except })
	preload(ctx, r, inherited)
	if err := each(ctx, struct{ Reader }{r.Reader}, inherited, func(int, []byte) bool { return false }); err != nil {
		return err
	}
	return r.cachingReader.Each(ctx, refs, use)
}

// each gives use the chunk of each ref, in any order and only for the length of the call. A chunk that it has used only
// partly is worth keeping in memory.
func each(ctx context.Context, r Reader, refs []pack.Ref, use func(i int, data []byte) (partly bool)) error {
	if c, ok := r.(cachingReader); ok {
		return c.Each(ctx, refs, use)
	}
	for i, ref := range refs {
		data, err := r.Get(ctx, ref)
		if err != nil {
			return err
		}
		use(i, data)
	}
	return nil
}

// preload fetches chunks that are about to be read, in few requests. A failure shows when the chunk is read.
func preload(ctx context.Context, r Reader, refs []pack.Ref) {
	if c, ok := r.(cachingReader); ok && len(refs) > 1 {
		_ = c.Load(ctx, refs)
	}
}

// Root is all that a record needs to hold a snapshot.
type Root struct {
	Manifest pack.Ref
	Packs    []pack.ID // sorted; exactly those that the snapshot reaches
}

// Digest identifies the snapshot's content, wherever it is stored.
func (r Root) Digest() chunk.Hash { return r.Manifest.Hash }

// IsZero reports whether r is no snapshot at all.
func (r Root) IsZero() bool { return r.Manifest == pack.Ref{} }

// Equal reports whether both are the same content in the same places.
func (r Root) Equal(other Root) bool {
	return r.Manifest == other.Manifest && slices.Equal(r.Packs, other.Packs)
}

// Marshal returns r's bytes, which are empty for the zero Root.
func (r Root) Marshal() []byte {
	if r.IsZero() {
		return nil
	}
	e := encoder{kind: kindManifest, links: []link{r.link()}}
	return e.marshal()
}

// Unmarshal undoes Marshal.
func (r *Root) Unmarshal(data []byte) error {
	if len(data) == 0 {
		*r = Root{}
		return nil
	}
	return unmarshal(kindManifest, data, r, func(d *decoder) Root {
		l := d.link()
		if !l.Hash.IsNode() {
			d.fail("a root without a manifest")
		}
		return rootOf(l)
	})
}

func (r Root) link() link { return link{Ref: r.Manifest, packs: r.Packs} }

func rootOf(l link) Root { return Root{Manifest: l.Ref, Packs: slices.Clone(l.packs)} }

// Manifest is the top of a snapshot.
type Manifest struct {
	Files  Tree
	Memory []Blob
	State  []byte // kernel state, which only the sandbox package understands
	// WorkingSet says what a resume is likely to touch. It is advice, and is not part of the digest.
	WorkingSet []Hint
	// Usual are the small files that its programs read. That is advice too.
	Usual FileSet
}

// DataBytes returns the size of the snapshot without its holes, before any sharing or compression.
func (m *Manifest) DataBytes() int64 {
	n := m.Files.DataBytes() + int64(len(m.State))
	for _, b := range m.Memory {
		n += b.DataBytes()
	}
	return n
}

// manifestBody is a decoded manifest node.
type manifestBody struct {
	files  Tree
	memory []Blob
	state  Blob
}

// Open reads a snapshot's manifest and state. Its files and memory are read as they are asked for.
func Open(ctx context.Context, r Reader, root Root) (*Manifest, error) {
	return OpenGuarded(ctx, r, root, func() error { return nil })
}

// OpenFiles is Open for the files alone.
func OpenFiles(ctx context.Context, r Reader, root Root) (Tree, error) {
	n, err := loadKind(ctx, r, root.link(), kindManifest)
	if err != nil {
		return Tree{}, err
	}
	return n.manifest.files, nil
}

// ProcessPacks returns the packs that hold a snapshot's memory, its state and the top of its files. It reads only the manifest.
func ProcessPacks(ctx context.Context, r Reader, root Root) ([]pack.ID, error) {
	n, err := loadKind(ctx, r, root.link(), kindManifest)
	if err != nil {
		return nil, err
	}
	links := []link{n.manifest.state.root, {Ref: n.manifest.files.root.Ref}}
	for _, b := range n.manifest.memory {
		links = append(links, b.root)
	}
	return reach(links), nil
}

// largeState is far more state than ordinary programs have.
const largeState = 4 << 20

// OpenGuarded is Open that asks large before it reads a State of many megabytes.
func OpenGuarded(ctx context.Context, r Reader, root Root, large func() error) (*Manifest, error) {
	n, err := loadKind(ctx, r, root.link(), kindManifest)
	if err != nil {
		return nil, err
	}
	body := n.manifest
	m := &Manifest{Files: body.files, Memory: slices.Clone(body.memory)}
	m.WorkingSet, m.Usual = splitHints(n.hints)
	if body.state.size > largeState {
		if err := large(); err != nil {
			return nil, err
		}
	}
	if body.state.size > 0 {
		m.State = make([]byte, body.state.size)
		if _, err := body.state.ReadAt(ctx, r, m.State, 0); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// Write stores a manifest.
func Write(ctx context.Context, sink pack.Sink, m *Manifest) (Root, error) {
	if len(m.State) > MaxStateSize {
		return Root{}, fmt.Errorf("%d bytes of state are over the limit of %d", len(m.State), MaxStateSize)
	}
	state, err := WriteBytes(ctx, sink, m.State)
	if err != nil {
		return Root{}, err
	}
	e := encoder{kind: kindManifest, hints: slices.Concat(m.WorkingSet, m.Usual.hints())}
	e.tree(m.Files)
	e.uint(uint64(len(m.Memory)))
	for _, b := range m.Memory {
		e.blob(b)
	}
	e.blob(state)
	l, err := e.store(ctx, sink, link{}, m.DataBytes())
	return rootOf(l), err
}

func decodeManifest(d *decoder) *manifestBody {
	m := &manifestBody{files: d.tree()}
	for i := d.count(2); i > 0 && d.err == nil; i-- {
		m.memory = append(m.memory, d.blob())
	}
	if m.state = d.blob(); m.state.size > MaxStateSize {
		d.fail("state is too large")
	}
	return m
}

// Walk calls fn for every chunk that root reaches, parents first, and once for each link to it. It reads the nodes that
// fn descends into, checking their lists of packs, and reads no leaf.
func Walk(ctx context.Context, r Reader, root Root, fn func(ref pack.Ref, isLeaf bool) (descend bool, err error)) error {
	return walk(ctx, r, []link{root.link()}, 0, fn)
}

func walk(ctx context.Context, r Reader, links []link, depth int, fn func(pack.Ref, bool) (bool, error)) error {
	if depth > maxDepth {
		return errTooDeep
	}
	var below []link
	for _, l := range links {
		descend, err := fn(l.Ref, !l.Hash.IsNode())
		if err != nil {
			return err
		}
		if descend && l.Hash.IsNode() {
			below = append(below, l)
		}
	}
	preload(ctx, r, refsOf(below))
	for _, l := range below {
		n, err := load(ctx, r, l)
		if err != nil {
			return err
		}
		if !slices.Equal(l.packs, reach(n.links, l.Pack)) {
			return corrupt("node %s does not reach the packs listed for it", l.Hash)
		}
		if err := walk(ctx, r, n.links, depth+1, fn); err != nil {
			return err
		}
	}
	return nil
}
