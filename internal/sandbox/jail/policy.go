package jail

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/sockopt"
)

// capabilities are what root has in a jail: Docker's, less MKNOD.
//
// NET_RAW is there only because a program whose file asks for it, as ping does, cannot otherwise start.
// The filter denies what it would allow: raw and packet sockets, and the options in privilegedOptions.
var capabilities = []int{
	unix.CAP_AUDIT_WRITE, unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_KILL,
	unix.CAP_NET_BIND_SERVICE, unix.CAP_NET_RAW, unix.CAP_SETFCAP, unix.CAP_SETGID, unix.CAP_SETPCAP, unix.CAP_SETUID, unix.CAP_SYS_CHROOT,
}

// policy is the seccomp allowlist. A call is left out if it is a way into the
// kernel that programs do not need, or if it makes state that capture cannot
// save. It then fails as on a kernel built without it, which programs expect.
// So is vmsplice: a pipe would keep whole huge pages of a base alive, at the daemon's cost.
//
// Init lives under the same filter, and passes key as the sixth argument of the
// calls that only it may make. That is a second lock: all of them also need a
// capability that only init has, or are harmless.
func policy(key uint64, supervised bool) filter {
	initOnly := func(errno unix.Errno) filter {
		return choose(arg(5), fail(errno), is(choose(arg(5)+4, fail(errno), is(allow, uint32(key>>32))), uint32(key)))
	}
	// These calls could tell paged memory from ordinary memory.
	report := allow
	if supervised {
		report = notify
	}
	// These are denied either way. The supervisor fails them with the same error, and tells the command's caller why.
	explain := func(errno unix.Errno) filter {
		if supervised {
			return notify
		}
		return fail(errno)
	}
	// No file on a disk is longer than 16 TiB. An offset from there to 128 TiB is likely to be in /proc/PID/mem.
	atAnAddress := func(offset uint32) filter {
		return choose(arg(offset)+4, allow, has(allow, ^uint32(0x7fff)), has(report, 0x7000))
	}
	// Nothing stops a thread within one read or write, so those of 16 MiB or more are admitted first.
	ifLarge := func(otherwise filter) filter {
		return choose(arg(2)+4, choose(arg(2), otherwise, has(report, 0xff000000)), has(report, ^uint32(0)))
	}
	const (
		namespaces = unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET |
			unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP
		madvGuardInstall = 102
		archSetFS        = 0x1002
		archRequestAMX   = 0x1023
		archShadowStack  = 0x5001
		fileExtents      = 0xc020660b // FS_IOC_FIEMAP
		notifyAgain      = 0x80000000 // DN_MULTISHOT
	)
	sockets := choose(arg(0), fail(unix.EAFNOSUPPORT),
		is(allow, unix.AF_UNIX),
		is(internetSockets(), unix.AF_INET, unix.AF_INET6),
		is(fail(unix.EPERM), unix.AF_PACKET),
		is(choose(arg(2), fail(unix.EPROTONOSUPPORT), is(allow, unix.NETLINK_ROUTE, unix.NETLINK_SOCK_DIAG)), unix.AF_NETLINK))
	setrlimit, prlimit := limitCalls()
	// Those that look at arguments come first: the kernel caches the others' verdicts.
	// x32 calls have other numbers, and match nothing.
	native := choose(atNumber, fail(unix.ENOSYS),
		is(ifLarge(allow), unix.SYS_READ, unix.SYS_WRITE),
		is(ifLarge(atAnAddress(3)), unix.SYS_PREAD64, unix.SYS_PWRITE64),
		is(choose(arg(2), allow,
			is(report, unix.MADV_FREE, unix.MADV_WIPEONFORK),
			is(fail(unix.EINVAL), madvGuardInstall, unix.MADV_MERGEABLE)), unix.SYS_MADVISE),
		// These would tell of the host's size, and are answered with the sandbox's.
		is(report, unix.SYS_SYSINFO, unix.SYS_SCHED_GETAFFINITY, unix.SYS_SCHED_SETAFFINITY),
		is(report, unix.SYS_MREMAP),
		is(atAnAddress(1), unix.SYS_LSEEK),
		is(atAnAddress(3), unix.SYS_PREADV, unix.SYS_PWRITEV, unix.SYS_PREADV2, unix.SYS_PWRITEV2),
		is(choose(arg(0), allow, is(report, unix.PTRACE_TRACEME, unix.PTRACE_ATTACH, unix.PTRACE_SEIZE, unix.PTRACE_SETOPTIONS)), unix.SYS_PTRACE),
		is(choose(arg(1), allow,
			is(fail(unix.EPERM), unix.TIOCSTI, unix.TIOCSETD, unix.TIOCLINUX),
			// Where a file's blocks lie could tell of a disk's earlier users. Inherited files give the same error.
			is(fail(unix.EOPNOTSUPP), fileExtents)), unix.SYS_IOCTL),
		// No capture can read back what F_NOTIFY watches. A call that names no event only ends a watch.
		is(choose(arg(1), allow, is(choose(arg(2), fail(unix.EINVAL), is(allow, 0, notifyAgain)), unix.F_NOTIFY)), unix.SYS_FCNTL),
		is(choose(arg(0), allow, has(fail(unix.EPERM), namespaces)), unix.SYS_CLONE),
		is(choose(arg(0), allow, has(initOnly(unix.EPERM), namespaces|unix.CLONE_NEWTIME)), unix.SYS_UNSHARE),
		// Root has init's uid, which is all that the kernel asks of whoever lowers its limits.
		is(choose(arg(0), prlimit, is(fail(unix.EPERM), 1)), unix.SYS_PRLIMIT64),
		is(setrlimit, unix.SYS_SETRLIMIT),
		is(sockets, unix.SYS_SOCKET, unix.SYS_SOCKETPAIR),
		is(socketOptions(), unix.SYS_SETSOCKOPT),
		is(choose(arg(0), allow, is(explain(unix.EINVAL), unix.PR_SET_SECCOMP), is(fail(unix.EINVAL), unix.PR_SET_SYSCALL_USER_DISPATCH,
			unix.PR_SET_MDWE, unix.PR_SCHED_CORE, unix.PR_SET_MEMORY_MERGE)), unix.SYS_PRCTL),
		// A program sets its first thread's storage as it starts, and is then given its stubs.
		is(choose(arg(0), allow, is(report, archSetFS), is(fail(unix.EINVAL), archRequestAMX, archShadowStack)), unix.SYS_ARCH_PRCTL),
		is(explain(unix.EINVAL), unix.SYS_SECCOMP),
		is(explain(unix.ENOSYS), unix.SYS_MQ_OPEN),
		// sync would flush every disk of the host. A sandbox's own is durable only by snapshot.
		is(fail(0), unix.SYS_SYNC),
		is(allow, ordinaryCalls...),
		is(initOnly(unix.EPERM), initCalls...),
		is(fail(unix.EPERM), privilegedCalls...))
	return choose(atArch, explain(unix.ENOSYS), is(native, unix.AUDIT_ARCH_X86_64))
}

