package fds

import (
	"cmp"
	"fmt"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// captureGhost saves a file that has no name: one that was unlinked, an O_TMPFILE, a memfd, or the file behind
// shared anonymous memory, which comes back as a memfd.
func (c *Capture) captureGhost(file *File, via, name string, st *unix.Stat_t) (err error) {
	key := inode{st.Dev, st.Ino}
	index, known := c.ghosts[key]
	if !known {
		ghost := &Ghost{Directory: []byte(c.ghostDirectory(name))}
		if ghost.Attributes, err = c.allAttributes(via, st, unix.Listxattr, unix.Getxattr); err != nil {
			return err
		}
		if _, err := c.statInside(name); err == unix.ENOENT && string(ghost.Directory) == parent(name) {
			ghost.Name = []byte(path.Base(name))
		}
		switch st.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			c.keepRemovedParents(ghost, via, name, st)
		case unix.S_IFLNK:
			if ghost.Target, err = linkTarget(via); err != nil {
				return err
			}
		case unix.S_IFREG:
			if err := c.refuseLeased(via, name); err != nil {
				return err
			}
			if err := describeMemfd(ghost, via, name); err != nil {
				return err
			}
			ghost.Size = st.Size
			if ghost.Blob, err = c.saveFile(via, st.Size); err != nil {
				return err
			}
		default:
			return refuse("a reference to %s, a special file that was unlinked", name)
		}
		index = c.addGhost(ghost)
		c.ghosts[key] = index
	}
	// A description that a restore has opened again lacks the flag, but the kernel's name for the file tells.
	if file.Flags&unix.O_TMPFILE == unix.O_TMPFILE || isTemporaryName(name) && st.Mode&unix.S_IFMT == unix.S_IFREG {
		// The kernel forgets O_EXCL, so take it that the file may be linked.
		c.state.Ghosts[index].Linkable = true
	}
	file.Kind = &File_Ghost{index}
	return nil
}

// isTemporaryName reports whether a path ends as that of an O_TMPFILE does, in # and a number.
func isTemporaryName(name string) bool {
	number, ok := strings.CutPrefix(path.Base(name), "#")
	_, err := strconv.ParseUint(number, 10, 64)
	return ok && err == nil
}

