package snapshot

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func everything(pack.ID) bool { return true }

func TestSavingStoresOnlyWhatChanged(t *testing.T) {
	r, heap := newRig(t), generate(1, 32<<20)
	m := &Manifest{Files: r.files(1, 0, 10, 20, 3000), Memory: []Blob{r.blob(heap)}, State: generate(2, 100_000)}
	first, _ := r.save(m)
	if again, stored := r.save(m, first); stored > 0 || !again.Equal(first) {
		t.Errorf("an unchanged snapshot stored %d bytes", stored)
	}

	// The sandbox runs on from scratch packs. It dirties pages, starts a process and moves all its files.
	m.Memory = []Blob{r.blob([]byte("new")), r.scatter(m.Memory[0], heap, 3, 256)}
	m.Files = must(WriteDir(ctx, r.sink, []Entry{{Name: "moved", Dir: m.Files}}))
	second, stored := r.save(m, first)
	if stored > 640<<10 {
		t.Errorf("1 MiB that compresses to half stored %d bytes", stored)
	}
	cold := r.cold()
	audit(cold, second)
	if got := must(Open(ctx, cold, second)); !bytes.Equal(contents(cold, got.Memory[1]), heap) || !bytes.Equal(got.State, m.State) {
		t.Error("wrong bytes")
	}
}

func TestColdReadsTakeFewRequestsAndFewBytes(t *testing.T) {
	r := newRig(t)
	hints := []Hint{{Ranges: []Range{{20 << 20, 1 << 20}}}, {Path: "dir3/file7", Ranges: []Range{{0, 9000}}}, {Path: "gone"}, {Memory: 9}}
	root, _ := r.save(&Manifest{Files: r.files(1, 0, 30, 20, 9000), Memory: []Blob{r.blob(generate(1, 32<<20))}, State: generate(2, 20_000), WorkingSet: hints})
	r.upload(everything, func(w *Rewriter) { root = must(w.Rewrite(ctx, root)) })

	cold := r.cold()
	m := must(Open(ctx, cold, root))
	file := must(Lookup(ctx, cold, m.Files, "dir3/file7")).Data
	if must(m.Memory[0].NextHole(ctx, cold, 0)); r.store.reads.Load() > 2 {
		t.Errorf("%d requests for the state and all the nodes", r.store.reads.Load())
	}
	check(Prefetch(ctx, cold, m, m.WorkingSet))
	reads := r.store.reads.Load()
	must(m.Memory[0].ReadAt(ctx, cold, make([]byte, 1<<20), 20<<20))
	if contents(cold, file); r.store.reads.Load() != reads || reads > 5 || r.store.bytes.Load() > 700<<10 {
		t.Errorf("%d requests, then %d, for %d bytes", reads, r.store.reads.Load(), r.store.bytes.Load())
	}
}

func TestDepthCostsNothingToOpen(t *testing.T) {
	r, heap := newRig(t), generate(1, 8<<20)
	m := &Manifest{Memory: []Blob{r.blob(heap)}}
	root, _ := r.save(m)
	for depth := range uint64(200) {
		m.Memory[0] = r.scatter(m.Memory[0], heap, depth, 1)
		m.State = generate(depth, 999)
		root, _ = r.save(m, root)
	}
	cold := r.cold()
	m = must(Open(ctx, cold, root))
	if reads := r.store.reads.Load(); reads != 1 || !bytes.Equal(contents(cold, m.Memory[0]), heap) {
		t.Errorf("opening took %d requests, or the bytes are wrong", reads)
	}
	audit(cold, root)
}

func TestCompactionMergesEqualChunks(t *testing.T) {
	r := newRig(t)
	roots := make([]Root, 8)
	var one int64
	for i := range roots {
		roots[i], one = r.save(&Manifest{Files: r.files(1, i, 5, 10, 50_000)})
	}
	all := r.upload(everything, func(w *Rewriter) {
		var wg sync.WaitGroup
		for i := range roots {
			wg.Go(func() { roots[i] = must(w.Rewrite(ctx, roots[i])) })
		}
		wg.Wait()
	})
	if all > one*11/10 {
		t.Errorf("eight copies of %d bytes take %d", one, all)
	}
	for _, root := range roots {
		audit(r.cold(), root)
	}
}

