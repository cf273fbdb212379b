package jail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/devices"
)

// The zygote's root, the stage, is a small read-only tmpfs, so that copying its
// mount namespace is cheap and shows nothing of the host:
//
//	/dev           where a jail keeps the devices and terminals that it mounts in its disk's /dev
//	/sys, /proc    where it keeps its sys and its proc
//	/root          where its disk arrives
//	/shared/sys    a jail's /sys: copies of the few files that programs read
//	/shared/empty  covers directories
//	/shared/fd     covers init's descriptors
//
// and /machines, which has what differs with a jail's limits (machine.go).
//
// Locks and inotify watches belong to an inode, so no jail may see one of another's. Each has device nodes of its
// own in /devices, and sees /shared and /machines only through an overlay of its own, on /own.

const sharedDir, ownDir, devicesDir = "shared/", "own/", "devices/"

var memoryDir = strings.TrimPrefix(devices.MemoryDir, "/")

var sysFiles = []string{
	"/sys/kernel/mm/transparent_hugepage/enabled", "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size",
}

// diskFiles show one disk that is never used. Monitoring libraries fail on a machine that has none.
var diskFiles = map[string]string{
	diskStats:            " 254       0 vda" + strings.Repeat(" 0", 17),
	"sys/block/vda/stat": strings.Repeat(" 0", 17),
}

const diskStats, initStreamsDir = "diskstats", "fd"

// What /proc would tell anybody about the host. The rest of its secrets need the real root.
var (
	maskedFiles = []string{"cmdline", "config.gz", "interrupts", "kallsyms", "key-users", "keys", "modules", "partitions", "softirqs"}
	maskedDirs  = []string{"acpi", "asound", "bus", "fs", "irq", "scsi"}
)

func newTmpfs() (int, error) {
	fs, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("open tmpfs: %w", err)
	}
	defer closeAll(fs)
	if err := errors.Join(unix.FsconfigSetString(fs, "mode", "755"), unix.FsconfigCreate(fs)); err != nil {
		return -1, fmt.Errorf("make tmpfs: %w", err)
	}
	mount, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NOEXEC)
	if err != nil {
		return -1, fmt.Errorf("mount tmpfs: %w", err)
	}
	return mount, nil
}

// newTemplate returns the zygote's root as a detached mount.
func newTemplate() (int, error) { return newFilled(unix.MOUNT_ATTR_RDONLY, fillTemplate) }

// newDevices returns one jail's device nodes as a detached mount. They are the host's root's, until ownDevices.
func newDevices() (int, error) {
	return newFilled(0, func(root string) error {
		var errs []error
		for name, number := range devices.Numbers {
			errs = append(errs, unix.Mknod(root+name, unix.S_IFCHR, int(number)), os.Chmod(root+name, 0o666))
		}
		return errors.Join(errs...)
	})
}

// ownDevices comes before any program has run, while init's root is still the stage.
func (j *Jail) ownDevices() error {
	for name := range devices.Numbers {
		if err := os.Lchown(j.proc("root/"+devicesDir+name), j.firstID, j.firstID); err != nil {
			return err
		}
	}
	return nil
}

func newFilled(attributes uint64, fill func(root string) error) (int, error) {
	mount, err := newTmpfs()
	if err != nil {
		return -1, err
	}
	if err = fill(fmt.Sprintf("/proc/self/fd/%d/", mount)); err == nil {
		err = unix.MountSetattr(mount, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: attributes})
	}
	if err != nil {
		closeAll(mount)
		return -1, fmt.Errorf("fill /dev and /sys: %w", err)
	}
	return mount, nil
}

