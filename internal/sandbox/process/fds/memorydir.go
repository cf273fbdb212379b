package fds

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// The files of devices.MemoryDir are not on the disk, so they are saved as ghosts that keep their names. A restore
// makes them first, and descriptions then find them by path. The mount's limit on inodes bounds their number.

func isInMemoryDir(path string) bool { return strings.HasPrefix(path+"/", devices.MemoryDir+"/") }

func (c *Capture) captureMemoryDir() error {
	top, err := c.openInside(devices.MemoryDir, unix.O_PATH|unix.O_DIRECTORY)
	if err == unix.ENOENT { // it is no jail
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", devices.MemoryDir, err)
	}
	defer unix.Close(top)
	saved := map[uint64]*MemoryFile{}
	for dirs := []string{"."}; len(dirs) > 0; dirs = dirs[1:] {
		entries, err := entriesAt(top, dirs[0])
		if err != nil {
			return fmt.Errorf("%s: %w", path.Join(devices.MemoryDir, dirs[0]), err)
		}
		// A tmpfs lists its newest names first, so this order of making them keeps that of the listing.
		for _, e := range slices.Backward(entries) {
			name := path.Join(dirs[0], e.name)
			file, err := c.captureMemoryFile(top, name, saved)
			if err != nil {
				return err
			}
			if file.Contents.isDirectory() {
				dirs = append(dirs, name)
			}
		}
	}
	var st unix.Stat_t
	if err := unix.Fstat(top, &st); err != nil {
		return fmt.Errorf("%s: %w", devices.MemoryDir, err)
	}
	a, err := c.allAttributes(slotPath(top), &st, unix.Listxattr, unix.Getxattr)
	if err == nil && (len(saved) > 0 || a.Mode != unix.S_IFDIR|0o1777 || a.Uid != 0 || a.Gid != 0 || len(a.Extended) > 0) {
		c.state.MemoryDirectory = a
	}
	return err
}

func entriesAt(top int, dir string) ([]entry, error) {
	fd, err := unix.Openat(top, dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	entries, err := readEntries(fd)
	return slices.DeleteFunc(entries, entry.isDot), err
}

func (c *Capture) captureMemoryFile(top int, name string, saved map[uint64]*MemoryFile) (*MemoryFile, error) {
	shown, via := path.Join(devices.MemoryDir, name), path.Join(slotPath(top), name)
	if max(len(shown), len(via)) >= unix.PathMax {
		return nil, refuse("a file in %s whose path is longer than PATH_MAX", devices.MemoryDir)
	}
	var st unix.Stat_t
	if err := unix.Lstat(via, &st); err != nil {
		return nil, fmt.Errorf("%s: %w", shown, err)
	}
	file := saved[st.Ino]
	if file == nil {
		a, err := c.allAttributes(via, &st, unix.Llistxattr, unix.Lgetxattr)
		if err != nil {
			return nil, err
		}
		file = &MemoryFile{Contents: &Ghost{Attributes: a}}
		if err := c.saveMemoryContents(file.Contents, via, shown, &st); err != nil {
			return nil, err
		}
		saved[st.Ino], c.state.MemoryFiles = file, append(c.state.MemoryFiles, file)
	}
	file.Names = append(file.Names, []byte(name))
	return file, c.spend(len(name) + len(file.Contents.Target))
}

func (c *Capture) saveMemoryContents(ghost *Ghost, via, shown string, st *unix.Stat_t) (err error) {
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		if err := c.refuseLeased(via, shown); err != nil {
			return err
		}
		ghost.Size = st.Size
		ghost.Blob, err = c.saveFile(via, st.Size)
	case unix.S_IFLNK:
		var target string
		target, err = os.Readlink(via)
		ghost.Target = []byte(target)
	}
	return err
}

func (f *MemoryFile) isValid() bool {
	leaves := func(name []byte) bool { return !filepath.IsLocal(string(name)) }
	return len(f.Names) > 0 && !slices.ContainsFunc(f.Names, leaves) && f.Contents != nil
}

func (r *Restorer) fillMemoryDir() {
	pathOf := func(name []byte) string { return devices.MemoryDir + "/" + string(name) }
	setAttributes := func(path string, a *Attributes) {
		slot := r.hold(r.open(path, unix.O_PATH|unix.O_NOFOLLOW))
		r.setAttributes(slot, a)
		r.release(slot)
	}
	r.in(1)
	for _, file := range r.state.MemoryFiles {
		first := pathOf(file.Names[0])
		switch kind := file.Contents.GetAttributes().GetMode() & unix.S_IFMT; kind {
		case unix.S_IFREG:
			slot := r.hold(r.call(unix.SYS_OPEN, first, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR, 0o600))
			r.fillLater(slot, file.Contents, func() { r.release(slot) })
		case unix.S_IFDIR:
			r.call(unix.SYS_MKDIR, first, 0o700)
		case unix.S_IFLNK:
			r.call(unix.SYS_SYMLINK, string(file.Contents.Target), first)
		default: // a FIFO, a socket's file or a whiteout
			r.call(unix.SYS_MKNOD, first, kind, 0)
		}
	}
	r.fillAll()
	for _, file := range r.state.MemoryFiles {
		for _, name := range file.Names[1:] {
			r.call(unix.SYS_LINK, pathOf(file.Names[0]), pathOf(name))
		}
	}
	// Only now, as new files change a directory's times, and inherit its ACL.
	for _, file := range r.state.MemoryFiles {
		if a := file.Contents.GetAttributes(); a.GetMode()&unix.S_IFMT != unix.S_IFREG {
			setAttributes(pathOf(file.Names[0]), a)
		}
	}
	if a := r.state.MemoryDirectory; a != nil {
		setAttributes(devices.MemoryDir, a)
	}
}
