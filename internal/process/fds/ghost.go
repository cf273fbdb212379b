package fds

import (
	"fmt"
	"io"
	"strings"

	"golang.org/x/sys/unix"
)

// captureGhost saves a file that has no name: one that was unlinked, an O_TMPFILE, a memfd, or the file behind
// shared anonymous memory, which comes back as a memfd.
func (c *Capture) captureGhost(file *File, via, name string, st *unix.Stat_t) (err error) {
	key := inode{st.Dev, st.Ino}
	index, known := c.ghosts[key]
	if !known {
		ghost := &Ghost{Attributes: c.attributes(st), Directory: []byte(c.ghostDirectory(name))}
		switch st.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
		case unix.S_IFREG:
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
	if file.Flags&unix.O_TMPFILE == unix.O_TMPFILE {
		// The kernel forgets O_EXCL, so take it that the file may be linked.
		c.state.Ghosts[index].Linkable = true
	}
	file.Kind = &File_Ghost{index}
	return nil
}

func (c *Capture) addGhost(ghost *Ghost) uint32 {
	c.state.Ghosts = append(c.state.Ghosts, ghost)
	return uint32(len(c.state.Ghosts) - 1)
}

// ghostDirectory returns the directory that a file was in, or the root if that is gone too.
func (c *Capture) ghostDirectory(name string) string {
	if st, err := c.statInside(parent(name)); err != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR || parent(name) == "/dev" {
		return "/"
	}
	return parent(name)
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
	fd, err := unix.Open(via, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer unix.Close(fd)
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	ghost.Directory, ghost.Seals = nil, uint32(seals)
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
		var slot int
		if ghost.Attributes.GetMode()&unix.S_IFMT == unix.S_IFDIR {
			w := r.openWorkshop(string(ghost.Directory))
			slot = r.hold(r.reopen(w.dir, unix.O_RDONLY))
			r.reopenGhost(slot, ghost, users[i])
			r.closeWorkshop(w)
		} else {
			slot = r.makeGhost(ghost)
			r.reopenGhost(slot, ghost, users[i])
		}
		seal := func() { r.call(unix.SYS_FCNTL, slot, unix.F_ADD_SEALS, ghost.Seals) }
		switch {
		case ghost.Seals&(unix.F_SEAL_WRITE|unix.F_SEAL_FUTURE_WRITE) == unix.F_SEAL_FUTURE_WRITE:
			// There may be writable mappings from before it was sealed.
			r.last = append(r.last, func() { r.in(1); seal() })
			continue
		case ghost.Seals != 0:
			seal()
		}
		r.release(slot) // an executable must have no writer
	}
}

// makeGhost returns a slot with the file in it.
func (r *Restorer) makeGhost(ghost *Ghost) (slot int) {
	inMemory := len(ghost.Directory) == 0
	switch {
	case inMemory:
		slot = r.hold(r.call(unix.SYS_MEMFD_CREATE, string(ghost.Memfd), unix.MFD_ALLOW_SEALING))
	case ghost.Linkable:
		slot = r.hold(r.call(unix.SYS_OPEN, string(ghost.Directory), unix.O_TMPFILE|unix.O_RDWR, 0o600))
	default:
		slot = r.hold(r.call(unix.SYS_OPEN, string(ghost.Directory), unix.O_TMPFILE|unix.O_RDWR|unix.O_EXCL, 0o600))
	}
	r.call(unix.SYS_FTRUNCATE, slot, ghost.Size)
	extents := r.extents(ghost.Blob)
	if len(extents) == 0 {
		return slot
	}
	if inMemory {
		// Pages are charged to whoever allocates them, and that must be the sandbox.
		for _, e := range extents {
			r.call(unix.SYS_FALLOCATE, slot, 0, e.Offset, e.Length)
		}
	}
	r.borrow(slot, func(fd int) error {
		return r.copyBlob(ghost.Blob, extents, func(p []byte, offset int64) error {
			n, err := unix.Pwrite(fd, p, offset)
			if err == nil && n < len(p) {
				return io.ErrShortWrite
			}
			return err
		})
	})
	return slot
}

func (r *Restorer) reopenGhost(slot int, ghost *Ghost, users []ID) {
	for _, id := range users {
		file := r.file(id)
		if ghost.Linkable && file.Flags&unix.O_TMPFILE == unix.O_TMPFILE && file.Flags&unix.O_ACCMODE == unix.O_RDWR {
			r.call(unix.SYS_DUP3, slot, r.FD(id), 0)
		} else {
			r.keep(r.reopen(slot, file.Flags), r.FD(id))
		}
		if ghost.Attributes.GetMode()&unix.S_IFMT == unix.S_IFREG {
			r.seek(r.FD(id), file)
		}
	}
	r.setAttributes(slot, ghost.Attributes)
}
