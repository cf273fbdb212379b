package sandbox

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A restore opens files by their paths. So one that a graft has removed or replaced is saved as a deleted file, which is what
// its holders would have had on Linux. See journal/bugs/graft-refuses-removed-files.md.

// A heldFile is one that a process holds, and that a graft has changed.
type heldFile struct {
	process.Use
	was *snapshot.Entry
	// lost says that its path leads to another file, or to none. Otherwise it has other bytes.
	lost bool
}

// keepRemovedFiles changes the manifest, which still has its old files, and its state. It reports whether there was anything to change.
func (g *grafter) keepRemovedFiles(ctx context.Context, manifest *snapshot.Manifest, state *State) (bool, error) {
	held, err := g.findHeld(ctx, manifest.Files, state)
	if err != nil {
		return false, err
	}
	var unread error
	find := func(tree snapshot.Tree, name string) *snapshot.Entry {
		entry, err := snapshot.Find(ctx, g.reader, tree, name)
		unread = cmp.Or(unread, err)
		return entry
	}
	image := &process.Image{State: state.Processes, Memory: manifest.Memory}
	changed, err := process.KeepRemovedFiles(image, manifest.WorkingSet, func(container int) fds.Removal {
		return fds.Removal{
			Lost: func(name string, private bool) *snapshot.Entry {
				if file := held[g.containers.pathOnDisk(container, name)]; file.lost || private {
					return file.was
				}
				return nil
			},
			Find: func(name string) (was, is *snapshot.Entry) {
				name = g.containers.pathOnDisk(container, name)
				return find(manifest.Files, name), find(g.files, name)
			},
			IsReadOnly: func(name string) bool { return g.containers.isReadOnly(container, name) },
		}
	})
	if changed {
		state.Processes, manifest.Memory, state.Room = image.State, image.Memory, cmp.Or(state.Room, &DiskRoom{})
		state.Room.Inherited += image.Room.Inherited
	}
	return changed, cmp.Or(unread, err)
}

// findHeld returns the files by their paths on the disk. It refuses grafts after which no process can rightly go on.
func (g *grafter) findHeld(ctx context.Context, before snapshot.Tree, state *State) (map[string]heldFile, error) {
	inUse, err := process.PathsInUse(state.Processes, g.containers.pathOnDisk)
	if err != nil {
		return nil, err
	}
	held := map[string]heldFile{}
	for name, use := range inUse {
		graft := g.lastGraftOver(name)
		if !use.Held || graft == nil {
			continue
		}
		was, errWas := snapshot.Find(ctx, g.reader, before, name)
		source, errSource := snapshot.Find(ctx, g.reader, graft.numbersFrom(), name)
		is, err := snapshot.Find(ctx, g.reader, g.files, name)
		switch err = cmp.Or(errWas, errSource, err); {
		case err != nil:
			return nil, err
		case was == nil:
		case is != nil && standsFor(is, was, cmp.Or(source, is), use):
			if is.Data.Hash() != was.Data.Hash() {
				held[name] = heldFile{Use: use, was: was}
			}
		case !canBeKept(was, source, use), is != nil && isDatabase(was, use): // its server and its path would show two databases
			return nil, errInUse(graft, name)
		default:
			held[name] = heldFile{use, was, true}
		}
	}
	if name := splitDatabase(inUse, held); name != "" {
		return nil, errInUse(g.lastGraftOver(name), name)
	}
	return held, nil
}

// splitDatabase returns a lost file that belongs with one which has kept its name, or "". A server would read its old log over
// the new pages, or write back to a file that others use with another log.
func splitDatabase(inUse map[string]process.Use, held map[string]heldFile) string {
	kept, rewrittenIn := map[string]bool{}, map[string]bool{}
	for name, use := range inUse {
		if file := held[name]; use.Held && !file.lost {
			kept[databaseOf(name)] = true
			rewrittenIn[path.Dir(name)] = rewrittenIn[path.Dir(name)] || file.Updated
		}
	}
	for name, file := range held {
		if file.lost && (kept[databaseOf(name)] || isDatabase(file.was, file.Use) && rewrittenIn[path.Dir(name)]) {
			return name
		}
	}
	return ""
}

// isDatabase leaves out a file of less than a page, which is a lock or has a pid.
func isDatabase(file *snapshot.Entry, use process.Use) bool {
	return use.Updated && file.Data.Size() >= snapshot.PageSize
}

// databaseOf returns the main file for one that SQLite, DuckDB or LMDB keeps beside it, and otherwise the name itself.
func databaseOf(name string) string {
	for _, suffix := range []string{"-wal", "-shm", "-journal", ".wal", "-lock"} {
		if main, ok := strings.CutSuffix(name, suffix); ok {
			return main
		}
	}
	return name
}

func (g *grafter) lastGraftOver(name string) *placedGraft {
	for _, graft := range slices.Backward(g.placed) {
		if strings.HasPrefix(name+"/", graft.at+"/") {
			return &graft
		}
	}
	return nil
}

func errInUse(graft *placedGraft, name string) error {
	return api.Errorf(api.Invalid, "the graft at %s would remove or change %q, which a process is using; fork a snapshot without that process", graft.at, name)
}

// standsFor reports whether a process that held was may go on with is, which was made of source. A directory is known by its path.
// A writer needs the very number, or SQLite would take its database for a moved one.
func standsFor(is, was, source *snapshot.Entry, use process.Use) bool {
	kind := was.Mode & unix.S_IFMT
	if is.Mode&unix.S_IFMT != kind {
		return false
	}
	return kind == unix.S_IFDIR || is.Ino == was.Ino || !use.Written && (is.Data.Hash() == was.Data.Hash() || source.Ino == was.Ino)
}

// canBeKept reports whether a copy with no name can stand for a file. Its other names and other containers would not see what is
// written to that. Nor would the path, if the source still has the file and the graft has only had to give it another number.
func canBeKept(was, source *snapshot.Entry, use process.Use) bool {
	switch was.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return !use.Written || was.Nlink <= 1 && !use.Shared && (source == nil || source.Ino != was.Ino)
	case unix.S_IFDIR, unix.S_IFLNK:
		return true
	}
	return !use.ByPath // a socket or a FIFO has a state of its own
}

// isReadOnly reports whether a path of the container at an index is in a volume that it cannot write to.
func (all containers) isReadOnly(index int, name string) bool {
	return index < len(all) && slices.ContainsFunc(all[index].Mounts, func(m *ContainerState_Mount) bool {
		return m.ReadOnly && strings.HasPrefix(name+"/", string(m.Path)+"/")
	})
}
