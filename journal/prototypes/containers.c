// A prototype: restores the isolation between the containers of one sandbox, as a restore would have to. It runs as root.
//
//	cc -O1 -o containers containers.c && ./containers namespaces|landlock COUNT [probe]
//
// As in a restore, init is root of a user namespace, and every process is a clone that shares init's descriptors, with a chosen pid.
// Each container has a first process and a command whose parent is init. The last container has a connection with the first.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/rtnetlink.h>
#include <linux/sched.h>
#include <linux/veth.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define must(x) ({ long r_ = (long)(x); if (r_ < 0) { perror(#x); _exit(1); } r_; })
enum { most = 16, port = 5432 };
static int nested, count, probes, nets[most], ends[2];
static volatile struct { int ready[most], commands, go, done; } *shared;

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static void await(volatile int *word, int value) { while (*word < value) usleep(50); }

// inner is zero for a process of the sandbox's own pid namespace.
static int clone_as(uint64_t flags, int inner, int outer) {
	int ids[] = {inner, outer};
	struct clone_args a = {.flags = flags | CLONE_FILES, .exit_signal = flags & CLONE_PARENT ? 0 : SIGCHLD,
		.set_tid = (uintptr_t)(ids + !inner), .set_tid_size = 1 + !!inner};
	return must(syscall(SYS_clone3, &a, sizeof a));
}

static struct rtattr *put(struct nlmsghdr *h, int type, const void *data, int size) {
	struct rtattr *a = (void *)((char *)h + NLMSG_ALIGN(h->nlmsg_len));
	*a = (struct rtattr){RTA_LENGTH(size), type};
	memcpy(RTA_DATA(a), data, size);
	h->nlmsg_len = NLMSG_ALIGN(h->nlmsg_len) + RTA_ALIGN(a->rta_len);
	return a;
}
static void end(struct nlmsghdr *h, struct rtattr *a) { a->rta_len = (char *)h + h->nlmsg_len - (char *)a; }

