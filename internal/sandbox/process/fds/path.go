package fds

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// deleted is what the kernel appends to the path of a file that was unlinked.
const deleted = " (deleted)"

// openFlags are those of a description's flags that open takes.
const openFlags = unix.O_ACCMODE | unix.O_APPEND | unix.O_SYNC | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_NOATIME

// A sandbox cannot make namespaces, so a descriptor of one is of its own.
var namespaces = []string{"cgroup", "ipc", "mnt", "net", "pid", "time", "user", "uts"}

func isNamespace(name string) bool { return slices.Contains(namespaces, name) }

// Link returns the description behind "cwd", "root" or "exe" of a process, given by its pid on the host.
func (c *Capture) Link(hostPID int, name string) (ID, error) {
	link, err := readlink(hostPID, name)
	if err != nil {
		return 0, err
	}
	flags := uint32(unix.O_PATH)
	if name == "exe" {
		flags = unix.O_RDONLY
	}
	key := mappedKey{path: link, flags: flags}
	if known, ok := c.mapped[key]; ok {
		return known.id, nil
	}
	d := c.add(&File{Flags: flags, Holder: c.innerPID(hostPID)})
	if err := c.name(d.file, tracee.Path(hostPID, name), link); err != nil {
		return 0, blame(c.innerPID(hostPID), err)
	}
	if name == "exe" {
		if err := c.noteProgram(d.file, tracee.Path(hostPID, name)); err != nil {
			return 0, err
		}
	}
	if d.file.GetGone() != "" {
		d.file.Kind = &File_Gone{goneButEntered}
	}
	if !strings.HasSuffix(link, deleted) {
		c.mapped[key] = mappedFile{id: d.id}
	}
	return d.id, nil
}

func readlink(pid int, name string) (string, error) {
	link, err := tracee.Readlink(pid, name)
	if errors.Is(err, unix.ENAMETOOLONG) {
		return "", refuse("a file whose path is longer than PATH_MAX")
	}
	return link, err
}

// describeLinked captures a descriptor whose link in /proc looks like a path.
func (c *Capture) describeLinked(d *description, name, link string) error {
	via := tracee.Path(d.pid, name)
	var st unix.Stat_t
	if err := unix.Stat(via, &st); err != nil {
		if strings.HasPrefix(link, "/proc/") {
			return nameGone(d.file, link)
		}
		return fmt.Errorf("%s: %w", link, err)
	}
	var err error
	switch format := st.Mode & unix.S_IFMT; {
	case link == "/" && format == unix.S_IFREG: // a restore had mounted it over the stat of a process that has been reaped
		d.file.Kind = &File_Gone{"stat"}
		return nil
	case d.file.Flags&unix.O_PATH != 0:
		return c.name(d.file, via, link)
	case format == unix.S_IFCHR && isTerminal(st.Rdev):
		err = c.captureTerminalEnd(d, &st)
	case format == unix.S_IFIFO:
		err = c.capturePipe(d, link)
	case format == unix.S_IFDIR:
		if err = c.name(d.file, via, link); err == nil {
			err = c.capturePosition(d)
		}
	case format == unix.S_IFREG || format == unix.S_IFCHR && unix.Major(st.Rdev) == memoryDevices:
		if d.file.Position > largestFile && IsOnOverlay(via) {
			return refuse("%s, at an offset beyond the largest file that the disk can hold", link)
		}
		// Only a lease makes a file send signals.
		if err = c.name(d.file, via, link); !strings.Contains(string(d.info), "LEASE") {
			return err
		}
	default:
		return refuse("the device %s", link)
	}
	if err != nil {
		return err
	}
	return c.captureOwner(d)
}

// largestFile is ext4's. An inherited file allows larger offsets, but not once a restore has copied it.
const largestFile = 16<<40 - 4096

// memoryDevices is the major number of null, zero, full and random, which have no state.
const memoryDevices = 1

// name sets the kind of a file to a path that leads to it, or else to a ghost. via is a link in /proc to the
// file, and link what it reads as.
func (c *Capture) name(file *File, via, link string) (err error) {
	if !strings.HasPrefix(link, "/") {
		return refuse("a reference to %s", link)
	}
	path := link
	if strings.HasPrefix(link, "/proc/") {
		if _, err := c.statInside(link); err != nil {
			return nameGone(file, link)
		}
	} else if strings.HasSuffix(link, deleted) {
		var st unix.Stat_t
		if err := unix.Stat(via, &st); err != nil {
			return fmt.Errorf("%s: %w", link, err)
		}
		if path, err = c.otherName(via, link, &st); err != nil {
			return err
		}
		if path == "" {
			return c.captureGhost(file, via, strings.TrimSuffix(link, deleted), &st)
		}
	}
	file.Kind = &File_Path{&Path{Name: []byte(path)}}
	return nil
}

// otherName returns a path that still leads to a file whose link ends in "(deleted)", or "".
func (c *Capture) otherName(via, link string, st *unix.Stat_t) (string, error) {
	want := inode{st.Dev, st.Ino}
	if c.leadsTo(link, want) {
		return link, nil // that is its name
	}
	// A lower file keeps its count of links, but one with several is copied up before it is unlinked.
	if st.Nlink == 0 || st.Mode&unix.S_IFMT == unix.S_IFDIR || !isInMemoryDir(link) && !inUpperLayer(via) {
		return "", nil
	}
	var found string
	err := c.search(parent(link), func(path string, st *unix.Stat_t) bool {
		if (want == inode{st.Dev, st.Ino}) {
			found = path
		}
		return found != ""
	})
	return found, err
}

