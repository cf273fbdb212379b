package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/chunk"
	"github.com/forkyard/forkyard/internal/pack"
)

const (
	maxNameLength = 255
	maxEntries    = 1 << 24

	// A large directory is cut into pages at names chosen by hash, so that adding a name changes one page.
	minPageEntries = 256
	pageCutOneIn   = 256
	maxPageBody    = 1 << 20
)

// Tree is an immutable directory. The zero Tree is an empty one. A directory's own mode, owner and times are in
// its parent's entry for it.
type Tree struct{ root link }

// Entry is one name in a directory. Hard links are entries with the same Ino.
type Entry struct {
	Name                string
	Mode                uint32 // as in stat(2), type bits included
	UID, GID            uint32
	Ino                 uint64
	Nlink               uint32
	Mtime, Ctime, Atime time.Time
	Rdev                uint64
	Xattrs              map[string][]byte
	Link                string // a symbolic link's target
	Data                Blob   // a regular file's contents
	Dir                 Tree   // a directory's contents
}

// Hash identifies the tree wherever it is stored.
func (t Tree) Hash() chunk.Hash { return t.root.Hash }

// IsEmpty reports whether the directory has no entries.
func (t Tree) IsEmpty() bool { return t.root.isZero() }

// DataBytes returns the size of all files below, without holes, counting a file once for each of its names.
func (t Tree) DataBytes() int64 { return t.root.bytes }

// Packs returns, sorted, the packs that the tree reaches.
func (t Tree) Packs() []pack.ID { return reach([]link{t.root}) }

// Marshal returns the tree's hash and locations, for another process.
func (t Tree) Marshal() []byte { return marshalValue(kindEntries, 0, t.root) }

// Unmarshal undoes Marshal.
func (t *Tree) Unmarshal(data []byte) error {
	_, root, err := unmarshalValue(kindEntries, data)
	if err == nil {
		t.root = root
	}
	return err
}

// Equal reports whether two entries have the same name, attributes and contents, wherever those are stored.
func (e Entry) Equal(other Entry) bool {
	var a, b encoder
	a.entry(&e)
	b.entry(&other)
	return bytes.Equal(a.body, b.body) && e.Data.root.Hash == other.Data.root.Hash && e.Dir.Hash() == other.Dir.Hash()
}

func validName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxNameLength && !strings.ContainsAny(name, "/\x00")
}

func (e *encoder) entry(entry *Entry) {
	e.string(entry.Name)
	e.uint(uint64(entry.Mode), uint64(entry.UID), uint64(entry.GID), entry.Ino, uint64(entry.Nlink), entry.Rdev)
	for _, t := range []time.Time{entry.Mtime, entry.Ctime, entry.Atime} {
		e.uint(uint64(t.Unix()), uint64(t.Nanosecond()))
	}
	e.uint(uint64(len(entry.Xattrs)))
	for _, key := range slices.Sorted(maps.Keys(entry.Xattrs)) {
		e.string(key)
		e.string(string(entry.Xattrs[key]))
	}
	e.string(entry.Link)
	e.blob(entry.Data)
	e.optionalLink(entry.Dir.root)
}

func decodeEntries(d *decoder) []Entry {
	var entries []Entry
	for len(d.rest) > 0 {
		e := Entry{Name: d.string()}
		if !validName(e.Name) || len(entries) > 0 && entries[len(entries)-1].Name >= e.Name {
			d.fail("a name is impossible or out of order")
		}
		e.Mode, e.UID, e.GID = uint32(d.uint(math.MaxUint32)), uint32(d.uint(math.MaxUint32)), uint32(d.uint(math.MaxUint32))
		e.Ino, e.Nlink, e.Rdev = d.uint(math.MaxUint64), uint32(d.uint(math.MaxUint32)), d.uint(math.MaxUint64)
		for _, t := range []*time.Time{&e.Mtime, &e.Ctime, &e.Atime} {
			*t = time.Unix(int64(d.uint(math.MaxUint64)), int64(d.uint(uint64(time.Second-1)))).UTC()
		}
		for i := d.count(2); i > 0 && d.err == nil; i-- {
			if e.Xattrs == nil {
				e.Xattrs = map[string][]byte{}
			}
			key := d.string()
			e.Xattrs[key] = d.take(d.count(1))
		}
		e.Link, e.Data, e.Dir = d.string(), d.blob(), d.tree()
		entries = append(entries, e)
	}
	if len(entries) == 0 {
		d.fail("a page with no entries")
	}
	return entries
}

func decodePages(d *decoder) []string {
	var firsts []string
	for ; len(d.links) > 0 && d.err == nil; d.link() {
		firsts = append(firsts, d.string())
	}
	return firsts
}

