package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// mountPoints attaches mounts on a kernel that can do little with detached ones. Before Linux 6.15, only a mount
// of the caller's own namespace can be cloned, or be a layer of an overlay.
//
// The namespace is private, and the mount points are on a tmpfs, so a crash still leaves nothing.
// Each mount is attached under the number of its descriptor.
type mountPoints struct {
	dir string // empty where mounts can stay detached
}

// newMountPoints tries whether the kernel needs any, and if so makes them beneath parent.
func newMountPoints(parent string) (mountPoints, error) {
	tmpfs, err := mountDetached("tmpfs", "mode=700")
	if err != nil {
		return mountPoints{}, err
	}
	defer closeFD(tmpfs)
	clone, err := unix.OpenTree(tmpfs, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err == nil {
		closeFD(clone)
		return mountPoints{}, nil
	}
	dir := filepath.Join(parent, "mounts")
	return mountPoints{dir}, attachAt(tmpfs, dir)
}

func (m mountPoints) path(mount int) string { return filepath.Join(m.dir, strconv.Itoa(mount)) }

// attach makes a detached mount fit to be cloned or layered. Dispose of it with release, even after a failure.
func (m mountPoints) attach(mount int) error {
	if m.dir == "" {
		return nil
	}
	return attachAt(mount, m.path(mount))
}

func attachAt(mount int, dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := unix.MoveMount(mount, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return fmt.Errorf("attach a mount: %w", err)
	}
	return nil
}

// release drops a mount and closes its descriptor. It waits for an RCU grace period.
func (m mountPoints) release(mount int) {
	if m.dir != "" {
		_ = unix.Unmount(m.path(mount), unix.MNT_DETACH) // attaching it may have failed
	}
	closeFD(mount)
}

func (m mountPoints) close() {
	if m.dir != "" {
		_ = unix.Unmount(m.dir, unix.MNT_DETACH) // or else it goes with the namespace
	}
}
