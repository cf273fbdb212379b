package sandbox

import (
	"context"
	"errors"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ContainersDisk returns the first state of a sandbox with containers. Each graft is a directory of the image whose root is in sources.
// One without a source path, or whose image has no directory there, is empty. As in Docker, a volume that has several takes the first
// that has any files, or else the owner and the mode of the last.
func ContainersDisk(ctx context.Context, r snapshot.Reader, sink pack.Sink, grafts []*api.Graft, sources []Source) (*snapshot.Manifest, error) {
	var disk snapshot.Tree
	for i, graft := range grafts {
		image, err := snapshot.OpenFiles(ctx, r, sources[i].Root)
		if err != nil {
			return nil, classify(err)
		}
		old, oldErr := snapshot.Find(ctx, r, disk, graft.Path)
		dir, err := findDirectory(ctx, r, image, graft.SourcePath)
		switch {
		case err != nil || oldErr != nil:
			return nil, classify(errors.Join(err, oldErr))
		case old != nil && (dir == nil || !old.Dir.IsEmpty()):
			continue
		case dir == nil:
			dir, _ = snapshot.Find(ctx, r, snapshot.Tree{}, "/") // which reads nothing
		}
		if disk, err = snapshot.Graft(ctx, r, sink, disk, graft.Path, dir); errors.Is(err, snapshot.ErrBadGraft) {
			return nil, api.Errorf(api.Invalid, "%v", err)
		} else if err != nil {
			return nil, classify(err)
		}
	}
	return &snapshot.Manifest{Files: disk}, nil
}

// findDirectory follows links, as /var/run usually is one. It returns nil if the path is empty or leads to no directory.
func findDirectory(ctx context.Context, r snapshot.Reader, tree snapshot.Tree, name string) (*snapshot.Entry, error) {
	const maxLinks = 40
	if name == "" {
		return nil, nil
	}
	done, rest := "/", strings.Split(name, "/")
	for links := 0; len(rest) > 0; {
		next := path.Join(done, rest[0])
		rest = rest[1:]
		entry, err := snapshot.Find(ctx, r, tree, next)
		switch {
		case entry == nil || err != nil:
			return nil, err
		case entry.Mode&unix.S_IFMT == unix.S_IFDIR:
			done = next
		case entry.Mode&unix.S_IFMT != unix.S_IFLNK || links == maxLinks:
			return nil, nil
		default:
			links++
			if path.IsAbs(entry.Link) {
				done = "/"
			}
			rest = append(strings.Split(entry.Link, "/"), rest...)
		}
	}
	return snapshot.Find(ctx, r, tree, done)
}

// pathOnDisk returns where a path of the container at an index is. Without containers, that is the path itself.
func (all containers) pathOnDisk(index int, name string) string {
	if index >= len(all) {
		return name
	}
	return path.Clean(all.describe(index).PathOnDisk(name))
}

// graftedPath is pathOnDisk for one side of a graft. A graft is one directory of the disk, so it cannot span a volume and what is around that.
func (all containers) graftedPath(container, name string) (string, error) {
	if len(all) == 0 {
		return name, nil
	}
	named := &api.Spec{}
	for _, c := range all {
		named.Containers = append(named.Containers, &api.Container{Name: c.Name})
	}
	index, err := named.ContainerIndex(container)
	if err != nil {
		return "", err
	}
	for _, m := range all[index].Mounts {
		if strings.HasPrefix(string(m.Path), strings.TrimSuffix(name, "/")+"/") {
			return "", api.Errorf(api.Invalid, "a graft cannot take or replace %s of the container %s, as a volume is at %q", name, all[index].Name, m.Path)
		}
	}
	return all.pathOnDisk(index, name), nil
}
