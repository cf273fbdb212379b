// Each case says what the host is to do with it, and checks what a program on plain Linux can count on.
#include "check.h"

enum { RW = PROT_READ | PROT_WRITE, FRESH = MAP_PRIVATE | MAP_ANONYMOUS };

static void host(const char *action) {
	char c;
	dprintf(1, "do %s\n", action);
	while (read(0, &c, 1) < 0)
		CHECK(errno == EINTR);
}

static char *filled(char *a, long pages, int fill) {
	CHECK(a && a != MAP_FAILED);
	return memset(a, fill, pages * PAGE);
}

static char *area(long pages, int fill) { return filled(mmap(0, pages * PAGE, RW, FRESH, -1, 0), pages, fill); }

static long wrong(const volatile char *a, long pages, int fill) {
	long n = 0;
	for (long i = 0; i < pages; i++)
		n += a[i * PAGE] != (char)fill || a[i * PAGE + PAGE - 1] != (char)fill;
	return n;
}

static void expect(const char *a, long pages, int fill) {
	long n = wrong(a, pages, fill);
	if (n)
		dprintf(1, "%ld of %ld pages are wrong; the middle one holds %d, not %d\n", n, pages, a[pages / 2 * PAGE], fill), _exit(0);
}

// A file that is mapped privately, and has been written there, is cut short.
static void truncated_case(void) {
	int fd = open("/tmp/cut", O_RDWR | O_CREAT, 0600);
	CHECK(!ftruncate(fd, 1000 * PAGE));
	char *a = filled(mmap(0, 1000 * PAGE, RW, MAP_PRIVATE, fd, 0), 1000, 3);
	host("snapshot");
	CHECK(!ftruncate(fd, 500 * PAGE));
	host("pause");
	expect(a, 500, 3);
}

// Since Linux 6.17 one mremap can move several mappings. If it fails, on any kernel, nothing may have moved here.
static void several_mappings_move_case(void) {
	int fd = open("/tmp/moved", O_RDWR | O_CREAT, 0600);
	CHECK(!ftruncate(fd, 1000 * PAGE));
	char *a = filled(mmap(0, 1000 * PAGE, RW, MAP_PRIVATE, fd, 0), 1000, 3), *to = area(1000, 0);
	CHECK(!mprotect(a, PAGE, PROT_READ));
	host("snapshot");
	if (mremap(a, 1000 * PAGE, 1000 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to) == MAP_FAILED)
		CHECK(!msync(to = a, 1000 * PAGE, MS_ASYNC));
	expect(to, 1000, 3);
}

// Memory is freed lazily and hidden, as allocators do. The kernel takes it after a snapshot, as it would when memory is short.
static void reclaimed_case(void) {
	char *a = area(1000, 1);
	host("offload");
	memset(a, 2, 1000 * PAGE);
	CHECK(!madvise(a, 500 * PAGE, MADV_FREE) && !mprotect(a, 500 * PAGE, PROT_NONE));
	host("snapshot");
	CHECK(!madvise(a, 500 * PAGE, MADV_PAGEOUT));
	if (!fork())
		pause();
	host("pause");
	expect(a + 500 * PAGE, 500, 2);
}

// Some threads keep giving memory back, while another reads 4 MiB that were offloaded. That takes a millisecond on plain Linux.
static void *discarder(void *page) {
	for (;;)
		CHECK(!madvise(page, PAGE, MADV_DONTNEED));
}

static volatile long pages_read;
static void *reader(void *a) {
	for (; pages_read < 1000; pages_read++)
		expect(a + pages_read * PAGE, 1, 4);
	return 0;
}

static void starved_case(void) {
	pthread_t thread;
	char *a = area(1000, 4), *other = area(1000, 5);
	for (int i = 0; i < 4; i++)
		CHECK(!pthread_create(&thread, 0, discarder, other + (500 + i) * PAGE));
	usleep(100000);
	host("offload");
	CHECK(!pthread_create(&thread, 0, reader, a));
	for (double end = now() + 20; pages_read < 1000 && now() < end;)
		usleep(10000);
	if (pages_read < 1000)
		dprintf(1, "%ld of 1000 pages were read in 20 s\n", pages_read), _exit(0);
}

MAIN(TEST(truncated), TEST(several_mappings_move), TEST(reclaimed), TEST(starved))
