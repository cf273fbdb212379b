package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// Two trees may use one inode number for different files, and programs would take those for the same. So a grafted directory
// has a shift, which is added to every number beneath it as that is read. See journal/grafts.md.

// maxGraftedIno leaves room for new files within what ShownInode repeats.
const maxGraftedIno = 1 << 28

// ErrBadGraft says that a graft cannot be made, whatever is tried.
var ErrBadGraft = errors.New("cannot graft")

func (t Tree) shifted(by uint64) Tree {
	if t.maxIno != 0 {
		t.shift, t.maxIno = t.shift+by, t.maxIno+by
	}
	return t
}

func (e Entry) shifted(by uint64) Entry {
	if e.Dir = e.Dir.shifted(by); e.Ino != 0 {
		e.Ino += by
	}
	return e
}

type shiftedPage struct {
	by      uint64
	entries []Entry
}

// shiftedEntries remembers its last answer, as a page is read for each name that is looked up in it.
func (n *node) shiftedEntries(by uint64) []Entry {
	if by == 0 {
		return slices.Clip(n.entries)
	}
	page := n.shifted.Load()
	if page == nil || page.by != by {
		page = &shiftedPage{by, make([]Entry, len(n.entries))}
		for i, e := range n.entries {
			page.entries[i] = e.shifted(by)
		}
		n.shifted.Store(page)
	}
	return page.entries
}

// Find is Lookup that returns nil for a path that does not exist, and the top directory for "/".
func Find(ctx context.Context, r Reader, t Tree, path string) (*Entry, error) {
	if path == "/" {
		top := t.Self()
		top.Ino, top.Dir.self = t.maxIno+1, ""
		return &top, nil
	}
	e, err := Lookup(ctx, r, t, path)
	if err == fs.ErrNotExist { // one that wraps it is about a pack
		return nil, nil
	}
	return &e, err
}

// Graft returns onto with e, or with nothing if that is nil, at a clean absolute path other than "/". It writes only the
// directories on the way, and makes those that are missing. A file's link count includes names that the result lacks.
func Graft(ctx context.Context, r Reader, sink pack.Sink, onto Tree, path string, e *Entry) (Tree, error) {
	return (&graft{reader: r, sink: sink, entry: e}).onto(ctx, onto, path)
}

// Replace is Graft for another version of what is at the path. Its files keep their numbers, for which it reads the
// directories that differ (renumber.go). Those of its numbers that are above shared must name no other file of onto.
func Replace(ctx context.Context, r Reader, sink pack.Sink, onto Tree, path string, e *Entry, shared uint64) (Tree, error) {
	return (&graft{reader: r, sink: sink, entry: e, keepsNumbers: true, shared: shared}).onto(ctx, onto, path)
}

func (g *graft) onto(ctx context.Context, onto Tree, path string) (Tree, error) {
	g.taken = onto.maxIno
	top := onto.Self()
	err := g.into(ctx, &top, "", path[1:])
	if err == nil && g.taken > maxGraftedIno {
		err = fmt.Errorf("%w at %s: grafts of grafts have used up the inode numbers; copy the files instead", ErrBadGraft, path)
	}
	top.Dir.self = onto.self
	return top.Dir.Reserving(g.taken), err
}

type graft struct {
	reader Reader
	sink   pack.Sink
	entry  *Entry
	taken  uint64 // the highest inode number so far

	keepsNumbers bool
	shared       uint64 // as in Replace
}

// into changes dir, whose path is at.
func (g *graft) into(ctx context.Context, dir *Entry, at, rest string) error {
	name, rest, deeper := strings.Cut(rest, "/")
	if at += "/" + name; !validName(name) {
		return fmt.Errorf("%w at %.300q: no file can have that name", ErrBadGraft, at)
	}
	old, err := Find(ctx, g.reader, dir.Dir, name)
	var next *Entry
	switch {
	case err != nil:
	case old != nil && old.Mode&syscall.S_IFMT == syscall.S_IFLNK:
		err = fmt.Errorf("%w at or beneath %s: it is a link to %q; name that instead", ErrBadGraft, at, old.Link)
	case g.entry == nil && (old == nil || !deeper):
	case !deeper:
		next, err = g.numbered(ctx, old)
	case old == nil:
		g.taken++
		next = &Entry{Mode: syscall.S_IFDIR | 0o755, Ino: g.taken, Nlink: 2, Mtime: dir.Mtime, Ctime: dir.Ctime, Atime: dir.Atime}
		err = g.into(ctx, next, at, rest)
	case old.isDir():
		next = new(*old)
		err = g.into(ctx, next, at, rest)
	default:
		err = fmt.Errorf("%w beneath %s: it is not a directory", ErrBadGraft, at)
	}
	if err != nil {
		return err
	}
	if dir.Nlink >= 2 {
		dir.Nlink += uint32(bit(next.isDir())) - uint32(bit(old.isDir()))
	}
	if next != nil {
		if next.Name, next.Rank = name, 0; old != nil {
			next.Rank = old.Rank
		}
	}
	dir.Dir, err = g.replace(ctx, dir.Dir, name, next)
	return err
}

func (e *Entry) isDir() bool { return e != nil && e.Mode&syscall.S_IFMT == syscall.S_IFDIR }

func (g *graft) replace(ctx context.Context, dir Tree, name string, next *Entry) (Tree, error) {
	pages, err := dir.Pages(ctx, g.reader)
	if err != nil {
		return Tree{}, err
	}
	w := NewDirWriter(g.reader, g.sink, pages)
	err = pages.Each(ctx, g.reader, func(e *Entry) (err error) {
		if next != nil && e.Name >= name {
			err, next = w.Add(ctx, next), nil
		}
		if err != nil || e.Name == name {
			return err
		}
		return w.Add(ctx, e)
	})
	if err == nil && next != nil {
		err = w.Add(ctx, next)
	}
	if err != nil {
		return Tree{}, err
	}
	return w.Finish(ctx)
}

// numbered returns the entry with inode numbers that nothing else in the tree has.
func (g *graft) numbered(ctx context.Context, old *Entry) (_ *Entry, err error) {
	e := *g.entry
	switch {
	case g.keepsNumbers:
		e, err = g.inPlaceOf(ctx, old)
	case e.isDir():
		e = e.shifted(g.taken)
	default:
		e.Ino = g.taken + 1
	}
	if !e.isDir() && (!g.keepsNumbers || e.Ino > g.taken) {
		e.Nlink = 1
	}
	g.taken = max(g.taken, e.Ino, e.Dir.maxIno)
	return &e, err
}
