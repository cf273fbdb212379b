package janitor

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/pack"
	"github.com/forkyard/forkyard/internal/snapshot"
)

// A survey finds the chunks that records reach, reading each node about once.
type survey struct {
	reader snapshot.Reader
	// wanted says in which packs to note chunks.
	wanted func(pack.ID) bool

	mu sync.RWMutex
	// walked has the nodes below which everything has been noted.
	walked map[pack.Location]bool
	// chunks has each pack's chunks by offset.
	chunks map[pack.ID]map[uint32]pack.Ref
	// failed has the records that could not be read. None of their chunks is noted.
	failed map[ledger.Record]error
}

// takeSurvey walks records, which are in the order of ledger.ReadRoots.
func (j *Janitor) takeSurvey(ctx context.Context, reader snapshot.Reader, records []ledger.Record, wanted func(pack.ID) bool) (*survey, error) {
	s := &survey{
		reader: reader, wanted: wanted,
		walked: map[pack.Location]bool{}, chunks: map[pack.ID]map[uint32]pack.Ref{}, failed: map[ledger.Record]error{},
	}
	return s, j.byKind(ctx, records, func(i int) { s.walk(ctx, records[i]) })
}

// kind orders records so that ancestors tend to come first.
func kind(r ledger.Record) int {
	switch r.(type) {
	case *ledger.Image:
		return 0
	case *ledger.Snapshot:
		return 1
	default:
		return 2
	}
}

// byKind calls do for several records at once, but finishes each kind before the
// next, whose records can then skip what they share with it.
func (j *Janitor) byKind(ctx context.Context, records []ledger.Record, do func(i int)) error {
	var group errgroup.Group
	group.SetLimit(j.parallelRoots)
	for i := 0; i < len(records) && ctx.Err() == nil; i++ {
		if i > 0 && kind(records[i]) != kind(records[i-1]) {
			_ = group.Wait()
		}
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait()
	return ctx.Err()
}

// walk shares what it found only if it got to the end. Otherwise another root
// would skip nodes that nobody has looked below.
func (s *survey) walk(ctx context.Context, r ledger.Record) {
	found := map[pack.Location]pack.Ref{}
	err := snapshot.Walk(ctx, s.reader, *ledger.RootOf(r), func(ref pack.Ref, isLeaf bool) (bool, error) {
		if _, again := found[ref.Location]; again || isLeaf && !s.wanted(ref.Pack) {
			return false, nil
		}
		s.mu.RLock()
		defer s.mu.RUnlock()
		if s.walked[ref.Location] {
			return false, nil
		}
		found[ref.Location] = ref
		return true, nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failed[r] = err
		return
	}
	for _, ref := range found {
		if ref.Hash.IsNode() {
			s.walked[ref.Location] = true
		}
		if s.wanted(ref.Pack) {
			if s.chunks[ref.Pack] == nil {
				s.chunks[ref.Pack] = map[uint32]pack.Ref{}
			}
			s.chunks[ref.Pack][ref.Offset] = ref
		}
	}
}

// touching returns the records whose root reaches a pack for which in is true.
func touching(records []ledger.Record, in func(pack.ID) bool) (found []ledger.Record) {
	for _, r := range records {
		if slices.ContainsFunc(ledger.RootOf(r).Packs, in) {
			found = append(found, r)
		}
	}
	return found
}