// A commit can vouch only for the packs of its own known roots (rule 3).
func TestOneRootsKnownPacksDoNotLeakIntoAnother(t *testing.T) {
	r, heap := newRig(t), generate(1, 1<<20)
	m := &Manifest{Memory: []Blob{r.blob(heap)}}
	known, _ := r.save(m)
	m.Memory[0] = r.scatter(m.Memory[0], heap, 2, 1)
	root := must(Write(ctx, r.sink, m))
	var with, without Root
	r.upload(pack.ID.IsScratch, func(w *Rewriter) {
		with, without = must(w.Rewrite(ctx, root, known)), must(w.Rewrite(ctx, root))
	})
	if !slices.Contains(with.Packs, known.Packs[0]) || slices.Contains(without.Packs, known.Packs[0]) {
		t.Errorf("knowing %v gave %v, and not knowing it %v", known.Packs, with.Packs, without.Packs)
	}
	audit(r.cold(), without)
}

func TestStrangersStoreTheirPackagesOnce(t *testing.T) {
	r, lenders, saved := newRig(t), NewLenders(), map[string]Root{}
	for task, set := range []uint64{1, 2, 1, 1, 2} {
		m := &Manifest{Memory: []Blob{r.blob(generate(uint64(task), 256<<10))}, Files: must(WriteDir(ctx, r.sink, []Entry{
			{Name: fmt.Sprint("venv", task), Dir: r.files(set, task, 5, 20, 40_000)},
		}))}
		sample := must(SampleUnsaved(ctx, r.cache, must(Write(ctx, r.sink, m))))
		var known []Root
		for _, name := range lenders.Suggest(sample) {
			known = append(known, saved[name])
		}
		root, stored := r.save(m, known...)
		if seenBefore := task >= 2; seenBefore != (len(known) == 1) || seenBefore != (stored < 200<<10) {
			t.Errorf("task %d had %d lenders, and stored %d bytes", task, len(known), stored)
		}
		audit(r.cold(), root)
		saved[fmt.Sprint(task)] = root
		lenders.Add(fmt.Sprint(task), sample)
	}
}

func TestOfferedCopiesAreReused(t *testing.T) {
	r := newRig(t)
	m := &Manifest{Memory: []Blob{r.blob(generate(1, 1<<20))}}
	first, _ := r.save(m)
	copies := map[chunk.Hash]pack.Location{}
	check(Walk(ctx, r.cache, first, func(ref pack.Ref, _ bool) (bool, error) {
		copies[ref.Hash] = ref.Location
		return true, nil
	}))
	root := must(Write(ctx, r.sink, m))
	stored := r.upload(pack.ID.IsScratch, func(w *Rewriter) {
		w.Reuse = func(h chunk.Hash) (pack.Location, bool) { return copies[h], true }
		root = must(w.Rewrite(ctx, root))
	})
	if audit(r.cold(), root); stored > 2<<10 {
		t.Errorf("stored %d bytes", stored)
	}
}

func TestHurryCutsOnlySmallSaves(t *testing.T) {
	for size, packs := range map[int]int{100 << 10: 1, 2 << 20: hurriedPacks + 1, 6 << 20: 1} {
		r, heap := newRig(t), generate(1, size)
		root := must(Write(ctx, r.sink, &Manifest{Memory: []Blob{r.blob(heap)}}))
		r.upload(pack.ID.IsScratch, func(w *Rewriter) {
			w.Hurry = true
			root = must(w.Rewrite(ctx, root))
		})
		if cold := r.cold(); len(root.Packs) != packs || !bytes.Equal(contents(cold, must(Open(ctx, cold, root)).Memory[0]), heap) {
			t.Errorf("%d bytes lie in %d packs, or are wrong", size, len(root.Packs))
		}
	}
}

func TestBargainsAreWhatCompressesWell(t *testing.T) {
	const piece = 256 << 10
	r, text := newRig(t), bytes.Repeat([]byte("some text "), piece/5)[:piece]
	root, _ := r.save(&Manifest{Memory: []Blob{r.blob(append(generate(1, piece), text...))}})
	cold, pieces := r.cold(), []Range{{0, piece}, {piece, piece}, {2 * piece, piece}}
	b := must(Open(ctx, cold, root)).Memory[0]
	if got := Bargains(ctx, cold, b, pieces, 1<<20); len(got) != 1 || got[0] != pieces[1] {
		t.Errorf("got %v", got)
	}
	if got := Bargains(ctx, cold, b, pieces, 10); got != nil {
		t.Errorf("got %v, over the budget", got)
	}
}

func TestABlobSavedBesideItsBaseStoresOnlyWhatChanged(t *testing.T) {
	r, heap := newRig(t), generate(1, 16<<20)
	m := &Manifest{Memory: []Blob{r.blob(heap)}}
	first, _ := r.save(m)
	m.Memory = append(m.Memory, r.scatter(m.Memory[0], heap, 3, 64))
	if _, stored := r.save(m, first); stored > 256<<10 {
		t.Errorf("256 KiB that compress to half stored %d bytes", stored)
	}
}
