// Package cgroup makes, limits, freezes, measures and removes control groups, on cgroup v1 and v2.
//
// Invariants:
//   - Every group is made beneath Own, and so stays within the limits that this process was started under.
//   - A Group behaves the same on both versions. No other package knows which one is in use.
//   - A Group can be named to another process. Unless it is told to KeepOpen it holds no descriptor, and costs nothing to keep.
//   - Reading a counter of a group that has been removed gives zero, not an error.
//
// Lock order: Kills.mu, Overruns.mu, Group.mu. Spares.mu is never held with another.
package cgroup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Controllers are the cgroup v1 controllers that every group is made in.
var Controllers = []string{"memory", "pids", "cpu", "cpuacct", "freezer"}

// A Group is one control group, in every hierarchy that matters. It is safe for concurrent use.
type Group struct {
	v2     bool
	dirs   map[string]string // by controller; on v2 they are all the same
	parent *Group            // nil unless it was made by Child
	// inherited is what a reused group had counted for its earlier users.
	inherited counters
	// delegated is set once c's children have its v2 controllers.
	delegated atomic.Bool

	// released is set when the directories pass to another Group. To this one they are then gone.
	mu       sync.RWMutex
	released bool
	// open has descriptors by the names of their files. See KeepOpen.
	open map[string]int
}

// counters are the counts that the kernel cannot reset.
type counters struct {
	cpu          time.Duration
	refusedForks uint64
}

// unified returns the v2 group in dir.
func unified(dir string) *Group {
	c := &Group{v2: true, dirs: map[string]string{}}
	for _, name := range Controllers {
		c.dirs[name] = dir
	}
	return c
}

// Open returns the existing group with the given Name.
func Open(name string) (*Group, error) {
	c := &Group{}
	if err := json.Unmarshal([]byte(name), &c.dirs); err != nil {
		return nil, fmt.Errorf("cgroup name %q: %w", name, err)
	}
	var st unix.Statfs_t
	if err := unix.Statfs(c.dirs["memory"], &st); err != nil {
		return nil, &fs.PathError{Op: "open cgroup", Path: c.dirs["memory"], Err: err}
	}
	c.v2 = st.Type == unix.CGROUP2_SUPER_MAGIC
	return c, nil
}

// Name identifies c to Open in any process of this machine.
func (c *Group) Name() string {
	name, _ := json.Marshal(c.dirs) // a map of strings always encodes
	return string(name)
}

// Child returns the group of that name beneath c, and makes it if need be.
func (c *Group) Child(name string) (*Group, error) {
	if err := c.delegate(); err != nil {
		return nil, err
	}
	child := c.at(name)
	for _, dir := range child.distinct() {
		if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, errors.Join(err, child.Remove())
		}
	}
	return child, nil
}

func (c *Group) at(name string) *Group {
	child := &Group{v2: c.v2, parent: c, dirs: make(map[string]string, len(c.dirs))}
	for controller, dir := range c.dirs {
		child.dirs[controller] = filepath.Join(dir, name)
	}
	return child
}

func (c *Group) distinct() []string { return slices.Compact(slices.Sorted(maps.Values(c.dirs))) }

// delegate hands c's v2 controllers down to its children. It fails with EBUSY if c holds a process.
// The write takes the lock of all cgroup changes, so it is made only once.
func (c *Group) delegate() error {
	if !c.v2 || c.delegated.Load() {
		return nil
	}
	if err := c.write("memory", "cgroup.subtree_control", "+memory +pids +cpu"); err != nil {
		return err
	}
	c.delegated.Store(true)
	return nil
}

// Add moves a process into c. It can take 25 ms, so sandboxes join by themselves.
func (c *Group) Add(pid int) error {
	for _, dir := range c.distinct() {
		if err := writeFile(dir+"/cgroup.procs", strconv.Itoa(pid)); err != nil {
			return err
		}
	}
	return nil
}

