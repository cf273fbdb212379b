// Package lazyfs shows snapshots as read-only files, and fetches their chunks
// on first touch.
//
// Three processes take part. One calls Mount and holds the devices, so that a
// crash of the server makes readers wait instead of fail. One calls Serve, and
// must never touch the mounts: a Go process that does both deadlocks. One calls
// Dial, and attaches trees.
//
// Invariants:
//   - Two files are one inode, and so share page cache, only if their whole
//     records are equal. Content alone is not enough: overlayfs would take two
//     equal files for links to one.
//   - A directory belongs to one attachment, since a dentry has one parent.
//   - A file that may have been copied up keeps its node id while any attachment
//     that has shown it is open: overlayfs stores the id in the upper layer.
//   - Chunks are read only through the locations of an open attachment. Those of
//     a closed one may have been collected.
//   - A request holds one page of a directory, or mostOrdered entries, however large that is.
//   - A program is never told that a read failed. It waits until it is killed.
package lazyfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A volume is one FUSE mount. There are two because support for extended
// attributes is set for a mount as a whole.
type volume int

const (
	filesVolume volume = iota
	// The kernel never caches getxattr, and overlayfs calls it on every lookup,
	// so only trees that have extended attributes pay for them.
	xattrVolume
	volumeCount
)

var volumes = [volumeCount]struct {
	name      string
	readahead int
}{
	// read(2) starts small and grows to this, in parallel requests of maxRead.
	filesVolume: {"files", 512 << 10},
	xattrVolume: {"xattr", 512 << 10},
}

// Devices is how many devices Mount returns: one for each volume, and then one for package procstat.
const Devices = int(volumeCount) + 1

const statMount = "stat"

func mountName(device int) string {
	if device == int(volumeCount) {
		return statMount
	}
	return volumes[device].name
}

const maxRead = 128 << 10

// Mount mounts lazyfs beneath dir, and returns the devices to give to Serve.
// The caller must be in a private mount namespace, so that a crash leaks nothing.
func Mount(dir string) (devices []*os.File, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("lazyfs: mount: %w", err), Unmount(dir, devices))
			devices = nil
		}
	}()
	for device := range Devices {
		path := filepath.Join(dir, mountName(device))
		if err := os.MkdirAll(path, 0o700); err != nil {
			return devices, err
		}
		// Not os.Open, which would make the device non-blocking.
		fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return devices, fmt.Errorf("open /dev/fuse: %w", err)
		}
		devices = append(devices, os.NewFile(uintptr(fd), "/dev/fuse"))
		// allow_other lets a sandbox use a file that it is handed; the root's mode keeps it from finding others.
		options := fmt.Sprintf("fd=%d,rootmode=40700,user_id=0,group_id=0,allow_other,default_permissions,max_read=%d", fd, maxRead)
		if err := unix.Mount("lazyfs", path, "fuse.lazyfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options); err != nil {
			return devices, err
		}
	}
	return devices, nil
}

// Unmount undoes Mount and closes the devices. Whatever still reads gets an
// error, so kill all sandboxes first.
func Unmount(dir string, devices []*os.File) error {
	var errs []error
	for i, device := range devices {
		_ = device.Close() // the caller may have done so
		err := unix.Unmount(filepath.Join(dir, mountName(i)), unix.MNT_FORCE|unix.MNT_DETACH)
		if !errors.Is(err, unix.EINVAL) { // never mounted
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// setReadahead waits for the mount at path to be served. It is needed because
// FUSE lets a server only lower the kernel's default.
func setReadahead(path string, bytes int) error {
	var st unix.Stat_t
	if err := unix.Stat(path, &st); err != nil {
		return err
	}
	knob := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(st.Dev), unix.Minor(st.Dev))
	return os.WriteFile(knob, fmt.Append(nil, bytes>>10), 0)
}
