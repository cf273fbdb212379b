package image

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Linux's own limits, and one on depth that keeps recursion over a tree shallow.
const (
	maxPath  = 4096
	maxName  = 255
	maxLinks = 40
	maxDepth = 255
)

// firstInode leaves room for the numbers that file systems reserve. Disks number new files above an image's.
const firstInode = 12

// inode is a file, which may have several names, or a directory, which has one.
type inode struct {
	snapshot.Entry // without its Name

	parent      *inode
	children    map[string]child
	depth       int
	hiddenAt    int // the last layer that hid what was lower in it
	whitedOutAt int // the last that removed a name from it
}

// device stands for every device node, so that it can replace a file and be linked to. It is never stored, or changed.
var device = newInode(syscall.S_IFCHR)

type child struct {
	inode *inode
	layer int // the last one to write it, or anything beneath it
}

func (n *inode) isDir() bool { return n != nil && n.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// attributeBytes is what each name of a file is stored with.
func (n *inode) attributeBytes() int {
	size := len(n.Link)
	for key, value := range n.Xattrs {
		size += len(key) + len(value)
	}
	return size
}

// tree is a file system under construction.
type tree struct {
	root              *inode
	layer             int
	entries, metadata int
	// take is told of the memory that the tree is about to need.
	take func(bytes int) error
}

// What these take in memory, beside their text: an inode with its place in a map, a directory's map, and an attribute.
const bytesPerEntry, bytesPerMap, bytesPerAttribute = 600, 400, 400

func newTree(take func(bytes int) error) *tree {
	t := &tree{root: newDir(0o755), take: take}
	t.root.parent = t.root
	return t
}

func newDir(mode uint32) *inode { return newInode(syscall.S_IFDIR | mode) }

func newInode(mode uint32) *inode {
	epoch := time.Unix(0, 0)
	return &inode{Entry: snapshot.Entry{Mode: mode, Mtime: epoch, Ctime: epoch, Atime: epoch}}
}

// put gives n a name in dir, in place of whatever had it.
func (t *tree) put(dir *inode, name string, n *inode) error {
	if t.entries++; t.entries > maxEntries {
		return invalid("holds more than %d files", maxEntries)
	}
	if len(name) > maxName || dir.depth >= maxDepth {
		return invalid("has a name that is too long, or too deep: %.200q", name)
	}
	text := len(name) + n.attributeBytes()
	if t.metadata += text; t.metadata > maxMetadata {
		return invalid("holds more than %d MiB of names and attributes", maxMetadata>>20)
	}
	size := text + bytesPerEntry + bytesPerAttribute*len(n.Xattrs)
	if dir.children == nil {
		size += bytesPerMap
	}
	if err := t.take(size); err != nil {
		return err
	}
	if n.isDir() {
		n.parent, n.depth = dir, dir.depth+1
	}
	if dir.children == nil {
		dir.children = map[string]child{}
	}
	// A name cut out of a PAX header would keep all of that in memory.
	dir.children[strings.Clone(name)] = child{n, t.layer}
	return nil
}

// parentOf returns the directory that holds an entry, and its name there: "." for the root.
// Links on the way are followed as they would be with the image as the root.
func (t *tree) parentOf(entry string, create bool) (*inode, string, error) {
	clean := path.Clean(strings.TrimLeft(entry, "/"))
	if clean == ".." || strings.HasPrefix(clean, "../") || len(clean) >= maxPath || strings.ContainsRune(clean, 0) {
		return nil, "", invalid("has a path that is outside the image: %.200q", entry)
	}
	links := 0
	dir, err := t.walk(t.root, path.Dir(clean), create, &links)
	return dir, path.Base(clean), err
}

func (t *tree) walk(dir *inode, way string, create bool, links *int) (_ *inode, err error) {
	if path.IsAbs(way) {
		dir = t.root
	}
	for name := range strings.SplitSeq(way, "/") {
		next := dir.children[name].inode
		switch {
		case name == "" || name == ".":
			continue
		case name == "..":
			next = dir.parent
		case next == nil && create:
			next = newDir(0o755)
			err = t.put(dir, name, next)
		case next.isDir():
			if create {
				dir.children[strings.Clone(name)] = child{next, t.layer}
			}
		case next != nil && next.Link != "" && *links < maxLinks:
			*links++
			next, err = t.walk(dir, next.Link, create, links)
		default:
			err = invalid("has a path through %.200q, which is not a directory", name)
		}
		if err != nil {
			return nil, err
		}
		dir = next
	}
	return dir, nil
}

// linkTarget returns the file that a hard link names.
func (t *tree) linkTarget(target string) (*inode, error) {
	dir, name, err := t.parentOf(target, false)
	if err != nil {
		return nil, err
	}
	n := dir.children[name].inode
	if n == nil || n.isDir() {
		return nil, invalid("has a hard link to %.200q, which is not a file in it", target)
	}
	return n, nil
}

// isIdleWhiteout reports whether a layer's entry is a whiteout beneath what that layer has removed or replaced.
func (t *tree) isIdleWhiteout(entry string) bool {
	way, name := path.Split(path.Clean(strings.TrimLeft(entry, "/")))
	if t.layer == 0 || strings.HasPrefix(way, "../") {
		return false
	}
	if way == "" || !strings.HasPrefix(name, whiteoutPrefix) {
		return false
	}
	dir := t.root
	for part := range strings.SplitSeq(path.Clean(way), "/") {
		c := dir.children[part]
		if !c.inode.isDir() {
			return c.layer == t.layer || c.inode == nil && (name != opaqueMarker || dir.whitedOutAt == t.layer)
		}
		dir = c.inode
	}
	return false
}

// whiteout removes what lower layers have at and under a name.
func (t *tree) whiteout(dir *inode, name string) {
	if c := dir.children[name]; c.layer < t.layer {
		delete(dir.children, name)
		dir.whitedOutAt = t.layer
	} else {
		t.hideLower(c.inode)
	}
}

// hideLower removes what lower layers have under dir.
func (t *tree) hideLower(dir *inode) {
	if !dir.isDir() || dir.hiddenAt == t.layer {
		return
	}
	dir.hiddenAt = t.layer
	for name := range dir.children {
		t.whiteout(dir, name)
	}
}

// dropAUFS removes that file system's own entries, which are kept until the end for the hard links that lead into them.
func (t *tree) dropAUFS() {
	maps.DeleteFunc(t.root.children, func(name string, _ child) bool {
		return t.layer > 0 && strings.HasPrefix(name, whiteoutPrefix+whiteoutPrefix)
	})
}

// addMountPoints makes the directories that every sandbox needs, which an image of one static program lacks.
// It drops links in their place, which a jail refuses to mount on.
func (t *tree) addMountPoints() error {
	for name, mode := range map[string]uint32{"proc": 0o555, "sys": 0o555, "tmp": 0o1777} {
		if n := t.root.children[name].inode; n == nil || !n.isDir() && name != "tmp" {
			if err := t.put(t.root, name, newDir(mode)); err != nil {
				return err
			}
		}
	}
	// Container engines mount a new /dev, whatever the image has there. A jail would make what this one has, but at every start.
	dev := newDir(0o755)
	errs := []error{t.put(t.root, "dev", dev)}
	for name, mode := range devices.Directories {
		errs = append(errs, t.put(dev, name, newDir(mode)))
	}
	for name := range devices.Numbers {
		errs = append(errs, t.put(dev, name, newInode(syscall.S_IFREG)))
	}
	for name, target := range devices.Links {
		link := newInode(syscall.S_IFLNK | 0o777)
		link.Link = target
		errs = append(errs, t.put(dev, name, link))
	}
	return errors.Join(errs...)
}

// write numbers the inodes in the order of their paths, so that equal images get equal digests, and stores the tree.
func (t *tree) write(ctx context.Context, sink pack.Sink) (snapshot.Tree, error) {
	next := uint64(firstInode)
	t.root.dropDevices()
	t.root.forgetNumbers()
	t.root.number(&next)
	return t.root.write(ctx, sink)
}

func (n *inode) dropDevices() {
	for name, c := range n.children {
		if c.inode == device {
			delete(n.children, name)
		}
		c.inode.dropDevices()
	}
}

func (n *inode) forgetNumbers() {
	n.Ino, n.Nlink = 0, 0
	for _, c := range n.children {
		c.inode.forgetNumbers()
	}
}

func (n *inode) number(next *uint64) {
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		c := n.children[name].inode
		if c.Nlink++; c.Ino == 0 {
			c.Ino = *next
			*next++
		}
		if c.isDir() {
			c.Nlink++ // its "."
			n.Nlink++ // its ".."
			c.number(next)
		}
	}
}

func (n *inode) write(ctx context.Context, sink pack.Sink) (_ snapshot.Tree, err error) {
	w := snapshot.NewDirWriter(nil, sink, snapshot.Pages{})
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		c := n.children[name].inode
		entry := c.Entry
		if entry.Name = name; c.isDir() {
			if entry.Dir, err = c.write(ctx, sink); err != nil {
				return snapshot.Tree{}, err
			}
		}
		if err := w.Add(ctx, &entry); err != nil {
			return snapshot.Tree{}, err
		}
	}
	return w.Finish(ctx)
}
