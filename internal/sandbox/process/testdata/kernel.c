// State that the kernel keeps for threads and processes.
#include "check.h"
#include <fenv.h>
#include <grp.h>
#include <linux/capability.h>
#include <linux/membarrier.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>

static volatile int caught, on_stack;
static char stack[65536];
static void handler(int signal) {
	char *here = __builtin_frame_address(0);
	caught = signal, on_stack = here > stack && here < stack + sizeof stack;
}

static void signals_case(void) {
	sigset_t all;
	siginfo_t info;
	sigfillset(&all);
	sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0);
	sigaction(SIGTRAP, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_ONSTACK}, 0);
	signal(SIGTERM, SIG_IGN);
	sigprocmask(SIG_BLOCK, &all, 0);
	raise(SIGTRAP), raise(SIGSTKFLT);
	for (int i = 0; i < 40; i++)
		sigqueue(getpid(), SIGRTMIN, (union sigval){i});
	moved();
	sigdelset(&all, SIGTRAP);
	CHECK(sigwaitinfo(&all, &info) == SIGSTKFLT);
	for (int i = 0; i < 40; i++)
		CHECK(sigwaitinfo(&all, &info) == SIGRTMIN && info.si_int == i && info.si_pid == getpid());
	CHECK(sigtimedwait(&all, &info, &(struct timespec){0}) < 0 && !caught);
	sigprocmask(SIG_SETMASK, &all, 0);
	CHECK(caught == SIGTRAP && on_stack && signal(SIGTERM, SIG_DFL) == SIG_IGN);
}

static pthread_mutex_t robust;
static pthread_barrier_t barrier;
static void *holder(void *unused) {
	char name[16];
	pid_t tid = gettid();
	prctl(PR_SET_NAME, "a) b\n");
	fesetround(FE_UPWARD);
	setpriority(PRIO_PROCESS, tid, 7);
	pthread_mutex_lock(&robust);
	pthread_barrier_wait(&barrier);
	pthread_barrier_wait(&barrier);
	prctl(PR_GET_NAME, name);
	CHECK(gettid() == tid && !strcmp(name, "a) b\n") && fegetround() == FE_UPWARD && getpriority(PRIO_PROCESS, tid) == 7);
	return 0;
}

