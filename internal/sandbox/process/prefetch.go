package process

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A sandbox that has never been restored has no working set, and one that ran on a warm host has learnt little. So
// we guess as well: a runtime's own objects lie in small areas or at the ends of large ones, and compress well.
const (
	guessEdge   = 4 << 20
	guessPiece  = 256 << 10
	guessPieces = 256      // looked at, in each blob
	guessBudget = 2 << 20  // stored bytes
	guessMemory = 16 << 20 // that may be put into bases, for all blobs
)

// Prefetch fetches all at once the pages that a restore will copy, and those of the working set that will be paged,
// known or guessed. It returns the guesses that are worth a place in memory. It is only advice.
func Prefetch(ctx context.Context, chunks snapshot.Prefetcher, image *Image, occasion Occasion, workingSet []snapshot.Hint) (guesses []snapshot.Hint, err error) {
	if len(image.State) == 0 {
		return nil, nil
	}
	planned, err := planOf(image, occasion)
	if err != nil {
		return nil, err
	}
	processes := 0
	for range planned.processes {
		processes++
	}
	var mu sync.Mutex
	room := guessMemory / guessPiece
	var parts errgroup.Group
	parts.SetLimit(16)
	fetch := func(p *state.Process, number uint32, mapped, copied pages) {
		if number == 0 || int(number) > len(image.Memory) || mapped == nil && copied == nil {
			return
		}
		parts.Go(func() error {
			blob := image.Memory[number-1]
			likely, known := edges(p, mapped), hotPages(workingSet, number, mapped).union(copied)
			blob.LoadNodes(ctx, chunks, known.union(likely).ranges())
			guessed := snapshot.Bargains(ctx, chunks, blob, likely.ranges(), guessBudget/int64(processes))
			mu.Lock()
			kept := guessed[:min(len(guessed), room)]
			guesses, room = append(guesses, snapshot.Hint{Memory: int(number) - 1, Ranges: kept}), room-len(kept)
			mu.Unlock()
			hints := []snapshot.Hint{{Ranges: guessed}, {Ranges: known.ranges()}}
			if occasion == Resuming {
				hints = append(hints, snapshot.Hint{Ranges: fringes(guessed).intersect(mapped).ranges()})
			}
			return snapshot.Prefetch(ctx, chunks, &snapshot.Manifest{Memory: []snapshot.Blob{blob}}, hints)
		})
	}
	for p, l := range planned.processes {
		certain := l.copied
		if l.private.bytes() <= resumeLoadBudget { // each fault there would fetch a chunk for one page
			certain = certain.union(l.private.minus(middles(p)))
		}
		fetch(p, p.GetMemory().GetOwn(), l.own.union(l.private), certain)
		fetch(p, p.GetMemory().GetBase(), l.base, nil)
		fetch(p, p.GetMemory().GetDeltas(), nil, pages{{End: maxDeltas}})
	}
	err = parts.Wait()
	return guesses, err
}

// fringes returns the pages next to the first few runs of guesses. A chunk in which a runtime's objects meet its data does not compress well.
func fringes(guessed []snapshot.Range) (next pages) {
	const mostRuns = 4
	var runs pages
	for _, r := range guessed {
		runs = runs.add(span{Start: uint64(r.Offset), End: uint64(r.End())})
	}
	runs = runs.coarse(snapshot.SlotSize)
	slices.SortFunc(runs, func(a, b span) int { return cmp.Compare(b.Size(), a.Size()) })
	for _, run := range runs[:min(len(runs), mostRuns)] {
		next = append(next, span{Start: less(run.Start, snapshot.SlotSize), End: run.End + snapshot.SlotSize})
	}
	return next.union(nil)
}

