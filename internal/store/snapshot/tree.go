package snapshot

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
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
// its parent's entry for it; the top one has them in Self.
type Tree struct {
	root link
	summary
	self string // an encoded Entry, or empty
	// shift is added to the inode numbers in its nodes (graft.go). The summary has it already.
	shift uint64
}

// summary tells of all entries below a directory, so that a disk can be set up without reading any.
type summary struct {
	maxIno              uint64
	maxFileSize         int64
	hasXattrs, hasLinks bool
}

func (s *summary) add(e *Entry) {
	s.maxIno = max(s.maxIno, e.Ino, e.Dir.maxIno)
	s.maxFileSize = max(s.maxFileSize, e.Data.size, e.Dir.maxFileSize)
	s.hasXattrs = s.hasXattrs || len(e.Xattrs) > 0 || e.Dir.hasXattrs
	s.hasLinks = s.hasLinks || e.Nlink > 1 && e.Mode&syscall.S_IFMT != syscall.S_IFDIR || e.Dir.hasLinks
}

// MaxIno returns the highest inode number below the directory, or that it has reserved. New files are numbered above it.
func (s summary) MaxIno() uint64 { return s.maxIno }

// Reserving returns a top directory whose MaxIno is at least ino, as a process may know a deleted file by that number.
func (t Tree) Reserving(ino uint64) Tree {
	if !t.IsEmpty() {
		t.maxIno = max(t.maxIno, ino)
	}
	return t
}

// HasXattrs reports whether anything below the directory has extended attributes.
func (s summary) HasXattrs() bool { return s.hasXattrs }

// HasLinks reports whether anything below the directory, other than a directory, has more than one name.
func (s summary) HasLinks() bool { return s.hasLinks }

func (e *encoder) tree(t Tree) {
	if e.optionalLink(t.root); !t.IsEmpty() {
		e.uint(t.maxIno, uint64(t.maxFileSize), bit(t.hasXattrs), t.shift<<1|bit(t.hasLinks))
	}
	e.string(t.self)
}

func (d *decoder) tree() Tree {
	t := Tree{root: d.optionalLink()}
	if !t.IsEmpty() {
		t.summary = summary{d.uint(math.MaxUint64), int64(d.uint(MaxBlobSize)), d.uint(1) == 1, false}
		shiftAndLinks := d.uint(math.MaxUint32)
		t.shift, t.hasLinks = shiftAndLinks>>1, shiftAndLinks&1 == 1
	}
	if t.self = d.string(); t.self != "" {
		self := &decoder{rest: []byte(t.self)}
		if self.attributes(new(Entry)); self.finish() != nil {
			d.fail("a directory's own attributes are malformed")
		}
	}
	return t
}

// WithSelf returns the tree with attributes of its own, for a top directory. Only e's attributes are kept.
func (t Tree) WithSelf(e Entry) Tree {
	var self encoder
	self.attributes(&e)
	t.self = string(self.body)
	return t
}

// Self returns what WithSelf was given; without that, a directory of root's that all may read.
func (t Tree) Self() Entry {
	epoch := time.Unix(0, 0).UTC()
	e := Entry{Mode: syscall.S_IFDIR | 0o755, Nlink: 2, Mtime: epoch, Ctime: epoch, Atime: epoch, Dir: t}
	if t.self != "" {
		(&decoder{rest: []byte(t.self)}).attributes(&e) // checked when the tree was decoded
	}
	return e
}

// Ref is where the directory is stored. It is zero if that is empty.
func (t Tree) Ref() pack.Ref { return t.root.Ref }

// A TreeKey identifies a directory's entries together with where they are stored.
type TreeKey struct {
	ref   pack.Ref
	shift uint64
}

// Key is zero if there are none.
func (t Tree) Key() TreeKey { return TreeKey{t.root.Ref, t.shift} }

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
	// Rank orders the listing of a mounted directory, before names do. It is zero for what was imported.
	Rank uint32
}

// Hash identifies the tree wherever it is stored.
func (t Tree) Hash() chunk.Hash {
	hash := t.root.Hash
	if t.shift != 0 {
		hash = chunk.Sum(append(binary.AppendUvarint(nil, t.shift), hash[:]...))
	}
	if t.self == "" {
		return hash
	}
	return chunk.Sum(append(hash[:], t.self...))
}

// IsEmpty reports whether the directory has no entries.
func (t Tree) IsEmpty() bool { return t.root.isZero() }

// DataBytes returns the size of all files below, without holes, counting a file once for each of its names.
func (t Tree) DataBytes() int64 { return t.root.bytes }

// Packs returns, sorted, the packs that the tree reaches.
func (t Tree) Packs() []pack.ID { return reach([]link{t.root}) }

// Marshal returns the tree's hash and locations, for another process.
func (t Tree) Marshal() []byte {
	e := encoder{kind: kindEntries}
	e.tree(t)
	return e.marshal()
}

// Unmarshal undoes Marshal.
func (t *Tree) Unmarshal(data []byte) error { return unmarshal(kindEntries, data, t, (*decoder).tree) }

// Equal reports whether two entries have the same name, attributes and contents, wherever those are stored.
func (e Entry) Equal(other Entry) bool {
	var a, b encoder
	e.Rank, other.Rank = 0, 0
	a.entry(&e)
	b.entry(&other)
	return bytes.Equal(a.body, b.body) && e.Data.root.Hash == other.Data.root.Hash && e.Dir.Hash() == other.Dir.Hash()
}

func validName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxNameLength && !strings.ContainsAny(name, "/\x00")
}

func (e *encoder) entry(entry *Entry) {
	e.string(entry.Name)
	e.attributes(entry)
	e.string(entry.Link)
	e.blob(entry.Data)
	e.tree(entry.Dir)
}

func (e *encoder) attributes(entry *Entry) {
	e.uint(uint64(entry.Rank)<<32|uint64(entry.Mode), uint64(entry.UID), uint64(entry.GID), entry.Ino, uint64(entry.Nlink), entry.Rdev)
	for _, t := range []time.Time{entry.Mtime, entry.Ctime, entry.Atime} {
		e.uint(uint64(t.Unix()), uint64(t.Nanosecond()))
	}
	e.uint(uint64(len(entry.Xattrs)))
	for _, key := range slices.Sorted(maps.Keys(entry.Xattrs)) {
		e.string(key)
		e.string(string(entry.Xattrs[key]))
	}
}

func (d *decoder) attributes(e *Entry) {
	rankAndMode := d.uint(math.MaxUint64)
	e.Rank, e.Mode = uint32(rankAndMode>>32), uint32(rankAndMode)
	e.UID, e.GID = uint32(d.uint(math.MaxUint32)), uint32(d.uint(math.MaxUint32))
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
}

func decodeEntries(d *decoder) []Entry {
	entries := make([]Entry, 0, len(d.links)) // most entries have one
	for len(d.rest) > 0 {
		e := Entry{Name: d.string()}
		if !validName(e.Name) || len(entries) > 0 && entries[len(entries)-1].Name >= e.Name {
			d.fail("a name is impossible or out of order")
		}
		d.attributes(&e)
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

// ShownInode is the inode number that a mounted tree shows for an Entry's. An overlay sets bit 62, after which
// a program that holds it in a double, as node does, would lose the low bits. So they are repeated higher up.
func ShownInode(ino uint64) uint64 {
	const repeated = 1<<29 - 1 // the overlay needs the highest bits to be clear
	return (ino&repeated)<<32 | ino
}

// TreeInode undoes ShownInode, and whatever an overlay has added.
func TreeInode(shown uint64) uint64 { return shown & (1<<32 - 1) }
