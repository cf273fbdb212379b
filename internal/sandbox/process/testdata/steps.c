// Memory and threads, across one step of the host after another.
#include "steps.h"
#include <linux/futex.h>
#include <locale.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/user.h>
#include <sys/resource.h>

// All the paged memory of a process is unmapped, and then it is offloaded again.
static void paged_again(void) {
	CHECK(setlocale(LC_ALL, "C.UTF-8")); // it maps files, so the area joins no other anonymous memory
	char *a = area(2000, 1);
	host("offload");
	CHECK(!munmap(a, 2000 * PAGE));
	a = area(2000, 2);
	host("offload");
	CHECK(holds(a, 2000, 2));
	host("offload");
	CHECK(holds(a, 2000, 2));
	host("pause");
	CHECK(holds(a, 2000, 2));
}

static void paged_again_case(void) { paged_again(); }

static void paged_again_beside_another_case(void) {
	int ends[2];
	char c;
	CHECK(!pipe(ends));
	if (!fork())
		area(2000, 3), write(ends[1], "", 1), pause();
	CHECK(read(ends[0], &c, 1) == 1);
	paged_again();
}

// The number of the first call is not evident, so a jump replaces it and the three bytes before it.
long tight(long fd, void *to, long size, long number);
asm(".text; .balign 16; tight: .cfi_startproc; mov %rcx,%rax; syscall; ret; .cfi_endproc");
// The first call is left alone, and the site of the second, an fstat, begins where it ends.
long before_site(long fd, void *to, long size, long unused);
asm(".text; .balign 16; before_site: .cfi_startproc; mov $0,%eax; syscall; mov $5,%eax; syscall; ret; .cfi_endproc");

static int blocked_ends[2];
static void *call_read(void *function) {
	static char buffer[PAGE];
	return (void *)((long (*)(long, void *, long, long))function)(blocked_ends[0], buffer, 1, SYS_read);
}

static long blocked_in(void *function) {
	pthread_t thread;
	void *result;
	CHECK(!pipe(blocked_ends) && !pthread_create(&thread, 0, call_read, function));
	CHECK(!system("until grep -qs pipe /proc/$PPID/task/*/wchan; do sleep 0.01; done"));
	host("snapshot");
	CHECK(write(blocked_ends[1], "x", 1) == 1 && !pthread_join(thread, &result));
	return (long)result;
}

static void blocked_at_end_of_site_case(void) { CHECK(blocked_in(tight) == 1); }
static void blocked_at_start_of_site_case(void) { CHECK(blocked_in(before_site) == 0); }

static char *private_file(long pages, int fill, int *fd) {
	char name[] = "/tmp/stepsXXXXXX";
	CHECK((*fd = mkstemp(name)) >= 0 && !ftruncate(*fd, pages * PAGE));
	return filled(mmap(0, pages * PAGE, RW, MAP_PRIVATE, *fd, 0), pages, fill);
}

static void file_cut_under_tracked_pages_case(void) {
	int fd;
	char *a = private_file(1000, 3, &fd);
	host("snapshot");
	CHECK(!ftruncate(fd, 500 * PAGE));
	host("snapshot");
	host("pause");
	CHECK(holds(a, 500, 3) && !ftruncate(fd, 1000 * PAGE) && holds(a + 500 * PAGE, 500, 0));
}

// Memory is freed lazily and hidden, as allocators do, and the kernel takes it after a snapshot.
static void reclaimed_and_hidden(const char *next) {
	char *a = area(1000, 1);
	host("offload");
	filled(a, 1000, 2);
	CHECK(!madvise(a, 500 * PAGE, MADV_FREE) && !mprotect(a, 600 * PAGE, PROT_NONE));
	host("snapshot");
	CHECK(!madvise(a, 500 * PAGE, MADV_PAGEOUT));
	if (!strcmp(next, "pause") && !fork())
		pause();
	host(next);
	CHECK(!mprotect(a, 600 * PAGE, RW) && holds(a + 500 * PAGE, 500, 2));
}

static void reclaimed_then_paused_case(void) { reclaimed_and_hidden("pause"); }
static void reclaimed_then_offloaded_case(void) { reclaimed_and_hidden("offload"); }

