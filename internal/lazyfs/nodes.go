package lazyfs

import (
	"container/list"
	"slices"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/chunk"
	"github.com/forkyard/forkyard/internal/pack"
	"github.com/forkyard/forkyard/internal/snapshot"
)

// keptClosed is how many closed attachments of each volume keep their dentries,
// and so their page cache, in case they are attached again.
var keptClosed = [volumeCount]int{memoryVolume: 4096, filesVolume: 128, xattrVolume: 32}

// filesystem is the server's side of one volume. It holds no file's attributes,
// only where to find them, so that its size is a few words for each file seen.
type filesystem struct {
	fuse.RawFileSystem
	*server
	volume volume
	kernel *fuse.Server

	mu      sync.Mutex // guards all below and all that they point to; never held over I/O
	lastID  uint64
	nodes   map[uint64]*node
	files   map[chunk.Hash]*node // by recordKey
	dirs    map[dirKey]*node
	shared  map[pack.Ref]*listing
	byValue map[string]*attachment
	byName  map[string]*attachment
	closed  list.List // of *attachment, oldest first
}

type attachment struct {
	name, value string
	users       int
	closed      *list.Element // set while users is zero
	top         *listing      // has the one entry that name shows
	listings    map[*listing]struct{}
}

// A listing is a directory as stored at one location. Any attachment that has
// it holds all packs beneath it, so all of them share this record.
type listing struct {
	tree   snapshot.Tree
	fixed  []snapshot.Entry // in place of tree, for an attachment's top
	owners []*attachment
	files  map[string]*node // those shown so far; kept while the kernel has the directory
}

// A source is an entry of a listing.
type source struct {
	listing *listing
	index   int32
}

type dirKey struct {
	parent uint64
	source
}

// A node is an inode. A directory lives until the kernel forgets it, and a file
// until it has no source either.
type node struct {
	id      uint64
	lookups uint64
	sources []source // one for a directory
	key     chunk.Hash
	dir     *directory
	stream  *stream
}

type directory struct {
	parent  uint64
	name    string
	owner   *attachment
	listing *listing // nil until first used
	misses  int      // lookups of single names
}

func newFilesystem(s *server, v volume) *filesystem {
	return &filesystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		server:        s,
		volume:        v,
		lastID:        fuse.FUSE_ROOT_ID,
		nodes:         make(map[uint64]*node),
		files:         make(map[chunk.Hash]*node),
		dirs:          make(map[dirKey]*node),
		shared:        make(map[pack.Ref]*listing),
		byValue:       make(map[string]*attachment),
		byName:        make(map[string]*attachment),
	}
}

func (fs *filesystem) attach(value string) (name string, err error) {
	entry, err := topEntry(fs.volume, []byte(value))
	if err != nil {
		return "", err
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := fs.byValue[value]
	if a == nil {
		fs.lastID++
		entry.Name = strconv.FormatUint(fs.lastID, 10)
		a = &attachment{
			name:     entry.Name,
			value:    value,
			top:      &listing{fixed: []snapshot.Entry{entry}},
			listings: make(map[*listing]struct{}),
		}
		a.own(a.top)
		fs.byValue[value], fs.byName[a.name] = a, a
	} else if a.closed != nil {
		fs.closed.Remove(a.closed)
		a.closed = nil
	}
	a.users++
	return a.name, nil
}

func (fs *filesystem) detach(value string) {
	fs.mu.Lock()
	a := fs.byValue[value]
	if a.users--; a.users == 0 {
		a.closed = fs.closed.PushBack(a)
	}
	fs.mu.Unlock()
	fs.trim(keptClosed[fs.volume])
}

// trim drops all but the newest keep of the closed attachments.
func (fs *filesystem) trim(keep int) {
	var names []string
	fs.mu.Lock()
	for fs.closed.Len() > keep {
		a := fs.closed.Remove(fs.closed.Front()).(*attachment)
		fs.dropLocked(a)
		names = append(names, a.name)
	}
	fs.mu.Unlock()
	for _, name := range names {
		// This fails only if the kernel has dropped the name by itself.
		fs.kernel.EntryNotify(fuse.FUSE_ROOT_ID, name)
	}
}

func (fs *filesystem) dropLocked(a *attachment) {
	delete(fs.byValue, a.value)
	delete(fs.byName, a.name)
	for l := range a.listings {
		l.owners = slices.DeleteFunc(l.owners, func(o *attachment) bool { return o == a })
		if len(l.owners) > 0 {
			continue
		}
		if l.fixed == nil {
			delete(fs.shared, l.tree.Ref())
		}
		for _, n := range l.files {
			n.sources = slices.DeleteFunc(n.sources, func(s source) bool { return s.listing == l })
			fs.reapLocked(n)
		}
	}
	a.listings = nil
}

func (a *attachment) own(l *listing) {
	if _, ok := a.listings[l]; !ok {
		a.listings[l] = struct{}{}
		l.owners = append(l.owners, a)
	}
}

func (l *listing) open() bool {
	return slices.ContainsFunc(l.owners, func(a *attachment) bool { return a.users > 0 })
}

// bindLocked gives d, whose contents are tree, its listing. d's owner must be open.
func (fs *filesystem) bindLocked(d *directory, tree snapshot.Tree) {
	if d.listing == nil {
		if d.listing = fs.shared[tree.Ref()]; d.listing == nil {
			d.listing = &listing{tree: tree}
			fs.shared[tree.Ref()] = d.listing
		}
		d.owner.own(d.listing)
	}
}

// showLocked returns the node for entry, which src names, and counts one lookup.
// owner must be open.
func (fs *filesystem) showLocked(owner *attachment, parent uint64, src source, entry *snapshot.Entry) *node {
	var n *node
	if entry.Mode&unix.S_IFMT == unix.S_IFDIR {
		if n = fs.dirs[dirKey{parent, src}]; n == nil {
			n = fs.newNodeLocked()
			n.dir, n.sources = &directory{parent: parent, name: entry.Name, owner: owner}, []source{src}
			fs.dirs[dirKey{parent, src}] = n
		}
	} else if n = src.listing.files[entry.Name]; n == nil {
		key := recordKey(entry)
		if n = fs.files[key]; n == nil {
			n = fs.newNodeLocked()
			n.key = key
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
	}
}

// Forget implements fuse.RawFileSystem.
func (fs *filesystem) Forget(id, lookups uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n := fs.nodes[id]; n != nil {
		n.lookups -= lookups
		fs.reapLocked(n)
	}
}
