package fds

import (
	"strings"

	"golang.org/x/sys/unix"
)

// refuseFullAttributes refuses a file that a restore must copy up, if its extended attributes, or those of a directory
// above it, leave no room for the ones that overlayfs adds to a copy.
func (c *Capture) refuseFullAttributes() error {
	seen := map[string]bool{"/": true}
	for _, file := range c.state.Files {
		name := string(file.GetPath().GetName())
		if kind, ok := file.Kind.(*File_Ghost); ok {
			name = string(c.state.Ghosts[kind.Ghost].Directory)
		} else if file.Flags&unix.O_ACCMODE == unix.O_RDONLY && !file.GetPath().GetCopyUp() && file.UnrunnableMode == nil {
			continue
		}
		for ; isOnDisk(name) && !seen[name]; name = parent(name) {
			seen[name] = true
			if !fitInInode(append(c.attributeSizes(name), overlayOrigin, overlayMark)) {
				return blame(file.Holder, refuse("%s, which a restore must copy, and whose extended attributes take all their room", name))
			}
		}
	}
	return nil
}

// The room that overlayfs's attributes take: where a copy came from, and one of impure, nlink and metacopy.
const overlayOrigin, overlayMark = 68, 36

// attributeSizes returns the room that each extended attribute of a file takes in ext4.
func (c *Capture) attributeSizes(path string) (sizes []int) {
	const entrySize, longestList = 16, 16 << 10
	fd, err := c.openInside(path, unix.O_PATH)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	if n, err := unix.Listxattr(slotPath(fd), nil); n <= 0 || err != nil {
		return nil
	}
	list := make([]byte, longestList)
	n, _ := unix.Listxattr(slotPath(fd), list)
	for name := range strings.FieldsFuncSeq(string(list[:max(n, 0)]), func(r rune) bool { return r == 0 }) {
		size, _ := unix.Getxattr(slotPath(fd), name, nil)
		_, suffix, _ := strings.Cut(name, ".")
		sizes = append(sizes, entrySize+(len(suffix)+3)&^3+(max(size, 0)+3)&^3)
	}
	return sizes
}

// fitInInode places attributes as ext4 does: each in the inode's spare bytes if it fits there, or else in its one block.
func fitInInode(sizes []int) bool {
	spare, block := 344, 4060
	for _, size := range sizes {
		if size <= spare {
			spare -= size
		} else {
			block -= size
		}
	}
	return block >= 0
}
