package disk

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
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
	dirs  []string // where its names are
}

// trackedByInode picks the files that have several names, and those too large to
// store again when they get a new one.
func trackedByInode(st *unix.Stat_t) bool { return st.Nlink > 1 || st.Size > pieceSize }

// once calls read for an inode unless it is unchanged, or has been read under another name.
func (c *capture) once(st *unix.Stat_t, old *fileState, read func(old *fileState) (*fileState, error)) (*fileState, error) {
	scan := func() (*fileState, error) {
		if old != nil && old.stamp.matches(st) {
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
	names, err := readNames(index)
	if err != nil || len(names) == 0 {
		return err
	}
	if c.linked == nil {
		linked := make(map[uint64]*linkedTo)
		if err := c.findLinked(lowerDir{"/", c.tree}, linked); err != nil {
			return err
		}
		c.linked = linked
	}
	lower, err := unix.Open(c.lower.Path, unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return err
	}
	defer closeFD(lower)

	c.next.indexed, c.relink = make(map[uint64]*fileState), make(map[string]bool)
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, name := range names {
		if strings.HasPrefix(name, "#") { // a temporary file
			continue
		}
		c.spawn(&group, func() error {
			ino, state, err := c.scanIndexed(index, name, lower)
			if state == nil || err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			c.next.indexed[ino] = state
			for _, dir := range c.linked[ino].dirs {
				for ; !c.relink[dir]; dir = path.Dir(dir) {
					c.relink[dir] = true
				}
			}
			return nil
		})
	}
	err = c.wait(&group)
	c.reindexed = !maps.Equal(c.next.indexed, c.last.indexed)
	return err
}

// scanIndexed captures one file of the index, and returns its number in the
// tree. The state is nil if the file has no name left.
func (c *capture) scanIndexed(index int, name string, lower int) (uint64, *fileState, error) {
	ino, err := originOf(name, lower)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", name, err)
	}
	below := c.linked[ino]
	if below == nil {
		return 0, nil, fmt.Errorf("inode %d does not have several names in the lower tree", ino)
	}
	var st unix.Stat_t
	if err := unix.Fstatat(index, name, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return 0, nil, err
	}
	state, err := c.once(&st, c.last.indexed[ino], func(old *fileState) (*fileState, error) {
		return c.readFile(index, name, &st, old, func(e *snapshot.Entry, m marks) (snapshot.Blob, error) {
			if m.nlink == "" {
				return snapshot.Blob{}, errors.New("no link count")
			}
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
func originOf(name string, lower int) (uint64, error) {
	const typeAt, headerSize = 4, 21
	raw, err := hex.DecodeString(name)
	if err != nil || len(raw) <= headerSize {
		return 0, errors.New("not a file handle")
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

func (c *capture) findLinked(dir lowerDir, found map[uint64]*linkedTo) error {
	entries, err := snapshot.ReadDir(c.ctx, c.pool.config.Chunks, dir.tree)
	if err != nil {
		return err
	}
	for _, e := range entries {
		switch {
		case e.Dir.HasLinks():
			if err := c.findLinked(lowerDir{path.Join(dir.path, e.Name), e.Dir}, found); err != nil {
				return err
			}
		case e.Nlink > 1 && e.Mode&unix.S_IFMT != unix.S_IFDIR:
			if found[e.Ino] == nil {
				found[e.Ino] = &linkedTo{data: e.Data, nlink: e.Nlink}
			}
			found[e.Ino].dirs = append(found[e.Ino].dirs, dir.path)
		}
	}
	return nil
}

// applyIndex brings up to date an entry of the lower directory dir that nothing in the upper layer covers.
func (c *capture) applyIndex(dir string, e *snapshot.Entry) (err error) {
	if !c.relink[dir] {
		return nil
	}
	if e.Mode&unix.S_IFMT == unix.S_IFDIR {
		if at := path.Join(dir, e.Name); c.relink[at] {
			e.Dir, _, err = c.merge(lowerDir{at, e.Dir}, nil)
		}
	} else if state := c.next.indexed[e.Ino]; state != nil && e.Nlink > 1 {
		name := e.Name
		*e = state.entry
		e.Name = name
	}
	return err
}
