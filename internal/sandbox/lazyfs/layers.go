package lazyfs

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Each tree has dentries of its own, so a tree that differs from the last in one
// file would pay again for every lookup in /usr. So a root file system is cut into
// disjoint layers by how seldom they change, for overlayfs to put together again.
// A layer is attached once for all the trees that have it.
const (
	ownLayer    = iota // the rest
	localLayer         // /etc, /opt and /usr/local: the same in a task's rollouts
	systemLayer        // the rest of /usr: the same in an image's tasks
	devLayer           // /dev, where every start looks up a dozen names: the same in the rollouts that leave /dev/shm alone
	// An overlay lists the names of its lowest layer first. This one has all those of / and /usr, in their order, for files that others cover.
	orderLayer
	layerCount

	// Cutting is only an optimization, so it is given up on for an odd tree or a slow store.
	maxCutEntries = 256
	cutTimeout    = time.Second
)

// A view is a directory that the server makes up.
type view struct {
	key     string // equal for equal contents in equal places
	listing *listing
}

// mayHaveLargeFiles goes by the sizes of the entries at its top, and of those in /usr that it has.
func (v view) mayHaveLargeFiles() bool {
	isLarge := func(e snapshot.Entry) bool {
		return e.Name != "usr" && e.Dir.DataBytes()+e.Data.DataBytes() >= snapshot.LeastCloned
	}
	return slices.ContainsFunc(v.listing.fixed, isLarge) || slices.ContainsFunc(v.listing.madeUp["usr"].fixed, isLarge)
}

// cut returns tree's layers, its own first, or nothing if it is to be shown whole.
func (fs *filesystem) cut(tree snapshot.Tree) []view {
	ctx, cancel := context.WithTimeout(fs.ctx, cutTimeout)
	defer cancel()
	root, ok := fs.readSmall(ctx, tree)
	at := slices.IndexFunc(root, func(e snapshot.Entry) bool { return e.Name == "usr" && isDir(&e) })
	if !ok || at < 0 {
		return nil
	}
	usr, ok := fs.readSmall(ctx, root[at].Dir)
	if !ok {
		return nil
	}

	var tops, usrs [layerCount]listing
	var keys [layerCount][]byte
	deal := func(to *[layerCount]listing, layer int, e snapshot.Entry) {
		if e.Rank = 0; !isDir(&e) {
			layer = ownLayer
		}
		to[layer].fixed = append(to[layer].fixed, e)
		for _, part := range [][]byte{[]byte(e.Name), e.Dir.WithSelf(e).Marshal()} {
			keys[layer] = append(binary.AppendUvarint(keys[layer], uint64(len(part))), part...)
		}
	}
	for _, e := range root {
		switch e.Name {
		case "etc", "opt":
			deal(&tops, localLayer, e)
		case "dev":
			deal(&tops, devLayer, e)
		case "usr":
			deal(&tops, ownLayer, e) // overlayfs shows the attributes of the top one
			deal(&tops, localLayer, madeUp(e.Name))
			deal(&tops, systemLayer, madeUp(e.Name))
		default:
			deal(&tops, ownLayer, e)
		}
	}
	for _, e := range usr {
		if e.Name == "local" {
			deal(&usrs, localLayer, e)
		} else {
			deal(&usrs, systemLayer, e)
		}
	}
	tops[orderLayer].fixed, usrs[orderLayer].fixed = placeholders(root), placeholders(usr)
	tops[orderLayer].fixed[at].Mode = madeUp("usr").Mode
	for _, e := range slices.Concat(tops[orderLayer].fixed, []snapshot.Entry{{}}, usrs[orderLayer].fixed) {
		keys[orderLayer] = binary.AppendUvarint(append(append(keys[orderLayer], e.Name...), 0), uint64(e.Rank))
	}
	views := make([]view, layerCount)
	for layer := range views {
		key := chunk.Sum(append(keys[layer], byte(layer)))
		views[layer] = view{string(key[:]), &listing{fixed: tops[layer].fixed, madeUp: map[string]*listing{"usr": {fixed: usrs[layer].fixed}}}}
	}
	return views
}

// placeholders are empty files. A directory above one is not merged with it, and so keeps its own order.
func placeholders(entries []snapshot.Entry) (files []snapshot.Entry) {
	for _, e := range entries {
		file := madeUp(e.Name)
		file.Mode, file.Rank = unix.S_IFREG, e.Rank
		files = append(files, file)
	}
	return files
}

// readSmall returns the entries of a directory that is small enough to cut.
func (fs *filesystem) readSmall(ctx context.Context, tree snapshot.Tree) ([]snapshot.Entry, bool) {
	pages, err := tree.Pages(ctx, fs.chunks)
	if err != nil || pages.Len() > 1 {
		return nil, false
	}
	entries, err := snapshot.ReadDir(ctx, fs.chunks, tree)
	return entries, err == nil && len(entries) <= maxCutEntries
}

// packs returns those that a made-up directory reaches.
func (l *listing) packs() (ids []pack.ID) {
	for _, e := range l.fixed {
		if below := l.madeUp[e.Name]; below != nil {
			ids = append(ids, below.packs()...)
		} else {
			ids = slices.Concat(ids, e.Dir.Packs(), e.Data.Packs())
		}
	}
	return ids
}

// madeUp returns the entry of a directory that is in no snapshot.
func madeUp(name string) snapshot.Entry {
	epoch := time.Unix(0, 0)
	return snapshot.Entry{Name: name, Mode: unix.S_IFDIR | 0o755, Nlink: 1, Atime: epoch, Mtime: epoch, Ctime: epoch}
}

func isDir(e *snapshot.Entry) bool { return e.Mode&unix.S_IFMT == unix.S_IFDIR }