// internetSockets allows TCP, UDP and the datagram sockets of ping. Other types fail as they do without NET_RAW.
func internetSockets() filter {
	withFlags := func(kind uint32) []uint32 {
		return []uint32{kind, kind | unix.SOCK_CLOEXEC, kind | unix.SOCK_NONBLOCK, kind | unix.SOCK_CLOEXEC | unix.SOCK_NONBLOCK}
	}
	protocols := func(allowed ...uint32) filter {
		return choose(arg(2), fail(unix.EPROTONOSUPPORT), is(allow, allowed...))
	}
	return choose(arg(1), fail(unix.ESOCKTNOSUPPORT),
		is(protocols(0, unix.IPPROTO_TCP), withFlags(unix.SOCK_STREAM)...),
		is(protocols(0, unix.IPPROTO_UDP, unix.IPPROTO_ICMP, unix.IPPROTO_ICMPV6), withFlags(unix.SOCK_DGRAM)...),
		is(fail(unix.EPERM), append(withFlags(unix.SOCK_RAW), withFlags(unix.SOCK_PACKET)...)...))
}

// privilegedOptions are, by level, the socket options that NET_RAW would let a program set, and that no capture keeps.
var privilegedOptions = map[int]uint32{
	unix.SOL_SOCKET: unix.SO_MARK,
	unix.SOL_IP:     unix.IP_TRANSPARENT,
	unix.SOL_IPV6:   unix.IPV6_TRANSPARENT,
}

// socketOptions allows those that a capture knows. The others fail as on an older kernel.
func socketOptions() filter {
	// Which groups a socket has joined cannot be read back. This is the error where no interface has multicast.
	join := func(names ...uint32) []branch {
		return []branch{is(fail(unix.ENODEV), append(names, unix.MCAST_JOIN_GROUP, unix.MCAST_JOIN_SOURCE_GROUP)...)}
	}
	denied := map[int][]branch{
		unix.SOL_TCP:  {is(fail(unix.ENOENT), unix.TCP_ULP)},
		unix.SOL_IP:   join(unix.IP_ADD_MEMBERSHIP, unix.IP_ADD_SOURCE_MEMBERSHIP),
		unix.SOL_IPV6: join(unix.IPV6_ADD_MEMBERSHIP),
	}
	for level, name := range privilegedOptions {
		denied[level] = append(denied[level], is(fail(unix.EPERM), name))
	}
	var levels []branch
	for _, l := range sockopt.Levels {
		var names []uint32
		for _, name := range slices.Concat(l.Kept, l.Others, l.Hints) {
			names = append(names, uint32(name))
		}
		levels = append(levels, is(choose(arg(2), fail(unix.ENOPROTOOPT), append(denied[l.Level], is(allow, names...))...), uint32(l.Level)))
	}
	return choose(arg(1), fail(unix.ENOPROTOOPT), levels...)
}