// add_link makes a bridge, or a veth from that to eth0 in a namespace.
static void add_link(const char *name, int peer) {
	struct { struct nlmsghdr h; struct ifinfomsg i; char rest[512]; } m = {
		{NLMSG_LENGTH(sizeof m.i), RTM_NEWLINK, NLM_F_REQUEST | NLM_F_CREATE | NLM_F_ACK}, {.ifi_flags = IFF_UP, .ifi_change = IFF_UP}};
	put(&m.h, IFLA_IFNAME, name, strlen(name) + 1);
	if (peer >= 0) put(&m.h, IFLA_MASTER, &(int){if_nametoindex("br0")}, 4);
	struct rtattr *info = put(&m.h, IFLA_LINKINFO, "", 0);
	put(&m.h, IFLA_INFO_KIND, peer < 0 ? "bridge" : "veth", peer < 0 ? 6 : 4);
	if (peer >= 0) {
		struct rtattr *data = put(&m.h, IFLA_INFO_DATA, "", 0), *other = put(&m.h, VETH_INFO_PEER, &(struct ifinfomsg){}, sizeof m.i);
		put(&m.h, IFLA_IFNAME, "eth0", 5), put(&m.h, IFLA_NET_NS_FD, &peer, 4);
		end(&m.h, other), end(&m.h, data);
	}
	end(&m.h, info);
	int s = must(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
	must(send(s, &m, m.h.nlmsg_len, 0)), must(recv(s, &m, sizeof m, 0)), close(s);
	errno = -*(int *)NLMSG_DATA(&m.h);
	must(-errno);
}

static struct sockaddr_in address(int container, int number) {
	return (struct sockaddr_in){AF_INET, htons(number), {htonl(container < 0 ? INADDR_LOOPBACK : 0xc0a80002 + container)}};
}

static void make_networks(int hub) {
	add_link("br0", -1);
	for (int i = 0; i < count; i++) {
		char name[16];
		must(unshare(CLONE_NEWNET));
		nets[i] = must(open("/proc/thread-self/ns/net", O_RDONLY));
		int s = must(socket(AF_INET, SOCK_DGRAM, 0));
		must(setns(hub, CLONE_NEWNET));
		sprintf(name, "v%d", i), add_link(name, nets[i]);
		struct ifreq eth = {.ifr_name = "eth0"}, up = {.ifr_name = "eth0", .ifr_flags = IFF_UP}, lo = {.ifr_name = "lo", .ifr_flags = IFF_UP};
		*(struct sockaddr_in *)&eth.ifr_addr = address(i, 0);
		must(ioctl(s, SIOCSIFADDR, &eth)), must(ioctl(s, SIOCSIFFLAGS, &up)), must(ioctl(s, SIOCSIFFLAGS, &lo)), close(s);
	}
}

// rejoin is fds.Restorer.join, with each end in the namespace of its container.
static void rejoin(int hub) {
	struct sockaddr_in at[] = {address(0, port), address(count - 1, 40000)};
	for (int e = 0; e < 2; e++) {
		must(setns(nets[e * (count - 1)], CLONE_NEWNET));
		ends[e] = must(socket(AF_INET, SOCK_STREAM, 0));
		must(setsockopt(ends[e], SOL_TCP, TCP_REPAIR, &(int){1}, 4));
		for (int queue = TCP_RECV_QUEUE; queue <= TCP_SEND_QUEUE; queue++) {
			must(setsockopt(ends[e], SOL_TCP, TCP_REPAIR_QUEUE, &queue, 4));
			must(setsockopt(ends[e], SOL_TCP, TCP_QUEUE_SEQ, &(int){1000}, 4));
		}
		must(bind(ends[e], (void *)&at[e], sizeof *at)), must(connect(ends[e], (void *)&at[!e], sizeof *at));
	}
	for (int e = 0; e < 2; e++) must(setsockopt(ends[e], SOL_TCP, TCP_REPAIR, &(int){0}, 4));
	must(setns(hub, CLONE_NEWNET));
	char got[8];
	must(write(ends[0], "queued", 6)), must(recv(ends[1], got, 6, MSG_PEEK | MSG_WAITALL));
}

// settle leaves a process with its own descriptors and Docker's capabilities.
static void settle(int keep) {
	must(unshare(CLONE_FILES));
	for (int fd = 3; fd < 64; fd++) if (fd != keep) close(fd);
	struct __user_cap_data_struct docker[2] = {{0xa00425fb, 0xa00425fb, 0}};
	must(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, docker));
}

static void say(const char *what, int yes) { dprintf(1, "  %-52s%s\n", what, yes ? "yes" : "no"); }
static int opens(const char *format, int pid, int flags) {
	char path[64];
	sprintf(path, format, pid);
	return open(path, flags) >= 0;
}
static int reaches(struct sockaddr_in a) { return connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&a, sizeof a) == 0; }

static void probe(void) {
	const int sidecar = 100;
	char got[8];
	say("has its old pid", getpid() == (nested ? 7 : 101 + 100 * (count - 1)));
	say("has what was queued in its connection", read(ends[1], got, 8) == 6);
	say("reaches the sidecar's port", reaches(address(0, 80)));
	say("its first process is pid 1", opens("/proc/%d/root/own", 1, O_RDONLY));
	say("signals its own first process", kill(nested ? 1 : 100 * count, 0) == 0);
	say("reaches the sidecar's loopback", reaches(address(-1, 81)));
	say("sees the sidecar, and its command line", opens("/proc/%d/cmdline", sidecar, O_RDONLY));
	say("reads its variables", opens("/proc/%d/environ", sidecar, O_RDONLY));
	say("reads its files through /proc", opens("/proc/%d/root/own", sidecar, O_RDONLY));
	say("signals it", kill(sidecar, 0) == 0);
	say("sets its limit on CPU time, which kills", prlimit(sidecar, RLIMIT_CPU, &(struct rlimit){999, 999}, NULL) == 0);
	say("lowers its priority", setpriority(PRIO_PROCESS, sidecar, 19) == 0);
	say("reads its table of sockets", opens("/proc/%d/net/tcp", sidecar, O_RDONLY));
	must(chroot("/proc")), must(chdir("../../.."));
	say("reads its files by leaving a chroot", open("mnt/0/own", O_RDONLY) >= 0);
}

