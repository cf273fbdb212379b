package snapshot

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
)

// Every start reads its manifest, so a FileSet must take little of it.
const maxSetDirs, maxSetRanges = 512, 8192

// MaxSetPath is the longest path of a directory in a FileSet.
const MaxSetPath = 256

// A FileSet names files by directory and inode number, in a few bytes each. Like a Hint it holds no locations, and
// may name what no longer exists. It is advice: what does not fit is left out.
type FileSet map[string][]Range // sorted runs of inode numbers, by the directory's path below the top

// Add adds one file.
func (s FileSet) Add(dir string, ino uint64) {
	if ino >= MaxBlobSize || len(dir) > MaxSetPath || s.Has(dir, ino) || s[dir] == nil && len(s) >= maxSetDirs {
		return
	}
	runs := s[dir]
	s[dir] = slices.Insert(runs, firstPast(runs, ino), Range{int64(ino), 1})
}

// Has reports whether a file is in the set.
func (s FileSet) Has(dir string, ino uint64) bool {
	runs := s[dir]
	i := firstPast(runs, ino)
	return i < len(runs) && uint64(runs[i].Offset) <= ino
}

func firstPast(runs []Range, ino uint64) int {
	return sort.Search(len(runs), func(i int) bool { return uint64(runs[i].End()) > ino })
}

// Union returns the files of all the sets. If they do not fit, the earlier sets' go first.
func Union(sets ...FileSet) FileSet {
	all, room := FileSet{}, maxSetRanges
	for _, s := range sets {
		for _, dir := range slices.Sorted(maps.Keys(s)) {
			var runs []Range
			for _, r := range slices.SortedFunc(slices.Values(slices.Concat(all[dir], s[dir])), func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) }) {
				runs = appendRange(runs, r)
			}
			if more := len(runs) - len(all[dir]); more <= room && (all[dir] != nil || len(all) < maxSetDirs) {
				all[dir], room = runs, room-more
			}
		}
	}
	return all
}

// hints returns s as it is stored: each directory is a hint whose path ends in a slash.
func (s FileSet) hints() (hints []Hint) {
	for _, dir := range slices.Sorted(maps.Keys(s)) {
		hints = append(hints, Hint{Path: dir + "/", Ranges: s[dir]})
	}
	return hints
}

// splitHints takes a FileSet out of stored hints. Both results share their ranges with those.
func splitHints(stored []Hint) (hints []Hint, set FileSet) {
	for _, h := range stored {
		dir, ok := strings.CutSuffix(h.Path, "/")
		if !ok {
			hints = append(hints, h)
			continue
		}
		if set == nil {
			set = FileSet{}
		}
		set[dir] = slices.Clip(h.Ranges)
	}
	return hints, set
}
