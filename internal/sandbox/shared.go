package sandbox

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// leastDropped is the least page cache for which a family's memory is dropped.
const leastDropped = 16 << 20

// A family is the resident sandboxes that map one blob.
type family struct {
	blob *lazyfs.Attachment
	// active counts those that have been called lately.
	active     int
	lastCalled time.Time
}

func (f *family) cached() uint64 { return uint64(pagecache.Cached(f.blob.Path, 0, 0)) }

func (rt *Runtime) families(lately time.Duration) []*family {
	byPath := map[string]*family{}
	for _, s := range rt.list() {
		r, called := s.current(), s.IdleSince()
		if r == nil {
			continue
		}
		r.mu.Lock()
		for _, a := range r.shared {
			f := cmp.Or(byPath[a.Path], &family{blob: a})
			if byPath[a.Path] = f; time.Since(called) < lately {
				f.active++
			}
			if called.After(f.lastCalled) {
				f.lastCalled = called
			}
		}
		r.mu.Unlock()
	}
	return slices.Collect(maps.Values(byPath))
}

// SharedInUse returns the memory that is shared by the families called lately. Each counts with the most that it has
// had loaded since it was last unused, so dropping one that is in use does not hide it. Calls must not overlap.
func (rt *Runtime) SharedInUse(lately time.Duration) (bytes uint64) {
	most := map[string]uint64{}
	for _, f := range rt.families(lately) {
		if path := f.blob.Path; f.active > 0 {
			most[path] = max(f.cached(), rt.mostShared[path])
			bytes += most[path]
		}
	}
	rt.mostShared = most
	return bytes
}

// DropShared frees the shared memory of the family with the fewest sandboxes called lately, and returns how much that
// was, and whether it had any. It spares those with a call under way, which would only read it again, and unless
// evenActive those with any called lately.
func (rt *Runtime) DropShared(ctx context.Context, lately time.Duration, evenActive bool) (freed uint64, inUse bool) {
	began := time.Now()
	families := slices.DeleteFunc(rt.families(lately), func(f *family) bool {
		return f.blob.DataBytes < leastDropped || f.lastCalled.After(began) || f.active > 0 && !evenActive
	})
	slices.SortFunc(families, func(a, b *family) int { return cmp.Or(a.active-b.active, a.lastCalled.Compare(b.lastCalled)) })
	for _, f := range families {
		if before := f.cached(); before >= leastDropped {
			f.blob.Drop(ctx)
			return before - min(before, f.cached()), f.active > 0
		}
	}
	return 0, false
}
