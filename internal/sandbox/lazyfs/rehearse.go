package lazyfs

import (
	"path"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A jail and its first shell look up some forty names near the top of a tree, one after another, and most are absent. So a
// working set has those names, and a start looks them up side by side before they are needed. See journal/cold-resume.md.
const (
	rehearsedNames = 64 // of each layer
	// Each of a few rehearsals has a few threads. A host with more cold starts than that has no idle cores to spend on them.
	rehearsals, rehearsers = 4, 4
)

// isNearTop reports whether a path is one that any command may look for. Deeper ones depend on what it does.
func isNearTop(name string) bool {
	return strings.Count(strings.TrimPrefix(name, "usr/local/"), "/") <= 1
}

// noteNameLocked adds a name that has been looked up in d to its owner's working set, if it is worth rehearsing.
func (d *directory) noteNameLocked(name string) {
	const longestPath = 64
	if set := &d.owner.touched; set.names < rehearsedNames && d.pathBytes < longestPath && isNearTop(path.Join(d.path(), name)) {
		set.reads, set.names = append(set.reads, read{dir: d, name: name}), set.names+1
	}
}

// Rehearse looks up the names near the top of a working set, unless that has been done for an equal attachment. It does not wait.
func (a *Attachment) Rehearse(workingSet []snapshot.Hint) {
	if len(workingSet) == 0 || a.share.rehearsed.Swap(true) {
		return
	}
	advice := Advice{Tree: []byte(a.share.target.Value)}
	for _, hint := range workingSet {
		if hint.Path != "" && isNearTop(hint.Path) && len(advice.Hints) < 2*rehearsedNames {
			advice.Hints = append(advice.Hints, snapshot.Hint{Path: hint.Path})
		}
	}
	if advice.Hints == nil {
		return
	}
	a.client.rehearsing.TryGo(func() error {
		// Their directories come first. A thread that waited behind a lookup of ours for an absent store could not be killed.
		if a.client.rpc.Call("Control.Prefetch", advice, &struct{}{}) == nil {
			a.lookUp(advice.Hints)
		}
		return nil
	})
}

func (a *Attachment) lookUp(names []snapshot.Hint) {
	layers := []string{a.Path}
	if len(a.Below) > 0 {
		layers = append(layers, a.Below[localLayer-1], a.Below[devLayer-1])
	}
	var tops []int
	for _, layer := range layers {
		top, err := unix.Open(layer, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return // it has been closed
		}
		defer unix.Close(top)
		tops = append(tops, top)
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	var all sync.WaitGroup
	for first := range rehearsers {
		all.Go(func() {
			for i := first; i < len(names); i += rehearsers {
				for _, top := range tops {
					if fd, err := unix.Openat2(top, names[i].Path, &how); err == nil {
						_ = unix.Close(fd)
					}
				}
			}
		})
	}
	all.Wait()
}
