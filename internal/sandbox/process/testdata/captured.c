// What holds only for a process that has the stubs.
#include "check.h"
#include <sys/epoll.h>
#include <sys/sysinfo.h>
#include <sys/time.h>

static void tick(int signal) {}

// The host hears of these calls, and until it has, a signal can interrupt them.
static void answered_calls(void (*before)(void)) {
	char *a = memset(mmap(0, 1000 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 1000 * PAGE);
	struct sysinfo machine;
	cpu_set_t cpus;
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
	before();
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
	for (int i = 0; i < 1000; i++) {
		CHECK(!madvise(a + 999 * PAGE, PAGE, MADV_FREE) && !syscall(SYS_madvise, a + 999 * PAGE, PAGE, MADV_FREE));
		CHECK(mremap(a, PAGE, PAGE, 0) == a && !sysinfo(&machine));
		CHECK(!sched_getaffinity(0, sizeof cpus, &cpus) && !sched_setaffinity(0, sizeof cpus, &cpus));
	}
}

static void answered_calls_case(void) { answered_calls(moved); }

static void *wait_for_events(void *fd) {
	struct epoll_event event;
	CHECK(!pthread_sigmask(SIG_BLOCK, &(sigset_t){{-1}}, 0));
	CHECK(!epoll_wait((long)fd, &event, 1, -1));
}

// With no capture, the first call brings the stubs. Another thread does not notice that.
static void call_once(void) {
	pthread_t thread;
	CHECK(!pthread_create(&thread, 0, wait_for_events, (void *)(long)epoll_create1(0)));
	CHECK(!system("until grep -qs '^232 ' /proc/$PPID/task/*/syscall; do sleep 0.01; done"));
	CHECK(!sysinfo(&(struct sysinfo){0}));
}

static void answered_calls_with_no_capture_case(void) { answered_calls(call_once); }

MAIN(TEST(answered_calls), TEST(answered_calls_with_no_capture))
