package fds

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// The files of devices.MemoryDir are not on the disk, so they are saved as ghosts that keep their names. A restore
// makes them first, and descriptions then find them by path.

func (c *Capture) captureMemoryDir() error {
	dir, err := c.openInside(devices.MemoryDir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
	if err == unix.ENOENT { // it is no jail
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", devices.MemoryDir, err)
	}
	defer unix.Close(dir)
	entries, err := readEntries(dir) // the mount's limit on inodes bounds them
	if err != nil {
		return fmt.Errorf("%s: %w", devices.MemoryDir, err)
	}
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.name, b.name) })
	saved := map[uint64]*MemoryFile{}
	for _, e := range slices.DeleteFunc(entries, entry.isDot) {
		name, via := path.Join(devices.MemoryDir, e.name), path.Join(slotPath(dir), e.name)
		var st unix.Stat_t
		if err := unix.Lstat(via, &st); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if st.Mode&unix.S_IFMT != unix.S_IFREG {
			return refuse("%q, which is no regular file", name)
		}
		if saved[st.Ino] == nil {
			if err := c.refuseLeased(via, name); err != nil {
				return err
			}
			ghost := &Ghost{Attributes: c.attributes(&st), Size: st.Size}
			if ghost.Blob, err = c.saveFile(via, st.Size); err != nil {
				return err
			}
			saved[st.Ino] = &MemoryFile{Contents: ghost}
			c.state.MemoryFiles = append(c.state.MemoryFiles, saved[st.Ino])
		}
		saved[st.Ino].Names = append(saved[st.Ino].Names, []byte(e.name))
	}
	return nil
}

func (f *MemoryFile) isValid() bool {
	hasSlash := func(name []byte) bool { return slices.Contains(name, '/') }
	return len(f.Names) > 0 && !slices.ContainsFunc(f.Names, hasSlash) && f.Contents != nil
}

func (r *Restorer) fillMemoryDir() {
	for _, file := range r.state.MemoryFiles {
		r.in(1)
		first := devices.MemoryDir + "/" + string(file.Names[0])
		slot := r.hold(r.call(unix.SYS_OPEN, first, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR, 0o600))
		for _, name := range file.Names[1:] {
			r.call(unix.SYS_LINK, first, devices.MemoryDir+"/"+string(name))
		}
		r.fillGhost(slot, file.Contents)
		r.release(slot)
	}
}
