package files

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// maxDepth bounds the descriptors that one recursive call holds.
const maxDepth = 256

// A Root is the descriptor of a sandbox's disk as the daemon sees it: ids are
// the sandbox's own, and nothing is mounted on it, so /proc and /dev are out of
// reach. Programs may change it under us at any moment. Every path is therefore
// resolved by the kernel, confined to the root, and then used by descriptor.
type Root struct {
	fd int
	// ids is how the sandbox's ids appear on it: unchanged, unless it has an owner.
	ids tracee.IDMap
	// hasVolumes is set for a container's root, beneath which those are mounted.
	hasVolumes bool
	// Remounted are directories that are mount points only in the jail.
	Remounted []string
}

var unchangedIDs = tracee.ParseIDMap(fmt.Sprint(0, 0, jail.AllIDs))

// NewRoot is for a mount of a disk, which must stay open. owner is nil unless the disk's layers are mapped.
func NewRoot(mount *os.File, owner *jail.Owner) Root {
	root := Root{fd: int(mount.Fd()), ids: unchangedIDs}
	if owner != nil {
		root.ids = owner.IDs()
	}
	return root
}

// WithVolumes is for the root of a container.
func (root Root) WithVolumes() Root {
	root.hasVolumes = true
	return root
}

// Within calls f with a directory as the root.
func (root Root) Within(directory string, f func(Root) error) (err error) {
	if root.fd, err = root.openExact(directory, unix.O_PATH|unix.O_DIRECTORY); err != nil {
		return fileError(directory, err)
	}
	defer unix.Close(root.fd)
	return f(root)
}

func (root Root) open(name string, flags int, mode uint32) (int, error) {
	return root.openHow(name, flags, mode, 0)
}

func (root Root) openHow(name string, flags int, mode uint32, resolve uint64) (int, error) {
	how := unix.OpenHow{
		Flags: uint64(flags | unix.O_CLOEXEC), Mode: uint64(mode),
		Resolve: resolve | unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	}
	if !root.hasVolumes {
		how.Resolve |= unix.RESOLVE_NO_XDEV
	}
	return tracee.OpenConfined(root.fd, name, &how)
}

// openRegular looks before it opens, since merely opening a FIFO has effects.
func (root Root) openRegular(name string, flags int) (*os.File, error) {
	handle, err := root.open(name, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(handle)
	return reopenRegular(handle, name, flags)
}

// reopenRegular opens the file that an O_PATH descriptor stands for.
func reopenRegular(handle int, name string, flags int) (*os.File, error) {
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return nil, err
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFREG:
	case unix.S_IFDIR:
		return nil, unix.EISDIR
	default:
		return nil, api.Errorf(api.Invalid, "%s is not a regular file", name)
	}
	// O_NONBLOCK keeps a program's lease from making us wait.
	fd, err := openUndisturbed("/proc/self/fd/"+strconv.Itoa(handle), flags|unix.O_CLOEXEC|unix.O_NONBLOCK)
	if err != nil {
		return nil, err
	}
	// Package os would offer a non-blocking file to the poller.
	if err := unix.SetNonblock(fd, false); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// openUndisturbed keeps signals from its thread, as each would make the copy-up of an inherited file start afresh.
func openUndisturbed(name string, flags int) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = math.MaxUint64
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before); err != nil {
		return -1, err
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) }() // it took the same arguments just now
	return unix.Open(name, flags, 0)
}