// Since Linux 6.17 one mremap can move several mappings. It reports whether it did; if not, none may have moved.
static int moves_whole(char *a, int fill) {
	char *to = area(1000, 0);
	int moved = mremap(a, 1000 * PAGE, 1000 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to) != MAP_FAILED;
	CHECK(moved || (errno == EFAULT && !msync(a, 1000 * PAGE, MS_ASYNC)));
	CHECK(holds(moved ? to : a, 1000, fill));
	return moved;
}

static void tracked_mappings_move_case(void) {
	int fd;
	char *before = private_file(1000, 3, &fd), *after = private_file(1000, 4, &fd);
	CHECK(!mprotect(before, PAGE, PROT_READ) && !mprotect(after, PAGE, PROT_READ));
	int can = moves_whole(before, 3);
	host("snapshot");
	CHECK(moves_whole(after, 4) == can);
	host("pause");
}

static void paged_mappings_move_case(void) {
	char *a = area(1000, 5);
	CHECK(!mprotect(a, PAGE, PROT_READ));
	host("fork");
	moves_whole(a, 5);
}

static long resident_kib(void) {
	char text[4096] = "";
	int fd = open("/proc/self/status", O_RDONLY);
	CHECK(read(fd, text, sizeof text - 1) > 0 && !close(fd));
	return atol(strstr(text, "RssAnon:") + 8);
}

static void lazily_freed_case(void) {
	int fd;
	char *a = area(3000, 1), *file = private_file(1, 3, &fd);
	host("fork");
	filled(a, 3000, 2);
	long before = resident_kib();
	CHECK(!madvise(a, 2000 * PAGE, MADV_FREE) && before - resident_kib() > 6000);
	// A file's pages cannot be freed so, even beside others.
	CHECK(mremap(file, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, a + PAGE) == a + PAGE);
	CHECK(madvise(a, 3 * PAGE, MADV_FREE) && errno == EINVAL && holds(a + PAGE, 1, 3));
	filled(a + 5 * PAGE, 1, 4);
	host("pause");
	CHECK(holds(a + 5 * PAGE, 1, 4) && holds(a + 2000 * PAGE, 1000, 2));
}

static void read_through_proc_case(void) {
	int far = memfd_create("far", 0); // a restore seeks there too
	CHECK(lseek(far, 1L << 45, SEEK_SET) == 1L << 45);
	char *a = area(2000, 5), c;
	host("fork");
	int fd = open("/proc/self/mem", O_RDWR);
	CHECK(pread(fd, &c, 1, (long)a + 1000 * PAGE) == 1 && c == 5);
	filled(a, 2000, 6);
	host("offload");
	CHECK(lseek(fd, (long)a + 900 * PAGE, SEEK_SET) > 0 && read(fd, &c, 1) == 1 && c == 6);
	filled(a, 2000, 7);
	host("offload");
	CHECK(pwrite(fd, "x", 1, (long)a + 800 * PAGE) == 1 && !close(fd));
	host("pause");
	CHECK(a[800 * PAGE] == 'x' && a[800 * PAGE + 1] == 7);
	CHECK(lseek(far, 0, SEEK_CUR) == 1L << 45);
}

static void lazily_freed_under_a_debugger_case(void) {
	int status;
	if (fork())
		_exit(wait(&status) < 0 || status);
	char *a = area(3000, 1);
	host("fork");
	CHECK(!ptrace(PTRACE_TRACEME, 0, 0, 0));
	CHECK(!madvise(a, 1000 * PAGE, MADV_FREE) && !syscall(SYS_madvise, a + 1000 * PAGE, 1000 * PAGE, MADV_FREE));
	CHECK(holds(a, 2000, 0) && holds(a + 2000 * PAGE, 1000, 1));
}

