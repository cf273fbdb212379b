package sandbox

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// leftContainers is what a salvage needs to know of a sandbox's containers. It outlives a crash beside the keys, as JSON.
type leftContainers struct {
	// Containers are as of the last launch. A program can rename the directories above a mount point at any
	// time, so MountPoints has the inode number of each, by container. It is zero if that is not known.
	Containers  containers
	MountPoints [][]uint64
	Exited      []*command.EndedContainer
}

// leaveContainers leaves nothing if the sandbox has no will.
func (ds *Disks) leaveContainers(change func(*leftContainers)) {
	l := ds.will.keys
	err := l.use(func() error {
		change(&l.containers)
		text, _ := json.Marshal(l.containers) // it has only numbers and text
		_, err := l.ring.WriteAt(text, markedAt+1)
		return err
	})
	if err != nil {
		slog.Warn("a salvage would not know what has become of a sandbox's containers", "sandbox", ds.sandbox.id, "error", err)
	}
}

func (s forCommands) LeaveExited(status *api.ContainerStatus) {
	if !hasCompleted(s.spec, status) {
		return
	}
	s.Disks.leaveContainers(func(left *leftContainers) {
		if !slices.ContainsFunc(left.Exited, func(e *command.EndedContainer) bool { return e.Status.Name == status.Name }) {
			left.Exited = append(left.Exited, &command.EndedContainer{Status: proto.CloneOf(status)})
		}
	})
}

// hasCompleted tells a job, which must not run twice, from a service that has stopped or failed. That one is
// to start again after a salvage, or else those that depend on it could not.
func hasCompleted(spec *api.Spec, status *api.ContainerStatus) bool {
	var isChecked, isAwaited bool
	for _, c := range spec.GetContainers() {
		isChecked = isChecked || c.Name == status.Name && len(c.Startup.GetHealthCheck()) > 0
		for _, d := range c.DependsOn {
			isAwaited = isAwaited || d.Container == status.Name && d.Condition == api.Dependency_COMPLETED
		}
	}
	return status.State == api.ContainerStatus_EXITED && status.ExitCode == 0 && (isAwaited || !isChecked)
}

// leaveMounts comes after a jail has made its mounts, and before any program runs there.
func (ds *Disks) leaveMounts() {
	all := ds.sandbox.containers
	if len(all) == 0 || ds.will.bequeath == nil {
		return
	}
	now, points := make(containers, len(all)), make([][]uint64, len(all))
	for i := range all {
		now[i] = proto.CloneOf(all[i])
		c := all.describe(i)
		for k := range c.Mounts {
			points[i] = append(points[i], ds.inodeAt(mountPointOf(c, k)))
		}
	}
	ds.leaveContainers(func(left *leftContainers) { left.Containers, left.MountPoints = now, points })
	for _, status := range ds.sandbox.commands.Containers.Statuses() { // for those that it has started with
		forCommands{ds.sandbox}.LeaveExited(status)
	}
}

// mountPointOf returns where on the disk one of c's mounts is mounted.
func mountPointOf(c jail.Container, k int) string {
	return path.Clean(jail.Container{Root: c.Root, Mounts: c.Mounts[:k]}.PathOnDisk(c.Mounts[k].Target))
}

// inodeAt returns zero for a path of the disk that has a link in it.
func (ds *Disks) inodeAt(name string) uint64 {
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(ds.root.Fd()), name, how)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	_ = unix.Fstat(fd, &st) // or else it stays zero
	return snapshot.TreeInode(st.Ino)
}

// readLeftContainers reads a ring, which may be nil, of a sandbox that began as was.
func readLeftContainers(ring *os.File, was *State) (left leftContainers) {
	if ring == nil || json.NewDecoder(io.NewSectionReader(ring, markedAt+1, math.MaxInt32)).Decode(&left) != nil {
		left = leftContainers{Containers: was.Containers}
	}
	return left
}

// findMounts gives each mount the path that its mount point has in files, which were began at first.
func (left leftContainers) findMounts(ctx context.Context, r snapshot.Reader, began, files snapshot.Tree) error {
	for i, points := range left.MountPoints {
		c := left.Containers.describe(i)
		for k, ino := range points {
			at := mountPointOf(c, k)
			there, err := snapshot.Find(ctx, r, files, at)
			if err == nil && ino != 0 && (there == nil || there.Ino != ino) {
				at, err = findMoved(ctx, r, began, files, at, ino)
			}
			if err != nil {
				return err
			}
			left.moveMount(i, k, at)
		}
	}
	return nil
}

// moveMount is for a mount point that is at that path of the disk. The container's earlier mounts have been moved.
func (left leftContainers) moveMount(i, k int, at string) {
	c := left.Containers.describe(i)
	for _, m := range append(c.Mounts[:k:k], jail.Mount{Source: c.Root}) {
		rest, ok := strings.CutPrefix(at, m.Source+"/")
		c.Mounts[k].Target = m.Target + "/" + rest
		if ok && mountPointOf(c, k) == at {
			left.Containers[i].Mounts[k].Path = []byte(c.Mounts[k].Target)
			return
		}
	}
}

// findMoved returns the path of the file that was at a path, and has kept its name. If there is none, it returns the old path.
func findMoved(ctx context.Context, r snapshot.Reader, began, files snapshot.Tree, at string, ino uint64) (string, error) {
	err := snapshot.DiffTrees(ctx, r, began, files, func(name string, _, is *snapshot.Entry) error {
		if is != nil && is.Ino == ino && is.Name == path.Base(at) {
			at = path.Join("/", name)
		}
		return nil
	})
	return at, err
}
