package janitor

import (
	"context"
	"maps"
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
	// whenFull, unless it is nil, is called each time that chunks has as many as the janitor's memory allows. Those are then
	// forgotten, and some may be noted again. Its error ends the survey.
	whenFull func() error
	// giveWay, unless it is nil, is called before each record.
	giveWay func()

	// walked has the pack.Location of nodes below which everything has been noted. Ancestors come first, so it has those that most share.
	walked sync.Map

	mu sync.Mutex
	// chunks has each pack's chunks by offset.
	chunks map[pack.ID]map[uint32]pack.Ref
	// most bounds both counts.
	most, chunkCount, walkedCount int
	// failed has the records that could not be read. None of their nodes is noted.
	failed map[ledger.Record]error
	end    context.CancelCauseFunc
}

// leavesAtATime is how many one walk keeps to itself.
const leavesAtATime = 2048

// takeSurvey walks records, which are in the order of ledger.ReadRoots.
func (j *Janitor) takeSurvey(ctx context.Context, s *survey, records []ledger.Record) error {
	s.chunks, s.failed, s.most = map[pack.ID]map[uint32]pack.Ref{}, map[ledger.Record]error{}, j.memory.chunks
	ctx, s.end = context.WithCancelCause(ctx)
	defer s.end(nil)
	_ = j.byKind(ctx, records, func(i int) { // it fails only with ctx
		if s.giveWay != nil {
			s.giveWay()
		}
		s.walk(ctx, records[i])
	})
	return context.Cause(ctx)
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

// walk shares the nodes that it found only if it got to the end. Otherwise another root
// would skip nodes that nobody has looked below.
func (s *survey) walk(ctx context.Context, r ledger.Record) {
	nodes := map[pack.Location]pack.Ref{}
	var leaves []pack.Ref
	err := snapshot.Walk(ctx, s.reader, *ledger.RootOf(r), func(ref pack.Ref, isLeaf bool) (bool, error) {
		if isLeaf {
			if s.wanted(ref.Pack) {
				leaves = append(leaves, ref)
			}
			if len(leaves) == leavesAtATime {
				s.note(ctx, leaves)
				leaves = leaves[:0]
			}
			return false, nil
		}
		if _, again := nodes[ref.Location]; again {
			return false, nil
		}
		if _, walked := s.walked.Load(ref.Location); walked {
			return false, nil
		}
		nodes[ref.Location] = ref
		return true, ctx.Err()
	})
	if err == nil {
		s.note(ctx, slices.AppendSeq(leaves, maps.Values(nodes)))
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed[r] = err
}

// note holds up all other walks while whenFull runs.
func (s *survey) note(ctx context.Context, refs []pack.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ref := range refs {
		if ref.Hash.IsNode() && s.walkedCount < s.most {
			s.walked.Store(ref.Location, nil)
			s.walkedCount++
		}
		if _, noted := s.chunks[ref.Pack][ref.Offset]; noted || !s.wanted(ref.Pack) {
			continue
		}
		if s.chunkCount >= s.most && s.whenFull != nil {
			if ctx.Err() != nil {
				return
			}
			if err := s.whenFull(); err != nil {
				s.end(err)
				return
			}
			s.chunks, s.chunkCount = map[pack.ID]map[uint32]pack.Ref{}, 0
		}
		if s.chunks[ref.Pack] == nil {
			s.chunks[ref.Pack] = map[uint32]pack.Ref{}
		}
		s.chunks[ref.Pack][ref.Offset] = ref
		s.chunkCount++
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
