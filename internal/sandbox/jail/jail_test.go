package jail_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func sh(t testing.TB, j *jailtest.Jail, script string) string {
	t.Helper()
	out, status := j.Run(t, script)
	if status != 0 {
		t.Fatalf("%s: status %#x\n%s", script, status, out)
	}
	return out
}

func TestRootInsideIsNobodyOutside(t *testing.T) {
	factory, disk := jailtest.Factory(t, nil), jailtest.NewDisk(t)
	a, b := jailtest.StartOn(t, factory, disk, jail.Options{}), jailtest.StartOn(t, factory, disk, jail.Options{})
	// Jails that share a disk may have to share their ids.
	other := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	if a.FirstID() == other.FirstID() || a.FirstID() < jail.OwnIDs {
		t.Fatalf("the jails' ids begin at %d and %d", a.FirstID(), other.FirstID())
	}
	equal(t, jail.FirstIDOf(a.PID()), a.FirstID())
	equal(t, sh(t, a, "id -u; hostname; touch /f; chown 5:6 /f; su nobody -s /bin/sh -c 'id -u'; sleep 100 >/dev/null 2>&1 &"), "0\nsandbox\n65534\n")
	equal(t, sh(t, b, "stat -c %u:%g /f; cd /proc; echo [0-9]*; echo $$"), "5:6\n1 2\n2\n")
	equal(t, sh(t, b, "grep -E 'CapEff|SigBlk|SigIgn' /proc/self/status; ls /proc/self/fd | wc -l"),
		"SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\nCapEff:\t00000000a00425fb\n4\n")
}

func TestHostAndInitAreOutOfReach(t *testing.T) {
	factory := jailtest.Factory(t, nil)
	j := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	for _, attempt := range []string{
		"cat /proc/1/environ", "ls /proc/1/task/1/fd", "umount /proc/1/fd", "ls /proc/1/root/", "echo 1000 >/proc/1/oom_score_adj",
		"echo 1 >/proc/sys/net/ipv4/ip_forward", "echo 9 >/proc/sys/user/max_user_namespaces", "echo h >/proc/sysrq-trigger",
		"grep . /proc/kallsyms", "grep . /proc/cmdline", "ls /sys/fs/cgroup/cgroup.procs", "grep -w -e cgroup -e cgroup2 <(cut -d' ' -f3 /proc/mounts)", "echo 1 >/sys/fs/cgroup/pids.max", "rm /dev/null",
		"mknod /disk b 254 0", "umount /proc/keys", "mount -t tmpfs x /mnt", "unshare -U true", "hostname other",
	} {
		if out, status := j.Run(t, attempt); status == 0 {
			t.Errorf("%q succeeded: %s", attempt, out)
		}
	}
	equal(t, sh(t, j, "kill -KILL 1; kill -STOP 1; kill -SEGV 1; echo alive"), "alive\n")
	// Init's descriptors are covered with links, and the devices that a jail may change are its own.
	equal(t, sh(t, j, "readlink /proc/1/fd/*"), strings.Repeat("/dev/null\n", 3))
	sh(t, j, "chmod 0 /dev/full")
	other := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	equal(t, sh(t, other, "stat -Lc %a /dev/full"), "666\n")
	if info, err := os.Stat("/dev/full"); err != nil || info.Mode().Perm() != 0o666 {
		t.Errorf("the machine's /dev/full is %v: %v", info, err)
	}
	// The classic way out of a chroot ends at the jail's own root.
	equal(t, sh(t, j, `touch /inside; python3 -c '
import os
os.chroot("/tmp")
for _ in range(9): os.chdir("..")
print(os.path.exists("inside"))'`), "True\n")
}

