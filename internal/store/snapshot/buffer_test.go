package snapshot

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// A scattered is a blob in which every page was written alone. Each begins with a number, or is a hole.
type scattered struct {
	blob    Blob
	numbers []uint64
	read    map[chunk.Hash]uint64 // spares reading a page twice
}

func (s *scattered) write(e *BlobEditor, page int, number uint64) {
	data := make([]byte, PageSize)
	binary.LittleEndian.PutUint64(data, number)
	s.numbers[page] = number
	check(e.Write(ctx, int64(page)*PageSize, data))
}

func newScattered(chunks *snapshottest.Memory, nodes int) *scattered {
	s, e := &scattered{numbers: make([]uint64, nodes*int(span(0))/PageSize), read: map[chunk.Hash]uint64{}}, Edit(chunks, chunks, Blob{})
	for page := range s.numbers {
		s.write(e, page, uint64(1+page))
	}
	s.blob = must(e.Finish(ctx))
	return s
}

func (s *scattered) compare(t *testing.T, r Reader, b Blob) {
	t.Helper()
	got, held := make([]uint64, len(s.numbers)), int64(0)
	check(b.scan(ctx, r, 0, b.size, func(x extent) error {
		if s.read[x.chunk.Hash] == 0 {
			s.read[x.chunk.Hash] = binary.LittleEndian.Uint64(must(x.read(ctx, r)))
		}
		got[x.from/PageSize], held = s.read[x.chunk.Hash], held+x.to-x.from
		return nil
	}))
	if !slices.Equal(got, s.numbers) || held != b.DataBytes() {
		t.Fatalf("wrong pages, or %d bytes reported as %d", held, b.DataBytes())
	}
}

func TestBufferedExtentsMatchPlainPages(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng, chunks := rand.New(rand.NewPCG(seed, 0)), new(snapshottest.Memory)
	versions := []*scattered{newScattered(chunks, 12)}
	pages := len(versions[0].numbers)
	for round := range 60 {
		last, earlier := versions[len(versions)-1], versions[rng.IntN(len(versions))]
		s, e := &scattered{numbers: slices.Clone(last.numbers), read: last.read}, Edit(chunks, chunks, last.blob)
		for range rng.IntN(400) {
			s.write(e, rng.IntN(pages), rng.Uint64()|1)
		}
		from := rng.IntN(pages)
		to := min(from+1<<rng.IntN(12), pages)
		switch round % 6 {
		case 1:
			copy(s.numbers[from:to], earlier.numbers[from:to])
			check(e.Copy(ctx, earlier.blob, int64(from)*PageSize, int64(to-from)*PageSize))
		case 3:
			s.write(e, from, 0)
		}
		s.blob = must(e.Finish(ctx))
		s.compare(t, chunks, s.blob)
		patched := slices.Clone(earlier.numbers)
		for _, r := range must(Diff(ctx, chunks, earlier.blob, s.blob)) {
			copy(patched[r.Offset/PageSize:r.End()/PageSize], s.numbers[r.Offset/PageSize:])
		}
		if !slices.Equal(patched, s.numbers) {
			t.Fatal("Diff missed a change")
		}
		e = Edit(chunks, chunks, s.blob)
		if s.write(e, from, s.numbers[from]); must(e.Finish(ctx)).Hash() != s.blob.Hash() {
			t.Fatal("writing the same bytes changed the hash")
		}
		versions = append(versions, s)
		chunks.NextPack()
	}

	s := versions[len(versions)-1]
	if must(load(ctx, chunks, s.blob.root)).kind != kindBuffered {
		t.Fatal("nothing is buffered")
	}
	root := must(Write(ctx, chunks, &Manifest{Memory: []Blob{s.blob}}))
	chunks.NextPack()
	moved := must(NewRewriter(chunks, chunks, func(id pack.ID) bool { return slices.Contains(root.Packs, id) }).Rewrite(ctx, root))
	audit(chunks, moved)
	clear(s.read)
	s.compare(t, chunks, must(Open(ctx, chunks, moved)).Memory[0])

	clear(s.read)
	every := func(pack.ID) bool { return true }
	chunks.NextPack()
	compacted := must(must(FindLive(ctx, chunks, []Blob{s.blob, versions[50].blob}, every)).Compact(ctx, chunks, chunks, every))
	s.compare(t, chunks, compacted[0])
	versions[50].compare(t, chunks, compacted[1])
	if packs := compacted[0].Packs(); len(packs) != 1 {
		t.Errorf("compaction left it in %d packs", len(packs))
	}

	// A blob that shrinks to one list has no branch left to buffer for it.
	e := Edit(chunks, chunks, s.blob)
	check(e.Truncate(ctx, span(0)))
	clear(s.numbers[span(0)/PageSize:])
	s.compare(t, chunks, must(e.Finish(ctx)))
}

func TestScatteredWritesRewriteFewLists(t *testing.T) {
	const nodes, rounds = 32, 24
	rng, chunks := rand.New(rand.NewPCG(1, 2)), new(snapshottest.Memory)
	s, rewritten := newScattered(chunks, nodes), 0
	for range rounds {
		before, e := must(load(ctx, chunks, s.blob.root)), Edit(chunks, chunks, s.blob)
		for range 256 {
			s.write(e, rng.IntN(len(s.numbers)), rng.Uint64()|1)
		}
		s.blob = must(e.Finish(ctx))
		for i, l := range must(load(ctx, chunks, s.blob.root)).links[:nodes] {
			if l.Hash != before.links[i].Hash {
				rewritten++
			}
		}
	}
	if s.compare(t, chunks, s.blob); rewritten > rounds*nodes/8 {
		t.Errorf("%d saves wrote %d lists of %d again", rounds, rewritten, nodes)
	}
}
