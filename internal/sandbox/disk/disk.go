// Package disk gives a sandbox its root file system, and turns that back into a tree.
//
// A disk is an overlay. Below is a snapshot's tree, served by lazyfs, so that
// relatives share page cache. Above is a private ext4 on a loop device, whose
// size is the sandbox's limit. All mounts are detached (or see mountPoints) and all files unlinked:
// they live as long as a descriptor does, and a crash leaks nothing.
//
// A child sees what its parent saw when captured: names, contents, holes,
// owners, modes, times, link counts, extended attributes, the order of listings and the low 32 bits of
// inode numbers (see snapshot.ShownInode). Overlayfs makes up the rest anew:
// st_dev, directories' sizes and link counts, birth times, and the root's ctime.
// journal/disk.md lists the other gaps.
package disk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

var (
	// ErrClosed is returned by a Disk or a Pool that has been closed.
	ErrClosed = errors.New("disk is closed")
	// ErrDamaged says that the host failed to store something written to a disk, most likely for lack of space.
	ErrDamaged = errors.New("the host has lost a write to the disk")
	// ErrExhausted says that a full disk has used up its reserve for extents too, after which ext4 drops what it cannot
	// write back. That takes a program which has single pages written back in an order chosen to split ext4's trees.
	ErrExhausted = errors.New("the disk is full, and its files are too fragmented to be written back")
)

// Disk is one sandbox's root file system. It is safe for concurrent use.
type Disk struct {
	pool   *Pool
	tree   snapshot.Tree
	lower  *lazyfs.Attachment
	device string // the upper layer's

	// Lock order: capturing, then mu.
	capturing  sync.Mutex
	reading    atomic.Bool // see Capturing
	failed     atomic.Bool // see TakeFailure
	everFailed atomic.Bool
	last       *layer // as of the last Capture
	// reserved is the highest number that Reserve was given, and steered the one above which it has ext4 go on.
	reserved, steered uint64

	mu       sync.RWMutex // write-locked only to close
	upper    *upper       // nil once closed
	overlay  int          // a mount that is never idmapped or mounted over
	numbers  numbering
	rootTime unix.Timespec // the ctime that mounting gave the root
}

// Attach returns a disk that starts as tree and has room for size more bytes.
// The tree's packs must be held until Close.
func (p *Pool) Attach(ctx context.Context, tree snapshot.Tree, size int64) (*Disk, error) {
	return p.AttachMapped(ctx, tree, size, nil)
}

// AttachMapped is Attach for a kernel that cannot idmap an overlay. It idmaps the
// layers by the user namespace users, which must also map the host's root. Mounts
// of the disk then show the host's ids. What is captured is the same.
func (p *Pool) AttachMapped(ctx context.Context, tree snapshot.Tree, size int64, users *os.File) (*Disk, error) {
	return p.attach(ctx, tree, size, users, false)
}

// AttachWithTopBit is AttachMapped for processes that know inherited files by inode numbers with bit 63 set, and not bit 62.
func (p *Pool) AttachWithTopBit(ctx context.Context, tree snapshot.Tree, size int64, users *os.File) (*Disk, error) {
	return p.attach(ctx, tree, size, users, true)
}

func (p *Pool) attach(ctx context.Context, tree snapshot.Tree, size int64, users *os.File, topBit bool) (*Disk, error) {
	if size < MinSize || size > MaxSize {
		return nil, fmt.Errorf("disk: size %d is not between %d and %d", size, MinSize, MaxSize)
	}
	lower, err := p.config.Files.AttachLayers(ctx, tree)
	if err != nil {
		return nil, err
	}
	d := &Disk{pool: p, tree: tree, lower: lower, overlay: -1, last: new(layer)}
	shape := shapeFor(size, tree.MaxIno())
	shape.clones = lower.MayHaveLargeFiles
	if d.upper, err = p.take(shape); err != nil {
		return nil, errors.Join(fmt.Errorf("disk: make upper layer: %w", err), lower.Close())
	}
	d.device = d.upper.device
	failures().watch(d.upper.number, d)
	if err := d.mount(users, topBit); err != nil {
		return nil, errors.Join(fmt.Errorf("disk: mount overlay: %w", err), d.Close())
	}
	return d, nil
}