// WriteDir stores a directory, whose entries may come in any order.
func WriteDir(ctx context.Context, sink pack.Sink, entries []Entry) (Tree, error) {
	if len(entries) > maxEntries {
		return Tree{}, fmt.Errorf("a directory of %d entries is over the limit of %d", len(entries), maxEntries)
	}
	sorted := make([]*Entry, len(entries))
	for i := range entries {
		sorted[i] = &entries[i]
	}
	slices.SortFunc(sorted, func(a, b *Entry) int { return strings.Compare(a.Name, b.Name) })
	index, page, first := encoder{kind: kindPages}, encoder{kind: kindEntries}, 0
	for i, e := range sorted {
		if !validName(e.Name) || i > 0 && sorted[i-1].Name == e.Name {
			return Tree{}, fmt.Errorf("the name %q is invalid or repeated", e.Name)
		}
		page.entry(e)
		cut := i-first >= minPageEntries && crc32.ChecksumIEEE([]byte(e.Name))%pageCutOneIn == 0
		if !cut && len(page.body) < maxPageBody && i < len(sorted)-1 {
			continue
		}
		l, err := page.store(ctx, sink, link{}, totalBytes(page.links))
		if err != nil {
			return Tree{}, err
		}
		index.string(sorted[first].Name)
		index.links, page, first = append(index.links, l), encoder{kind: kindEntries}, i+1
	}
	switch len(index.links) {
	case 0:
		return Tree{}, nil
	case 1:
		return Tree{index.links[0]}, nil
	}
	l, err := index.store(ctx, sink, link{}, totalBytes(index.links))
	return Tree{l}, err
}

func totalBytes(links []link) (n int64) {
	for _, l := range links {
		n += l.bytes
	}
	return n
}

// ReadDir returns a directory's entries, sorted by name. The slice is the caller's, but not the Xattrs in it.
func ReadDir(ctx context.Context, r Reader, t Tree) ([]Entry, error) {
	pages, _, err := t.pages(ctx, r)
	if err != nil {
		return nil, err
	}
	preload(ctx, r, refsOf(pages))
	var entries []Entry
	for _, l := range pages {
		page, err := loadKind(ctx, r, l, kindEntries)
		if err != nil {
			return nil, err
		}
		if n := len(entries); n > 0 && (entries[n-1].Name >= page.entries[0].Name || n+len(page.entries) > maxEntries) {
			return nil, corrupt("directory %s is out of order or too large", t.Hash())
		}
		entries = append(entries, page.entries...)
	}
	return entries, nil
}

// pages returns the nodes that hold the entries, and a lower bound on the names in each.
func (t Tree) pages(ctx context.Context, r Reader) (pages []link, firsts []string, err error) {
	if t.IsEmpty() {
		return nil, nil, nil
	}
	n, err := load(ctx, r, t.root)
	if err != nil {
		return nil, nil, err
	}
	if n.kind == kindPages {
		return n.links, n.firsts, nil
	}
	return []link{t.root}, []string{""}, nil
}

// Lookup returns the entry at a slash-separated path below t, or fs.ErrNotExist. It follows no symbolic links.
func Lookup(ctx context.Context, r Reader, t Tree, name string) (Entry, error) {
	var e Entry
	for part := range strings.SplitSeq(strings.TrimPrefix(name, "/"), "/") {
		pages, firsts, err := t.pages(ctx, r)
		if err != nil {
			return Entry{}, err
		}
		i, found := slices.BinarySearch(firsts, part)
		if !found {
			i--
		}
		if i < 0 {
			return Entry{}, fs.ErrNotExist
		}
		page, err := loadKind(ctx, r, pages[i], kindEntries)
		if err != nil {
			return Entry{}, err
		}
		i, found = slices.BinarySearchFunc(page.entries, part, func(e Entry, s string) int { return strings.Compare(e.Name, s) })
		if !found {
			return Entry{}, fs.ErrNotExist
		}
		e, t = page.entries[i], page.entries[i].Dir
	}
	return e, nil
}

// DiffTrees calls fn for each path whose entry differs, in order and parents first, skipping what the trees share.
// before is nil for a path that only b has, and after for one that only a has.
func DiffTrees(ctx context.Context, r Reader, a, b Tree, fn func(path string, before, after *Entry) error) error {
	return diffTrees(ctx, r, a, b, "", 0, fn)
}

func diffTrees(ctx context.Context, r Reader, a, b Tree, dir string, depth int, fn func(string, *Entry, *Entry) error) error {
	if a.Hash() == b.Hash() {
		return nil
	}
	if depth > maxDepth {
		return errTooDeep
	}
	as, err := ReadDir(ctx, r, a)
	if err != nil {
		return err
	}
	bs, err := ReadDir(ctx, r, b)
	for err == nil && len(as)+len(bs) > 0 {
		var before, after *Entry
		var name string
		inA := len(bs) == 0 || len(as) > 0 && as[0].Name <= bs[0].Name
		inB := len(as) == 0 || len(bs) > 0 && bs[0].Name <= as[0].Name
		a, b = Tree{}, Tree{}
		if inA {
			before, name, a, as = &as[0], as[0].Name, as[0].Dir, as[1:]
		}
		if inB {
			after, name, b, bs = &bs[0], bs[0].Name, bs[0].Dir, bs[1:]
		}
		if inA && inB && before.Equal(*after) {
			continue
		}
		name = path.Join(dir, name)
		if err = fn(name, before, after); err == nil {
			err = diffTrees(ctx, r, a, b, name, depth+1, fn)
		}
	}
	return err
}
