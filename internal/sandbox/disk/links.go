package disk

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// When a lower file with several names is changed through one of them, overlayfs
// puts the copy in its index, and the other names show that copy although they
// are nowhere in the upper layer. So a capture must find them in the lower tree.

// inode makes all names of one upper inode share one record.
type inode struct {
	once  sync.Once
	state *fileState
	err   error
}

// linkedTo is a file of the lower tree that has several names.
type linkedTo struct {
	data  snapshot.Blob
	nlink uint32
	dirs  []*linkedDir // where its names are
}

// linkedDir is a directory of the lower tree with such a file in or beneath it.
type linkedDir struct {
	path pathID
	name string
	up   *linkedDir // nil at the top
}

func hasLinks(e *snapshot.Entry) bool { return e.Nlink > 1 && e.Mode&unix.S_IFMT != unix.S_IFDIR }

// trackedByInode picks the files that have several names, and those too large to
// store again when they get a new one.
func trackedByInode(st *unix.Stat_t) bool { return st.Nlink > 1 || st.Size > pieceSize }

// once calls read for an inode unless it is unchanged, or has been read under another name.
func (c *capture) once(st *unix.Stat_t, old *fileState, read func(old *fileState) (*fileState, error)) (*fileState, error) {
	scan := func() (*fileState, error) {
		if c.reuses(old, st) {
			return old, nil
		}
		return read(old)
	}
	if !trackedByInode(st) {
		return scan()
	}
	c.nextMu.Lock()
	l := c.next.inodes[st.Ino]
	if l == nil {
		l = new(inode)
		c.next.inodes[st.Ino] = l
	}
	c.nextMu.Unlock()
	l.once.Do(func() {
		if was := c.last.inodes[st.Ino]; was != nil {
			old = was.state
		}
		l.state, l.err = scan()
	})
	return l.state, l.err
}

// scanIndex sets c.next.indexed, c.relink and c.reindexed.
func (c *capture) scanIndex() error {
	if !c.tree.HasLinks() {
		return nil
	}
	index, err := unix.Openat(c.upper.mount, indexDir, unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return err
	}
	defer closeFD(index)
	files, err := c.readChildren(index)
	if err != nil || len(files) == 0 {
		return err
	}
	if c.next.linked = c.last.linked; c.next.linked == nil {
		c.next.linked = make(map[uint64]*linkedTo)
		before := c.metadata.Load()
		err = c.findLinked(&linkedDir{path: rootPath}, c.tree)
		c.next.linkedBytes = int(c.metadata.Load() - before)
	} else {
		c.next.linkedBytes = c.last.linkedBytes
		err = c.spend(c.next.linkedBytes)
	}
	if err != nil {
		return err
	}
	lower := -1
	if !c.isRemains() {
		if lower, err = unix.Open(c.lower.Path, unix.O_RDONLY|dirFlags, 0); err != nil {
			return err
		}
		defer closeFD(lower)
	}

	c.next.indexed, c.relink = make(map[uint64]*fileState), make(map[pathID][]string)
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, file := range files {
		if isTemporary(file) {
			continue
		}
		c.spawn(&group, func() error {
			ino, state, err := c.scanIndexed(index, file.name, lower)
			if state == nil || err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			c.next.indexed[ino] = state
			for _, dir := range c.next.linked[ino].dirs {
				c.markRelink(dir)
			}
			return nil
		})
	}
	err = c.wait(&group)
	c.reindexed = !maps.Equal(c.next.indexed, c.last.indexed)
	return err
}

func isTemporary(indexed child) bool { return strings.HasPrefix(indexed.name, "#") }