// Freeze stops everything beneath c. It does not wait: a task that is in the
// kernel may finish its call, but runs no further instruction of its own.
func (c *Group) Freeze() error { return c.setFrozen("1", "FROZEN") }

// Thaw undoes Freeze. Groups beneath c that were frozen themselves stay so.
func (c *Group) Thaw() error { return c.setFrozen("0", "THAWED") }

func (c *Group) setFrozen(v2, v1 string) error {
	if c.v2 {
		return c.write("freezer", "cgroup.freeze", v2)
	}
	return c.write("freezer", "freezer.state", v1)
}

// Freezing reports whether c has been told to freeze, and some task of it has not stopped yet.
func (c *Group) Freezing() bool {
	if !c.v2 {
		state, _ := c.read("freezer", "freezer.state")
		return state == "FREEZING"
	}
	told, _ := c.read("freezer", "cgroup.freeze")
	events, _ := c.read("freezer", "cgroup.events")
	return told == "1" && field(events, "frozen") != 1
}

// Frozen reports whether c, or a group above it, has been told to freeze.
func (c *Group) Frozen() bool {
	if !c.v2 {
		state, _ := c.read("freezer", "freezer.state")
		return state != "THAWED"
	}
	// cgroup.events shows a freeze only once every task has stopped, so ask the groups that may have been told.
	for g := c; g != nil; g = g.parent {
		if told, _ := g.read("freezer", "cgroup.freeze"); told == "1" {
			return true
		}
	}
	events, err := c.read("freezer", "cgroup.events")
	return err != nil || field(events, "frozen") == 1
}

// Kill kills everything beneath c, frozen or not, and waits until it is gone.
// Nothing that was frozen runs again. It leaves c thawed.
func (c *Group) Kill(ctx context.Context) error {
	for delay := time.Millisecond; ; delay = min(2*delay, 50*time.Millisecond) {
		left, err := c.SignalKill()
		if left == 0 || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d processes outlive SIGKILL in %s: %w", left, c.dirs["freezer"], ctx.Err())
		case <-time.After(delay):
		}
	}
}

// PIDs lists the processes in c itself.
func (c *Group) PIDs() []int { return c.ids("cgroup.procs") }