// Each word lies in a window that the process has not touched.
static void futex_words_case(void) {
	const long apart = 1024 * PAGE;
	char *a = area(6 * 1024, 1);
	int first = 0, *added = (int *)(a + apart), *lock = (int *)(a + 3 * apart), *timed = (int *)(a + 5 * apart);
	*added = 5, *lock = *timed = 0;
	host("fork");
	CHECK(!syscall(SYS_futex, &first, FUTEX_WAKE_OP_PRIVATE, 1, 1L, added, FUTEX_OP(FUTEX_OP_ADD, 2, 0, 0)) && *added == 7 && !first);
	CHECK(!syscall(SYS_futex, lock, FUTEX_TRYLOCK_PI_PRIVATE, 0, 0, 0, 0) && *lock == gettid());
	CHECK(!syscall(SYS_futex, timed, FUTEX_LOCK_PI2_PRIVATE | FUTEX_CLOCK_REALTIME, 0, 0, 0, 0) && *timed == gettid());
	CHECK(syscall(SYS_futex, PAGE, FUTEX_TRYLOCK_PI_PRIVATE, 0, 0, 0, 0) && errno == EFAULT);
}

static double clock_of(clockid_t clock) {
	struct timespec t;
	CHECK(!clock_gettime(clock, &t) && t.tv_nsec < 1000000000);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static volatile int has_worked;
static void *work_and_wait(void *unused) {
	while (clock_of(CLOCK_THREAD_CPUTIME_ID) < 0.1) {}
	has_worked = 1;
	pause();
}

static void thread_clocks_case(void) {
	pthread_t thread;
	clockid_t clocks[3] = {CLOCK_THREAD_CPUTIME_ID};
	CHECK(!pthread_create(&thread, 0, work_and_wait, 0) && !pthread_getcpuclockid(thread, clocks + 1) && !clock_getcpuclockid(getpid(), clocks + 2));
	while (!has_worked || clock_of(clocks[0]) < 0.3) {}
	for (int round = 0; round < 3; round++) {
		double before[3] = {clock_of(clocks[0]), clock_of(clocks[1]), clock_of(clocks[2])};
		host(round % 2 ? "fork" : "pause");
		for (int i = 0; i < 3; i++)
			CHECK(clock_of(clocks[i]) >= before[i] && clock_of(clocks[i]) < 1.9 * before[i]);
	}
	int status;
	if (!fork())
		_exit(clock_of(CLOCK_THREAD_CPUTIME_ID) > 0.25);
	CHECK(wait(&status) > 0 && !status);
}

static volatile int warnings;
static void warn(int signal) { warnings++; }

static void far_into_a_file_case(void) {
	int fd = memfd_create("sparse", 0);
	const long far = (16L << 40) - PAGE;
	char c;
	CHECK(pwrite(fd, "x", 1, far) == 1 && !sigaction(SIGALRM, &(struct sigaction){.sa_handler = warn}, 0));
	ualarm(100, 100);
	for (int i = 0; i < 20000; i++)
		CHECK(pread(fd, &c, 1, far) == 1 && lseek(fd, far, SEEK_SET) == far);
	ualarm(0, 0);
}

enum { FLOODED_PAGES = 20000 };
static void *advise_for_ever(void *a) {
	for (;;)
		CHECK(!madvise(a, FLOODED_PAGES * PAGE, MADV_WIPEONFORK) || errno == EINTR);
}

// Each of these calls takes the host a while, and they wait for their turns.
static void flood_of_advice_case(void) {
	area(1000, 1);
	host("fork");
	char *a = mmap(0, FLOODED_PAGES * PAGE, RW, FRESH, -1, 0);
	for (int i = 0; i < FLOODED_PAGES; i += 2)
		CHECK(!mprotect(a + i * PAGE, PAGE, PROT_READ));
	for (int i = 0; i < 400; i++)
		CHECK(!pthread_create(&(pthread_t){0}, 0, advise_for_ever, a));
	host("stop");
}

// Makes each page of restored memory a mapping of its own.
static char *restored_mappings(long pages) {
	char *a = area(pages, 1);
	host("fork");
	for (int i = 0; i < pages; i += 2)
		CHECK(!mprotect(a + i * PAGE, PAGE, PROT_READ));
	return a;
}

static char state_of(int pid) {
	char path[32], state = 0;
	sprintf(path, "/proc/%d/stat", pid);
	FILE *stat = fopen(path, "r");
	CHECK(stat && fscanf(stat, "%*d %*s %c", &state) == 1 && !fclose(stat));
	return state;
}

// The host makes the mappings plain one by one, and lets a stop in between. The others make their list long.
static void wipe_among(int other_mappings, const char *step) {
	enum { PAGES = 1200 };
	int status;
	char *a = restored_mappings(PAGES), *others = mmap(0, other_mappings * PAGE, RW, FRESH, -1, 0);
	for (int i = 0; i < other_mappings; i += 2)
		CHECK(!mprotect(others + i * PAGE, PAGE, PROT_READ));
	int pid = fork();
	if (!pid) {
		CHECK(!madvise(a, PAGES * PAGE, MADV_WIPEONFORK) && holds(a, PAGES, 1));
		if (!fork())
			_exit(!holds(a, PAGES, 0));
		_exit(wait(&status) < 0 || status);
	}
	while (!strchr("tZ", state_of(pid)))
		usleep(1000);
	host(step);
	CHECK(wait(&status) > 0 && status == 0);
}

static void wipe_of_many_mappings_case(void) { wipe_among(20000, "stop"); }
// With nearly all the mappings that it may have, the host's copy cannot be moved into place, and must go back.
static void failed_wipe_keeps_the_bytes_case(void) {
	enum { PAGES = 5000, MOST = 1 << 17 };
	char *a = area(PAGES, 1);
	host("fork");
	char *others = mmap(0, MOST * PAGE, PROT_NONE, FRESH | MAP_NORESERVE, -1, 0);
	long made = 0, failures = 0;
	while (made < MOST && !mprotect(others + made * PAGE, PAGE, PROT_READ))
		made += 2;
	for (; madvise(a, PAGES * PAGE, MADV_WIPEONFORK); failures++, made -= 2)
		CHECK(holds(a, PAGES, 1) && failures < 9 && !mprotect(others + (made - 2) * PAGE, PAGE, PROT_NONE));
	CHECK(holds(a, PAGES, 1) && (failures > 0 || made == MOST)); // a machine may allow more
}

static void wipe_keeps_the_bytes_case(void) { wipe_among(0, "stop or blame"); }

static pthread_barrier_t all_started;
static void *discard_for_ever(void *a) {
	for (pthread_barrier_wait(&all_started);;)
		CHECK(!madvise(a, FLOODED_PAGES * PAGE, MADV_DONTNEED));
}

// Each of these calls waits for the pager at every mapping, and cannot be interrupted.
static void flood_of_discards_case(void) {
	enum { THREADS = 400 };
	char *a = restored_mappings(FLOODED_PAGES);
	CHECK(!pthread_barrier_init(&all_started, 0, THREADS + 1));
	for (int i = 0; i < THREADS; i++)
		CHECK(!pthread_create(&(pthread_t){0}, 0, discard_for_ever, a));
	pthread_barrier_wait(&all_started);
	usleep(200000);
	host("stop or blame");
}

static int pair[2];

// Starts a process that waits for a byte with a timeout, and must get one or that error.
static int receiver(long seconds, int error) {
	char c;
	CHECK(!setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){seconds}, sizeof(struct timeval)));
	int pid = fork();
	if (pid)
		return pid;
	double began = clock_of(CLOCK_MONOTONIC);
	CHECK(error ? recv(pair[0], &c, 1, 0) < 0 && errno == error : recv(pair[0], &c, 1, 0) == 1 && c == 'x');
	_exit(error == EAGAIN && clock_of(CLOCK_MONOTONIC) - began < 1.95);
}

