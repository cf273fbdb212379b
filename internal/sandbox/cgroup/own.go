package cgroup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	systemd "github.com/coreos/go-systemd/v22/dbus"
	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
)

// selfLeaf is where this process moves on cgroup v2, which lets a group have
// either processes or controllers for its children.
const selfLeaf = "forkyard-self"

// Own returns the group beneath which this process may make others. Call it before starting any child process.
//
// On v1 that is the group that the process was started in. On v2 the group must be empty and ours to arrange.
// Where systemd has not delegated it, as in a login session, this process alone moves to a scope of its own.
// Own also clears the group's memory.oom.group, which Kubernetes sets: one kill for memory would end the host and all its sandboxes.
func Own() (*Group, error) { return own() }

var own = sync.OnceValues(func() (*Group, error) {
	c, err := current()
	if err != nil || !c.v2 {
		return c, err
	}
	if dir := c.dirs["memory"]; filepath.Base(dir) == selfLeaf {
		return unified(filepath.Dir(dir)), nil // a parent process has done the rest
	}
	if exists("/run/systemd/system") && !c.delegatedBySystemd() {
		if err := enterScope(c); err != nil {
			return nil, fmt.Errorf("ask systemd for a scope: %w", err)
		}
		if c, err = current(); err != nil {
			return nil, err
		}
	}
	_ = c.write("memory", "memory.oom.group", "0") // CheckKillsAreSingle reports a failure
	return c, c.vacate()
})

// CheckKillsAreSingle fails if c, or a group above it, has the kernel kill all of its processes whenever it kills one for memory.
func (c *Group) CheckKillsAreSingle() error {
	for _, g := range c.ancestry() {
		if g.number("memory", "memory.oom.group") != 0 {
			return fmt.Errorf("%s has memory.oom.group set", g.dirs["memory"])
		}
	}
	return nil
}

// current returns the group that this process is in.
func current() (*Group, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	return find(string(own), string(mounts))
}

// find joins the text of /proc/self/cgroup to that of /proc/self/mountinfo. It takes v1 if that has the memory controller.
func find(own, mountinfo string) (*Group, error) {
	paths := map[string]string{} // by controller, and "" for v2
	for line := range strings.Lines(own) {
		if f := strings.SplitN(strings.TrimSpace(line), ":", 3); len(f) == 3 {
			for name := range strings.SplitSeq(f[1], ",") {
				paths[name] = f[2]
			}
		}
	}
	dirs := map[string]string{}
	for line := range strings.Lines(mountinfo) {
		before, after, _ := strings.Cut(line, " - ")
		mount, super := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(super) < 3 || !strings.HasPrefix(super[0], "cgroup") {
			continue
		}
		names := strings.Split(super[2], ",")
		if super[0] == "cgroup2" {
			names = []string{""}
		}
		for _, name := range names {
			if rest, ok := strings.CutPrefix(paths[name], mount[3]); ok {
				dirs[name] = filepath.Join(mount[4], rest)
			}
		}
	}
	if dirs["memory"] == "" && dirs[""] != "" {
		return unified(dirs[""]), nil
	}
	c := &Group{dirs: map[string]string{}}
	for _, name := range Controllers {
		if dirs[name] == "" {
			return nil, fmt.Errorf("cgroup controller %s is not mounted", name)
		}
		c.dirs[name] = dirs[name]
	}
	return c, nil
}

// delegatedBySystemd looks for the mark that systemd puts on the group of a unit with Delegate=yes.
func (c *Group) delegatedBySystemd() bool {
	return slices.ContainsFunc([]string{"trusted.delegate", "user.delegate"}, func(name string) bool {
		_, err := unix.Getxattr(c.dirs["memory"], name, nil)
		return err == nil
	})
}

const scopeTimeout, scopeStopTimeout = time.Minute, 5 * time.Minute

// enterScope moves this process from c to a new, delegated scope, in the same slice and with the same limit on memory.
func enterScope(c *Group) error {
	ctx, cancel := context.WithTimeout(context.Background(), scopeTimeout)
	defer cancel()
	manager, err := systemd.NewWithContext(ctx)
	if err != nil {
		return err
	}
	defer manager.Close()
	properties := []systemd.Property{
		systemd.PropDescription("Forkyard"),
		systemd.PropPids(uint32(os.Getpid())),
		systemd.PropSlice(sliceOf(c.dirs["memory"])),
		{Name: "Delegate", Value: dbus.MakeVariant(true)},
		{Name: "TasksMax", Value: dbus.MakeVariant(uint64(math.MaxUint64))},
		// systemd signals every process of a scope that it stops, and sandboxes' programs must not end of that. A hang-up pauses them.
		{Name: "KillSignal", Value: dbus.MakeVariant(int32(unix.SIGCONT))},
		{Name: "TimeoutStopUSec", Value: dbus.MakeVariant(uint64(scopeStopTimeout.Microseconds()))},
		{Name: "CollectMode", Value: dbus.MakeVariant("inactive-or-failed")},
	}
	if limit := c.MemoryLimit(); limit < unlimited {
		properties = append(properties, systemd.Property{Name: "MemoryMax", Value: dbus.MakeVariant(limit)})
	}
	name := "forkyard-" + strings.ToLower(rand.Text()[:10]) + ".scope"
	finished := make(chan string, 1)
	if _, err := manager.StartTransientUnitContext(ctx, name, "fail", properties, finished); err != nil {
		return err
	}
	select {
	case result := <-finished:
		if result != "done" {
			return fmt.Errorf("starting %s: %s", name, result)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sliceOf returns the innermost slice of the system's manager that holds the group in dir.
func sliceOf(dir string) string {
	slice := ""
	for name := range strings.SplitSeq(dir, "/") {
		if strings.HasSuffix(name, ".slice") {
			slice = name
		} else if slice != "" {
			break // slices beneath a unit belong to another manager
		}
	}
	if slice == "" {
		return "system.slice"
	}
	return slice
}

// vacate moves c's processes to selfLeaf, and gives c's children its controllers. Those are others besides this one
// only where nobody can give it a group of its own, as in a container with a shell. They may fork meanwhile.
func (c *Group) vacate() error {
	const tries = 100
	leaf := c.at(selfLeaf)
	for try := 0; ; try++ {
		err := c.delegate()
		if !errors.Is(err, unix.EBUSY) || try == tries {
			return err
		}
		if err := os.MkdirAll(leaf.dirs["memory"], 0o755); err != nil {
			return err
		}
		pids := c.PIDs()
		if try == 0 && len(pids) > 1 {
			slog.Info("cgroup v2 needs this group empty, so its processes move one level down", "to", leaf.dirs["memory"])
		}
		for _, pid := range pids {
			if err := leaf.Add(pid); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		time.Sleep(time.Duration(try) * time.Millisecond) // a process that is exiting cannot be moved
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