static void threads_case(void) {
	pthread_t thread;
	pthread_mutexattr_t attr;
	pthread_mutexattr_init(&attr);
	pthread_mutexattr_setrobust(&attr, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_init(&robust, &attr);
	pthread_barrier_init(&barrier, 0, 2);
	CHECK(!syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
	pthread_create(&thread, 0, holder, 0);
	pthread_barrier_wait(&barrier);
	moved();
	pthread_barrier_wait(&barrier);
	CHECK(!pthread_join(thread, 0) && pthread_mutex_lock(&robust) == EOWNERDEAD && fegetround() == FE_TONEAREST);
	CHECK(!syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
}

static void vectors_case(void) {
	char in[32] = "thirty-one bytes in a register.", out[32], c;
	long nr = SYS_read;
	CHECK(__builtin_cpu_supports("avx"));
	dprintf(1, "ready\n");
	asm volatile("vmovdqu %2, %%ymm9; syscall; vmovdqu %%ymm9, %1"
		: "+a"(nr), "=m"(out) : "m"(in), "D"(0), "S"(&c), "d"(1) : "rcx", "r11", "xmm9", "memory");
	CHECK(nr == 1 && !memcmp(in, out, 32));
}

// Everything in /proc/self/status that must not change.
static char *status(void) {
	char *all = calloc(1, 8192), line[512];
	FILE *f = fopen("/proc/self/status", "r");
	while (fgets(line, sizeof line, f))
		if (strstr("Nam Uma Tgi Pid PPi Tra Uid Gid Gro NSp NSs Cap NoN Sec Cpu THP", strndupa(line, 3)) || strstr("SigBlk SigIgn SigCgt", strndupa(line, 6)))
			strcat(all, line);
	fclose(f);
	return all;
}

static void credentials_case(void) {
	struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
	int kill_only = 1 << CAP_KILL, parent_signal;
	struct __user_cap_data_struct caps[2] = {{0, kill_only, kill_only}};
	CHECK(!prctl(PR_CAPBSET_DROP, CAP_CHOWN) && !prctl(PR_SET_KEEPCAPS, 1) && !setgroups(2, (gid_t[]){5, 6}));
	CHECK(!setresgid(10, 11, 12) && !setresuid(20, 21, 22) && !syscall(SYS_capset, &header, caps));
	CHECK(!prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
	prctl(PR_SET_PDEATHSIG, SIGUSR2);
	char *before = status();
	moved();
	prctl(PR_GET_PDEATHSIG, &parent_signal);
	CHECK(!strcmp(before, status()) && prctl(PR_GET_KEEPCAPS) == 1 && !prctl(PR_GET_DUMPABLE) && parent_signal == SIGUSR2);
}

static void attributes_case(void) {
	cpu_set_t one = {0};
	struct rlimit limit;
	char before_exe[4096] = "", exe[4096] = "", cwd[4096];
	CPU_SET(sched_getcpu(), &one);
	CHECK(!sched_setaffinity(0, sizeof one, &one) && !sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}));
	CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){50, 60}) && !chdir("/usr") && !prctl(PR_SET_TIMERSLACK, 12345));
	umask(027), personality(ADDR_NO_RANDOMIZE), prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
	CHECK(readlink("/proc/self/exe", before_exe, sizeof exe) > 0);
	char *before = status();
	moved();
	getrlimit(RLIMIT_NOFILE, &limit);
	CHECK(!strcmp(before, status()) && limit.rlim_cur == 50 && limit.rlim_max == 60 && !strcmp(getcwd(cwd, sizeof cwd), "/usr"));
	CHECK(personality(-1) == ADDR_NO_RANDOMIZE && sched_getscheduler(0) == SCHED_BATCH && prctl(PR_GET_TIMERSLACK) == 12345);
	CHECK(readlink("/proc/self/exe", exe, sizeof exe) > 0 && !strcmp(exe, before_exe) && prctl(PR_GET_DUMPABLE) == 1);
	for (int fd = 3; fd < 50; fd++)
		CHECK(fcntl(fd, F_GETFD) < 0);
}

static void chroot_case(void) {
	CHECK(!chroot("/usr") && !chdir("/lib"));
	moved();
	CHECK(!access("../bin/env", F_OK) && access("/proc", F_OK));
}

static void timers_case(void) {
	timer_t first, second;
	struct itimerspec left;
	struct itimerval cpu;
	siginfo_t info;
	sigset_t all;
	sigfillset(&all);
	sigprocmask(SIG_BLOCK, &all, 0);
	struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 42, ._sigev_un._tid = gettid()};
	CHECK(!timer_create(CLOCK_REALTIME, 0, &first) && !timer_create(CLOCK_MONOTONIC, &event, &second) && !timer_delete(first));
	double began = now();
	timer_settime(second, 0, &(struct itimerspec){{100, 0}, {0, 300000000}}, 0);
	setitimer(ITIMER_REAL, &(struct itimerval){{0}, {0, 400000}}, 0);
	setitimer(ITIMER_PROF, &(struct itimerval){{7}, {100}}, 0);
	moved();
	CHECK(sigwaitinfo(&all, &info) == SIGUSR1 && info.si_int == 42 && now() - began >= 0.3);
	CHECK(sigwaitinfo(&all, &info) == SIGALRM && now() - began >= 0.4);
	CHECK(!timer_gettime(second, &left) && left.it_interval.tv_sec == 100 && timer_gettime(first, &left));
	CHECK(!getitimer(ITIMER_PROF, &cpu) && cpu.it_interval.tv_sec == 7 && cpu.it_value.tv_sec > 90);
}

