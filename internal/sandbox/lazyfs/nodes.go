package lazyfs

import (
	"container/list"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// filesystem is the server's side of one volume. It holds no file's attributes,
// only where to find them, so that its size is a few words for each file seen.
type filesystem struct {
	fuse.RawFileSystem
	*server
	volume volume
	kernel *fuse.Server

	mu       sync.Mutex // guards all below and all that they point to; never held over I/O
	lastID   uint64
	nodes    map[uint64]*node
	files    map[chunk.Hash]*node // by recordKey
	dirs     map[dirKey]*node
	shared   map[snapshot.TreeKey]*listing
	byTarget map[Target]*attachment
	byName   map[string]*attachment
	large    map[*node]*usage
	tries    map[try]int
	skipped  map[try]bool        // see skip.go
	watched  map[uint64]overlays // by node id
	bare     []uint64            // the same, oldest first
	closed   list.List           // of *attachment, oldest first
	churn    int                 // since the last sweep
	sweeping bool
}

// A listing is a directory as stored at one location. Any attachment that has
// it holds all packs beneath it, so all of them share this record.
type listing struct {
	tree    snapshot.Tree
	fixed   []snapshot.Entry    // in place of tree, if the server has made it up
	madeUp  map[string]*listing // the subdirectories that are made up too
	layout  *layout             // nil until it is listed
	ordered *layout             // the same once it is complete, if it has an order
	tabled  bool                // it has been listed from a table, which shows the kernel no file
	owners  []*attachment
	files   map[string]*node // those shown so far; kept while the kernel has the directory
}

// A source is an entry of a listing.
type source struct {
	listing     *listing
	page, index int32
}

type dirKey struct {
	parent uint64
	source
}

// A node is an inode. A directory lives until the kernel forgets it, and a file
// until it has no source either, or is swept.
type node struct {
	id      uint64
	lookups uint64
	sources []source // one for a directory
	key     chunk.Hash
	dir     *directory
	stream  *stream
	ino     uint64
	filled  moment // when a small file was last read or warmed, unless the kernel has forgotten it since
	usual   bool   // it has ever been
	copied  bool   // overlayfs may have stored its id
	bare    bool   // a copy may have taken only its attributes
	named   bool   // the client has been given a name for it
}

type directory struct {
	parent    uint64
	up        *directory // nil at the top
	name      string
	shownIno  uint64
	pathBytes int      // at least the length of its path
	madeUp    *listing // shown in place of its entry's tree
	owner     *attachment
	listing   *listing // nil until first used
	misses    int      // lookups of single names
	listed    int      // subdirectories that have been listed because of those
	size      int      // about how many entries it has
	scan      scan
	habit     *habit
	// searched says that a name has been looked up in it, even one that it lacks.
	searched bool
	whole    bool // all its entries have been shown
}

func newFilesystem(s *server, v volume) *filesystem {
	fs := &filesystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		server:        s,
		volume:        v,
		lastID:        fuse.FUSE_ROOT_ID,
		nodes:         make(map[uint64]*node),
		files:         make(map[chunk.Hash]*node),
		dirs:          make(map[dirKey]*node),
		shared:        make(map[snapshot.TreeKey]*listing),
		byTarget:      make(map[Target]*attachment),
		large:         make(map[*node]*usage),
		watched:       make(map[uint64]overlays),
		tries:         make(map[try]int),
		skipped:       make(map[try]bool),
		byName:        make(map[string]*attachment),
	}
	fs.addEmptyLocked() // nobody else has it yet
	return fs
}

// path returns d's path within its attachment.
func (d *directory) path() string {
	var names []string
	for ; d.up != nil; d = d.up {
		names = append(names, d.name)
	}
	slices.Reverse(names)
	return path.Join(names...)
}

func (l *listing) open() bool {
	return slices.ContainsFunc(l.owners, func(a *attachment) bool { return a.users > 0 })
}

// bindLocked gives d, whose contents are tree, its listing. d's owner must be open.
func (fs *filesystem) bindLocked(d *directory, tree snapshot.Tree) {
	if d.listing != nil {
		return
	}
	if d.listing = d.madeUp; d.listing == nil {
		d.listing = fs.shared[tree.Key()]
	}
	if d.listing == nil {
		d.listing = &listing{tree: tree}
		fs.shared[tree.Key()] = d.listing
	}
	d.owner.own(d.listing, d)
}

// showLocked returns the node for entry, which src names, and counts one lookup.
// owner must be open.
func (fs *filesystem) showLocked(owner *attachment, parent uint64, src source, entry *snapshot.Entry) *node {
	var n *node
	if isDir(entry) {
		if n = fs.dirs[dirKey{parent, src}]; n == nil {
			n = fs.newNodeLocked()
			n.dir, n.sources = &directory{parent: parent, name: entry.Name, owner: owner, madeUp: src.listing.madeUp[entry.Name]}, []source{src}
			n.dir.shownIno = shownInode(n, entry)
			if above := fs.nodes[parent]; above != nil {
				n.dir.up, n.dir.pathBytes = above.dir, above.dir.pathBytes+1+len(entry.Name)
			}
			fs.dirs[dirKey{parent, src}] = n
		}
	} else if n = src.listing.files[entry.Name]; n == nil {
		key := recordKey(entry)
		if n = fs.files[key]; n == nil {
			n = fs.newNodeLocked()
			n.key, n.ino = key, entry.Ino
			fs.files[key] = n
		}
		n.sources = append(n.sources, src)
		if src.listing.files == nil {
			src.listing.files = make(map[string]*node)
		}
		src.listing.files[entry.Name] = n
	}
	n.lookups++
	return n
}

func (fs *filesystem) newNodeLocked() *node {
	fs.lastID++
	n := &node{id: fs.lastID}
	fs.nodes[n.id] = n
	fs.noteChurnLocked()
	return n
}

// reapLocked removes n if nothing can name it any more.
func (fs *filesystem) reapLocked(n *node) {
	switch {
	case n.lookups > 0:
	case n.dir != nil:
		delete(fs.nodes, n.id)
		delete(fs.dirs, dirKey{n.dir.parent, n.sources[0]})
	case len(n.sources) == 0 && fs.nodes[n.id] == n:
		delete(fs.nodes, n.id)
		delete(fs.files, n.key)
		delete(fs.large, n)
	}
}

// Forget implements fuse.RawFileSystem.
func (fs *filesystem) Forget(id, lookups uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n := fs.nodes[id]; n != nil {
		if n.lookups -= lookups; n.lookups == 0 {
			n.filled = 0
			fs.noteChurnLocked()
		}
		fs.reapLocked(n)
	}
}
