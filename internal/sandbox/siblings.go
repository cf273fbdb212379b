package sandbox

import (
	"hash/maphash"
	"sync"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Siblings read their inherited files through one attachment, so they are all saved with the same hints for files. When they
// are resumed together, following those once fetches what all of them need. See journal/starts-on-one-core.md.

// fileHints counts the starts under way by their hints for files. The zero value is ready for use.
type fileHints struct {
	mu     sync.Mutex
	starts map[uint64]int
}

var hintSeed = maphash.MakeSeed()

// take returns the hints for files in a working set, or none if another start is under way that has the same.
// Call done when the start has ended.
func (f *fileHints) take(workingSet []snapshot.Hint) (ofFiles []snapshot.Hint, done func()) {
	var hash maphash.Hash
	hash.SetSeed(hintSeed)
	for _, hint := range workingSet {
		if hint.Path != "" {
			ofFiles = append(ofFiles, hint)
			maphash.WriteComparable(&hash, hint.Path)
			for _, r := range hint.Ranges {
				maphash.WriteComparable(&hash, r)
			}
		}
	}
	key := hash.Sum64()
	if f.count(key, 1) > 1 {
		ofFiles = nil
	}
	return ofFiles, func() { f.count(key, -1) }
}

func (f *fileHints) count(key uint64, change int) (starts int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.starts == nil {
		f.starts = map[uint64]int{}
	}
	f.starts[key] += change
	if starts = f.starts[key]; starts == 0 {
		delete(f.starts, key)
	}
	return starts
}