// A move stops the monotonic clock for a while, and not the wall clock.
static void wall_timers_case(void) {
	timer_t at, after;
	struct itimerspec left, set = {.it_value = {time(0) + 1000}};
	struct timespec wall;
	CHECK(!timer_create(CLOCK_REALTIME, 0, &at) && !timer_settime(at, TIMER_ABSTIME, &set, 0) && !timer_create(CLOCK_REALTIME, 0, &after));
	double began = now();
	CHECK(!timer_settime(after, 0, &(struct itimerspec){.it_value = {1000}}, 0));
	moved();
	CHECK(!clock_gettime(CLOCK_REALTIME, &wall) && !timer_gettime(at, &left));
	CHECK((wall.tv_sec + left.it_value.tv_sec - set.it_value.tv_sec) * 1000000000L + wall.tv_nsec + left.it_value.tv_nsec <= 0);
	CHECK(!timer_gettime(after, &left) && now() + left.it_value.tv_sec + left.it_value.tv_nsec / 1e9 >= began + 1000);
}

static void zombies_case(void) {
	siginfo_t info;
	int status;
	pid_t exited = fork();
	if (!exited)
		_exit(setuid(9) + 7);
	pid_t killed = fork();
	if (!killed)
		setsid(), raise(SIGUSR1);
	waitid(P_PID, exited, &info, WEXITED | WNOWAIT), waitid(P_PID, killed, &info, WEXITED | WNOWAIT);
	signal(SIGCHLD, handler);
	moved();
	CHECK(!caught && getsid(killed) == killed && !waitid(P_PID, exited, &info, WEXITED) && info.si_status == 7 && info.si_uid == 9);
	CHECK(wait(&status) == killed && WTERMSIG(status) == SIGUSR1);
	pid_t next = fork();
	if (!next)
		_exit(0);
	CHECK(next == killed + 1);
}

static void *stay(void *unused) {
	for (;;)
		pause();
}

static void stopped_case(void) {
	pid_t children[2];
	siginfo_t info;
	int status;
	for (int i = 0; i < 2; i++) {
		if (!(children[i] = fork())) {
			pthread_t thread;
			pthread_create(&thread, 0, stay, 0);
			raise(SIGSTOP), _exit(3);
		}
		waitid(P_PID, children[i], &info, WSTOPPED | (i ? WNOWAIT : 0));
	}
	signal(SIGCHLD, handler);
	moved();
	usleep(50000);
	CHECK(!caught && waitpid(-1, &status, WUNTRACED | WNOHANG) == children[1] && !waitpid(-1, &status, WUNTRACED | WNOHANG));
	for (int i = 0; i < 2; i++)
		CHECK(!kill(children[i], SIGCONT) && waitpid(children[i], &status, 0) > 0 && WEXITSTATUS(status) == 3);
}

static char *family(void) {
	char *text = calloc(1, 8192);
	FILE *f = popen("grep -hs '(kin)' /proc/[0-9]*/stat | cut -d' ' -f1,4-6", "r");
	CHECK(fread(text, 1, 8191, f) > 0);
	pclose(f);
	return text;
}

static void tree_case(void) {
	int settled[2];
	char c;
	CHECK(!pipe(settled));
	prctl(PR_SET_NAME, "kin");
#define STAY (close(settled[1]), stay(0))
	pid_t gone = fork();
	if (!gone) { // orphans of a session and of a group whose leaders are dead
		setsid();
		if (!fork())
			STAY;
		pid_t founder = fork();
		if (!founder) {
			setpgid(0, 0);
			if (!fork())
				STAY;
			_exit(0);
		}
		_exit(waitpid(founder, 0, 0) < 0);
	}
	waitpid(gone, 0, 0);
	if (!fork()) { // a child from before its parent's setsid, and a subreaper with an orphan of a deeper session
		if (!fork())
			STAY;
		setsid();
		prctl(PR_SET_CHILD_SUBREAPER, 1);
		if (!fork()) {
			if (!fork()) {
				setsid();
				if (!fork())
					fork() ? _exit(0) : (void)STAY;
				wait(0), STAY;
			}
			STAY;
		}
		STAY;
	}
	pid_t founder = fork(), member = founder ? fork() : 0; // a group that its founder has left
	if (!member)
		STAY;
	CHECK(!setpgid(founder, founder) && !setpgid(member, founder) && !setpgid(founder, getpgrp()));
	close(settled[1]);
	CHECK(!read(settled[0], &c, 1));
	char *before = family();
	moved();
	CHECK(!strcmp(before, family()));
}