func TestPolicy(t *testing.T) {
	const x32 = 1 << 30
	calls := []struct {
		want unix.Errno
		args []int
	}{
		{unix.ENOSYS, []int{unix.SYS_IO_URING_SETUP}},
		{unix.ENOSYS, []int{unix.SYS_KEYCTL}},
		{unix.ENOSYS, []int{unix.SYS_VMSPLICE}},
		{unix.ENOSYS, []int{unix.SYS_PROCESS_MADVISE}},
		{unix.ENOSYS, []int{unix.SYS_LANDLOCK_RESTRICT_SELF}},
		{unix.ENOSYS, []int{x32 | unix.SYS_GETPID}},
		{unix.EPERM, []int{unix.SYS_BPF}},
		{unix.EPERM, []int{unix.SYS_USERFAULTFD}},
		{unix.EPERM, []int{unix.SYS_PERF_EVENT_OPEN}},
		{unix.EPERM, []int{unix.SYS_SETNS}},
		{unix.EPERM, []int{unix.SYS_CLONE, unix.CLONE_NEWUSER}},
		{unix.EPERM, []int{unix.SYS_PTRACE, unix.PTRACE_SEIZE, 1}},
		{unix.EPERM, []int{unix.SYS_IOCTL, 0, unix.TIOCSTI}},
		{unix.EOPNOTSUPP, []int{unix.SYS_IOCTL, 99, 0xc020660b}}, // FS_IOC_FIEMAP
		{unix.EPERM, []int{unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_TCP}},
		{unix.EPERM, []int{unix.SYS_SOCKET, unix.AF_INET6, unix.SOCK_RAW | unix.SOCK_CLOEXEC, unix.IPPROTO_ICMPV6}},
		{unix.EPERM, []int{unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_PACKET}},
		{unix.EPERM, []int{unix.SYS_SOCKET, unix.AF_PACKET, unix.SOCK_DGRAM}},
		{unix.EPERM, []int{unix.SYS_SETSOCKOPT, 0, unix.SOL_IP, unix.IP_TRANSPARENT}},
		{unix.EPERM, []int{unix.SYS_SETSOCKOPT, 0, unix.SOL_IPV6, unix.IPV6_TRANSPARENT}},
		{unix.EPERM, []int{unix.SYS_SETSOCKOPT, 0, unix.SOL_SOCKET, unix.SO_MARK}},
		{unix.ENOPROTOOPT, []int{unix.SYS_SETSOCKOPT, 0, unix.SOL_SOCKET, unix.SO_ZEROCOPY}},
		{unix.EINVAL, []int{unix.SYS_PRCTL, unix.PR_SET_SECCOMP, 1}},
		{unix.EINVAL, []int{unix.SYS_FCNTL, -1, unix.F_NOTIFY, 4}},          // DN_CREATE
		{unix.EINVAL, []int{unix.SYS_FCNTL, -1, unix.F_NOTIFY, 0x80000004}}, // with DN_MULTISHOT
		{unix.EBADF, []int{unix.SYS_FCNTL, -1, unix.F_NOTIFY, 0x80000000}},  // that alone reaches the kernel
		{unix.EAFNOSUPPORT, []int{unix.SYS_SOCKET, unix.AF_VSOCK, unix.SOCK_STREAM}},
		{unix.EAFNOSUPPORT, []int{unix.SYS_SOCKET, unix.AF_ALG, unix.SOCK_SEQPACKET}},
		{unix.EPROTONOSUPPORT, []int{unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_MPTCP}},
		{unix.EPROTONOSUPPORT, []int{unix.SYS_SOCKET, unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_NETFILTER}},
	}
	script := `
import ctypes, mmap, struct
libc = ctypes.CDLL(None, use_errno=True)
def call(*args):
    failed = libc.syscall(*[ctypes.c_long(a) for a in (args + (0,) * 7)[:7]]) < 0
    print(ctypes.get_errno() if failed else "allowed", args)
`
	want := ""
	for _, c := range calls {
		args := strings.ReplaceAll(strings.Trim(fmt.Sprint(c.args), "[]"), " ", ", ")
		if len(c.args) == 1 {
			args += ","
		}
		script += "call(" + args + ")\n"
		want += fmt.Sprintf("%d (%s)\n", c.want, args)
	}
	// clone3 with CLONE_NEWUSER, which the filter cannot see.
	script += `
args = ctypes.create_string_buffer(struct.pack("8Q", 0x10000000, 0, 0, 0, 17, 0, 0, 0))
print(libc.syscall(435, args, 64))`
	equal(t, sh(t, jailtest.Start(t), "python3 -c '"+script+"'"), want+"-1\n")
}

func TestClocksAreShifted(t *testing.T) {
	offsets := jail.Clocks{Monotonic: 1000 * time.Hour, Boottime: 2000 * time.Hour}.Sub(jail.HostClocks())
	j := jailtest.StartOn(t, jailtest.Factory(t, nil), jailtest.NewDisk(t), jail.Options{Offsets: offsets})
	equal(t, sh(t, j, `python3 -c 'import time; print(time.monotonic() // 3600, time.clock_gettime(time.CLOCK_BOOTTIME) // 3600)'`), "1000.0 2000.0\n")
}