// scanIndexed captures one file of the index, and returns its number in the
// tree. The state is nil if the file has no name left.
func (c *capture) scanIndexed(index int, name string, lower int) (uint64, *fileState, error) {
	ino, err := originOf(name, lower)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", name, err)
	}
	below := c.next.linked[ino]
	if below == nil {
		return 0, nil, fmt.Errorf("inode %d does not have several names in the lower tree", ino)
	}
	var st unix.Stat_t
	if err := unix.Fstatat(index, name, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return 0, nil, err
	}
	state, err := c.once(&st, c.last.indexed[ino], func(old *fileState) (*fileState, error) {
		return c.readFile(index, name, &st, old, func(e *snapshot.Entry, m marks) (snapshot.Blob, error) {
			// A copy-up that met a full disk may have left no count. Overlayfs then takes the lower file's.
			m.nlink = cmp.Or(m.nlink, "L+0")
			if m.nlink[0] == 'L' {
				e.Nlink = below.nlink
			}
			difference, err := strconv.Atoi(m.nlink[1:])
			e.Ino, e.Nlink = ino, uint32(int(e.Nlink)+difference)
			return below.data, err
		})
	})
	if err == nil && state.entry.Nlink == 0 {
		// It is in no tree, so nothing holds its chunks for the next capture.
		c.nextMu.Lock()
		defer c.nextMu.Unlock()
		delete(c.next.inodes, st.Ino)
		return 0, nil, nil
	}
	return ino, state, err
}

// originOf returns the inode number of the lower file that an index entry stands
// for. The entry's name is struct ovl_fb in hexadecimal: a header, then a file handle.
// Without a lower layer it goes by the handle's generation, in which lazyfs has put the number if that fits.
func originOf(name string, lower int) (uint64, error) {
	const typeAt, headerSize = 4, 21
	raw, err := hex.DecodeString(name)
	if err != nil || len(raw) <= headerSize {
		return 0, errors.New("not a file handle")
	}
	if handle := raw[headerSize:]; lower < 0 {
		const generationAt = 8
		if len(handle) < generationAt+4 {
			return 0, errors.New("not a handle of lazyfs")
		}
		return uint64(binary.NativeEndian.Uint32(handle[generationAt:])), nil
	}
	fd, err := unix.OpenByHandleAt(lower, unix.NewFileHandle(int32(raw[typeAt]), raw[headerSize:]), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer closeFD(fd)
	var st unix.Stat_t
	err = unix.Fstat(fd, &st)
	return snapshot.TreeInode(st.Ino), err
}

// findLinked adds to c.next.linked what is in and beneath dir, whose contents are tree.
func (c *capture) findLinked(dir *linkedDir, tree snapshot.Tree) error {
	found := c.next.linked
	pages, err := tree.Pages(c.ctx, c.pool.config.Chunks)
	if err != nil {
		return err
	}
	// The subdirectories come afterwards, or each level would keep a page.
	var below []*linkedDir
	var trees []snapshot.Tree
	err = pages.Each(c.ctx, c.pool.config.Chunks, func(e *snapshot.Entry) error {
		switch {
		case e.Dir.HasLinks():
			below, trees = append(below, &linkedDir{dir.path.join(e.Name), e.Name, dir}), append(trees, e.Dir)
			return c.spendOnName(e.Name)
		case hasLinks(e):
			if found[e.Ino] == nil {
				found[e.Ino] = &linkedTo{data: e.Data, nlink: e.Nlink}
			}
			found[e.Ino].dirs = append(found[e.Ino].dirs, dir)
			return c.spend(bytesPerLink)
		}
		return nil
	})
	for i := 0; i < len(below) && err == nil; i++ {
		err = c.findLinked(below[i], trees[i])
	}
	return err
}

// markRelink puts dir, and those above it, in c.relink.
func (c *capture) markRelink(dir *linkedDir) {
	if _, marked := c.relink[dir.path]; marked {
		return
	}
	c.relink[dir.path] = nil
	if dir.up != nil {
		c.markRelink(dir.up)
		c.relink[dir.up.path] = append(c.relink[dir.up.path], dir.name)
	}
}

// relinkBelow returns, brought up to date, the subdirectories of lower that have an indexed file and that no child covers.
func (c *capture) relinkBelow(lower lowerDir, children []child) (map[string]*snapshot.Entry, error) {
	relinked := make(map[string]*snapshot.Entry)
	for _, name := range c.relink[lower.path] {
		if _, covered := findChild(children, name); covered {
			continue
		}
		e, err := snapshot.Lookup(c.ctx, c.pool.config.Chunks, lower.tree, name)
		if err != nil {
			return nil, err
		}
		if e.Dir, _, err = c.merge(lowerDir{lower.path.join(name), e.Dir}, nil); err != nil {
			return nil, err
		}
		relinked[name] = &e
	}
	return relinked, nil
}
