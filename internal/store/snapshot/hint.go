package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// maxHintBytes bounds a working set in its manifest, which every resume reads. What does not fit is dropped.
	maxHintBytes = 256 << 10
	// maxFetchers bounds the node reads that one call has waiting.
	maxFetchers = 32
)

// Hint names bytes that a resume is likely to read. It holds no locations, so it outlives a Rewrite and still means
// something for a later snapshot. A hint for something that does not exist is ignored.
type Hint struct {
	Path   string  // a path below Manifest.Files; or, if empty,
	Memory int     // an index into Manifest.Memory
	Ranges []Range // none, to ask only for the directories on the way to Path
}

func appendHints(b []byte, hints []Hint) []byte {
	limit := len(b) + maxHintBytes
	for _, h := range hints {
		var ranges []Range
		for _, r := range slices.SortedFunc(slices.Values(h.Ranges), func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) }) {
			if checkRange(r.Offset, r.Length) == nil {
				ranges = appendRange(ranges, r)
			}
		}
		with := appendUints(appendString(b, h.Path), uint64(h.Memory), uint64(len(ranges)))
		var end int64
		for _, r := range ranges {
			with, end = appendUints(with, uint64(r.Offset-end), uint64(r.Length)), r.End()
		}
		if len(with) <= limit && h.Memory >= 0 {
			b = with
		}
	}
	return b
}

func decodeHints(d *decoder) []Hint {
	if len(d.rest) > maxHintBytes {
		d.fail("the working set is too large")
	}
	var hints []Hint
	for len(d.rest) > 0 {
		h := Hint{Path: d.string(), Memory: int(d.uint(math.MaxInt))}
		var end int64
		for i := d.count(2); i > 0; i-- {
			r := Range{Offset: end + int64(d.uint(uint64(MaxBlobSize-end)))}
			r.Length = int64(d.uint(uint64(MaxBlobSize - r.Offset)))
			h.Ranges, end = append(h.Ranges, r), r.End()
		}
		hints = append(hints, h)
	}
	return hints
}

// Prefetcher is a Reader that can fetch ahead of need: a *cache.Cache.
type Prefetcher interface {
	Reader
	Prefetch(ctx context.Context, refs []pack.Ref) error
}

// Prefetch brings what hints name in m into the cache; they are usually m.WorkingSet, or a relative's. It follows all
// hints at once, so it waits for the store once for each level of nodes that is missing and once for the data.
func Prefetch(ctx context.Context, p Prefetcher, m *Manifest, hints []Hint) error {
	var mu sync.Mutex
	var all []pack.Ref
	err := inParallel(ctx, len(hints), maxFetchers, 1, func(i int) error {
		b, err := hints[i].blob(ctx, p, m)
		if err != nil {
			return err
		}
		ranges := hints[i].Ranges
		b.LoadNodes(ctx, p, ranges)
		return inParallel(ctx, len(ranges), maxFetchers, 16, func(j int) error {
			refs, err := b.Refs(ctx, p, ranges[j].Offset, ranges[j].Length)
			mu.Lock()
			defer mu.Unlock()
			all = append(all, refs...)
			return err
		})
	})
	return errors.Join(err, p.Prefetch(ctx, all))
}

// LoadNodes brings the nodes above some ranges, which are in order, into the cache. It waits for the store once for
// each level, where reading the ranges would wait for each node in turn. A failure shows when they are read.
func (b Blob) LoadNodes(ctx context.Context, r Reader, ranges []Range) {
	links, bases := []link{b.root}, []int64{0}
	for level := b.level(); level > 0 && len(ranges) > 0 && !b.root.isZero(); level-- {
		var below []link
		var starts []int64
		for k, l := range links {
			n, err := loadBranch(ctx, r, l, level)
			if err != nil {
				return
			}
			for i, index := range n.indexes {
				start := bases[k] + int64(index)*span(level-1)
				j := sort.Search(len(ranges), func(j int) bool { return ranges[j].End() > start })
				if j < len(ranges) && ranges[j].Offset < start+span(level-1) {
					below, starts = append(below, n.links[i]), append(starts, start)
				}
			}
		}
		links, bases = below, starts
		preload(ctx, r, refsOf(links))
	}
}

// Bargains returns those of ranges whose chunks are stored in a third of their size or less, up to budget stored
// bytes in all. They cost little to fetch on a guess.
func Bargains(ctx context.Context, r Reader, b Blob, ranges []Range, budget int64) (cheap []Range) {
	costs := make([]int64, len(ranges))
	_ = inParallel(ctx, len(ranges), maxFetchers, 4, func(i int) error { // what cannot be read is no bargain
		var stored, size int64
		err := b.scan(ctx, r, ranges[i].Offset, ranges[i].End(), func(x extent) error {
			stored, size = stored+int64(x.chunk.Length)*(x.to-x.from)/x.chunk.bytes, size+x.to-x.from
			return nil
		})
		if err == nil && 3*stored <= size {
			costs[i] = stored
		}
		return nil
	})
	for i, cost := range costs {
		if cost > 0 && cost <= budget {
			cheap, budget = append(cheap, ranges[i]), budget-cost
		}
	}
	return cheap
}

func (h Hint) blob(ctx context.Context, r Reader, m *Manifest) (Blob, error) {
	if h.Path == "" {
		if h.Memory < 0 || h.Memory >= len(m.Memory) {
			return Blob{}, nil
		}
		return m.Memory[h.Memory], nil
	}
	e, err := Lookup(ctx, r, m.Files, h.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return Blob{}, nil
	}
	return e.Data, err
}
