package sandbox

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A cold start waits for the store once for each page fault, one after another.
// So a snapshot says what its sandbox read first when it was last started, and
// the next start fetches all that at once. It is advice: errors only cost time.

const (
	// maxHintedMemory bounds the whole, since forked processes have data at the same addresses.
	maxHintedMemory = 8 << 20
	// Nobody waits for hints for longer than hintTimeout, but a slow fetch goes on.
	hintTimeout = time.Second
	// fetchTimeout ends such a fetch, and a family's wait for its memory to load.
	fetchTimeout = time.Minute
	// A sandbox counts as in use if a command ran this shortly before its capture. A long pause takes half of that to reach its last sandbox.
	activeWithin = 30 * time.Second
	// Reads of less than leastCluster, with no other this near and data all around, were random ones in something large.
	neighbourhood = 256 << 10
	leastCluster  = 4 * snapshot.SlotSize
)

type fetchKey struct {
	root     string
	occasion process.Occasion
}

// A fetch is a working set on its way.
type fetch struct {
	done    chan struct{}
	guesses atomic.Pointer[[]snapshot.Hint]
}

// wait returns when the memory has arrived, with what was fetched on a guess, or when it is overdue.
func (f *fetch) wait() []snapshot.Hint {
	<-f.done
	return *cmp.Or(f.guesses.Load(), new([]snapshot.Hint))
}

// prefetch fetches ofFiles and the rest of a snapshot's working set, once for all the siblings that start together.
func (rt *Runtime) prefetch(key fetchKey, m *snapshot.Manifest, ofFiles []snapshot.Hint, image *process.Image) *fetch {
	occasion, fetched := key.occasion, &fetch{done: make(chan struct{})}
	if under, way := rt.fetching.LoadOrStore(key, fetched); way {
		return under.(*fetch)
	}
	rt.fetches.Add(1)
	rt.cfg.Files.Prefetch(m.Files, ofFiles)
	go func() {
		defer rt.fetches.Add(-1)
		release := sync.OnceFunc(func() { close(fetched.done) })
		defer time.AfterFunc(hintTimeout, release).Stop()
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		guesses, err := process.Prefetch(ctx, rt.cfg.Chunks, image, occasion, m.WorkingSet)
		if err != nil {
			slog.Debug("cannot prefetch a working set", "err", err)
		} else {
			fetched.guesses.Store(&guesses)
		}
		rt.fetching.Delete(key)
		release()
		// A host with nothing else to fetch spends a few megabytes on what the first call is less likely to want.
		if err == nil && occasion == process.Resuming && rt.fetches.Load() == 1 {
			rt.cfg.Files.PrefetchSiblings(m.Files, ofFiles)
			_ = snapshot.Prefetch(ctx, rt.cfg.Chunks, m, process.Scattered(image))
		}
	}()
	return fetched
}

// AwaitWarm loads the shared memory that the sandbox is known to use all over, fetches its own pages if it was in use, and waits a while for that.
func (s *Sandbox) AwaitWarm(ctx context.Context) {
	defer phase.Enter(ctx, phase.Fetch)()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	// Under the gate, since a run that is being launched is not whole yet.
	if s.acquire(ctx, 1) != nil {
		return
	}
	r := s.current()
	s.gate.Release(1)
	if r != nil {
		defer panics.Recover(s.loseTo)
		r.processes.LoadShared(ctx)
		r.processes.FetchOwn(ctx, s.rt.cfg.Chunks)
	}
}

// LoadUsualFiles loads the small files that the sandbox and its relatives usually read, and waits a while for that.
func (s *Sandbox) LoadUsualFiles(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if d := s.Disks.current(); d != nil {
		defer panics.Recover(s.loseTo)
		d.Lower().LoadUsual(ctx)
	}
}

// hints is what a sandbox tells the next start from its snapshots.
type hints struct {
	sandbox *Sandbox
	// hotMemory is the addresses that its processes read first after a start. It changes only under the whole gate.
	hotMemory []snapshot.Range
}

