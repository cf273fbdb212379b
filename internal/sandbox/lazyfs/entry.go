package lazyfs

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// forever is how many seconds the kernel may cache an answer.
const forever = 1 << 30

// recordKey identifies all that can be seen of a file, apart from its name.
func recordKey(e *snapshot.Entry) chunk.Hash {
	b := make([]byte, 0, 256)
	for _, n := range []uint64{uint64(e.Mode), uint64(e.UID), uint64(e.GID), e.Ino, uint64(e.Nlink), e.Rdev, uint64(e.Data.Size())} {
		b = binary.AppendUvarint(b, n)
	}
	for _, t := range []time.Time{e.Atime, e.Mtime, e.Ctime} {
		b = binary.AppendVarint(binary.AppendVarint(b, t.Unix()), int64(t.Nanosecond()))
	}
	text := func(s string) { b = append(binary.AppendUvarint(b, uint64(len(s))), s...) }
	content := e.Data.Hash()
	b = append(b, content[:]...)
	text(e.Link)
	if len(e.Xattrs) > 0 {
		for _, name := range slices.Sorted(maps.Keys(e.Xattrs)) {
			text(name)
			text(string(e.Xattrs[name]))
		}
	}
	return chunk.Sum(b)
}

func (fs *filesystem) fillEntryLocked(out *fuse.EntryOut, n *node, e *snapshot.Entry) {
	out.NodeId, out.EntryValid, out.AttrValid = n.id, forever, fs.attrValidLocked(n.id)
	// This goes into the file's handle, and so into overlayfs's index, which a salvage reads when we have gone.
	if n.ino <= math.MaxUint32 {
		out.Generation = n.ino
	}
	fillAttr(&out.Attr, n, e)
}

func fillAttr(out *fuse.Attr, n *node, e *snapshot.Entry) {
	size, stored := e.Data.Size(), e.Data.DataBytes()
	switch e.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		size, stored = snapshot.PageSize, snapshot.PageSize
	case unix.S_IFLNK:
		size = int64(len(e.Link))
	}
	*out = fuse.Attr{
		Ino:       shownInode(n, e),
		Size:      uint64(size),
		Blocks:    uint64(stored+snapshot.PageSize-1) / snapshot.PageSize * (snapshot.PageSize / 512),
		Atime:     uint64(e.Atime.Unix()),
		Mtime:     uint64(e.Mtime.Unix()),
		Ctime:     uint64(e.Ctime.Unix()),
		Atimensec: uint32(e.Atime.Nanosecond()),
		Mtimensec: uint32(e.Mtime.Nanosecond()),
		Ctimensec: uint32(e.Ctime.Nanosecond()),
		Mode:      e.Mode,
		Nlink:     max(e.Nlink, 1),
		Owner:     fuse.Owner{Uid: e.UID, Gid: e.GID},
		Rdev:      uint32(e.Rdev),
		Blksize:   snapshot.PageSize, // as the upper layer has it
	}
}

func shownInode(n *node, e *snapshot.Entry) uint64 {
	if e.Ino == 0 {
		return n.id
	}
	return snapshot.ShownInode(e.Ino)
}

// hiddenXattr keeps an image from giving orders to overlayfs.
func hiddenXattr(name string) bool { return strings.HasPrefix(name, "trusted.overlay.") }

func findEntry(entries []snapshot.Entry, name string) (int, bool) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].Name >= name })
	return i, i < len(entries) && entries[i].Name == name
}