func fillTemplate(root string) error {
	// A child of ours would keep a file open for writing until its exec, and the mount could not be made read-only.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	var errs []error
	for _, dir := range []string{"dev/pts", memoryDir, "sys", "proc", "root", machinesDir, ownDir, devicesDir} {
		errs = append(errs, os.MkdirAll(root+dir, 0o755))
	}
	for name := range devices.Numbers {
		errs = append(errs, os.WriteFile(root+"dev/"+name, nil, 0o444))
	}
	shared := root + sharedDir
	for _, dir := range []string{"sys/class/power_supply", "sys/fs/cgroup", cpuDir, "empty", initStreamsDir} {
		errs = append(errs, os.MkdirAll(shared+dir, 0o755))
	}
	for _, stream := range []string{"/0", "/1", "/2"} {
		errs = append(errs, os.Symlink("/dev/null", shared+initStreamsDir+stream))
	}
	for _, pattern := range sysFiles {
		paths, _ := filepath.Glob(pattern) // the patterns are valid
		for _, path := range paths {
			if text, err := os.ReadFile(path); err == nil {
				copied := shared + path
				errs = append(errs, os.MkdirAll(filepath.Dir(copied), 0o755), os.WriteFile(copied, text, 0o444))
			}
		}
	}
	for _, files := range []map[string]string{networkFiles, diskFiles} {
		for path, text := range files {
			errs = append(errs, os.MkdirAll(filepath.Dir(shared+path), 0o755), os.WriteFile(shared+path, []byte(text+"\n"), 0o444))
		}
	}
	// Undo the daemon's umask.
	errs = append(errs, filepath.WalkDir(root, func(path string, d os.DirEntry, err error) error {
		switch {
		case err == nil && d.IsDir():
			return os.Chmod(path, 0o755)
		case err == nil && d.Type().IsRegular():
			return os.Chmod(path, 0o444)
		}
		return err
	}))
	return errors.Join(errs...)
}

const procFlags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC

// enterTemplate leaves the zygote with nothing but the template.
func (t *table) enterTemplate(template int) {
	t.mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	t.privileged("attach template", unix.SYS_MOVE_MOUNT, template, "", unix.AT_FDCWD, "/sys", unix.MOVE_MOUNT_F_EMPTY_PATH)
	t.call("enter template", unix.SYS_CHDIR, "/sys")
	t.privileged("pivot_root", unix.SYS_PIVOT_ROOT, ".", ".")
	t.privileged("detach old root", unix.SYS_UMOUNT2, ".", unix.MNT_DETACH)
}

// beginProc has init give back the beginnings of a proc for its pid namespace. It needs descriptor 0 to be free.
//
// Init could finish that only with another proc in view. To be rid of that one it would then
// pivot, which visits every thread of the machine while nothing can fork or exit.
func (t *table) beginProc() {
	t.privileged("open proc", unix.SYS_FSOPEN, "proc", unix.FSOPEN_CLOEXEC)
	t.giveBack(0)
}

// finishProc returns a detached mount.
func finishProc(fs int) (int, error) {
	if err := errors.Join(unix.FsconfigSetString(fs, "source", "proc"), unix.FsconfigCreate(fs)); err != nil {
		return -1, fmt.Errorf("make proc: %w", err)
	}
	mount, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOEXEC)
	return mount, os.NewSyscallError("mount proc", err)
}

// attachProc mounts the jail's proc, in which its settings can be written until stageMounts.
func (t *table) attachProc(proc int) {
	t.privileged("attach proc", unix.SYS_MOVE_MOUNT, proc, "", unix.AT_FDCWD, "proc", unix.MOVE_MOUNT_F_EMPTY_PATH)
	t.call("close proc", unix.SYS_CLOSE, proc)
}

// attachDevices mounts what newDevices made.
func (t *table) attachDevices(mount int) {
	t.privileged("attach devices", unix.SYS_MOVE_MOUNT, mount, "", unix.AT_FDCWD, devicesDir, unix.MOVE_MOUNT_F_EMPTY_PATH)
	t.call("close devices", unix.SYS_CLOSE, mount)
}