var initCalls = []uint32{
	unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSOPEN, unix.SYS_FSPICK, unix.SYS_MOUNT, unix.SYS_MOUNT_SETATTR,
	unix.SYS_MOVE_MOUNT, unix.SYS_OPEN_TREE, unix.SYS_PIVOT_ROOT, unix.SYS_SETDOMAINNAME, unix.SYS_SETHOSTNAME, unix.SYS_SETNS,
	unix.SYS_UMOUNT2,
}

// privilegedCalls fail as they do for anybody without privilege.
var privilegedCalls = []uint32{
	unix.SYS_ACCT, unix.SYS_BPF, unix.SYS_CLOCK_SETTIME, unix.SYS_DELETE_MODULE, unix.SYS_FANOTIFY_INIT, unix.SYS_FINIT_MODULE,
	unix.SYS_INIT_MODULE, unix.SYS_IOPERM, unix.SYS_IOPL, unix.SYS_KEXEC_FILE_LOAD, unix.SYS_KEXEC_LOAD,
	unix.SYS_OPEN_BY_HANDLE_AT, unix.SYS_PERF_EVENT_OPEN, unix.SYS_QUOTACTL, unix.SYS_REBOOT, unix.SYS_SETTIMEOFDAY,
	unix.SYS_SWAPOFF, unix.SYS_SWAPON, unix.SYS_SYSLOG, unix.SYS_USERFAULTFD, unix.SYS_VHANGUP,
}