func TestSpawnSaysWhichStepFailed(t *testing.T) {
	j := jailtest.Start(t)
	_, err := j.Spawn(t.Context(), jail.Command{Argv: []string{"/etc/passwd"}, Files: [3]int{jail.NullInput, 1, 2}})
	var failed *jail.CallError
	if !errors.As(err, &failed) || *failed != (jail.CallError{What: jail.StepExec, Errno: unix.EACCES}) {
		t.Fatal(err)
	}
	equal(t, sh(t, j, "echo fine"), "fine\n")
}

func groupsBeneath(t *testing.T, group *cgroup.Group) (all []string) {
	var dirs map[string]string
	check(t, json.Unmarshal([]byte(group.Name()), &dirs))
	for _, dir := range dirs {
		found, err := filepath.Glob(dir + "/*/cgroup.procs")
		check(t, err)
		all = append(all, found...)
	}
	return all
}

func TestNothingIsLeftBehind(t *testing.T) {
	ceiling := jailtest.Ceiling(t, 1<<30)
	crashed, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling})
	check(t, err)
	orphan := jailtest.StartOn(t, crashed, jailtest.NewDisk(t), jail.Options{})
	sh(t, orphan, "sleep 1000 >/dev/null 2>&1 &")
	check(t, orphan.Cgroup().Freeze())

	next, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling, Pool: 3})
	check(t, err)
	<-orphan.Gone()
	orphan.Close()
	j := jailtest.StartOn(t, next, jailtest.NewDisk(t), jail.Options{})
	sh(t, j, "sleep 1000 >/dev/null 2>&1 &")
	check(t, errors.Join(next.Close(), crashed.Close()))
	equal(t, fmt.Sprint(groupsBeneath(t, ceiling)), "[]")
	eventually(t, "init is gone", func() bool {
		stat, err := os.ReadFile("/proc/" + strconv.Itoa(j.PID()) + "/stat")
		return err != nil || strings.Contains(string(stat), ") Z ")
	})
}

// The fence freezes the group above all jails, for as long as etcd is away.
func TestAJailThatIsClosedWhileFrozenIsFreed(t *testing.T) {
	const timeout = 3 * time.Second
	jail.SetTeardownTimeout(t, timeout)
	ceiling := jailtest.Ceiling(t, 1<<30)
	f, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling})
	check(t, err)
	j := jailtest.StartOn(t, f, jailtest.NewDisk(t), jail.Options{})
	check(t, ceiling.Freeze())
	eventually(t, "it is frozen", func() bool { return !ceiling.Freezing() })
	thawed := make(chan error)
	time.AfterFunc(timeout+time.Second, func() { thawed <- ceiling.Thaw() })
	j.Close()
	check(t, <-thawed)
	if err := j.Cgroup().SetProcesses(10); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("its group has not been released: %v", err)
	}
	jail.SetTeardownTimeout(t, time.Minute)
	check(t, f.Close())
}

func TestCheckFindsNothingMissing(t *testing.T) {
	for _, f := range append(jail.Inspect(), jail.Try(t.Context())...) {
		if f.Err != nil {
			t.Errorf("%s: %v", f.Name, f.Err)
		}
	}
}

func BenchmarkSpawn(b *testing.B) {
	j := jailtest.Start(b)
	for b.Loop() {
		pid, err := j.Spawn(b.Context(), jail.Command{Argv: []string{"/bin/bash", "-c", ":"}, Files: [3]int{jail.NullInput, 1, 2}})
		check(b, err)
		j.Wait(b, pid)
	}
}

// BenchmarkSpawnUnconfined is the floor for BenchmarkSpawn.
func BenchmarkSpawnUnconfined(b *testing.B) {
	for b.Loop() {
		p, err := os.StartProcess("/bin/bash", []string{"bash", "-c", ":"}, &os.ProcAttr{Env: []string{}, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
		check(b, err)
		_, err = p.Wait()
		check(b, err)
	}
}

func TestDeadZygoteIsReplaced(t *testing.T) {
	ceiling := jailtest.Ceiling(t, 1<<30)
	factory, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling})
	check(t, err)
	t.Cleanup(func() { check(t, factory.Close()) })
	before := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})

	group, err := ceiling.Child("zygote")
	check(t, err)
	check(t, group.Kill(t.Context()))

	// A start that is under way at the death may fail, and is tried again by its caller.
	eventually(t, "a jail can be made", func() bool {
		owner, users, err := factory.NewOwner(t.Context())
		if err == nil {
			users.Close()
			owner.Close()
		}
		return err == nil
	})
	after := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	for _, j := range []*jailtest.Jail{before, after} {
		equal(t, sh(t, j, "grep Seccomp: /proc/self/status"), "Seccomp:\t2\n")
	}
}