// openInside opens a path as the sandbox sees it. Nothing in the path can lead out of the sandbox.
func (c *Capture) openInside(path string, flags int) (int, error) {
	root, err := tracee.Open(c.sandbox.InitPID, "root", unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	return unix.Openat2(root, path, &unix.OpenHow{
		Flags:   uint64(flags | unix.O_NOFOLLOW | unix.O_CLOEXEC),
		Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS,
	})
}

func (c *Capture) statInside(path string) (st unix.Stat_t, err error) {
	fd, err := c.openInside(path, unix.O_PATH)
	if err != nil {
		return st, err
	}
	defer unix.Close(fd)
	err = unix.Fstat(fd, &st)
	return st, err
}

func (c *Capture) leadsTo(path string, want inode) bool {
	st, err := c.statInside(path)
	return err == nil && want == inode{st.Dev, st.Ino}
}

func parent(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 1)] }

// open queues the opening of a path that has no symbolic link in it, as no path from the kernel has.
func (r *Restorer) open(path string, flags uint32) *tracee.Call {
	return r.openAt(unix.AT_FDCWD, path, flags)
}

func (r *Restorer) openAt(dir int, path string, flags uint32) *tracee.Call {
	const howSize = 24
	if flags&unix.O_TMPFILE == unix.O_TMPFILE { // it has been linked since. One of the two bits is O_DIRECTORY.
		flags &^= unix.O_TMPFILE
	}
	if flags&unix.O_PATH != 0 {
		flags &= unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW
	} else {
		flags = flags&openFlags | unix.O_NONBLOCK | unix.O_NOCTTY
	}
	how := r.batch.Words(uint64(flags), 0, unix.RESOLVE_NO_SYMLINKS)
	return r.call(unix.SYS_OPENAT2, dir, path, how, howSize, 0, r.OpenMark).Label("opening " + path)
}

// reopen queues the making of a new description of the file in a slot.
func (r *Restorer) reopen(slot int, flags uint32) *tracee.Call {
	flags &= (openFlags | unix.O_PATH) &^ (unix.O_NOFOLLOW | unix.O_DIRECTORY)
	return r.call(unix.SYS_OPEN, slotPath(slot), flags|unix.O_NONBLOCK|unix.O_NOCTTY)
}

func (r *Restorer) seek(fd any, file *File) {
	if file.Position == 0 {
		return
	}
	r.call(unix.SYS_LSEEK, fd, file.Position, unix.SEEK_SET)
	if file.inProc() || file.GetGone() != "" {
		// Seeking wrote the text, about a process that is half restored. A read elsewhere makes the kernel drop it.
		r.call(unix.SYS_PREAD64, fd, r.batch.Out(1), 1, 0).MayFail()
	}
}

// copyUpSparse copies up only the data of a file. That takes its attributes to have been copied up, and an open that
// the host hears of (see process.ServeFill).
func (r *Restorer) copyUpSparse(path string) {
	r.in(1)
	slot := r.hold(r.open(path, unix.O_PATH))
	r.borrow(slot, func(fd int) error {
		var st unix.Stat_t
		if err := unix.Fstat(fd, &st); err != nil || inUpperLayer(slotPath(fd)) {
			return err
		}
		return unix.UtimesNano(slotPath(fd), []unix.Timespec{st.Atim, st.Mtim})
	})
	r.release(slot)
	mark := r.OpenMark
	r.OpenMark = 0
	r.call(unix.SYS_CLOSE, r.open(path, unix.O_WRONLY))
	r.OpenMark = mark
}

func (r *Restorer) copyUpPaths() {
	for _, file := range r.files {
		if path := file.GetPath(); path.GetSparse() {
			r.copyUpSparse(string(path.Name))
		}
	}
	// A description that was opened before its file is copied up would map the lower layer's bytes for good.
	for _, file := range r.files {
		if path := file.GetPath(); path.GetCopyUp() {
			r.in(1)
			// If there is no room, its readers are renewed at the first write instead.
			r.call(unix.SYS_CLOSE, r.open(string(path.Name), unix.O_WRONLY).MayFail()).MayFail()
		}
	}
}

// writesFirst reports whether a description may copy up a file that another container is about to open for reading.
func (r *Restorer) writesFirst(file *File) bool {
	return len(r.containers) > 1 && file.Flags&unix.O_ACCMODE != unix.O_RDONLY
}

func (r *Restorer) openWrittenPaths() { r.openSomePaths(true) }
func (r *Restorer) openPaths()        { r.openSomePaths(false) }

func (r *Restorer) openSomePaths(first bool) {
	for slot, file := range r.files {
		path := file.GetPath()
		if path == nil || file.inProc() || r.writesFirst(file) != first {
			continue
		}
		r.in(1)
		r.keep(r.open(string(path.Name), file.Flags), slot)
		if path.Exhausted || path.NextEntry != nil {
			r.borrow(slot, func(fd int) error { return restorePosition(fd, path) })
		} else {
			r.seek(slot, file)
		}
	}
}