static pid_t borne;
static void *bear(void *unused) {
	if (!(borne = fork()))
		prctl(PR_SET_PDEATHSIG, SIGUSR1), raise(SIGSTOP), stay(0);
	CHECK(waitpid(borne, 0, WUNTRACED) == borne && !kill(borne, SIGCONT));
	moved();
	return (void *)(long)dup(0);
}

static void parent_thread_case(void) {
	pthread_t threads[2];
	int status;
	void *fd;
	pthread_create(&threads[0], 0, stay, 0), pthread_create(&threads[1], 0, bear, 0);
	CHECK(!pthread_join(threads[1], &fd) && (long)fd == 3 && !close(3));
	alarm(20);
	CHECK(waitpid(borne, &status, 0) == borne && WTERMSIG(status) == SIGUSR1);
}

static void *outlive(void *leader) {
	pthread_join((pthread_t)leader, 0);
	moved();
	CHECK(gettid() != getpid());
	puts("ok"), exit(0);
}

static void dead_leader_case(void) {
	pthread_t thread;
	pthread_create(&thread, 0, outlive, (void *)pthread_self());
	pthread_exit(0);
}

// Before Linux 6.15 a timer's id cannot be chosen, only counted up to.
static void timer_ids_case(void) {
	timer_t early, late, gone;
	struct itimerspec left;
	CHECK(!timer_create(CLOCK_MONOTONIC, 0, &early));
	for (int i = 0; i < 3000; i++)
		CHECK(!timer_create(CLOCK_MONOTONIC, 0, &gone) && !timer_delete(gone));
	CHECK(!timer_create(CLOCK_MONOTONIC, 0, &late) && !timer_settime(late, 0, &(struct itimerspec){.it_value = {1000}}, 0));
	moved();
	CHECK(!timer_gettime(late, &left) && left.it_value.tv_sec > 0);
	CHECK(!timer_gettime(early, &left) && left.it_value.tv_sec == 0);
	CHECK(timer_gettime(gone, &left));
}

static void stopped_timers_case(void) {
	struct itimerval left;
	for (int which = ITIMER_VIRTUAL; which <= ITIMER_PROF; which++)
		CHECK(!setitimer(which, &(struct itimerval){.it_interval = {0, 10000}}, 0));
	moved();
	for (int which = ITIMER_VIRTUAL; which <= ITIMER_PROF; which++)
		CHECK(!getitimer(which, &left) && !left.it_value.tv_sec && !left.it_value.tv_usec && left.it_interval.tv_usec == 10000);
}

static pthread_barrier_t timer_made;
static timer_t own_timer;

static void *profiled_thread(void *unused) {
	struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF, ._sigev_un._tid = gettid()};
	CHECK(!timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &own_timer));
	pthread_barrier_wait(&timer_made);
	pthread_barrier_wait(&timer_made);
	return 0;
}

static void dead_clocks_case(void) {
	clockid_t clock;
	timer_t of_child;
	pthread_t thread;
	struct itimerspec left;
	pid_t child = fork();
	if (!child)
		for (;;)
			pause();
	CHECK(!clock_getcpuclockid(child, &clock) && !timer_create(clock, 0, &of_child));
	CHECK(!timer_settime(of_child, 0, &(struct itimerspec){{1000}, {1000}}, 0));
	CHECK(!kill(child, SIGKILL) && waitpid(child, 0, 0) == child);
	CHECK(!pthread_barrier_init(&timer_made, 0, 2) && !pthread_create(&thread, 0, profiled_thread, 0));
	pthread_barrier_wait(&timer_made);
	moved();
	pthread_barrier_wait(&timer_made);
	CHECK(!pthread_join(thread, 0));
	moved();
	CHECK(!timer_gettime(of_child, &left) && !left.it_value.tv_sec && !timer_delete(of_child) && !timer_delete(own_timer));
}

MAIN(TEST(signals), TEST(threads), TEST(vectors), TEST(credentials), TEST(attributes), TEST(chroot), TEST(timers), TEST(zombies),
	TEST(stopped), TEST(tree), TEST(dead_leader), TEST(wall_timers), TEST(parent_thread), TEST(timer_ids),
	TEST(stopped_timers), TEST(dead_clocks))