// If its timeout began again at each step, the first call would never end.
static void socket_timeout_case(void) {
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair) && !sigaction(SIGALRM, &(struct sigaction){.sa_handler = warn, .sa_flags = SA_RESTART}, 0));
	int status, pid = receiver(2, EAGAIN);
	for (int i = 0; !waitpid(pid, &status, WNOHANG); i++) {
		CHECK(i < 30);
		usleep(200000);
		host(i % 3 == 0 ? "fork" : i % 3 == 1 ? "stop" : "snapshot");
	}
	CHECK(status == 0);
	pid = receiver(999, 0);
	usleep(200000);
	host("fork");
	CHECK(write(pair[1], "x", 1) == 1 && wait(&status) == pid && status == 0);
	pid = receiver(999, EINTR);
	usleep(200000);
	host("fork");
	for (; !waitpid(pid, &status, WNOHANG); usleep(1000))
		kill(pid, SIGALRM);
	CHECK(status == 0);
}

static void *read_or_write(void *end) {
	static char buffer[PAGE];
	sigset_t all; // the SIGCHLD of system() would have the kernel itself make the call again
	sigfillset(&all);
	pthread_sigmask(SIG_BLOCK, &all, 0);
	long result = end == blocked_ends ? read(*(int *)end, buffer, PAGE) : write(*(int *)end, buffer, PAGE);
	return (void *)(result < 0 ? -errno : result);
}

