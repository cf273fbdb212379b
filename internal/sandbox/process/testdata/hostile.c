// Programs that try to make the daemon spend its own memory.
#include "check.h"

static char *filled(long pages) {
	char *a = mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(a != MAP_FAILED);
	return memset(a, 1, pages * PAGE);
}

// Its children are given none of the pieces, and each gets a table that lists them all.
static void many_regions_case(void) {
	char *a = filled(8000);
	moved();
	CHECK(!madvise(a, 8000 * PAGE - 1000 * PAGE, MADV_DONTFORK));
	for (long page = 0; page < 7000; page += 2)
		CHECK(!munmap(a + page * PAGE, PAGE));
	moved();
	for (int i = 0; i < 100; i++)
		if (!fork())
			pause();
}

// Its children share the table's leaves, until each changes them all.
enum { WINDOWS = 200, WINDOW = 2 << 20, CHILDREN = 30 };
static void many_leaves_case(void) {
	char *a = filled(2 * WINDOWS), *to = (char *)(1L << 40), byte;
	int done[2];
	CHECK(!pipe(done));
	moved();
	for (long i = 0; i < WINDOWS; i++)
		CHECK(mremap(a + 2 * i * PAGE, 2 * PAGE, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to + i * WINDOW) != MAP_FAILED);
	moved();
	for (int child = 0; child < CHILDREN; child++)
		if (!fork()) {
			for (long i = 0; i < WINDOWS; i++)
				CHECK(!madvise(to + i * WINDOW, PAGE, MADV_DONTNEED));
			CHECK(write(done[1], "", 1) == 1);
			pause();
		}
	for (int child = 0; child < CHILDREN; child++)
		CHECK(read(done[0], &byte, 1) == 1);
}

enum { THREADS = 100, MAPPINGS = 4000 };
static pthread_barrier_t all_started;

static void *send_notice(void *unused) {
	pthread_barrier_wait(&all_started);
	madvise(0, PAGE, MADV_WIPEONFORK);
	return 0;
}

static void many_notices_case(void) {
	pthread_t threads[THREADS];
	filled(1000);
	moved();
	char *a = mmap(0, MAPPINGS * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < MAPPINGS; i += 2)
		CHECK(!mprotect(a + i * PAGE, PAGE, PROT_READ));
	pthread_barrier_init(&all_started, 0, THREADS);
	for (int i = 0; i < THREADS; i++)
		CHECK(!pthread_create(&threads[i], 0, send_notice, 0));
	for (int i = 0; i < THREADS; i++)
		pthread_join(threads[i], 0);
}

MAIN(TEST(many_regions), TEST(many_leaves), TEST(many_notices))
