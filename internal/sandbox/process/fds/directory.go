package fds

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

type entry struct {
	name string
	next int64 // the offset of the entry after it
}

// readEntries reads a directory from its offset to its end.
func readEntries(fd int) (entries []entry, err error) {
	buf := make([]byte, 32<<10)
	for {
		n, err := unix.Getdents(fd, buf)
		if err != nil || n == 0 {
			return entries, err
		}
		for p := buf[:n]; len(p) > 0; p = p[le.Uint16(p[16:]):] {
			name, _, _ := bytes.Cut(p[19:], []byte{0})
			entries = append(entries, entry{string(name), int64(le.Uint64(p[8:]))})
		}
	}
}

func (e entry) isDot() bool { return e.name == "." || e.name == ".." }

// capturePosition records how far a directory has been read. Offsets differ from one file system to the next, so it
// notes the name that comes next. The disk keeps the order.
func (c *Capture) capturePosition(d *description) error {
	path := d.file.GetPath()
	if d.file.Position == 0 || path == nil || string(path.Name) == "/proc" || strings.HasPrefix(string(path.Name), "/proc/") {
		return nil
	}
	var rest []entry
	err := d.borrow(func(fd int) (err error) {
		if rest, err = readEntries(fd); len(rest) > 0 {
			_, err = unix.Seek(fd, d.file.Position, unix.SEEK_SET)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("reading %s: %w", path.Name, err)
	}
	if len(rest) == 0 {
		path.Exhausted = true
		return nil
	}
	fd, err := unix.Open(d.path(), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("opening %s: %w", path.Name, err)
	}
	defer unix.Close(fd)
	all, err := readEntries(fd)
	if err != nil {
		return fmt.Errorf("reading %s: %w", path.Name, err)
	}
	// A restored directory lists the dots first, and ext4 nearly always does. From elsewhere they cannot be reached without repeating other names.
	dotsStay := len(all) >= 2 && all[0].name == "." && all[1].name == ".."
	present := map[string]bool{}
	for _, e := range all {
		present[e.name] = dotsStay || !e.isDot()
	}
	// An overlay goes on listing the names that a directory had when the listing began.
	next := slices.IndexFunc(rest, func(e entry) bool { return present[e.name] })
	if next < 0 {
		path.Exhausted = true
		return nil
	}
	path.NextEntry = []byte(rest[next].name)
	return nil
}

func restorePosition(fd int, path *Path) error {
	entries, err := readEntries(fd)
	if err != nil || path.Exhausted {
		return err
	}
	offset := int64(0)
	for _, e := range entries {
		if e.name == string(path.NextEntry) {
			_, err := unix.Seek(fd, offset, unix.SEEK_SET)
			return err
		}
		offset = e.next
	}
	return fmt.Errorf("%w: %s has no entry %s", ErrInvalid, path.Name, path.NextEntry)
}

// Watches returns what the next capture wants of s as Sandbox.Previous. That is only advice, so it is kept small.
func (s *State) Watches() *State {
	kept, left := new(State), 1<<20
	for _, file := range s.GetFiles() {
		if file.GetInotify() != nil {
			if size := proto.Size(file); size <= left {
				kept.Files, left = append(kept.Files, file), left-size
			}
		}
	}
	return kept
}

// search shows every file on the sandbox's disk to done, from the likeliest places outwards, until it returns true.
func (c *Capture) search(near string, done func(path string, st *unix.Stat_t) bool) error {
	for _, file := range c.sandbox.Previous.GetFiles() {
		for _, watch := range file.GetInotify().GetWatches() {
			if st, err := c.statInside(string(watch.Path)); err == nil && done(string(watch.Path), &st) {
				return nil
			}
		}
	}
	starts := []string{near}
	for _, p := range c.sandbox.Processes {
		if cwd, err := readlink(p.HostPID, "cwd"); err == nil && cwd != "/" {
			starts = append(starts, cwd)
		}
	}
	seen := map[string]bool{"/proc": true, "/sys": true}
	for _, start := range append(starts, "/tmp", "/dev/shm", devices.MemoryDir, "/") {
		if st, err := c.statInside(start); err == nil && done(start, &st) {
			return nil
		}
		for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
			if seen[queue[0]] {
				continue
			}
			seen[queue[0]] = true
			below, finished := c.searchDirectory(queue[0], done)
			if finished || c.ctx.Err() != nil {
				return c.ctx.Err()
			}
			queue = append(queue, slices.DeleteFunc(below, isMountInDev)...)
		}
	}
	return nil
}

// isMountInDev tells what is not on the disk, as the rest of /dev is.
func isMountInDev(path string) bool {
	return parent(path) == "/dev" && devices.IsMountPoint(path[len("/dev/"):])
}

// searchDirectory stats every entry, since the inode numbers in an overlay's listing are not those of its files.
func (c *Capture) searchDirectory(dir string, done func(string, *unix.Stat_t) bool) (below []string, finished bool) {
	fd, err := c.openInside(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
	if err != nil {
		c.unsearched = c.unsearched || err != unix.ENOENT
		return nil, false
	}
	defer unix.Close(fd)
	entries, err := readEntries(fd) // search what there is
	c.unsearched = c.unsearched || err != nil
	for _, e := range entries {
		var st unix.Stat_t
		if e.isDot() || unix.Fstatat(fd, e.name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil {
			continue
		}
		path := strings.TrimSuffix(dir, "/") + "/" + e.name
		if done(path, &st) {
			return nil, true
		}
		if st.Mode&unix.S_IFMT == unix.S_IFDIR {
			below = append(below, path)
		}
	}
	return below, false
}

// A visit is a stay in a directory, which leaves its times as they were.
type visit struct {
	dir   int // a slot
	times []uint64
}

func (r *Restorer) enter(dir string) visit {
	const statSize, atimeWord = 144, 9
	v := visit{dir: r.hold(r.open(dir, unix.O_RDONLY|unix.O_DIRECTORY))}
	st := r.batch.Out(statSize)
	r.call(unix.SYS_FSTAT, v.dir, st)
	_ = r.flush() // kept in r.err
	for i := range 4 {
		v.times = append(v.times, st.Word(atimeWord+i))
	}
	return v
}

func (r *Restorer) leave(v visit) {
	r.call(unix.SYS_UTIMENSAT, v.dir, nil, r.batch.Words(v.times...), 0)
	r.release(v.dir)
}

// temporaryName is for a file that is gone again before any program runs.
func temporaryName() string { return fmt.Sprintf(".forkyard-%x", rand.Uint64()) }