static void command(int i) {
	settle(i == count - 1 ? ends[1] : -1);
	__atomic_add_fetch(&shared->commands, 1, __ATOMIC_SEQ_CST);
	await(&shared->go, 1);
	if (i == count - 1 && probes) probe();
	if (i == count - 1) shared->done = 1;
	pause();
}

static void first_process(int i) {
	char root[16];
	sprintf(root, "/mnt/%d", i);
	must(setns(nets[i], CLONE_NEWNET)), must(chdir(root));
	must(mount(".", ".", NULL, MS_BIND, NULL)), must(chdir(root)), must(mount("proc", "proc", "proc", 0, NULL));
	must(mount(".", "/", NULL, MS_MOVE, NULL)), must(chroot(".")); // laid over the old root, as a jail's disk is
	for (int n = 0; n < 2 && i == 0; n++) {
		struct sockaddr_in a = address(n ? -1 : 0, 80 + n);
		int s = must(dup2(socket(AF_INET, SOCK_STREAM, 0), 70 + n));
		must(bind(s, (void *)&a, sizeof a)), must(listen(s, 4));
	}
	if (!nested) {
		uint64_t scopes[] = {0, 0, 3}; // signals and abstract sockets
		must(syscall(446, must(syscall(444, scopes, sizeof scopes, 0)), 0));
		// A domain cannot be entered, so whatever is to be in it must be cloned from here.
		if (!clone_as(CLONE_PARENT, 0, 101 + 100 * i)) command(i);
	}
	settle(i == 0 ? ends[0] : -1);
	shared->ready[i] = 1;
	pause();
}

static void init(void) {
	must(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL)), must(mount("proc", "/proc", "proc", 0, NULL)), must(mount("disk", "/mnt", "tmpfs", 0, NULL));
	for (int i = 0; i < count; i++) {
		char path[32];
		sprintf(path, "/mnt/%d", i), mkdir(path, 0755), must(chdir(path)), mkdir("proc", 0755), close(creat("own", 0644));
	}
	int hub = must(open("/proc/self/ns/net", O_RDONLY)), own = must(syscall(SYS_pidfd_open, 1, 0));
	double began = now();
	make_networks(hub);
	double networks = now();
	rejoin(hub);
	double joined = now();
	for (int i = 0; i < count; i++) {
		const int others = CLONE_NEWNS | CLONE_NEWIPC | CLONE_NEWUTS;
		int pid = clone_as(others | (nested ? CLONE_NEWPID : 0), nested, 100 + 100 * i);
		if (!pid) first_process(i);
		await(&shared->ready[i], 1);
		if (nested) { // as under `docker exec`, a command's parent is outside
			int first = must(syscall(SYS_pidfd_open, pid, 0));
			must(setns(first, CLONE_NEWPID));
			if (!clone_as(0, 7, 101 + 100 * i)) must(setns(first, others | CLONE_NEWNET)), command(i);
			must(setns(own, CLONE_NEWPID));
		}
		await(&shared->commands, i + 1);
	}
	dprintf(1, "%.2f %.2f %.2f ms for the networks, the connection and the processes\n", networks - began, joined - networks, now() - joined);
	shared->go = 1;
	await(&shared->done, 1);
	_exit(0);
}

int main(int argc, char **argv) {
	nested = !strcmp(argv[1], "namespaces"), count = atoi(argv[2]), probes = argc > 3;
	shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int mapped[2], status;
	must(pipe(mapped));
	int pid = must(syscall(SYS_clone, CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNS | CLONE_NEWNET | SIGCHLD, 0, 0, 0, 0));
	if (!pid) {
		must(read(mapped[0], &status, 1)), must(setresgid(0, 0, 0)), must(setresuid(0, 0, 0));
		prctl(PR_SET_DUMPABLE, 1), prctl(PR_SET_PDEATHSIG, SIGKILL);
		init();
	}
	for (int g = 0; g < 2; g++) {
		char path[32];
		sprintf(path, "/proc/%d/%cid_map", pid, "ug"[g]);
		must(dprintf(must(open(path, O_WRONLY)), "0 1900000000 65536"));
	}
	must(write(mapped[1], "", 1)), must(waitpid(pid, &status, 0));
	return status != 0;
}
