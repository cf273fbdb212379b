package fds

import (
	"cmp"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Room is about the most that a restore writes to the disk, in bytes.
type Room struct {
	// Own is for what the sandbox had written itself: unlinked files, and on a new disk the files that are copied up.
	Own int64
	// Holes is the part of Own that took no room before, as overlayfs fills holes when it copies.
	Holes int64
	// Inherited is for the unlinked files that took none: see Restorer.Spare.
	Inherited int64
	// Free is what the disk had left.
	Free int64
	// HighestUnlinked is the highest inode number of an unlinked file of the disk, which no new file may get.
	// A tree keeps it, so it is zero in a Room that was stored.
	HighestUnlinked uint64
}

const blockSize = 4096

// Room is valid after Finish.
func (cs Captures) Room() (room Room) {
	for _, c := range cs {
		room.Own, room.Holes, room.Inherited = room.Own+c.room.Own, room.Holes+c.room.Holes, room.Inherited+c.room.Inherited
		room.Free, room.HighestUnlinked = c.room.Free, max(room.HighestUnlinked, c.room.HighestUnlinked)
	}
	return room
}

func (c *Capture) measureRoom() error {
	root, err := c.openInside("/", unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	var fs unix.Statfs_t
	var top unix.Stat_t
	if err := cmp.Or(unix.Fstatfs(root, &fs), unix.Fstat(root, &top)); err != nil {
		return err
	}
	c.room.Free = int64(fs.Bavail) * fs.Bsize
	c.measureGhosts(top.Dev)

	counted := map[inode]bool{}
	for _, file := range c.state.Files {
		name := string(file.GetPath().GetName())
		if !isOnDisk(name) || file.Flags&unix.O_ACCMODE == unix.O_RDONLY && !file.GetPath().GetCopyUp() {
			continue
		}
		st, err := c.statInside(name)
		if err != nil || counted[inode{st.Dev, st.Ino}] {
			continue
		}
		counted[inode{st.Dev, st.Ino}] = true
		const piece = 1 << 20 // what overlayfs copies from each start of data on
		taken := min(st.Blocks*512, st.Size)
		copied := min(st.Size, (taken+blockSize-1)/blockSize*piece)
		if st.Nlink == 1 && snapshot.IsMostlyHoles(st.Size, st.Blocks*512) && file.Flags&unix.O_ACCMODE != unix.O_RDONLY {
			copied = taken
		}
		c.room.Own += copied + blockSize
		c.room.Holes += copied - taken
	}
	return nil
}

// measureGhosts marks as inherited all that may not have been in the upper layer of the disk with that device number.
func (c *Capture) measureGhosts(disk uint64) {
	own := make([]bool, len(c.state.Ghosts))
	for _, file := range c.state.Files {
		if kind, ok := file.Kind.(*File_Ghost); ok && file.Flags&unix.O_ACCMODE != unix.O_RDONLY {
			own[kind.Ghost] = true
		}
	}
	for key, index := range c.ghosts {
		// An inherited file's number has high bits.
		own[index] = key.dev == disk && (own[index] || snapshot.TreeInode(key.ino) == key.ino)
		if key.dev == disk {
			c.room.HighestUnlinked = max(c.room.HighestUnlinked, snapshot.TreeInode(key.ino))
		}
	}
	for i, ghost := range c.state.Ghosts {
		if len(ghost.Attributes.GetExtended()) > 0 && !ghost.inMemory() {
			c.room.Own += blockSize
		}
		if ghost.inMemory() || ghost.Blob == 0 {
			continue
		}
		bytes := c.blobs[ghost.Blob-1].DataBytes() + blockSize
		if ghost.Inherited = !own[i]; ghost.Inherited {
			c.room.Inherited += bytes
		} else {
			c.room.Own += bytes
		}
	}
}

// makeSpareGhost makes a file on the spare disk, under the path that it is to show in /proc.
func (r *Restorer) makeSpareGhost(ghost *Ghost) (slot int) {
	name := "."
	for part := range strings.FieldsFuncSeq(string(ghost.Directory), func(r rune) bool { return r == '/' }) {
		name = path.Join(name, part)
		r.call(unix.SYS_MKDIRAT, r.Spare, name, 0o700).MayFail() // it may exist
	}
	named := path.Join(name, cmp.Or(string(ghost.Name), temporaryName()))
	slot = r.hold(r.call(unix.SYS_OPENAT, r.Spare, named, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR, 0o600).Label("making " + named + " on the spare disk"))
	r.call(unix.SYS_UNLINKAT, r.Spare, named, 0)
	return slot
}
