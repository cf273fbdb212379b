package sandbox

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Siblings read their inherited files through one attachment, so they are all saved with the same hints for files, and their
// memory has the same bases. When they start together, the first fetches what all have inherited. See journal/starts-on-one-core.md.

// siblingStarts has the starts that are under way, by what they have inherited. The zero value is ready for use.
type siblingStarts struct {
	mu     sync.Mutex
	groups map[uint64]*startGroup
}

// A startGroup lasts until none of its starts is under way.
type startGroup struct {
	starts int // guarded by siblingStarts.mu

	// These are the first's.
	once    sync.Once
	key     fetchKey
	fetched *fetch
}

var inheritanceSeed = maphash.MakeSeed()

// inheritanceOf is equal for siblings. If it is for strangers too, that only costs time.
func inheritanceOf(root snapshot.Root, m *snapshot.Manifest) uint64 {
	var hash maphash.Hash
	hash.SetSeed(inheritanceSeed)
	for _, hint := range m.WorkingSet {
		if hint.Path != "" {
			_, _ = hash.WriteString(hint.Path) // never fails
			for _, r := range hint.Ranges {
				maphash.WriteComparable(&hash, r)
			}
		}
	}
	for _, blob := range m.Memory {
		if ownPacks(root, blob.Packs()) == nil {
			maphash.WriteComparable(&hash, blob.Hash())
		}
	}
	return hash.Sum64()
}

// ownPacks returns those of packs that were saved together with root's manifest.
func ownPacks(root snapshot.Root, packs []pack.ID) (own []pack.ID) {
	for _, id := range packs {
		if id.Upload == root.Manifest.Pack.Upload {
			own = append(own, id)
		}
	}
	return own
}

// join returns a start's group. Call leave when the start has ended.
func (s *siblingStarts) join(inheritance uint64) (group *startGroup, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups == nil {
		s.groups = map[uint64]*startGroup{}
	}
	if group = s.groups[inheritance]; group == nil {
		group = new(startGroup)
		s.groups[inheritance] = group
	}
	group.starts++
	return group, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if group.starts--; group.starts == 0 {
			delete(s.groups, inheritance)
		}
	}
}

// prefetch fetches what a start needs beyond the group's first. It returns that fetch, and to the first its hints for files.
func (g *startGroup) prefetch(rt *Runtime, root snapshot.Root, m *snapshot.Manifest, image *process.Image, occasion process.Occasion) (_ *fetch, ofFiles []snapshot.Hint) {
	key := fetchKey{root.Digest().String(), occasion}
	g.once.Do(func() {
		ofFiles = slices.DeleteFunc(slices.Clone(m.WorkingSet), func(h snapshot.Hint) bool { return h.Path == "" })
		g.key, g.fetched = key, rt.prefetch(key, m, ofFiles, image)
	})
	// A batch of small sandboxes has loaded its own packs whole.
	bothResume := occasion == process.Resuming && g.key.occasion == occasion
	if g.key == key || bothResume && rt.cfg.Chunks.HasMostOf(ownPacks(root, root.Packs)) {
		return g.fetched, ofFiles
	}
	return rt.prefetch(key, m, nil, image), nil
}
