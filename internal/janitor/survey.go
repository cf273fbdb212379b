package janitor

import (
	"context"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A survey finds the chunks that records reach, reading each node about once.
type survey struct {
	reader snapshot.Reader
	// wanted says in which packs to note chunks.
	wanted func(pack.ID) bool

	// walked has the pack.Location of each node below which everything has been noted.
	walked sync.Map

	mu sync.Mutex
	// chunks has each pack's chunks by offset.
	chunks map[pack.ID]map[uint32]pack.Ref
	// failed has the records that could not be read. None of their chunks is noted.
	failed map[ledger.Record]error
}

// takeSurvey walks records, which are in the order of ledger.ReadRoots. giveWay, unless it is nil, is called before each.
func (j *Janitor) takeSurvey(ctx context.Context, reader snapshot.Reader, records []ledger.Record, wanted func(pack.ID) bool, giveWay func()) (*survey, error) {
	s := &survey{
		reader: reader, wanted: wanted,
		chunks: map[pack.ID]map[uint32]pack.Ref{}, failed: map[ledger.Record]error{},
	}
	return s, j.byKind(ctx, records, func(i int) {
		if giveWay != nil {
			giveWay()
		}
		s.walk(ctx, records[i])
	})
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

// byKind calls do for every record, in an order that lets each skip what it shares
// with those before it: one kind after another, the first of each alone, and then
// a run of neighbours for each worker.
func (j *Janitor) byKind(ctx context.Context, records []ledger.Record, do func(i int)) error {
	for from, to := 0, 0; from < len(records) && ctx.Err() == nil; from = to {
		for to < len(records) && kind(records[to]) == kind(records[from]) {
			to++
		}
		do(from)
		var workers sync.WaitGroup
		rest := to - from - 1
		for w := range j.parallelRoots {
			workers.Go(func() {
				for i := rest * w / j.parallelRoots; i < rest*(w+1)/j.parallelRoots && ctx.Err() == nil; i++ {
					do(from + 1 + i)
				}
			})
		}
		workers.Wait()
	}
	return ctx.Err()
}

// walk shares what it found only if it got to the end. Otherwise another root
// would skip nodes that nobody has looked below.
func (s *survey) walk(ctx context.Context, r ledger.Record) {
	found := map[pack.Location]pack.Ref{}
	err := snapshot.Walk(ctx, s.reader, *ledger.RootOf(r), func(ref pack.Ref, isLeaf bool) (bool, error) {
		if isLeaf {
			if s.wanted(ref.Pack) {
				found[ref.Location] = ref
			}
			return false, nil
		}
		if _, again := found[ref.Location]; again {
			return false, nil
		}
		if _, walked := s.walked.Load(ref.Location); walked {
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
			s.walked.Store(ref.Location, nil)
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