// A thread waits for a pipe whose descriptor is closed, and a file gets its number.
static void number_taken_by_a_file_case(void) {
	for (int end = 0; end < 2; end++) {
		static char filler[PAGE];
		pthread_t thread;
		void *result;
		CHECK(!pipe(blocked_ends) && fcntl(blocked_ends[1], F_SETPIPE_SZ, PAGE) == PAGE);
		CHECK(end == 0 || write(blocked_ends[1], filler, PAGE) == PAGE);
		CHECK(!pthread_create(&thread, 0, read_or_write, blocked_ends + end));
		CHECK(!system("until grep -qs pipe /proc/$PPID/task/*/wchan; do sleep 0.01; done"));
		CHECK(!close(blocked_ends[end]));
		int file = open("/var/tmp", O_TMPFILE | O_RDWR, 0600);
		CHECK(file == blocked_ends[end] && pwrite(file, "kept", 4, 0) == 4);
		host(end ? "fork" : "snapshot");
		CHECK(!pthread_join(thread, &result));
		CHECK(lseek(file, 0, SEEK_CUR) == 0 && result == (void *)-EBADF);
	}
}

// Leaves a child stopped at each of the first instructions of the vDSO's clock_gettime.
static void stopped_in_the_vdso_case(void) {
	enum { CHILDREN = 120 };
	int children[CHILDREN], status;
	for (int i = 0; i < CHILDREN; i++) {
		double before = clock_of(CLOCK_MONOTONIC);
		if (!(children[i] = fork())) {
			CHECK(!ptrace(PTRACE_TRACEME, 0, 0, 0) && !raise(SIGSTOP));
			double first = clock_of(CLOCK_MONOTONIC), second = clock_of(CLOCK_MONOTONIC);
			_exit(first < before || second < first);
		}
		struct user_regs_struct regs;
		CHECK(waitpid(children[i], 0, 0) > 0);
		for (int steps = 0; steps <= i; steps += steps || regs.rip - getauxval(AT_SYSINFO_EHDR) < 2 * PAGE)
			CHECK(!ptrace(PTRACE_SINGLESTEP, children[i], 0, 0) && waitpid(children[i], 0, 0) > 0 && !ptrace(PTRACE_GETREGS, children[i], 0, &regs));
		CHECK(!ptrace(PTRACE_DETACH, children[i], 0, SIGSTOP) && waitpid(children[i], 0, WUNTRACED) > 0);
	}
	host("snapshot");
	host("fork");
	for (int i = 0; i < CHILDREN; i++)
		CHECK(!waitpid(children[i], 0, WNOHANG) && !kill(children[i], SIGCONT) && waitpid(children[i], &status, 0) > 0 && status == 0);
}