// hintedMemory returns the addresses in a working set.
func hintedMemory(hints []snapshot.Hint) (hot []snapshot.Range) {
	for _, hint := range hints {
		if hint.Path == "" {
			hot = append(hot, hint.Ranges...)
		}
	}
	return joined(hot)
}

// joined returns ranges in order, with those that touch made one.
func joined(ranges []snapshot.Range) (out []snapshot.Range) {
	slices.SortFunc(ranges, func(a, b snapshot.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, r := range ranges {
		if n := len(out); n > 0 && out[n-1].End() >= r.Offset {
			out[n-1].Length = max(out[n-1].End(), r.End()) - out[n-1].Offset
		} else {
			out = append(out, r)
		}
	}
	return out
}

// learn adds the addresses that r had to read first. What was known already
// was prefetched, and so is never missed. The caller holds the whole gate.
func (h *hints) learn(r *run) {
	if r.learnt {
		return
	}
	r.learnt = true
	var missed []snapshot.Range
	for _, touched := range r.memory.Touched() {
		missed = append(missed, snapshot.Range{Offset: int64(touched.Start), Length: int64(touched.Size())})
	}
	missed = joined(missed)
	all := joined(slices.Concat(missed, h.hotMemory))
	var size int64
	for _, r := range all {
		size += r.Length
	}
	if h.hotMemory = all; size > maxHintedMemory {
		h.hotMemory = missed // the program has moved on
	}
}

// workingSet returns the hints for a snapshot with this memory. The caller holds the whole gate.
func (h *hints) workingSet(ctx context.Context, memory []snapshot.Blob) []snapshot.Hint {
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	hints, _ := h.sandbox.Disks.main.Lower().Touched(ctx)
	// Offsets in a blob are addresses, so a range belongs to whichever blobs have data there.
	room, clusters := int64(maxHintedMemory), clustersOf(h.hotMemory)
	for i, blob := range memory {
		hint := snapshot.Hint{Memory: i}
		for _, cluster := range clusters {
			if room <= 0 || h.wasRandom(ctx, blob, cluster) {
				continue
			}
			for _, r := range cluster {
				if size := h.dataBytes(ctx, blob, r.Offset, r.Length); size > 0 && room > 0 {
					hint.Ranges, room = append(hint.Ranges, r), room-size
				}
			}
		}
		if len(hint.Ranges) > 0 {
			hints = append(hints, hint)
		}
	}
	if ctx.Err() == nil {
		h.hotMemory = hintedMemory(hints) // the rest need not be looked at again
	}
	return hints
}

// clustersOf groups the ranges that are neighbours.
func clustersOf(ranges []snapshot.Range) (clusters [][]snapshot.Range) {
	for i, r := range ranges {
		if i == 0 || ranges[i-1].End()+neighbourhood < r.Offset {
			clusters = append(clusters, nil)
		}
		clusters[len(clusters)-1] = append(clusters[len(clusters)-1], r)
	}
	return clusters
}

func (h *hints) wasRandom(ctx context.Context, blob snapshot.Blob, cluster []snapshot.Range) bool {
	var size int64
	for _, r := range cluster {
		size += r.Length
	}
	from, to := cluster[0].Offset-neighbourhood, cluster[len(cluster)-1].End()+neighbourhood
	return size < leastCluster && h.dataBytes(ctx, blob, from, to-from) == to-from
}

// usualFiles returns the files that the sandbox and its relatives read. The caller holds the whole gate.
func (h *hints) usualFiles(ctx context.Context) snapshot.FileSet {
	s := h.sandbox
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	inherited, _ := s.Disks.main.Lower().Usual(ctx)
	return snapshot.Union(s.Disks.main.Reread(), inherited)
}

func (h *hints) dataBytes(ctx context.Context, blob snapshot.Blob, off, n int64) (size int64) {
	data, _ := blob.DataRanges(ctx, h.sandbox.rt.cfg.Chunks, off, n)
	for _, d := range data {
		size += d.Length
	}
	return size
}
