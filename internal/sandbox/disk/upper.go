package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk/images"
)

// The directories of an upper layer's file system.
const (
	upperDir = "upper"
	workDir  = "work"
	indexDir = "work/index"
)

// An upper is a mounted ext4 that nothing else uses.
type upper struct {
	mount     int
	mounts    mountPoints
	image     *os.File
	device    string // such as loop7
	number    uint32 // the device's, as the kernel has it
	inodes    uint64
	template  *template
	bare      free   // before it has its directories
	emptyFree uint64 // blocks, once it has them
	messages  uint64 // that ext4 had printed by then
	shrunk    atomic.Bool
	exhausted atomic.Bool // it has been seen with no block left, not even for extents
	queue     queue

	served  *images.Image // nil unless its shape clones
	cloning sync.Mutex
	cloned  atomic.Bool // some file of it may be a clone
}

func (p *Pool) newUpper(t *template) (_ *upper, err error) {
	image, err := t.copyTo(p.config.Dir)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = image.Close()
		}
	}()
	u, backing := &upper{mounts: p.mounts, image: image, template: t}, image
	// Nothing here outlives a crash, and most of it is never read or written.
	options := []string{
		"nobarrier", "noauto_da_alloc", "noinit_itable", "no_prefetch_block_bitmaps", "noblock_validity", "nombcache",
		"inode_readahead_blks=0", "errors=remount-ro",
	}
	if t.shape.clones {
		if backing, u.served, err = p.serveImage(image); err != nil {
			return nil, err
		}
		defer backing.Close()
		options = append(options, "dioread_lock") // or else markWritten splits extents
	}
	loop, device, err := attachLoop(backing)
	if err != nil {
		return nil, fmt.Errorf("loop device: %w", err)
	}
	defer closeFD(loop)
	var node unix.Stat_t
	if err := unix.Fstat(loop, &node); err != nil {
		return nil, fmt.Errorf("loop device: %w", err)
	}
	mount, err := mountDetached("ext4", append(options, "source="+fdPath(loop))...)
	if err != nil {
		return nil, err
	}
	u.mount, u.device = mount, device
	u.number = unix.Major(node.Rdev)<<minorBits | unix.Minor(node.Rdev)
	u.dropLeftLimit()
	if u.served != nil {
		dropLeftQueue(device)
	}
	// Keeping to one group's bitmaps saves memory, and no more than that if it fails.
	_ = u.tune("mb_prefetch", 1)
	if err := u.tune("reserved_clusters", uint64(t.shape.extentReserve()/blockSize)); err != nil { // as where /sys is read-only
		warnUnreserved.Do(func() {
			slog.Warn("disk: sandboxes get a quarter more room, and can lose writes by filling it", "err", err)
		})
	}
	var st unix.Statfs_t
	if err := errors.Join(p.mounts.attach(mount), unix.Fstatfs(mount, &st), u.makeDirectories()); err != nil {
		return nil, errors.Join(err, u.close())
	}
	u.inodes, u.bare = st.Files, freeIn(&st)
	return u, nil
}

func (u *upper) makeDirectories() error {
	_ = u.tune("inode_goal", 1) // this too only saves memory
	var st unix.Statfs_t
	err := errors.Join(unix.Mkdirat(u.mount, upperDir, 0o755), unix.Mkdirat(u.mount, workDir, 0o700), unix.Fstatfs(u.mount, &st))
	u.emptyFree, u.messages = st.Bfree, u.count("msg_count")
	return err
}

func (u *upper) path(name string) string { return fdPath(u.mount) + "/" + name }