// A park kills the holder, and keeps the file.
static void robust_mutex_in_a_file_case(void) {
	int fd = open("/tmp/robust", O_RDWR | O_CREAT, 0600), status;
	CHECK(!ftruncate(fd, PAGE));
	pthread_mutex_t *locks = mmap(0, PAGE, RW, MAP_SHARED, fd, 0);
	pthread_mutexattr_t kind;
	CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setpshared(&kind, 1) && !pthread_mutexattr_setrobust(&kind, 1));
	CHECK(!pthread_mutex_init(locks, &kind) && !pthread_mutex_init(locks + 1, &kind));
	CHECK(!pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT) && !pthread_mutex_init(locks + 2, &kind));
	if (!fork())
		_exit(pthread_mutex_lock(locks + 1));
	CHECK(wait(&status) > 0 && status == 0 && !pthread_mutex_lock(locks) && !pthread_mutex_lock(locks + 2));
	host("park");
	host("park");
	if (!fork())
		_exit(pthread_mutex_trylock(locks) != EBUSY || pthread_mutex_trylock(locks + 1) != EOWNERDEAD || pthread_mutex_trylock(locks + 2) != EBUSY);
	CHECK(wait(&status) > 0 && status == 0 && !pthread_mutex_unlock(locks) && !pthread_mutex_unlock(locks + 2));
}

// A timer queues one signal, however many periods go by before that is taken.
static void blocked_ticks_case(void) {
	const int count = 3;
	timer_t timers[count];
	sigset_t one;
	siginfo_t info;
	CHECK(!sigemptyset(&one) && !sigaddset(&one, SIGRTMIN) && !sigprocmask(SIG_BLOCK, &one, 0));
	for (int i = 0; i < count; i++) {
		struct sigevent event = {.sigev_notify = i ? SIGEV_SIGNAL : SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = i};
		event._sigev_un._tid = gettid();
		CHECK(!timer_create(CLOCK_MONOTONIC, &event, timers + i) && !timer_settime(timers[i], 0, &(struct itimerspec){{0, 1e7}, {0, 1}}, 0));
	}
	for (int i = 0; i < 3; i++) {
		usleep(30000);
		host(i % 2 ? "fork" : "park");
	}
	usleep(30000);
	// Taking one lets the next come. So a child looks at the queues.
	int parent = getpid(), status;
	prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY); // fails without Yama
	if (!fork()) {
		siginfo_t queue[16];
		CHECK(!ptrace(PTRACE_ATTACH, parent, 0, 0) && waitpid(parent, 0, 0) == parent);
		long own = ptrace(PTRACE_PEEKSIGINFO, parent, &(struct __ptrace_peeksiginfo_args){0, 0, 16}, queue);
		long shared = ptrace(PTRACE_PEEKSIGINFO, parent, &(struct __ptrace_peeksiginfo_args){0, PTRACE_PEEKSIGINFO_SHARED, 16}, queue);
		_exit(ptrace(PTRACE_DETACH, parent, 0, 0) || own != 1 || shared != 2);
	}
	CHECK(wait(&status) > 0 && status == 0);
	for (int i = 0; i < 20; i++)
		CHECK(sigwaitinfo(&one, &info) == SIGRTMIN && info.si_code == SI_TIMER && info.si_value.sival_int < count);
}

static double left_of(timer_t timer) {
	struct itimerspec t;
	CHECK(!timer_gettime(timer, &t));
	return t.it_value.tv_sec + t.it_value.tv_nsec / 1e9;
}

// Each has a tick that waits. The last has been set again since.
static void ticking_timers_keep_their_deadlines_case(void) {
	const int clocks[] = {CLOCK_REALTIME, CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC}, count = 4;
	timer_t timers[count];
	double left[count];
	sigset_t one;
	CHECK(!sigemptyset(&one) && !sigaddset(&one, SIGRTMIN) && !sigprocmask(SIG_BLOCK, &one, 0));
	for (int i = 0; i < count; i++) {
		struct itimerspec hourly = {{3600}, {i ? 1 : time(0) - 1800}};
		CHECK(!timer_create(clocks[i], &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN}, timers + i));
		CHECK(!timer_settime(timers[i], TIMER_ABSTIME, &hourly, 0));
	}
	usleep(50000);
	CHECK(!timer_settime(timers[count - 1], 0, &(struct itimerspec){{500}, {1000}}, 0));
	for (int i = 0; i < count; i++)
		left[i] = left_of(timers[i]);
	double began = clock_of(CLOCK_MONOTONIC);
	host("park");
	while (sigtimedwait(&one, 0, &(struct timespec){0}) > 0) {}
	for (int i = 0; i < count; i++) {
		long late = left_of(timers[i]) + clock_of(CLOCK_MONOTONIC) - began - left[i];
		CHECK(labs(late) < 30 || labs(late - 3600) < 30); // an hour may just have ended
	}
}

