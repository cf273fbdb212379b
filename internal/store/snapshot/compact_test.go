package snapshot

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// Whatever was written, and whichever packs move, the blobs keep their bytes and leave those packs.
func TestCompactKeepsEveryByte(t *testing.T) {
	r := newRig(t)
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{100, SlotSize, 5 * SlotSize, 5<<20 + 77}).Draw(t, "size")
		model := generate(1, size)
		blobs, models := []Blob{r.blob(model)}, [][]byte{model}
		for round := range rapid.IntRange(1, 5).Draw(t, "rounds") {
			check(r.sink.Flush()) // so that each round has packs of its own
			model = slices.Clone(model)
			e := Edit(r.cache, r.sink, blobs[round])
			for range rapid.IntRange(1, 8).Draw(t, "writes") {
				at := rapid.IntRange(0, size-1).Draw(t, "at")
				data := generate(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, min(size-at, SlotSize)).Draw(t, "length"))
				check(e.Write(ctx, int64(at), data))
				copy(model[at:], data)
			}
			blobs, models = append(blobs, must(e.Finish(ctx))), append(models, model)
		}
		first := rapid.IntRange(0, len(blobs)-1).Draw(t, "first")
		blobs, models = blobs[first:], models[first:]
		check(r.sink.Flush())

		moves := map[pack.ID]bool{}
		for _, b := range blobs {
			for _, id := range b.Packs() {
				moves[id] = rapid.Bool().Draw(t, "moves")
			}
		}
		move := func(id pack.ID) bool { return moves[id] }
		live := must(FindLive(ctx, r.cache, blobs, pack.ID.IsScratch))
		for i, b := range must(live.Compact(ctx, r.cache, r.sink, move)) {
			if !bytes.Equal(contents(r.cache, b), models[i]) || slices.ContainsFunc(b.Packs(), move) {
				t.Fatalf("blob %d has changed, or is still in %v", i, b.Packs())
			}
			audit(r.cache, must(Write(ctx, r.sink, &Manifest{Memory: []Blob{b}})))
		}
	})
}

func TestCompactDropsUnusedPagesOfAChunk(t *testing.T) {
	r := newRig(t)
	e := Edit(r.cache, r.sink, r.blob(generate(1, 16*SlotSize)))
	for slot := range int64(16) {
		check(e.Zero(ctx, slot*SlotSize+PageSize, SlotSize-PageSize))
	}
	live := must(FindLive(ctx, r.cache, []Blob{must(e.Finish(ctx))}, pack.ID.IsScratch))
	sink := r.scratch.NewWriter()
	defer sink.Close()
	must(live.Compact(ctx, r.cache, sink, pack.ID.IsScratch))
	if sink.Bytes() > 18*PageSize {
		t.Errorf("16 pages take %d bytes", sink.Bytes())
	}
}
