// What holds only for a process that has been captured, since it takes the stubs.
#include "check.h"
#include <sys/sysinfo.h>
#include <sys/time.h>

static void tick(int signal) {}

// The host hears of these calls, and until it has, a signal can interrupt them.
static void answered_calls_case(void) {
	char *a = memset(mmap(0, 1000 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 1000 * PAGE);
	struct sysinfo machine;
	cpu_set_t cpus;
	moved();
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
	for (int i = 0; i < 1000; i++) {
		CHECK(!madvise(a + 999 * PAGE, PAGE, MADV_FREE) && !syscall(SYS_madvise, a + 999 * PAGE, PAGE, MADV_FREE));
		CHECK(mremap(a, PAGE, PAGE, 0) == a && !sysinfo(&machine));
		CHECK(!sched_getaffinity(0, sizeof cpus, &cpus) && !sched_setaffinity(0, sizeof cpus, &cpus));
	}
}

MAIN(TEST(answered_calls))
