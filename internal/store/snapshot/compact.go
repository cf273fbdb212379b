package snapshot

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// compactBatch is how many chunks Compact reads at a time.
const compactBatch = 64

// A pageSet has one bit for each page of a chunk.
type pageSet uint16

func pagesOf(x extent) pageSet {
	first := x.skip / PageSize
	end := (x.skip + x.to - x.from + PageSize - 1) / PageSize
	return pageSet(1<<end - 1<<first)
}

// Liveness says what some blobs still use of the packs that they reach.
type Liveness struct {
	blobs  []Blob
	leaves map[pack.Ref]liveLeaf
	nodes  map[pack.Ref]bool
}

type liveLeaf struct {
	bytes int64
	pages pageSet
}

// FindLive reads those nodes of blobs that reach a pack for which within is true. It reads no data.
func FindLive(ctx context.Context, r Reader, blobs []Blob, within func(pack.ID) bool) (*Liveness, error) {
	live := &Liveness{blobs: blobs, leaves: map[pack.Ref]liveLeaf{}, nodes: map[pack.Ref]bool{}}
	note := func(extents []extent) {
		for _, x := range extents {
			if within(x.chunk.Pack) {
				live.leaves[x.chunk.Ref] = liveLeaf{x.chunk.bytes, live.leaves[x.chunk.Ref].pages | pagesOf(x)}
			}
		}
	}
	var visit func(d *draft) error
	visit = func(d *draft) error {
		if d.stored.isZero() || !d.stored.reaches(within) || live.nodes[d.stored.Ref] {
			return nil
		}
		if d.stored.Hash.IsNode() {
			live.nodes[d.stored.Ref] = true
		}
		if err := d.open(ctx, r); err != nil {
			return err
		}
		note(d.extents)
		for _, child := range d.children {
			note(child.buffered) // what they replace stays in use, as another blob may have the same child
			if err := visit(&draft{level: child.level, stored: child.stored}); err != nil {
				return err
			}
		}
		return nil
	}
	for _, b := range blobs {
		if err := visit(&draft{level: b.level(), stored: b.root}); err != nil {
			return nil, err
		}
	}
	return live, nil
}

// Bytes returns the stored bytes in use, by pack. A chunk counts by the share of its pages that are in use.
func (live *Liveness) Bytes() map[pack.ID]uint64 {
	used := map[pack.ID]uint64{}
	for ref := range live.nodes {
		used[ref.Pack] += uint64(ref.Length)
	}
	for ref, leaf := range live.leaves {
		pages := uint64(leaf.bytes+PageSize-1) / PageSize
		used[ref.Pack] += uint64(ref.Length) * uint64(bits.OnesCount16(uint16(leaf.pages))) / pages
	}
	return used
}

// Compact returns the blobs, with the same bytes and in the same order, in no pack for which move is true. Those
// packs must be among the ones that FindLive looked at.
//
// Unlike a Rewriter it drops the unused pages of a chunk, so hashes may change. That suits local state, which
// nothing else refers to yet.
func (live *Liveness) Compact(ctx context.Context, r Reader, sink pack.Sink, move func(pack.ID) bool) ([]Blob, error) {
	copies, err := live.copyLeaves(ctx, r, sink, move)
	if err != nil {
		return nil, err
	}
	rebuilt := map[pack.Ref]link{} // the blobs of one process share nodes
	relocate := func(extents []extent) {
		for i, x := range extents {
			if c, moved := copies[x.chunk.Ref]; moved {
				below := live.leaves[x.chunk.Ref].pages & pageSet(1<<(x.skip/PageSize)-1)
				extents[i].skip = int64(bits.OnesCount16(uint16(below)))*PageSize + x.skip%PageSize
				extents[i].chunk = &c
			}
		}
	}
	var rebuild func(d *draft) error
	rebuild = func(d *draft) error {
		old := d.stored
		if old.isZero() || !old.reaches(move) {
			return nil
		}
		if l, ok := rebuilt[old.Ref]; ok {
			d.stored = l
			return nil
		}
		if err := d.open(ctx, r); err != nil {
			return err
		}
		relocate(d.extents)
		for _, child := range d.children {
			relocate(child.buffered)
			beneath := &draft{level: child.level, stored: child.stored}
			if err := rebuild(beneath); err != nil {
				return err
			}
			child.stored = beneath.stored
		}
		d.stored = link{} // or a node whose hash has not changed would stay where it is
		l, err := d.store(ctx, r, sink)
		rebuilt[old.Ref] = l
		return err
	}
	blobs := slices.Clone(live.blobs)
	for i, b := range blobs {
		top := &draft{level: b.level(), stored: b.root}
		if err := rebuild(top); err != nil {
			return nil, err
		}
		blobs[i].root = top.stored
	}
	return blobs, nil
}

// copyLeaves stores the live pages of each chunk that has to move, in the order in which the chunks lie now.
func (live *Liveness) copyLeaves(ctx context.Context, r Reader, sink pack.Sink, move func(pack.ID) bool) (map[pack.Ref]link, error) {
	refs := slices.DeleteFunc(slices.Collect(maps.Keys(live.leaves)), func(ref pack.Ref) bool { return !move(ref.Pack) })
	slices.SortFunc(refs, func(a, b pack.Ref) int { return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Offset, b.Offset)) })
	copies := make(map[pack.Ref]link, len(refs))
	for batch := range slices.Chunk(refs, compactBatch) {
		NoteProgress(ctx)
		kept := make([][]byte, len(batch))
		sizes := make([]int64, len(batch))
		err := each(ctx, r, batch, func(i int, data []byte) bool {
			kept[i] = live.leaves[batch[i]].pages.cut(data)
			sizes[i] = int64(len(data))
			return false
		})
		if err != nil {
			return nil, err
		}
		for i, ref := range batch {
			if sizes[i] != live.leaves[ref].bytes {
				return nil, corrupt("chunk %s has %d bytes, not %d", ref.Hash, sizes[i], live.leaves[ref].bytes)
			}
			hash := ref.Hash
			if int64(len(kept[i])) != sizes[i] {
				hash = chunk.Sum(kept[i])
			}
			location, err := sink.Add(ctx, hash, kept[i])
			if err != nil {
				return nil, err
			}
			copies[ref] = link{Ref: pack.Ref{Hash: hash, Location: location}, bytes: int64(len(kept[i]))}
		}
	}
	return copies, nil
}

// cut returns a copy of these pages of a chunk, end to end.
func (set pageSet) cut(data []byte) []byte {
	kept := make([]byte, 0, bits.OnesCount16(uint16(set))*PageSize)
	for page := range slices.Chunk(data, PageSize) {
		if set&1 == 1 {
			kept = append(kept, page...)
		}
		set >>= 1
	}
	return kept
}
