package jail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A holder has the whole disk in its mount namespace, with each container's volumes mounted beneath that container's root.
// The daemon works on a container's files there. The container gets a copy of its part, in which ids are mapped.
// Before Linux 6.15 nothing can be mounted on a detached mount, so this takes a namespace.

// A Mount shows a directory or a file of the disk in a container.
type Mount struct {
	// Source is a path of the disk, and Target one of the container. What is missing of Target is made.
	Source, Target string
	ReadOnly       bool
}

// A MountError says that a container's files do not allow a Mount.
type MountError struct {
	Mount
	Err error
}

func (e *MountError) Error() string {
	return fmt.Sprintf("mount %s at %s: %v", e.Source, e.Target, e.Err)
}
func (e *MountError) Unwrap() error { return e.Err }

// ErrUnmounted says that a container has lost a Mount, as another has removed the directory that it was on.
var ErrUnmounted = errors.New("the directory that it was mounted on has been removed")

// A view is a container's files as the daemon has them, by descriptors in the holder's namespace.
type view struct {
	root   *os.File
	mounts []*os.File // as Container.Mounts
}

func (v *view) close() {
	for _, file := range append(slices.Clip(v.mounts), v.root) {
		_ = file.Close() // it may be nil
	}
}

// Files returns a container's root with its volumes, and nothing else, mounted beneath it. Ids are as on Options.Root.
// It is closed with the jail.
func (j *Jail) Files() *os.File { return j.view.root }

// attachDisk is for a holder.
func (j *Jail) attachDisk(ctx context.Context, disk int) error {
	if err := j.MapMount(disk, true); err != nil {
		return err
	}
	namespace, err := tracee.Open(j.pid, "ns/mnt", unix.O_RDONLY)
	if err != nil {
		return err
	}
	j.mountNamespace = os.NewFile(uintptr(namespace), "mounts")
	t := j.factory.newTable()
	t.privileged("attach disk", unix.SYS_MOVE_MOUNT, t.pass(disk), "", unix.AT_FDCWD, "root", unix.MOVE_MOUNT_F_EMPTY_PATH)
	_, err = j.control.run(ctx, t, nil)
	return err
}