func (d *Disk) mount(users *os.File, topBit bool) error {
	// The overlay's root is the upper layer's.
	if err := setAttributes(d.upper.path(upperDir), d.tree.Self()); err != nil {
		return err
	}
	// Going through a descriptor keeps the host's paths out of the sandbox's /proc/mounts.
	volume, err := unix.Open(filepath.Dir(d.lower.Path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer closeFD(volume)
	upper := d.upper.mount
	if users != nil {
		for _, mount := range []*int{&volume, &upper} {
			if *mount, err = idmapped(*mount, users); err != nil {
				return err
			}
			// The overlay makes its own copy. Dropping a mount waits for a grace period.
			defer func(fd int) { go d.pool.mounts.release(fd) }(*mount)
			if err := d.pool.mounts.attach(*mount); err != nil {
				return err
			}
		}
	}
	var layers []string
	for _, layer := range append([]string{d.lower.Empty, d.lower.Path}, d.lower.Below...) {
		layers = append(layers, filepath.Join(fdPath(volume), filepath.Base(layer)))
	}
	// Overlayfs puts the number of a layer's file system in the top bits of its inode numbers. With a third file system that
	// leaves the sign bit clear for the second, and lazyfs is the second if its first layer comes first.
	if !topBit {
		layers = slices.Insert(layers, 1, fdPath(d.pool.filler))
	}
	d.overlay, err = mountDetached("overlay",
		"source=overlay",
		"lowerdir="+strings.Join(layers, ":"),
		"upperdir="+filepath.Join(fdPath(upper), upperDir),
		"workdir="+filepath.Join(fdPath(upper), workDir),
		"volatile",        // durability comes from snapshots, so fsync has nothing to do
		"redirect_dir=on", // or renaming a directory gives EXDEV
		"index=on",        // or writing to a file breaks its hard links
		"metacopy=on",     // or chmod and rename copy a file's contents
		"xino=on",         // or each layer has its own st_dev, and directories' numbers are made up
		"nfs_export=off",
	)
	if err != nil {
		return err
	}
	if err := d.pool.mounts.attach(d.overlay); err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Fstatat(d.upper.mount, upperDir, &st, 0); err != nil {
		return err
	}
	d.rootTime = st.Ctim
	d.pool.temporaries.watch(d.upper)
	d.numbers = d.upper.steer(d.tree.MaxIno())
	return nil
}

func idmapped(mount int, users *os.File) (int, error) {
	clone, err := unix.OpenTree(mount, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return -1, fmt.Errorf("clone a layer: %w", err)
	}
	if err := unix.MountSetattr(clone, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(users.Fd())}); err != nil {
		closeFD(clone)
		return -1, fmt.Errorf("idmap a layer: %w", err)
	}
	return clone, nil
}

// Mount returns a new detached mount of the disk, nodev and noatime, for the
// caller to idmap, move into place and close. Ids on it are the sandbox's own.
func (d *Disk) Mount() (*os.File, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return nil, ErrClosed
	}
	fd, err := unix.OpenTree(d.overlay, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, fmt.Errorf("disk: clone mount: %w", err)
	}
	return os.NewFile(uintptr(fd), "disk"), nil
}

// Lower is the tree's attachment, which lazyfs.Failure names. The disk closes it.
func (d *Disk) Lower() *lazyfs.Attachment { return d.lower }

// OpenWritten opens a regular file for reading behind the overlay's back, so that no inotify watch or lease tells the
// sandbox. The error is os.ErrNotExist unless the file's contents are in the upper layer at that path.
func (d *Disk) OpenWritten(path string) (*os.File, error) {
	found, _, metacopy, err := d.openUpper(path)
	if err != nil {
		return nil, err
	}
	defer closeFD(found)
	if metacopy {
		return nil, os.ErrNotExist
	}
	return os.OpenFile(fdPath(found), os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOATIME, 0)
}

// Used returns how many bytes have been written since Attach and not deleted.
func (d *Disk) Used() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return 0
	}
	return d.upper.used()
}

// Shrink leaves the disk no more than room bytes free. What is deleted later becomes free as well.
func (d *Disk) Shrink(room int64) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return ErrClosed
	}
	d.upper.shrunk.Store(true)
	var st unix.Statfs_t
	if err := unix.Fstatfs(d.upper.mount, &st); err != nil {
		return fmt.Errorf("disk: shrink: %w", err)
	}
	return d.upper.tune("reserved_clusters", st.Bfree-min(st.Bavail, uint64(room)/blockSize))
}

// Lend makes half of the disk's reserve free until takeBack, which may be called again, and the inodes that Reserve has set aside.
// No program may run meanwhile.
func (d *Disk) Lend() (takeBack func() error) {
	steerBack := lendNumbers(d)
	reserve := func(blocks func(now uint64) uint64) error {
		d.mu.RLock()
		defer d.mu.RUnlock()
		if d.upper == nil {
			return ErrClosed
		}
		return d.upper.tune("reserved_clusters", blocks(d.upper.count("reserved_clusters")))
	}
	var before uint64
	if reserve(func(now uint64) uint64 { before = now; return now / 2 }) != nil { // as where /sys is read-only
		return sync.OnceValue(steerBack)
	}
	return sync.OnceValue(func() error { return errors.Join(reserve(func(uint64) uint64 { return before }), steerBack()) })
}

// Err returns ErrDamaged or ErrExhausted from the first lost write on. The sandbox may then read
// wrong bytes, so it must be ended. Err takes microseconds, and writes nothing.
func (d *Disk) Err() error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return ErrClosed
	}
	if d.upper.used(); d.upper.exhausted.Load() {
		return ErrExhausted
	}
	if d.upper.broken() {
		return fmt.Errorf("%w: %w", ErrDamaged, unix.EROFS)
	}
	if d.isRemains() {
		return d.remainsErr()
	}
	root, err := unix.Openat(d.overlay, ".", unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return err
	}
	defer closeFD(root)
	// On a volatile overlay, all that fsync does is report any error in writeback since the mount.
	if err := unix.Fsync(root); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if !d.upper.hasDroppedPages() {
		return nil
	}
	if failures().drain(); d.everFailed.Load() { // it may not have been for room
		return ErrDamaged
	}
	return ErrExhausted
}

// Close throws the disk's contents away. Whatever used it must have been killed.
// Close waits only for a Capture; unmounting happens in the background.
func (d *Disk) Close() error {
	d.capturing.Lock()
	defer d.capturing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.upper == nil {
		return nil
	}
	failures().watch(d.upper.number, nil)
	d.upper.giveUpClones()
	d.pool.dirty.remove(d.upper)
	d.pool.config.Files.CloseOverlay(d.overlay)
	d.pool.discard(d.upper, d.overlay)
	d.remember(new(layer))
	d.upper = nil
	return d.lower.Close()
}

func fdPath(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// closeFD is for descriptors whose close has nothing to report.
func closeFD(fd int) { _ = unix.Close(fd) }
