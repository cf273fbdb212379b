// Memory and threads, across one step of the host after another.
#include "steps.h"
#include <locale.h>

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

MAIN(TEST(paged_again), TEST(paged_again_beside_another), TEST(blocked_at_end_of_site), TEST(blocked_at_start_of_site))