func (c *Group) ids(file string) (pids []int) {
	procs, _ := c.read("freezer", file) // the group may be gone
	for word := range strings.FieldsSeq(procs) {
		if pid, _ := strconv.Atoi(word); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// SignalKill sends SIGKILL to everything beneath c, and says to how many processes.
func (c *Group) SignalKill() (killed int, err error) {
	// Freezing first keeps pids from being reused, forks from outrunning us, and
	// any process from seeing another die.
	if err := c.Freeze(); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	groups := c.descendants()
	for _, g := range groups {
		for _, pid := range g.PIDs() {
			if unix.Kill(pid, unix.SIGKILL) == nil {
				killed++
			}
		}
	}
	for _, g := range groups {
		_ = g.Thaw() // the group may be gone
	}
	return killed, nil
}

// Clear kills and removes the groups beneath c. It does not thaw c.
func (c *Group) Clear(ctx context.Context) error {
	names := map[string]bool{} // a crash can leave a group in some hierarchies only
	for _, dir := range c.distinct() {
		for _, name := range subdirs(dir) {
			names[name] = true
			_, _ = c.at(name).SignalKill() // Kill tries again, and reports
		}
	}
	for name := range names {
		if err := c.at(name).Kill(ctx); err != nil {
			return err
		}
		if err := c.at(name).Remove(); err != nil {
			return err
		}
	}
	return nil
}

// descendants lists the groups beneath c, children first, and c itself last.
func (c *Group) descendants() []*Group {
	var all []*Group
	for _, name := range subdirs(c.dirs["freezer"]) {
		all = append(all, c.at(name).descendants()...)
	}
	return append(all, c)
}

// Remove deletes c and the groups beneath it, which must hold no live process.
// A group that is already gone is no error.
func (c *Group) Remove() error {
	c.closeFiles()
	var errs []error
	for _, dir := range c.distinct() {
		errs = append(errs, removeGroup(dir))
	}
	return errors.Join(errs...)
}

func removeGroup(dir string) error {
	// A task stays in its group for a moment after it has left cgroup.procs.
	for delay := time.Millisecond; ; delay *= 2 {
		err := unix.Rmdir(dir)
		if err == nil || errors.Is(err, unix.ENOENT) {
			return nil
		}
		if !errors.Is(err, unix.EBUSY) || delay > time.Second {
			return &fs.PathError{Op: "remove cgroup", Path: dir, Err: err}
		}
		for _, name := range subdirs(dir) {
			if err := removeGroup(dir + "/" + name); err != nil {
				return err
			}
		}
		time.Sleep(delay)
	}
}

func subdirs(dir string) (names []string) {
	entries, _ := os.ReadDir(dir) // a missing directory has none
	for _, e := range entries {
		if e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names
}

func (c *Group) write(controller, file, value string) error {
	path := c.dirs[controller] + "/" + file
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.released {
		return &fs.PathError{Op: "open", Path: path, Err: unix.ENOENT}
	}
	return writeFile(path, value)
}

// read and writeFile avoid package os, which would register each file with the poller.
func (c *Group) read(controller, file string) (string, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.released {
		return "", &fs.PathError{Op: "open", Path: c.dirs[controller] + "/" + file, Err: unix.ENOENT}
	}
	if fd, ok := c.open[file]; ok {
		if text, whole := readAgain(fd); whole {
			return text, nil
		}
	}
	path := c.dirs[controller] + "/" + file
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer closeAll(fd)
	var text []byte
	var buf [2048]byte
	for {
		n, err := unix.Read(fd, buf[:])
		if err != nil {
			return "", &fs.PathError{Op: "read", Path: path, Err: err}
		}
		if n == 0 {
			return strings.TrimSpace(string(text)), nil
		}
		text = append(text, buf[:n]...)
	}
}

func writeFile(path, value string) error {
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer closeAll(fd)
		for _, err = unix.Write(fd, []byte(value)); errors.Is(err, unix.EINTR); {
			_, err = unix.Write(fd, []byte(value))
		}
	}
	if err != nil {
		return &fs.PathError{Op: "write " + strconv.Quote(value) + " to", Path: path, Err: err}
	}
	return nil
}

// field returns the number after name in lines of "name number", or zero.
func field(text, name string) uint64 {
	for line := range strings.Lines(text) {
		if key, value, _ := strings.Cut(line, " "); key == name {
			n, _ := strconv.ParseUint(strings.TrimSpace(value), 10, 64)
			return n
		}
	}
	return 0
}

func closeAll(fds ...int) {
	for _, fd := range fds {
		_ = unix.Close(fd) // nothing is buffered in these
	}
}

// OpenForClone returns a descriptor for clone3's CLONE_INTO_CGROUP, which the caller closes.
// It returns -1 on v1, where a process joins through OpenTasks instead.
func (c *Group) OpenForClone() (int, error) {
	if !c.v2 {
		return -1, nil
	}
	dir, err := unix.Open(c.dirs["memory"], unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open cgroup: %w", err)
	}
	return dir, nil
}

// OpenTasks returns the files to which a thread writes "0" to join c, which the caller closes. On v2 there are none.
func (c *Group) OpenTasks() ([]int, error) {
	if c.v2 {
		return nil, nil
	}
	var files []int
	for _, dir := range c.distinct() {
		tasks, err := unix.Open(dir+"/tasks", unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			closeAll(files...)
			return nil, fmt.Errorf("open %s/tasks: %w", dir, err)
		}
		files = append(files, tasks)
	}
	return files, nil
}
