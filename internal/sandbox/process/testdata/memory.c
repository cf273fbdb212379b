// What could tell restored memory from the memory that it stands for.
#include "check.h"
#include <sys/ptrace.h>

static char *area(long pages, int fill) {
	char *a = mmap(0, (pages + 2) * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(a != MAP_FAILED && !mprotect(a += PAGE, pages * PAGE, PROT_READ | PROT_WRITE));
	return memset(a, fill, pages * PAGE);
}

static int holds(const char *a, long pages, int fill) { return a[0] == (char)fill && !memcmp(a, a + 1, pages * PAGE - 1); }

static void succeeds(pid_t child) {
	int status;
	CHECK(waitpid(child, &status, 0) == child && status == 0);
}

static void discard_case(void) {
	char *a = area(6000, 1);
	moved();
	CHECK(!madvise(a + PAGE, 4 * PAGE, MADV_DONTNEED) && !madvise(a + 100 * PAGE, 500 * PAGE, MADV_DONTNEED));
	CHECK(!madvise(a + 1000 * PAGE, 100 * PAGE, MADV_FREE));
	for (int i = 0; i < 2; i++, moved())
		CHECK(holds(a, 1, 1) && holds(a + PAGE, 4, 0) && holds(a + 5 * PAGE, 95, 1) && holds(a + 100 * PAGE, 500, 0));
	CHECK(madvise(a + 1, PAGE, MADV_DONTNEED) && errno == EINVAL && holds(a, 1, 1));
}

static void discard_in_child_case(void) {
	char *a = area(6000, 1);
	moved();
	for (int traced = 0; traced < 2; traced++) {
		pid_t child = fork();
		if (!child) {
			CHECK(!traced || !ptrace(PTRACE_TRACEME, 0, 0, 0));
			_exit(madvise(a, 300 * PAGE, MADV_DONTNEED) || !holds(a, 300, 0));
		}
		succeeds(child);
	}
	CHECK(holds(a, 6000, 1));
}

static void *discarder(void *a) {
	CHECK(!madvise(a, 100 * PAGE, MADV_DONTNEED) && holds(a, 100, 0) && holds(a + 100 * PAGE, 100, 1));
	return 0;
}

static void discard_in_threads_case(void) {
	char *a = area(6400, 1);
	pthread_t threads[32];
	moved();
	for (int i = 0; i < 32; i++)
		pthread_create(&threads[i], 0, discarder, a + i * 200 * PAGE);
	for (int i = 0; i < 32; i++)
		pthread_join(threads[i], 0);
}

static void discard_file_case(void) {
	char name[] = "/tmp/mappedXXXXXX";
	int fd = mkstemp(name);
	CHECK(write(fd, area(100, 2), 100 * PAGE) == 100 * PAGE);
	char *a = mmap(0, 100 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
	memset(a, 3, 90 * PAGE);
	moved();
	CHECK(holds(a, 90, 3) && !madvise(a, 50 * PAGE, MADV_DONTNEED));
	moved();
	CHECK(holds(a, 50, 2) && holds(a + 50 * PAGE, 40, 3) && holds(a + 90 * PAGE, 10, 2));
}

static void wipe_on_fork_case(void) {
	char *before = area(100, 1), *after = area(6000, 1);
	CHECK(!madvise(before, 100 * PAGE, MADV_WIPEONFORK));
	moved();
	CHECK(!madvise(after, 100 * PAGE, MADV_WIPEONFORK));
	pid_t child = fork();
	if (!child)
		_exit(!holds(before, 100, 0) || !holds(after, 100, 0) || !holds(after + 100 * PAGE, 100, 1));
	succeeds(child);
	CHECK(holds(before, 100, 1) && holds(after, 6000, 1));
}

static void remap_case(void) {
	char *a = area(6000, 1);
	moved();
	for (int i = 0; i < 6000; i += 600) { // split it
		CHECK(!madvise(a + i * PAGE, 100 * PAGE, MADV_DONTNEED));
		memset(a + i * PAGE, 1, 100 * PAGE);
	}
	moved();
	a = mremap(a, 6000 * PAGE, 7000 * PAGE, MREMAP_MAYMOVE);
	CHECK(a != MAP_FAILED && holds(a, 6000, 1) && holds(a + 6000 * PAGE, 1000, 0));
	moved();
	CHECK(mremap(a, 7000 * PAGE, 100 * PAGE, 0) == a && mremap(a, 100 * PAGE, 200 * PAGE, 0) == a);
	CHECK(holds(a, 100, 1) && holds(a + 100 * PAGE, 100, 0));
}

static volatile int done;
static void *counter(void *a) {
	for (long n = 0; !done; n++)
		CHECK((*(volatile long *)a)++ == n);
	return 0;
}

static void convert_while_written_case(void) {
	char *a = area(6000, 1);
	pthread_t thread;
	*(long *)a = 0;
	pthread_create(&thread, 0, counter, a);
	moved();
	CHECK(!madvise(a, 6000 * PAGE, MADV_WIPEONFORK));
	usleep(10000);
	done = 1;
	pthread_join(thread, 0);
}

static void brk_case(void) {
	sbrk(-(long)sbrk(0) & (PAGE - 1));
	char *top = memset(sbrk(6000 * PAGE), 4, 6000 * PAGE);
	moved();
	CHECK(sbrk(-3000 * PAGE) == top + 6000 * PAGE && sbrk(4000 * PAGE) == top + 3000 * PAGE);
	CHECK(holds(top, 3000, 4) && holds(top + 3000 * PAGE, 4000, 0));
}

static long deep(long n) {
	volatile char frame[1000] = {1};
	return n ? deep(n - 1) + frame[0] : 0;
}

static void stack_case(void) {
	moved();
	CHECK(deep(5000) == 5000);
}

static void sparse_case(void) {
	long size = 64L << 30, step = size / 3000 & -PAGE;
	char *a = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	for (long i = 0; i < 3000; i++)
		*(long *)(a + i * step) = i + 1;
	moved();
	for (long i = 0; i < 3000; i += 7)
		CHECK(*(long *)(a + i * step) == i + 1 && !a[i * step + PAGE]);
}

static void hidden_case(void) {
	char *small = area(1, 5), *large = area(600, 6);
	CHECK(!mprotect(small, PAGE, PROT_NONE) && !mprotect(large, 600 * PAGE, PROT_NONE));
	moved();
	CHECK(write(1, small, 1) < 0 && write(1, large, 1) < 0);
	CHECK(!mprotect(small, PAGE, PROT_READ) && !mprotect(large, 600 * PAGE, PROT_READ));
	CHECK(holds(small, 1, 5) && holds(large, 600, 6));
}

static void flags_case(void) {
	char *unforked = area(600, 1), *pinned = area(20, 2);
	CHECK(!madvise(unforked, 600 * PAGE, MADV_DONTFORK) && !mlock(pinned, 20 * PAGE));
	moved();
	CHECK(holds(pinned, 20, 2) && madvise(pinned, PAGE, MADV_DONTNEED) && errno == EINVAL);
	pid_t child = fork();
	if (!child)
		_exit(!msync(unforked, PAGE, MS_ASYNC));
	succeeds(child);
}

// Its last page is followed at once by zeroed variables.
static char data[200 * PAGE] __attribute__((aligned(PAGE))) = {[0 ... 200 * PAGE - 1] = 7}, zeroed[100 * PAGE] __attribute__((aligned(PAGE)));

static void discard_segment_case(void) {
	memset(data, 8, 190 * PAGE), memset(data + 190 * PAGE, 0, 10 * PAGE), memset(zeroed, 9, sizeof zeroed);
	for (int i = 0; i < 3; i++) {
		char *a = data + i * 60 * PAGE, *z = zeroed + i * 30 * PAGE;
		moved();
		CHECK(madvise(a + 50 * PAGE, PAGE, MADV_FREE) && errno == EINVAL);
		CHECK(!madvise(a, PAGE, MADV_DONTNEED) && !madvise(a + 2 * PAGE, 40 * PAGE, MADV_DONTNEED) && !madvise(z, 20 * PAGE, MADV_DONTNEED));
		CHECK(holds(a, 1, 7) && holds(a + PAGE, 1, 8) && holds(a + 2 * PAGE, 40, 7) && holds(a + 42 * PAGE, 18, 8));
		CHECK(holds(z, 20, 0) && holds(z + 20 * PAGE, 10, 9));
	}
	char *a = mremap(data + 180 * PAGE, 20 * PAGE, 21 * PAGE, MREMAP_MAYMOVE);
	CHECK(a != MAP_FAILED && holds(a, 10, 8) && holds(a + 10 * PAGE, 10, 0) && !madvise(a, 20 * PAGE, MADV_DONTNEED) && holds(a, 20, 7));
}

static void discard_keeps_flags_case(void) {
	char *early = area(600, 1), *late = area(600, 1), *pinned = area(600, 1);
	CHECK(!madvise(early, 600 * PAGE, MADV_DONTFORK));
	moved();
	CHECK(!madvise(late, 600 * PAGE, MADV_DONTFORK) && !madvise(early, 300 * PAGE, MADV_DONTNEED) && !madvise(late, 300 * PAGE, MADV_DONTNEED));
	pid_t child = fork();
	if (!child)
		_exit(!msync(early, PAGE, MS_ASYNC) || !msync(late, PAGE, MS_ASYNC));
	succeeds(child);
	CHECK(!mlock(pinned, 4 * PAGE) && madvise(pinned, PAGE, MADV_DONTNEED) && errno == EINVAL && holds(pinned, 600, 1));
}

MAIN(TEST(discard), TEST(discard_in_child), TEST(discard_in_threads), TEST(discard_file), TEST(wipe_on_fork), TEST(remap),
	TEST(convert_while_written), TEST(brk), TEST(stack), TEST(sparse), TEST(hidden), TEST(flags), TEST(discard_segment),
	TEST(discard_keeps_flags))
