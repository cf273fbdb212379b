package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// dirState is a directory of the upper layer, as captured.
type dirState struct {
	stamp    stamp
	entry    snapshot.Entry // without a name
	lower    lowerDir
	children []child // by name
}

// A child with neither file nor dir is a whiteout.
type child struct {
	name  string
	place uint32 // rises in the order of the upper layer's listing
	file  *fileState
	dir   *dirState
}

func (ch child) entry() *snapshot.Entry {
	switch {
	case ch.file != nil:
		return &ch.file.entry
	case ch.dir != nil:
		return &ch.dir.entry
	}
	return nil
}

// lowerDir is the directory of the lower tree that shows through an upper one. The zero value is none.
type lowerDir struct {
	path pathID
	tree snapshot.Tree
}

// A pathID stands for a path in the lower tree, which may be megabytes long. The zero value is none.
type pathID chunk.Hash

var rootPath = pathID{1}

// join returns the id of a relative path beneath p.
func (p pathID) join(names string) pathID {
	for name := range strings.FieldsFuncSeq(names, func(r rune) bool { return r == '/' }) {
		p = pathID(chunk.Sum(append(p[:], name...)))
	}
	return p
}

// A frame is a directory being scanned. Every open is of one name relative to a
// frame and follows no link, so nothing in the layer can lead outside it.
type frame struct {
	up     *frame
	name   string
	depth  int
	upper  int
	merged func() (int, error) // the same directory in the overlay, opened on first use
	lower  lowerDir
	share  int64 // of a salvage's allowance, for each subdirectory
}

const dirFlags = unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC

// scanDir captures the directory name in parent. It returns old if nothing in or beneath it has changed.
func (c *capture) scanDir(parent *frame, name string, st *unix.Stat_t, old *dirState) (*dirState, error) {
	f := &frame{up: parent, name: name, depth: parent.depth + 1}
	if f.depth > MaxDepth {
		return nil, ErrTooDeep
	}
	if f.depth == shallowDepth {
		c.pool.deep.Lock()
		defer c.pool.deep.Unlock()
	}
	var err error
	if f.upper, err = unix.Openat(parent.upper, name, unix.O_RDONLY|dirFlags, 0); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	defer closeFD(f.upper)
	defer c.openMergedLazily(f, parent, name)()

	var d *dirState
	same := old != nil && old.stamp.matches(st)
	if same {
		d = old
		for i := 0; i < len(d.children) && err == nil; i++ {
			err = c.spendOnName(d.children[i].name)
		}
	} else {
		d, err = c.listDir(parent, f, name, st, old)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	f.lower = d.lower
	children, err := c.scanChildren(f, d.children)
	if err != nil {
		return nil, err
	}
	_, linked := c.relink[d.lower.path]
	relink := c.reindexed && linked
	if same && !relink && slices.Equal(children, old.children) {
		return old, nil
	}
	next := &dirState{stamp: d.stamp, entry: d.entry, lower: d.lower, children: children}
	if old != nil && !relink && old.lower.path == d.lower.path && slices.EqualFunc(children, old.children, sameEntry) {
		next.entry.Dir, next.entry.Nlink = old.entry.Dir, old.entry.Nlink
		return next, nil
	}
	next.entry.Dir, next.entry.Nlink, err = c.merge(d.lower, children)
	return next, err
}

// spendOnName comes before a name's file is read, so that a capture that cannot have the memory has not taken it.
func (c *capture) spendOnName(name string) error { return c.spend(bytesPerName + len(name)) }

func (c *capture) spendOnAttributes(e *snapshot.Entry) error { return c.spend(attributeBytes(e)) }

func attributeBytes(e *snapshot.Entry) int {
	bytes := len(e.Link)
	for key, value := range e.Xattrs {
		bytes += bytesPerAttribute + len(key) + len(value)
	}
	return bytes
}

// sameEntry compares locations too: a layer may keep only chunks that its tree reaches, since only those are held.
func sameEntry(a, b child) bool {
	if a.place != b.place {
		return false
	}
	x, y := a.entry(), b.entry()
	if a.name != b.name || x == y || x == nil || y == nil {
		return a.name == b.name && x == y
	}
	return x.Equal(*y) && x.Dir.Key() == y.Dir.Key() && bytes.Equal(x.Data.Marshal(), y.Data.Marshal())
}

// openMergedLazily sets f.merged, and returns what undoes it.
func (c *capture) openMergedLazily(f, parent *frame, name string) (done func()) {
	opened := -1
	f.merged = sync.OnceValues(func() (int, error) {
		if f.depth == 0 {
			return c.overlay, nil
		}
		above, err := parent.merged()
		if err == nil {
			opened, err = unix.Openat(above, name, unix.O_PATH|dirFlags, 0)
		}
		return opened, err
	})
	return func() {
		if opened >= 0 {
			closeFD(opened)
		}
	}
}

// listDir reads a directory's own attributes and names. Its children are as old had them.
func (c *capture) listDir(parent, f *frame, name string, st *unix.Stat_t, old *dirState) (*dirState, error) {
	d := &dirState{stamp: stampOf(st), entry: entryOf(st)}
	d.entry.Ino = c.numbers.of(st.Ino)
	var m marks
	var err error
	if d.entry.Xattrs, m, err = readXattrs(f.upper, ""); err != nil {
		return nil, err
	}
	if f.depth == 0 {
		d.lower = lowerDir{rootPath, c.tree}
	} else if !m.opaque {
		below, at, err := c.below(parent.lower, name, m)
		if err != nil {
			return nil, err
		}
		if below.Mode&unix.S_IFMT == unix.S_IFDIR {
			d.lower, d.entry.Ino = lowerDir{at, below.Dir}, below.Ino
		}
	}
	if c.salvage.counts() {
		d.children, err = c.chooseChildren(f, st)
	} else {
		d.children, err = c.readChildren(f.upper)
	}
	if err != nil {
		return nil, err
	}
	for i := 0; old != nil && i < len(d.children); i++ {
		ch := &d.children[i]
		if j, ok := findChild(old.children, ch.name); ok {
			ch.file, ch.dir = old.children[j].file, old.children[j].dir
		}
	}
	return d, nil
}

func findChild(children []child, name string) (int, bool) {
	return slices.BinarySearchFunc(children, name, func(ch child, name string) int { return strings.Compare(ch.name, name) })
}

// readChildren returns a directory's names, sorted, with their places.
func (c *capture) readChildren(dir int) (children []child, err error) {
	err = eachChild(dir, func(ch child) error {
		children = append(children, ch)
		return c.spendOnName(ch.name)
	})
	return sortChildren(children), err
}

// eachChild lists the rest of a directory. A child's place is as the listing has it.
func eachChild(dir int, do func(child) error) error {
	const offsetAt, lengthAt, nameAt = 8, 16, 19 // in a linux_dirent64
	buf := make([]byte, 8<<10)
	for {
		n, err := unix.ReadDirent(dir, buf)
		if err != nil || n == 0 {
			return err
		}
		for p := buf[:n]; len(p) > 0; p = p[binary.NativeEndian.Uint16(p[lengthAt:]):] {
			name := unix.ByteSliceToString(p[nameAt:])
			if name == "." || name == ".." {
				continue
			}
			if err := do(child{name: name, place: uint32(binary.NativeEndian.Uint64(p[offsetAt:]) >> 31)}); err != nil {
				return err
			}
		}
	}
}

func sortChildren(listed []child) []child {
	spreadPlaces(listed)
	slices.SortFunc(listed, func(a, b child) int { return strings.Compare(a.name, b.name) })
	return listed
}

// spreadPlaces turns the offsets of a listing, which ext4 takes from hashes, into small numbers that rise strictly. It leaves
// gaps, so that a new name moves few others, and most pages of a large directory stay as they were at the last capture.
func spreadPlaces(listed []child) {
	const gapBits = 2
	shift, last := max(32-gapBits-bits.Len(uint(len(listed))), 0), uint32(0)
	for i := range listed {
		last = max(last+1, listed[i].place>>shift)
		listed[i].place = last
	}
}

// below returns what overlayfs finds beneath name, and its path in the lower tree. The entry is zero if there is nothing.
func (c *capture) below(parent lowerDir, name string, m marks) (snapshot.Entry, pathID, error) {
	if strings.HasPrefix(m.redirect, "/") {
		parent = lowerDir{rootPath, c.tree}
	}
	if m.redirect != "" {
		name = m.redirect
	}
	e, err := snapshot.Lookup(c.ctx, c.pool.config.Chunks, parent.tree, name)
	if err == fs.ErrNotExist { // not errors.Is: a missing pack file would match too
		return snapshot.Entry{}, pathID{}, nil
	}
	return e, parent.path.join(name), err
}

// scanChildren returns the present state of each of old.
func (c *capture) scanChildren(f *frame, old []child) ([]child, error) {
	children := make([]child, len(old))
	var group sync.WaitGroup
	var st unix.Stat_t
	for i, was := range old {
		if c.ctx.Err() != nil {
			break
		}
		snapshot.NoteProgress(c.ctx)
		if err := unix.Fstatat(f.upper, was.name, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			c.fail(fmt.Errorf("%s: %w", was.name, err))
			break
		}
		now := &children[i]
		now.name, now.place = was.name, was.place
		kind := st.Mode & unix.S_IFMT
		switch {
		case kind == unix.S_IFCHR && st.Rdev == 0:
		case kind != unix.S_IFDIR && !trackedByInode(&st) && c.reuses(was.file, &st):
			now.file = was.file
			c.check(c.spendOnAttributes(now.entry()))
		default:
			st := st
			task := func() (err error) {
				if kind == unix.S_IFDIR {
					now.dir, err = c.scanDir(f, was.name, &st, was.dir)
				} else {
					now.file, err = c.scanFile(f, was.name, &st, was.file)
				}
				if c.salvage.leavesOut(f, err) {
					*now = child{}
					return nil
				} else if err != nil {
					return err
				}
				return c.spendOnAttributes(now.entry())
			}
			if f.depth < shallowDepth {
				c.spawn(&group, task)
			} else {
				c.check(task())
			}
		}
	}
	err := c.wait(&group)
	return slices.DeleteFunc(children, func(ch child) bool { return ch.name == "" }), err
}

// merge stores the directory that children make of lower, and returns its link count too. It holds a page or two of lower at a time.
// It keeps the overlay's order: first the names that lower has, and then the others as the upper layer lists them.
func (c *capture) merge(lower lowerDir, children []child) (snapshot.Tree, uint32, error) {
	relinked, err := c.relinkBelow(lower, children)
	if err != nil {
		return snapshot.Tree{}, 0, err
	}
	chunks := c.pool.config.Chunks
	pages, err := lower.tree.Pages(c.ctx, chunks)
	if err != nil {
		return snapshot.Tree{}, 0, err
	}
	_, linked := c.relink[lower.path]
	changed := len(children) > 0 || linked
	w, links := snapshot.NewDirWriter(chunks, c.sink, pages), uint32(2)
	add := func(name string, rank uint32, e *snapshot.Entry) error {
		if e == nil { // a whiteout
			return nil
		}
		if e.Mode&unix.S_IFMT == unix.S_IFDIR {
			links++
		}
		if !changed {
			return nil
		}
		named := *e
		named.Name, named.Rank = name, rank
		return w.Add(c.ctx, &named)
	}
	lastRank := sync.OnceValues(func() (last uint32, err error) {
		err = pages.Each(c.ctx, chunks, func(e *snapshot.Entry) error {
			last = max(last, e.Rank)
			return nil
		})
		return last, err
	})
	addNew := func(ch child) error {
		last, err := lastRank()
		if err != nil {
			return err
		}
		return add(ch.name, last+min(ch.place, math.MaxUint32-last), ch.entry())
	}
	rest := children
	err = pages.Each(c.ctx, chunks, func(e *snapshot.Entry) error {
		for len(rest) > 0 && rest[0].name <= e.Name {
			ch := rest[0]
			rest = rest[1:]
			if ch.name == e.Name {
				return add(ch.name, e.Rank, ch.entry())
			}
			if err := addNew(ch); err != nil {
				return err
			}
		}
		if state := c.next.indexed[e.Ino]; linked && state != nil && hasLinks(e) {
			return add(e.Name, e.Rank, &state.entry)
		}
		return add(e.Name, e.Rank, cmp.Or(relinked[e.Name], e))
	})
	for i := 0; i < len(rest) && err == nil; i++ {
		err = addNew(rest[i])
	}
	if err != nil || !changed {
		return lower.tree, links, err
	}
	tree, err := w.Finish(c.ctx)
	if err != nil {
		return snapshot.Tree{}, 0, err
	}
	// The save will hold all the pages that are new. The children have been paid for.
	return tree, links, budget.Spend(c.ctx, bytesPerName*max(0, w.Stored()-len(children)))
}
