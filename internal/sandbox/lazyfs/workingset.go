package lazyfs

import (
	"path"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A working set is fetched beside what a resume is waiting for, so it must stay small.
const workingSetBytes = 1 << 20

const workingSetDirs = 32

// workingSet is the first reads of an attachment's files that missed the page cache,
// and a name in each of the first directories to be searched.
type workingSet struct {
	reads []read
	bytes int64
	dirs  int
	names int // see noteNameLocked
}

type read struct {
	dir  *directory
	name string
	snapshot.Range
}

// noteReadLocked adds a read of n to the working sets that have room. It cannot
// tell whose read it is, so relatives learn from each other.
func (fs *filesystem) noteReadLocked(n *node, name string, r snapshot.Range) {
	for _, src := range n.sources {
		if src.listing.fixed == nil && src.listing.files[name] != n {
			continue // it has another name there
		}
		for _, a := range src.listing.owners {
			if set := &a.touched; a.users > 0 && set.bytes < workingSetBytes {
				set.reads = append(set.reads, read{a.listings[src.listing], name, r})
				set.bytes += max(r.Length, snapshot.PageSize)
			}
		}
	}
}

// noteSearchLocked adds d, in which name has been looked up, to its owner's working set.
func (d *directory) noteSearchLocked(name string) {
	if set := &d.owner.touched; d.madeUp == nil && set.dirs < workingSetDirs {
		set.reads, set.dirs = append(set.reads, read{dir: d, name: name}), set.dirs+1
	}
}

// hints returns target's working set.
func (fs *filesystem) hints(target Target) []snapshot.Hint {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := fs.byTarget[target]
	if a == nil {
		return nil
	}
	var hints []snapshot.Hint
	index := make(map[string]int)
	for _, layer := range a.learners() {
		for _, r := range layer.touched.reads {
			var name string
			if r.dir != nil {
				name = path.Join(r.dir.path(), r.name)
			}
			if _, ok := index[name]; !ok {
				index[name] = len(hints)
				hints = append(hints, snapshot.Hint{Path: name})
			}
			if r.Length > 0 {
				hints[index[name]].Ranges = append(hints[index[name]].Ranges, r.Range)
			}
		}
	}
	return hints
}