var ordinaryCalls = []uint32{
	unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_ACCESS, unix.SYS_ADJTIMEX, unix.SYS_ALARM, unix.SYS_BIND, unix.SYS_BRK,
	unix.SYS_CAPGET, unix.SYS_CAPSET, unix.SYS_CHDIR, unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_CHROOT, unix.SYS_CLOCK_ADJTIME,
	unix.SYS_CLOCK_GETRES, unix.SYS_CLOCK_GETTIME, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLONE3, unix.SYS_CLOSE,
	unix.SYS_CLOSE_RANGE, unix.SYS_CONNECT, unix.SYS_COPY_FILE_RANGE, unix.SYS_CREAT, unix.SYS_DUP, unix.SYS_DUP2,
	unix.SYS_DUP3, unix.SYS_EPOLL_CREATE, unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT,
	unix.SYS_EPOLL_PWAIT2, unix.SYS_EPOLL_WAIT, unix.SYS_EVENTFD, unix.SYS_EVENTFD2, unix.SYS_EXECVE, unix.SYS_EXECVEAT,
	unix.SYS_EXIT, unix.SYS_EXIT_GROUP, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_FADVISE64, unix.SYS_FALLOCATE,
	unix.SYS_FCHDIR, unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT,
	unix.SYS_FDATASYNC, unix.SYS_FGETXATTR, unix.SYS_FLISTXATTR, unix.SYS_FLOCK, unix.SYS_FORK,
	unix.SYS_FREMOVEXATTR, unix.SYS_FSETXATTR, unix.SYS_FSTAT, unix.SYS_FSTATFS, unix.SYS_FSYNC, unix.SYS_FTRUNCATE,
	unix.SYS_FUTEX, unix.SYS_FUTIMESAT, unix.SYS_GET_ROBUST_LIST, unix.SYS_GETCPU, unix.SYS_GETCWD, unix.SYS_GETDENTS,
	unix.SYS_GETDENTS64, unix.SYS_GETEGID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETGROUPS, unix.SYS_GETITIMER,
	unix.SYS_GETPEERNAME, unix.SYS_GETPGID, unix.SYS_GETPGRP, unix.SYS_GETPID, unix.SYS_GETPPID, unix.SYS_GETPRIORITY,
	unix.SYS_GETRANDOM, unix.SYS_GETRESGID, unix.SYS_GETRESUID, unix.SYS_GETRLIMIT, unix.SYS_GETRUSAGE, unix.SYS_GETSID,
	unix.SYS_GETSOCKNAME, unix.SYS_GETSOCKOPT, unix.SYS_GETTID, unix.SYS_GETTIMEOFDAY, unix.SYS_GETUID, unix.SYS_GETXATTR,
	unix.SYS_INOTIFY_ADD_WATCH, unix.SYS_INOTIFY_INIT, unix.SYS_INOTIFY_INIT1, unix.SYS_INOTIFY_RM_WATCH, unix.SYS_IOPRIO_GET,
	unix.SYS_IOPRIO_SET, unix.SYS_KCMP, unix.SYS_KILL, unix.SYS_LCHOWN, unix.SYS_LGETXATTR, unix.SYS_LINK, unix.SYS_LINKAT,
	unix.SYS_LISTEN, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_LSEEK, unix.SYS_LSETXATTR,
	unix.SYS_LSTAT, unix.SYS_MEMBARRIER, unix.SYS_MEMFD_CREATE, unix.SYS_MINCORE, unix.SYS_MKDIR, unix.SYS_MKDIRAT,
	unix.SYS_MKNOD, unix.SYS_MKNODAT, unix.SYS_MLOCK, unix.SYS_MLOCK2, unix.SYS_MLOCKALL, unix.SYS_MMAP, unix.SYS_MPROTECT,
	unix.SYS_MSGCTL, unix.SYS_MSGGET, unix.SYS_MSGRCV, unix.SYS_MSGSND, unix.SYS_MSYNC, unix.SYS_MUNLOCK, unix.SYS_MUNLOCKALL,
	unix.SYS_MUNMAP, unix.SYS_NANOSLEEP, unix.SYS_NEWFSTATAT, unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_PAUSE,
	unix.SYS_PERSONALITY, unix.SYS_PIDFD_GETFD, unix.SYS_PIDFD_OPEN, unix.SYS_PIDFD_SEND_SIGNAL, unix.SYS_PIPE, unix.SYS_PIPE2,
	unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2,
	unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PSELECT6, unix.SYS_PWRITE64,
	unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_READ, unix.SYS_READAHEAD, unix.SYS_READLINK, unix.SYS_READLINKAT,
	unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMMSG, unix.SYS_RECVMSG, unix.SYS_REMOVEXATTR, unix.SYS_RENAME,
	unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_RESTART_SYSCALL, unix.SYS_RMDIR, unix.SYS_RSEQ, unix.SYS_RT_SIGACTION,
	unix.SYS_RT_SIGPENDING, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGSUSPEND,
	unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_SCHED_GET_PRIORITY_MAX, unix.SYS_SCHED_GET_PRIORITY_MIN,
	unix.SYS_SCHED_GETATTR, unix.SYS_SCHED_GETPARAM, unix.SYS_SCHED_GETSCHEDULER,
	unix.SYS_SCHED_RR_GET_INTERVAL, unix.SYS_SCHED_SETATTR, unix.SYS_SCHED_SETPARAM,
	unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_YIELD, unix.SYS_SELECT, unix.SYS_SEMCTL, unix.SYS_SEMGET, unix.SYS_SEMOP,
	unix.SYS_SEMTIMEDOP, unix.SYS_SENDFILE, unix.SYS_SENDMMSG, unix.SYS_SENDMSG, unix.SYS_SENDTO, unix.SYS_SET_ROBUST_LIST,
	unix.SYS_SET_TID_ADDRESS, unix.SYS_SETFSGID, unix.SYS_SETFSUID, unix.SYS_SETGID, unix.SYS_SETGROUPS, unix.SYS_SETITIMER,
	unix.SYS_SETPGID, unix.SYS_SETPRIORITY, unix.SYS_SETREGID, unix.SYS_SETRESGID, unix.SYS_SETRESUID, unix.SYS_SETREUID,
	unix.SYS_SETSID, unix.SYS_SETUID, unix.SYS_SETXATTR, unix.SYS_SHMAT, unix.SYS_SHMCTL, unix.SYS_SHMDT,
	unix.SYS_SHMGET, unix.SYS_SHUTDOWN, unix.SYS_SIGALTSTACK, unix.SYS_SIGNALFD, unix.SYS_SIGNALFD4, unix.SYS_SPLICE,
	unix.SYS_STAT, unix.SYS_STATFS, unix.SYS_STATX, unix.SYS_SYMLINK, unix.SYS_SYMLINKAT, unix.SYS_SYNC_FILE_RANGE,
	unix.SYS_SYNCFS, unix.SYS_TEE, unix.SYS_TGKILL, unix.SYS_TIME, unix.SYS_TIMER_CREATE,
	unix.SYS_TIMER_DELETE, unix.SYS_TIMER_GETOVERRUN, unix.SYS_TIMER_GETTIME, unix.SYS_TIMER_SETTIME, unix.SYS_TIMERFD_CREATE,
	unix.SYS_TIMERFD_GETTIME, unix.SYS_TIMERFD_SETTIME, unix.SYS_TIMES, unix.SYS_TKILL, unix.SYS_TRUNCATE, unix.SYS_UMASK,
	unix.SYS_UNAME, unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_UTIME, unix.SYS_UTIMENSAT, unix.SYS_UTIMES, unix.SYS_VFORK,
	unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_WRITE, unix.SYS_WRITEV,
}