// inParent calls f with the directory that holds name, and name's last part.
func (root Root) inParent(name string, f func(dir int, base string) error) error {
	parent, base := path.Split(strings.TrimRight(name, "/"))
	if base == "" || base == "." || base == ".." {
		return unix.EINVAL
	}
	dir, err := root.open(parent+".", unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(dir)
	if root.isMountPoint(dir, base) {
		return unix.EBUSY
	}
	return f(dir, base)
}

// isMountPoint goes by inode, since a link can lead anywhere. The kernel would let us remove what is mounted
// on only in the jail, and unmount it there.
func (root Root) isMountPoint(dir int, base string) bool {
	if root.hasVolumes && isVolume(dir, base) {
		return true
	}
	for _, name := range root.Remounted {
		var is unix.Stat_t
		if want, _, err := root.look(name); err == nil && unix.Fstatat(dir, base, &is, unix.AT_SYMLINK_NOFOLLOW) == nil && is.Ino == want.Ino {
			return true
		}
	}
	parent, ok := ".", base == "dev" || base == "proc" || base == "sys"
	if devices.IsMountPoint(base) {
		parent, ok = "dev", true
	}
	var is, want unix.Stat_t
	return ok && unix.Fstat(dir, &is) == nil && unix.Fstatat(root.fd, parent, &want, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		is.Dev == want.Dev && is.Ino == want.Ino
}

func isVolume(dir int, base string) bool {
	var st unix.Statx_t
	return unix.Statx(dir, base, unix.AT_SYMLINK_NOFOLLOW, 0, &st) == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// makeDirs makes a directory and its missing parents.
func (root Root) makeDirs(name string, owner User, mode uint32) error {
	dir, err := root.open(name, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err == nil {
		unix.Close(dir)
	}
	if !errors.Is(err, unix.ENOENT) {
		return err
	}
	parent, _ := path.Split(strings.TrimRight(name, "/"))
	if err := root.makeDirs(parent, owner, 0o755); err != nil {
		return err
	}
	err = root.inParent(name, func(parent int, base string) error {
		if err := unix.Mkdirat(parent, base, 0o700); err != nil {
			return err
		}
		made, err := unix.Openat(parent, base, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(made)
		return root.own(made, owner, mode)
	})
	if errors.Is(err, unix.EEXIST) || errors.Is(err, unix.EINVAL) { // made meanwhile, or named by "." or ".."
		if dir, err = root.open(name, unix.O_PATH|unix.O_DIRECTORY, 0); err == nil {
			unix.Close(dir)
		}
	}
	return err
}

func (root Root) own(fd int, owner User, mode uint32) error {
	if err := unix.Fchown(fd, int(root.ids.Outer(owner.UID)), int(root.ids.Outer(owner.GID))); err != nil {
		return err
	}
	return unix.Fchmod(fd, mode)
}

// Create opens a regular file for writing, and makes it and its parents if need be.
func (root Root) Create(name string, flags int, owner User) (*os.File, error) {
	f, err := root.openRegular(name, unix.O_WRONLY|flags)
	if !errors.Is(err, unix.ENOENT) {
		return f, err
	}
	parent, _ := path.Split(name)
	if err := root.makeDirs(parent, owner, 0o755); err != nil {
		return nil, err
	}
	fd, err := root.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
	if errors.Is(err, unix.EEXIST) { // made meanwhile, or a link to nothing
		return root.openRegular(name, unix.O_WRONLY|flags)
	} else if err != nil {
		return nil, err
	}
	if err := root.own(fd, owner, 0o644); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// removeAll never follows a link.
func removeAll(parent int, name string, depth int) error {
	if err := unix.Unlinkat(parent, name, 0); !errors.Is(err, unix.EISDIR) {
		return err
	}
	if depth == maxDepth {
		return unix.ENAMETOOLONG
	}
	if isVolume(parent, name) {
		return unix.EBUSY
	}
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), name)
	defer dir.Close()
	if err := removeChildren(dir, depth); err != nil {
		return err
	}
	return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
}

func removeChildren(dir *os.File, depth int) error {
	for fd := int(dir.Fd()); ; {
		children, err := dir.Readdirnames(64) // a directory may have millions
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, child := range children {
			if err := removeAll(fd, child, depth+1); err != nil && !errors.Is(err, unix.ENOENT) {
				return err
			}
		}
	}
}

// MakeWorkdir makes the directory in which commands start.
func (root Root) MakeWorkdir(workdir string) error {
	return fileError(workdir, root.makeDirs(workdir, rootUser, 0o755))
}

// FindDirectory returns the path, with no link in it, of a directory on the disk other than its root.
func (root Root) FindDirectory(name string) (string, error) {
	found, err := root.resolve(name, 0, new(steps))
	if err == nil && (found == "/" || isOffDisk(found) || strings.HasPrefix(found, "/dev/")) {
		return "", errOffDisk(name)
	}
	if err == nil {
		err = root.Within(found, func(Root) error { return nil })
	}
	return found, fileError(name, err)
}

// MakeEmpty makes a directory, or removes all that is in it, and gives it that owner and mode.
func (root Root) MakeEmpty(name string, owner User, mode uint32) error {
	if err := root.makeDirs(name, rootUser, 0o755); err != nil {
		return fileError(name, err)
	}
	found, err := root.FindDirectory(name)
	if err != nil {
		return err
	}
	fd, err := root.openExact(found, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return fileError(name, err)
	}
	dir := os.NewFile(uintptr(fd), found)
	defer dir.Close()
	return fileError(name, errors.Join(removeChildren(dir, 0), root.own(fd, owner, mode)))
}

// Furnished are the files that Furnish writes.
var Furnished = []string{"/etc/hostname", "/etc/hosts", "/etc/resolv.conf"}

// Furnish gives a sandbox or a container that is made from an image what a container engine would. hosts follow localhost in /etc/hosts.
func (root Root) Furnish(hostname string, hosts []*api.HostEntry) error {
	if err := root.makeDirs("/tmp", rootUser, 0o1777); err != nil {
		return err
	}
	lines := []string{"127.0.0.1\tlocalhost\n", "::1\tlocalhost ip6-localhost ip6-loopback\n"}
	for _, entry := range hosts {
		lines = append(lines, entry.Address+"\t"+entry.Name+"\n")
	}
	texts := []string{hostname + "\n", strings.Join(lines, ""), "nameserver " + egress.Resolver.String() + "\n"}
	for i, name := range Furnished {
		// It may be a link into a /run that does not exist.
		_ = root.inParent(name, func(dir int, base string) error { return unix.Unlinkat(dir, base, 0) })
		f, err := root.Create(name, unix.O_TRUNC, rootUser)
		if err != nil {
			return fileError(name, err)
		}
		_, err = f.WriteString(texts[i])
		if err := errors.Join(err, f.Close()); err != nil {
			return fileError(name, err)
		}
	}
	return nil
}