// openKnob avoids package os, which would register the file with the poller.
func (u *upper) openKnob(knob string, flags int) (int, error) {
	path := "/sys/fs/ext4/" + u.device + "/" + knob
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

func (u *upper) tune(knob string, value uint64) error {
	fd, err := u.openKnob(knob, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer closeFD(fd)
	_, err = unix.Write(fd, strconv.AppendUint(nil, value, 10))
	return os.NewSyscallError("set "+knob, err)
}

// broken reports whether ext4 has met an error, such as a failed write of metadata, and so become read-only.
func (u *upper) broken() bool { return u.count("errors_count") > 0 || u.isOrphaned() }

// hasDroppedPages reports whether ext4 has found no block for data that it had taken. The only trace of that is a
// message, and nothing else that a sandbox can do makes it print one.
func (u *upper) hasDroppedPages() bool { return u.count("msg_count") > u.messages }

// count is zero if the knob cannot be read.
func (u *upper) count(knob string) uint64 {
	fd, err := u.openKnob(knob, unix.O_RDONLY)
	if err != nil {
		return 0
	}
	defer closeFD(fd)
	var text [24]byte
	n, _ := unix.Read(fd, text[:])
	count, _ := strconv.ParseUint(strings.TrimSpace(string(text[:max(n, 0)])), 10, 64)
	return count
}

func (u *upper) used() int64 {
	var st unix.Statfs_t
	if unix.Fstatfs(u.mount, &st) != nil {
		return 0
	}
	if st.Bfree == 0 {
		u.exhausted.Store(true)
	}
	return max(0, int64(u.emptyFree)-int64(st.Bfree)) * blockSize
}

func (u *upper) close() error {
	defer func() {
		select {
		case leftLoops <- u.device:
		default:
		}
	}()
	// Shutting the file system down drops its dirty pages, which unmounting would write.
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	var err error
	if u.used() > 1<<20 {
		var root int
		if root, err = unix.Openat(u.mount, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			err = unix.IoctlSetPointerInt(root, shutdown, withoutFlush)
			closeFD(root)
		}
	}
	u.queue.restore() // while the device is still ours
	u.mounts.release(u.mount)
	return errors.Join(err, u.image.Close())
}

var warnUnreserved sync.Once

var (
	// triedLoops has the numbers of the devices that our own goroutines are trying. They must not take turns:
	// configuring one syncs its image, and on a busy disk that takes longer than forks can wait.
	triedLoops sync.Map
	// leftLoops has devices that we have finished with, which anybody may have taken since.
	// To find a free one the kernel looks at all the others, and there may be thousands.
	leftLoops = make(chan string, 1<<14)
)

// maxMissingLoops ends a search where no new device can be opened.
const maxMissingLoops = 1 << 12

// attachLoop returns an open loop device for image, which detaches itself when its last user is gone.
func attachLoop(image *os.File) (fd int, device string, err error) {
	for range 4 {
		select {
		case device = <-leftLoops:
			if fd, err = configureLoop(device, image); err == nil {
				return fd, device, nil
			}
		default:
		}
	}
	control, err := unix.Open("/dev/loop-control", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, "", err
	}
	defer closeFD(control)
	first, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
	for number := first; err == nil; number++ {
		if _, tried := triedLoops.LoadOrStore(number, nil); tried {
			continue
		}
		device = "loop" + strconv.Itoa(number)
		if err = unix.IoctlSetInt(control, unix.LOOP_CTL_ADD, number); err == nil || errors.Is(err, unix.EEXIST) {
			fd, err = configureLoop(device, image)
		}
		if triedLoops.Delete(number); err == nil {
			return fd, device, nil
		}
		// Somebody else has it, or is making it.
		if errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ENOENT) && number > first && number < first+maxMissingLoops {
			err = nil
		}
	}
	return -1, "", err
}

// configureLoop fails if the device is in use.
func configureLoop(device string, image *os.File) (int, error) {
	fd, err := openBlockDevice(device)
	if err != nil {
		return -1, err
	}
	// Direct I/O keeps each page from being cached twice. Where the image's file system has none, the kernel drops the flag.
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: blockSize}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	if err := unix.IoctlLoopConfigure(fd, &config); err != nil {
		closeFD(fd)
		return -1, err
	}
	return fd, nil
}

// openBlockDevice makes the device's node if there is none. A container's /dev is a copy from when it started.
func openBlockDevice(device string) (int, error) {
	path := "/dev/" + device
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if !errors.Is(err, unix.ENOENT) {
		return fd, err
	}
	numbers, err := os.ReadFile("/sys/block/" + device + "/dev")
	if err != nil {
		return -1, err
	}
	var major, minor uint32
	if _, err := fmt.Sscanf(string(numbers), "%d:%d", &major, &minor); err != nil {
		return -1, fmt.Errorf("the number of %s: %w", device, err)
	}
	if err := unix.Mknod(path, unix.S_IFBLK|0o600, int(unix.Mkdev(major, minor))); err != nil && !errors.Is(err, unix.EEXIST) {
		return -1, &os.PathError{Op: "mknod", Path: path, Err: err}
	}
	return unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
}

// mountDetached mounts a file system nowhere. Each option is a flag or key=value.
func mountDetached(kind string, options ...string) (int, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("%s: %w", kind, err)
	}
	defer closeFD(context)
	for _, option := range options {
		if key, value, ok := strings.Cut(option, "="); ok {
			err = unix.FsconfigSetString(context, key, value)
		} else {
			err = unix.FsconfigSetFlag(context, key)
		}
		if err != nil {
			return -1, fmt.Errorf("%s: %s: %w", kind, option, err)
		}
	}
	if err := unix.FsconfigCreate(context); err != nil {
		return -1, fmt.Errorf("%s: %w", kind, err)
	}
	return unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOATIME|unix.MOUNT_ATTR_NODEV)
}