// linkTarget reads the symbolic link that a link in /proc leads to.
func linkTarget(via string) ([]byte, error) {
	fd, err := unix.Open(via, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	target := make([]byte, unix.PathMax)
	n, err := unix.Readlinkat(fd, "", target)
	return target[:max(n, 0)], err
}

func (c *Capture) addGhost(ghost *Ghost) uint32 {
	c.state.Ghosts = append(c.state.Ghosts, ghost)
	return uint32(len(c.state.Ghosts) - 1)
}

// ghostDirectory returns the directory that a file was in, or the root if that is gone too, or is in a read-only volume.
func (c *Capture) ghostDirectory(name string) string {
	if st, err := c.statInside(parent(name)); err != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR || parent(name) == "/dev" || c.isReadOnly(parent(name)) {
		return "/"
	}
	return parent(name)
}

// isReadOnly reports whether a directory is in a volume that only other containers can write to.
func (c *Capture) isReadOnly(dir string) bool {
	if len(c.containers) == 1 {
		return false
	}
	fd, err := c.openInside(dir, unix.O_PATH)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var fs unix.Statfs_t
	return unix.Fstatfs(fd, &fs) == nil && fs.Flags&unix.ST_RDONLY != 0
}

// keepRemovedParents is for a removed directory whose parents may have gone too. Its ".." must lead neither to the root,
// nor to what has a parent's name now.
func (c *Capture) keepRemovedParents(ghost *Ghost, via, name string, st *unix.Stat_t) {
	const mostParents = 32
	top := name // the highest that has gone
	for range mostParents + 1 {
		via += "/.."
		var above unix.Stat_t
		dir := parent(top)
		if unix.Stat(via, &above) != nil || !c.leadsTo(dir, inode{above.Dev, above.Ino}) {
			top = dir
			continue
		}
		first := path.Base(top)
		if _, err := c.statInside(top); err != unix.ENOENT {
			first = temporaryName()
		}
		if rest := first + name[len(top):]; above.Dev == st.Dev && !c.isReadOnly(dir) && len(dir+"/"+rest+deleted) < unix.PathMax {
			ghost.Directory, ghost.Name = []byte(dir), []byte(rest)
		}
		return
	}
}

// describeMemfd fills in the name and seals if the file is one of the kernel's own, and not on the disk.
func describeMemfd(ghost *Ghost, via, name string) error {
	var fs unix.Statfs_t
	if err := unix.Statfs(via, &fs); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	switch fs.Type {
	case unix.HUGETLBFS_MAGIC:
		return refuse("%s, which is made of huge pages", name)
	case unix.TMPFS_MAGIC:
	default:
		return nil
	}
	fd, err := unix.Open(via, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer unix.Close(fd)
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	ghost.Directory, ghost.Name, ghost.Seals = nil, nil, uint32(seals)
	ghost.Memfd = []byte(strings.TrimPrefix(name[1:], "memfd:"))
	return err
}

func (r *Restorer) openGhosts() {
	users := make([][]ID, len(r.state.Ghosts))
	for i, file := range r.state.Files {
		if kind, ok := file.Kind.(*File_Ghost); ok {
			users[kind.Ghost] = append(users[kind.Ghost], ID(i+1))
		}
	}
	for i, ghost := range r.state.Ghosts {
		r.in(1)
		slot := r.makeGhost(ghost)
		r.fillLater(slot, ghost, func() { r.finishGhost(slot, ghost, users[i]) })
	}
	r.fillAll()
}

func (r *Restorer) finishGhost(slot int, ghost *Ghost, users []ID) {
	r.reopenGhost(slot, ghost, users)
	seal := func() { r.call(unix.SYS_FCNTL, slot, unix.F_ADD_SEALS, ghost.Seals) }
	switch {
	case ghost.Seals&(unix.F_SEAL_WRITE|unix.F_SEAL_FUTURE_WRITE) == unix.F_SEAL_FUTURE_WRITE:
		// There may be writable mappings from before it was sealed.
		r.last = append(r.last, func() { r.in(1); seal() })
		return
	case ghost.Seals != 0:
		seal()
	}
	r.release(slot) // an executable must have no writer
}

// makeGhost returns a slot with the file in it.
func (r *Restorer) makeGhost(ghost *Ghost) (slot int) {
	switch {
	case ghost.inMemory():
		return r.hold(r.call(unix.SYS_MEMFD_CREATE, string(ghost.Memfd), unix.MFD_ALLOW_SEALING))
	case ghost.Inherited && r.Spare != 0:
		return r.makeSpareGhost(ghost)
	case ghost.Linkable:
		return r.hold(r.call(unix.SYS_OPEN, string(ghost.Directory), unix.O_TMPFILE|unix.O_RDWR, 0o600))
	}
	// The name shows in /proc.
	v, name := r.enter(string(ghost.Directory)), cmp.Or(string(ghost.Name), temporaryName())
	defer r.leave(v)
	if ghost.isDirectory() {
		for i := range len(name) {
			if name[i] == '/' { // a parent that has been removed too
				r.call(unix.SYS_MKDIRAT, v.dir, name[:i], 0o755)
				defer r.call(unix.SYS_UNLINKAT, v.dir, name[:i], unix.AT_REMOVEDIR)
			}
		}
		r.call(unix.SYS_MKDIRAT, v.dir, name, 0o700)
		slot = r.hold(r.call(unix.SYS_OPENAT, v.dir, name, unix.O_RDONLY))
		r.dropACLs(slot)
		r.setAttributes(slot, ghost.Attributes)
		r.call(unix.SYS_UNLINKAT, v.dir, name, unix.AT_REMOVEDIR)
		return slot
	}
	if ghost.Target != nil {
		r.call(unix.SYS_SYMLINKAT, string(ghost.Target), v.dir, name)
		slot = r.hold(r.call(unix.SYS_OPENAT, v.dir, name, unix.O_PATH|unix.O_NOFOLLOW))
		r.call(unix.SYS_FCHOWNAT, slot, "", ghost.Attributes.GetUid(), ghost.Attributes.GetGid(), unix.AT_EMPTY_PATH)
	} else {
		slot = r.hold(r.call(unix.SYS_OPENAT, v.dir, name, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR, 0o600))
	}
	r.call(unix.SYS_UNLINKAT, v.dir, name, 0)
	return slot
}

func (g *Ghost) inMemory() bool    { return len(g.Directory) == 0 }
func (g *Ghost) isDirectory() bool { return g.Attributes.GetMode()&unix.S_IFMT == unix.S_IFDIR }

// dropACLs takes away what a new file has inherited from a default ACL, which its directory may have got since.
func (r *Restorer) dropACLs(slot int) {
	r.call(unix.SYS_FREMOVEXATTR, slot, aclPrefix+"access").MayFail()
	r.call(unix.SYS_FREMOVEXATTR, slot, aclPrefix+"default").MayFail()
}

// reopenGhost makes the descriptions. The first that can be is the one that made the file: a memfd can be
// executed while that is open, but not while another writer is.
func (r *Restorer) reopenGhost(slot int, ghost *Ghost, users []ID) {
	original := ghost.inMemory() || ghost.Linkable
	for _, id := range users {
		file := r.file(id)
		if original && file.Flags&unix.O_ACCMODE == unix.O_RDWR {
			r.call(unix.SYS_DUP3, slot, r.FD(id), 0)
			original = file.Mapped
		} else {
			r.keep(r.reopen(slot, file.Flags), r.FD(id))
		}
		if !ghost.isDirectory() {
			r.seek(r.FD(id), file)
		}
	}
}