static double used_by_children(void) {
	struct rusage usage;
	CHECK(!getrusage(RUSAGE_CHILDREN, &usage) && usage.ru_utime.tv_usec < 1000000 && usage.ru_stime.tv_usec < 1000000);
	return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Starts a chain of processes, which each work and say so, and end once the last gets a byte from gate.
static int start_workers(int count, int said, int gate) {
	char c;
	int pid = fork();
	if (pid)
		return pid;
	if (count > 1)
		start_workers(count - 1, said, gate);
	while (clock_of(CLOCK_PROCESS_CPUTIME_ID) < 0.2) {}
	_exit(write(said, "", 1) != 1 || (count > 1 ? wait(0) < 0 : read(gate, &c, 1) != 1));
}

// What a shell's time reports. Each counts once, and only when it has been waited for.
static void children_times_case(void) {
	int said[2], first[2], second[2];
	char c;
	CHECK(!pipe(said) && !pipe(first) && !pipe(second));
	int chain = start_workers(2, said[1], first[0]), single = start_workers(1, said[1], second[0]);
	for (int i = 0; i < 3; i++)
		CHECK(read(said[0], &c, 1) == 1);
	host("fork");
	CHECK(write(first[1], "", 1) == 1 && !waitid(P_PID, chain, &(siginfo_t){0}, WEXITED | WNOWAIT) && used_by_children() == 0);
	host("park");
	CHECK(used_by_children() == 0 && waitpid(chain, 0, 0) == chain);
	double before = used_by_children();
	CHECK(before > 0.38);
	host("pause");
	CHECK(used_by_children() > before - 0.001 && used_by_children() < before + 0.001);
	CHECK(write(second[1], "", 1) == 1 && waitpid(single, 0, 0) == single && used_by_children() > before + 0.19);
}

// The soft limit warns, and the hard one kills.
static void cpu_limit_case(void) {
	int status, ends[2];
	char c;
	CHECK(!pipe(ends));
	if (!fork()) {
		CHECK(signal(SIGXCPU, warn) != SIG_ERR && !setrlimit(RLIMIT_CPU, &(struct rlimit){2, 3}));
		while (clock_of(CLOCK_PROCESS_CPUTIME_ID) < 1.4) {}
		host("pause");
		while (!warnings && clock_of(CLOCK_PROCESS_CPUTIME_ID) < 2.9) {}
		CHECK(warnings == 1 && clock_of(CLOCK_PROCESS_CPUTIME_ID) > 1.9 && write(ends[1], "", 1) == 1);
		while (clock_of(CLOCK_PROCESS_CPUTIME_ID) < 4) {}
		_exit(0);
	}
	CHECK(!close(ends[1]) && wait(&status) > 0 && status == SIGKILL && read(ends[0], &c, 1) == 1);
}

#ifdef KNOWN
MAIN(TEST(wipe_of_many_mappings))
#else
MAIN(TEST(paged_again), TEST(paged_again_beside_another), TEST(blocked_at_end_of_site), TEST(blocked_at_start_of_site),
	TEST(file_cut_under_tracked_pages), TEST(reclaimed_then_paused), TEST(reclaimed_then_offloaded), TEST(tracked_mappings_move),
	TEST(paged_mappings_move), TEST(lazily_freed), TEST(read_through_proc), TEST(lazily_freed_under_a_debugger), TEST(futex_words),
	TEST(thread_clocks), TEST(cpu_limit), TEST(far_into_a_file), TEST(flood_of_advice), TEST(wipe_keeps_the_bytes), TEST(failed_wipe_keeps_the_bytes),
	TEST(flood_of_discards), TEST(socket_timeout), TEST(stopped_in_the_vdso), TEST(robust_mutex_in_a_file),
	TEST(blocked_ticks), TEST(ticking_timers_keep_their_deadlines), TEST(children_times), TEST(number_taken_by_a_file))
#endif