// openOnDisk takes a path of a holder's disk.
func (j *Jail) openOnDisk(name string) (*os.File, error) {
	disk, err := tracee.Open(j.pid, "root/root", unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer closeAll(disk)
	return openInRoot(disk, name, unix.RESOLVE_NO_SYMLINKS)
}

func openInRoot(root int, name string, resolve uint64) (*os.File, error) {
	fd, err := tracee.OpenConfined(root, name, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolve | unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// mountVolumes makes a container's view, and returns a detached copy of it. mapped is as for MapMount.
func (j *Jail) mountVolumes(ctx context.Context, mapped bool) (root int, err error) {
	if j.view.root, err = j.holder.openOnDisk(j.container.Root); err != nil {
		return -1, fmt.Errorf("find the root %s: %w", j.container.Root, err)
	}
	for _, m := range j.container.Mounts {
		if err := j.mountVolume(ctx, m, mapped); err != nil {
			return -1, &MountError{m, err}
		}
	}
	t := j.factory.newTable()
	t.privileged("copy the root", unix.SYS_OPEN_TREE, t.pass(int(j.view.root.Fd())), "", unix.OPEN_TREE_CLONE|unix.AT_RECURSIVE|unix.AT_EMPTY_PATH)
	t.giveBack(1)
	copied, err := j.holder.control.fetch(ctx, t, 1)
	if err != nil {
		return -1, err
	}
	return copied[0], nil
}

func (j *Jail) mountVolume(ctx context.Context, m Mount, mapped bool) error {
	source, err := j.holder.openOnDisk(m.Source)
	if err != nil {
		return err
	}
	defer source.Close()
	var st unix.Stat_t
	if err := unix.Fstat(int(source.Fd()), &st); err != nil {
		return err
	}
	owner := 0
	if mapped {
		owner = j.firstID
	}
	target, err := j.view.makePath(path.Clean("/"+m.Target), st.Mode&unix.S_IFMT == unix.S_IFDIR, owner)
	if err != nil {
		return err
	}
	defer target.Close()
	if _, err := j.view.pathOf(target); err != nil { // it leads to the root
		return unix.EBUSY
	}
	t := j.factory.newTable()
	from, to, copied := t.pass(int(source.Fd())), t.pass(int(target.Fd())), 2
	t.privileged("copy the volume", unix.SYS_OPEN_TREE, from, "", unix.OPEN_TREE_CLONE|unix.AT_EMPTY_PATH)
	if m.ReadOnly {
		attributes := t.words(unix.MOUNT_ATTR_RDONLY, 0, 0, 0)
		t.privileged("make the volume read-only", unix.SYS_MOUNT_SETATTR, copied, "", unix.AT_EMPTY_PATH, attributes, len(attributes))
	}
	t.privileged("attach the volume", unix.SYS_MOVE_MOUNT, copied, "", to, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
	t.giveBack(copied)
	mounted, err := j.holder.control.fetch(ctx, t, 1)
	if err == nil {
		j.view.mounts = append(j.view.mounts, os.NewFile(uintptr(mounted[0]), m.Target))
	}
	return err
}

// makePath opens a directory or a file, and first makes what is missing of it, for that owner. Links are followed within the root.
func (v *view) makePath(name string, isDir bool, owner int) (*os.File, error) {
	root := int(v.root.Fd())
	found, err := openInRoot(root, name, 0)
	if errors.Is(err, unix.ENOENT) {
		if err = v.make(name, isDir, owner); err == nil {
			found, err = openInRoot(root, name, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err = unix.Fstat(int(found.Fd()), &st); err == nil && isDir != (st.Mode&unix.S_IFMT == unix.S_IFDIR) {
		err = map[bool]error{true: unix.ENOTDIR, false: unix.EISDIR}[isDir]
	}
	if err != nil {
		return nil, errors.Join(err, found.Close())
	}
	return found, nil
}

func (v *view) make(name string, isDir bool, owner int) error {
	parent, err := v.makePath(path.Dir(name), true, owner)
	if err != nil {
		return err
	}
	defer parent.Close()
	dir, base := int(parent.Fd()), path.Base(name)
	if isDir {
		err = unix.Mkdirat(dir, base, 0)
	} else {
		err = unix.Mknodat(dir, base, unix.S_IFREG, 0)
	}
	if err != nil {
		return err
	}
	// No program runs yet that could put something else there.
	return cmp.Or(unix.Fchownat(dir, base, owner, owner, unix.AT_SYMLINK_NOFOLLOW), unix.Fchmodat(dir, base, 0o755, 0))
}

// pathOf returns where in the container a file is. That must be beneath the root.
func (v *view) pathOf(file *os.File) (string, error) {
	link := func(file *os.File) (string, error) {
		return os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	}
	root, rootErr := link(v.root)
	whole, err := link(file)
	if err := cmp.Or(rootErr, err); err != nil {
		return "", err
	}
	if !strings.HasPrefix(whole, root+"/") {
		return "", ErrUnmounted
	}
	return whole[len(root):], nil
}

// Mounts returns a container's, each with the Target that it has now. A program may have renamed a directory above it.
func (j *Jail) Mounts() ([]Mount, error) {
	mounts := slices.Clone(j.container.Mounts)
	for i, file := range j.view.mounts {
		target, err := j.view.pathOf(file)
		if err != nil {
			return nil, &MountError{mounts[i], err}
		}
		mounts[i].Target = target
	}
	return mounts, nil
}

// PathOnDisk is that of the jail's Container as it is now, or "" if that cannot be told.
func (j *Jail) PathOnDisk(name string) string {
	mounts, err := j.Mounts()
	if err != nil {
		return ""
	}
	return Container{Root: j.container.Root, Mounts: mounts}.PathOnDisk(name)
}

// PathOnDisk returns where on Options.Root a path of the container is. Neither it nor any Target may have a link in it.
func (c Container) PathOnDisk(name string) string {
	for _, m := range slices.Backward(c.Mounts) {
		if strings.HasPrefix(name+"/", m.Target+"/") {
			return m.Source + name[len(m.Target):]
		}
	}
	return c.Root + name
}
