package lazyfs

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A directory is warmed after scanAfter misses of its files in the order of their names or of its listing, or in any if
// that came from a table. A second such scan, by the same thread or within
// scanGap, beneath the same directory and at most scanReach levels down, has all that is beneath that directory warmed.
const (
	scanAfter, scanReach = 4, 3
	scanGap              = 5 * time.Second
)

// scan follows the misses in and beneath a directory.
type scan struct {
	last, lastPlace, length int32
	// branch is the subdirectory beneath which there was last a scan.
	branch   *directory
	branchAt moment
	thread   uint32
	filling  bool
}

// noteScanLocked counts a thread's miss of the file at src in d.
func (fs *filesystem) noteScanLocked(d *directory, src source, thread uint32, evicted bool) {
	s, place := &d.scan, src.index
	if l := src.listing.ordered; l != nil {
		place = l.places[l.start(int(src.page))+int(src.index)]
	}
	follows := func(step int32) bool { return step == 1 || step == 2 }
	if src.listing.tabled || follows(src.index-s.last) || follows(place-s.lastPlace) {
		s.length++
	} else {
		s.length = 1
	}
	if s.last, s.lastPlace = src.index, place; s.length != scanAfter {
		return
	}
	all := func(*snapshot.Entry) bool { return true }
	fs.startFill(thread, evicted, func(f *fill) { f.add(d.owner, d.path(), all) }, func() { s.length = 0 })
	// What lies at the top of a file system has nothing in common.
	for level, branch := 0, d; level < scanReach && branch.up != nil && branch.up.up != nil; level, branch = level+1, branch.up {
		above := &branch.up.scan
		second := above.branch != branch && above.branch != nil && (above.thread == thread || above.branchAt.within(scanGap))
		above.branch, above.branchAt, above.thread = branch, now(), thread
		if second && !above.filling {
			above.filling = true
			fs.startFill(thread, evicted, func(f *fill) { f.addBelow(d.owner, branch.up.path(), branch.name, all) }, func() { above.filling = false })
		}
		if above.filling {
			return
		}
	}
}

// addBelow adds all directories beneath dir, in order from the one called first, and reports whether there is room for more.
func (f *fill) addBelow(a *attachment, dir, first string, wanted func(*snapshot.Entry) bool) bool {
	type subdirectory struct {
		name string
		leaf bool
	}
	var before, after []subdirectory
	ctx, cancel := context.WithTimeout(f.ctx, tryTimeout)
	c, _ := f.resolve(ctx, a, dir)
	_ = c.each(ctx, 0, func(entries []snapshot.Entry) bool {
		for i := range entries {
			e, part := &entries[i], &after
			if e.Name < first {
				part = &before
			}
			if e.Dir.DataBytes() > 0 && len(*part) < fillDirs {
				// A directory has a link from each one in it, if its file system counts them.
				*part = append(*part, subdirectory{e.Name, e.Nlink == 2})
			}
		}
		return len(after) < fillDirs
	})
	cancel()
	return !slices.ContainsFunc(append(after, before...), func(s subdirectory) bool {
		below := path.Join(dir, s.name)
		return !f.add(a, below, wanted) || !s.leaf && !f.addBelow(a, below, "", wanted)
	})
}
