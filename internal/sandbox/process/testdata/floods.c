// Programs that make very many of the calls that the host answers.
#include "check.h"
#include <sched.h>
#include <sys/ptrace.h>

enum { MAPPINGS = 10000, THREADS = 300 };
static char *mappings;
static _Atomic long started, answered;

static void *free_all(void *unused) {
	for (started++;; answered++)
		madvise(mappings, MAPPINGS * PAGE, MADV_FREE);
}

static void free_case(void) {
	char c;
	pthread_t thread;
	memset(mmap(0, 600 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 600 * PAGE); // so that it is paged
	moved();
	mappings = mmap(0, MAPPINGS * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < MAPPINGS; i += 2)
		CHECK(!mprotect(mappings + i * PAGE, PAGE, PROT_READ));
	for (int i = 0; i < THREADS; i++)
		CHECK(!pthread_create(&thread, 0, free_all, 0));
	while (started < THREADS)
		sched_yield();
	long before = answered;
	CHECK(write(1, "flooding\n", 9) == 9 && read(0, &c, 1) == 1);
	dprintf(1, "%ld\n", answered - before);
	pause();
}

static int attach(void *unused) { return syscall(SYS_ptrace, PTRACE_ATTACH, 1, 0, 0); }

static int waits_in_ptrace(pid_t pid) {
	char name[40], text[8] = "";
	sprintf(name, "/proc/%d/syscall", pid);
	int fd = open(name, O_RDONLY);
	read(fd, text, sizeof text - 1), close(fd);
	return atoi(text) == SYS_ptrace;
}

// 2,000 callers are killed while they wait for an answer, 50 at a time.
static void killed_case(void) {
	static char stacks[50][4 * PAGE];
	pid_t pids[50];
	moved();
	for (int round = 0; round < 40; round++) {
		for (int i = 0; i < 50; i++)
			CHECK((pids[i] = clone(attach, stacks[i] + sizeof *stacks, CLONE_VM | SIGCHLD, 0)) > 0);
		for (int i = 0; i < 50; i++)
			while (!waits_in_ptrace(pids[i]))
				usleep(1000);
		usleep(5000);
		for (int i = 0; i < 50; i++)
			CHECK(!kill(pids[i], SIGKILL) && waitpid(pids[i], 0, 0) == pids[i]);
	}
}

MAIN(TEST(free), TEST(killed))