// stageMounts makes every other mount that does not depend on the disk.
func (t *table) stageMounts() {
	t.mount("shm", memoryDir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=1777,nr_inodes=8192") // before any other tmpfs
	for name := range devices.Numbers {
		t.mount(devicesDir+name, "dev/"+name, "", unix.MS_BIND, "")
	}
	// A Machine's directory may be made after this, since nothing has looked for it yet.
	t.mount("overlay", ownDir, "overlay", unix.MS_RDONLY|procFlags, "lowerdir="+sharedDir+":"+machinesDir+",xino=off,userxattr")
	t.mount(ownDir+"sys", "sys", "", unix.MS_BIND, "")
	t.mount("devpts", "dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, "ptmxmode=0666,mode=0620,gid=5,max=128")
	// clone3 hides its flags from seccomp.
	t.writeFile("proc/sys/user/max_user_namespaces", "0")
	// A changed sysctl is state that capture would miss.
	t.mount("proc/sys", "proc/sys", "", unix.MS_BIND, "")
	t.mount("", "proc/sys", "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY|procFlags, "")
	for _, name := range maskedFiles {
		t.mount("dev/null", "proc/"+name, "", unix.MS_BIND, "").tolerate(unix.ENOENT)
	}
	t.mount(ownDir+diskStats, "proc/"+diskStats, "", unix.MS_BIND, "").tolerate(unix.ENOENT)
	for _, name := range maskedDirs {
		t.mount(ownDir+"empty", "proc/"+name, "", unix.MS_BIND, "").tolerate(unix.ENOENT)
	}
}

// enterDisk lays the disk over the stage. Unlike a pivot it unmounts nothing,
// and so waits for no RCU grace period. It follows no link of the disk's: one could
// bind /proc without its masks, or let programs swap the /proc that a restore trusts.
func (t *table) enterDisk(disk int) {
	t.privileged("attach disk", unix.SYS_MOVE_MOUNT, disk, "", unix.AT_FDCWD, "root", unix.MOVE_MOUNT_F_EMPTY_PATH)
	noLinks := t.words(unix.O_PATH|unix.O_DIRECTORY, 0, unix.RESOLVE_NO_SYMLINKS)
	mkdir := func(path string, mode int) {
		t.call("mkdir "+path, unix.SYS_MKDIR, "root"+path, mode).tolerate(unix.EEXIST)
		t.call("find the directory "+path, unix.SYS_OPENAT2, unix.AT_FDCWD, "root"+path, noLinks, len(noLinks))
		t.call("close "+path, unix.SYS_CLOSE, disk+1)
	}
	mkdir("/dev", 0o755)
	mkdir("/proc", 0o555)
	mkdir("/sys", 0o555)
	for name, mode := range devices.Directories {
		mkdir("/dev/"+name, int(mode))
	}
	// As mounts, these cannot be renamed.
	t.mount("root/dev", "root/dev", "", unix.MS_BIND|unix.MS_REC, "") // with any volumes
	t.mount("root/dev/shm", "root/dev/shm", "", unix.MS_BIND|unix.MS_REC, "")
	staged := []string{"proc", "sys", "dev/pts", memoryDir}
	for name := range devices.Numbers {
		t.call("make /dev/"+name, unix.SYS_MKNOD, "root/dev/"+name, unix.S_IFREG).tolerate(unix.EEXIST)
		staged = append(staged, "dev/"+name)
	}
	for name, target := range devices.Links {
		t.call("link /dev/"+name, unix.SYS_SYMLINK, target, "root/dev/"+name).tolerate(unix.EEXIST)
	}
	for _, path := range staged {
		t.privileged("mount /"+path, unix.SYS_MOVE_MOUNT, unix.AT_FDCWD, path, unix.AT_FDCWD, "root/"+path, 0) // follows no link at the end
	}
	t.call("enter disk", unix.SYS_CHDIR, "root")
	t.mount(".", "/", "", unix.MS_MOVE, "")
	t.call("chroot", unix.SYS_CHROOT, ".")
}

// A Remount makes a directory of the disk a mount point with flags of its own. Its files keep their paths, so a capture need not know of it.
type Remount struct {
	// Target has no link in it, and is not in /dev, /proc or /sys.
	Target                   string
	NoExec, NoSUID, ReadOnly bool
}

// remount follows enterDisk, and comes before any program has run.
func (t *table) remount(all []Remount) {
	for _, m := range all {
		flags := unix.MS_BIND | unix.MS_REMOUNT | unix.MS_NODEV
		for flag, isSet := range map[int]bool{unix.MS_NOEXEC: m.NoExec, unix.MS_NOSUID: m.NoSUID, unix.MS_RDONLY: m.ReadOnly} {
			if isSet {
				flags |= flag
			}
		}
		t.mount(m.Target, m.Target, "", unix.MS_BIND, "")
		t.mount("", m.Target, "", flags, "")
	}
}
