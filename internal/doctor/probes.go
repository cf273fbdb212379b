package doctor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	newerKernel    = "install Linux 6.12 or later"
	overrideAlways = "start the kernel with proc_mem.force_override=always"
)

var neededProbes = []probe{
	{name: "FUSE", try: tryFUSE, remedy: "run `modprobe fuse`, or give the container /dev/fuse"},
	{name: "idmapped FUSE", try: tryIdmappedFUSE, remedy: newerKernel},
	{name: "loop devices", try: tryLoop, remedy: "run `modprobe loop`, or give the container /dev/loop-control"},
	{name: "ext4", try: tryFileSystem("ext4"), remedy: "the kernel needs CONFIG_EXT4_FS"},
	{name: "overlayfs", try: tryFileSystem("overlay"), remedy: "run `modprobe overlay`"},
	{name: "mkfs.ext4", try: tryMkfs, remedy: "install e2fsprogs"},
	{name: "queries of mappings", try: tryIoctl("/proc/self/maps", procmapQuery), remedy: newerKernel},
	{name: "scans of page tables", try: tryIoctl("/proc/self/pagemap", pagemapScan), remedy: newerKernel + ", with CONFIG_PROC_PAGE_MONITOR"},
	{name: "lists of children", try: tryOpen("/proc/thread-self/children"), remedy: "the kernel needs CONFIG_PROC_CHILDREN"},
	{name: "pidfds of threads", try: tryThreadPidfd, remedy: newerKernel},
	{name: "changing programs' code", try: tracee.TryOverride, remedy: overrideAlways},
}

var optionalProbes = []probe{
	{
		name: "choosing timers' ids", try: tryTimerIDs, optional: true,
		remedy: "a process that has made over 16,384 POSIX timers then cannot be captured; Linux 6.15 can",
	},
	{
		name: "failed disk requests", try: disk.CanSeeFailures, optional: true,
		remedy: "a read that this disk fails then passes for its program's own failure; the host needs tracefs and perf events, or else /dev/kmsg",
	},
	{
		name: "changing code without ptrace", try: tryUntracedOverride, optional: true,
		remedy: "a sandbox's programs then start one at a time, and more slowly; " + overrideAlways,
	},
	{
		name: "single kills for memory", try: trySingleKills, optional: true,
		remedy: "one kill for memory can then end the host and lose every sandbox's unsaved work; write 0 to that file",
	},
	{
		name: "udev rule", try: tryUdevRule, optional: true,
		remedy: "udev then probes every sandbox's disk; the .deb installs the rule, which is in deploy/udev",
	},
}

const (
	procmapQuery = 0xc0686611 // PROCMAP_QUERY
	pagemapScan  = 0xc0606610 // PAGEMAP_SCAN
)

func tryOpen(path string) func() error {
	return func() error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return f.Close()
	}
}

// tryIoctl makes a request with no argument. A kernel that knows it fails on the address.
func tryIoctl(path string, request uint) func() error {
	return func() error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := unix.IoctlSetInt(int(f.Fd()), request, 0); !errors.Is(err, unix.EFAULT) {
			return fmt.Errorf("%s does not know the request: %w", path, err)
		}
		return nil
	}
}

func tryFileSystem(kind string) func() error {
	return func() error {
		fs, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("fsopen", err)
		}
		return unix.Close(fs)
	}
}

func tryFUSE() error {
	_, err := fuseFlags()
	return err
}

func tryIdmappedFUSE() error {
	const allowIdmap = 1 << 40 // FUSE_ALLOW_IDMAP
	if flags, err := fuseFlags(); err == nil && flags&allowIdmap == 0 {
		return errors.New("the kernel does not offer it")
	}
	return nil // tryFUSE reports an error
}

// fuseFlags makes a file system that is never mounted, and returns what the kernel offers in its first request.
func fuseFlags() (uint64, error) {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	defer unix.Close(device)
	fs, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(fs)
	for key, value := range map[string]string{"fd": strconv.Itoa(device), "rootmode": "40000", "user_id": "0", "group_id": "0"} {
		if err := unix.FsconfigSetString(fs, key, value); err != nil {
			return 0, fmt.Errorf("cannot use /dev/fuse: %w", err)
		}
	}
	if err := unix.FsconfigCreate(fs); err != nil {
		return 0, fmt.Errorf("cannot use /dev/fuse: %w", err)
	}
	// FUSE_INIT is a header of 40 bytes, three words, and the two halves of the flags.
	const flagsAt = 40 + 3*4
	request := make([]byte, 64<<10)
	if _, err := unix.Read(device, request); err != nil {
		return 0, &os.PathError{Op: "read", Path: "/dev/fuse", Err: err}
	}
	return binary.LittleEndian.Uint64(request[flagsAt:]), nil
}

func tryLoop() error {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer control.Close()
	_, err = unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	return os.NewSyscallError("find a free one", err)
}

func tryMkfs() error {
	for _, name := range []string{"mkfs.ext4", "/usr/sbin/mkfs.ext4", "/sbin/mkfs.ext4"} {
		if _, err := exec.LookPath(name); err == nil {
			return nil
		}
	}
	return exec.ErrNotFound
}

func tryThreadPidfd() error {
	const thread = unix.O_EXCL // PIDFD_THREAD
	fd, err := unix.PidfdOpen(os.Getpid(), thread)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	return unix.Close(fd)
}

func tryTimerIDs() error {
	if _, err := unix.PrctlRetInt(unix.PR_TIMER_CREATE_RESTORE_IDS, unix.PR_TIMER_CREATE_RESTORE_IDS_GET, 0, 0, 0); err != nil {
		return errors.New("the kernel does not offer it")
	}
	return nil
}

func tryUntracedOverride() error {
	if !tracee.AnybodyOverrides() {
		return errors.New("the kernel does not allow it")
	}
	return nil
}

func trySingleKills() error {
	own, err := cgroup.Own()
	if err != nil {
		return err
	}
	return own.CheckKillsAreSingle()
}

func tryUdevRule() error {
	if _, err := os.Stat("/run/udev/control"); err != nil {
		return nil // udev is not running
	}
	for _, dir := range []string{"/usr/lib", "/etc", "/run"} {
		if _, err := os.Stat(dir + "/udev/rules.d/10-forkyard.rules"); err == nil {
			return nil
		}
	}
	return errors.New("10-forkyard.rules is not installed")
}