// Scattered returns the pages that a resumed sandbox has written and Prefetch leaves out, if they are few. A fault
// next to one would wait for the store twice.
func Scattered(image *Image) (hints []snapshot.Hint) {
	if len(image.State) == 0 || len(image.State) > largestShared {
		return nil
	}
	planned, err := planOf(image, Resuming)
	if err != nil {
		return nil
	}
	room := uint64(resumeLoadBudget)
	for p, l := range planned.processes {
		if far := l.private.intersect(middles(p)); far != nil && far.bytes() <= room {
			hints, room = append(hints, snapshot.Hint{Memory: int(p.Memory.Own) - 1, Ranges: far.ranges()}), room-far.bytes()
		}
	}
	return hints
}

// middles returns what lies far from both ends of one of p's areas.
func middles(p *state.Process) (far pages) {
	for _, area := range p.GetMemory().GetAreas() {
		if area.End-area.Start > 2*guessEdge {
			far = far.add(span{Start: area.Start + guessEdge, End: area.End - guessEdge})
		}
	}
	return far
}

// edges returns the rest of mapped, in pieces.
func edges(p *state.Process, mapped pages) (pieces pages) {
	for _, run := range mapped.minus(middles(p)) {
		for at := run.Start; at < run.End && len(pieces) < guessPieces; at += guessPiece {
			pieces = append(pieces, span{Start: at, End: min(at+guessPiece, run.End)})
		}
	}
	return pieces
}

func (p pages) ranges() (out []snapshot.Range) {
	for _, run := range p {
		out = append(out, snapshot.Range{Offset: int64(run.Start), Length: int64(run.Size())})
	}
	return out
}

// hotPages returns the part of mapped that the working set names in a blob, which is given by its number in the state.
func hotPages(workingSet []snapshot.Hint, blob uint32, mapped pages) pages {
	var hot pages
	for _, h := range workingSet {
		if h.Path == "" && h.Memory == int(blob)-1 {
			var more pages
			for _, r := range h.Ranges {
				more = more.add(span{Start: uint64(r.Offset), End: uint64(r.End())})
			}
			hot = hot.union(more)
		}
	}
	return hot.intersect(mapped)
}

// warm loads the working set, known and guessed, into the bases, all at once. The programs would fault it in a
// piece at a time. It does not wait for the reads.
func (r *restorer) warm(guesses []snapshot.Hint) {
	hot, hints := map[uint32]pages{}, slices.Concat(r.options.WorkingSet, guesses)
	for _, p := range r.state.Processes {
		l, base, own := r.plan.layouts[p.Pid], p.GetMemory().GetBase(), p.GetMemory().GetOwn()
		ofBase, ofOwn := hotPages(hints, base, l.base), hotPages(hints, own, l.own)
		hot[base] = hot[base].union(ofBase)
		hot[own] = hot[own].union(ofOwn)
		r.hot[p.Pid] = ofBase.union(ofOwn)
	}
	for blob, runs := range hot {
		if len(runs) > 0 {
			r.sandbox.memory.Fill(r.sources[blob], runs.coarse(snapshot.SlotSize))
		}
	}
}

// A load is a part of a base that is worth reading before it is touched.
type load struct {
	source *pager.Source
	ranges pages
}

// planLoads finds the bases that have been written all over, and so will be again.
func (r *restorer) planLoads() (loads []load) {
	const reach = 1 << 20 // of each changed run
	for _, p := range r.state.Processes {
		l := r.layouts[p.Pid]
		if written := l.private.union(l.patched); l.base != nil && written.bytes() > resumeLoadBudget && uint64(len(written))*reach >= l.base.bytes() {
			// Siblings have written other pages, and need these.
			loads = append(loads, load{r.sources[p.Memory.Base], l.base.union(l.private)})
		}
	}
	return loads
}

// LoadShared loads the shared memory that the sandbox is known to use all over, and waits for that until ctx ends.
// It is for a family that comes back together. One sandbox alone does better to fault in what it touches.
func (s *Sandbox) LoadShared(ctx context.Context) {
	s.mu.Lock()
	loads := s.loads
	s.loads = nil
	s.mu.Unlock()
	var loading []<-chan struct{}
	for _, l := range loads {
		loading = append(loading, s.memory.FillWhole(l.source, l.ranges))
	}
	for _, done := range loading {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
