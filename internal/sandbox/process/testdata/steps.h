// Each case names what the host is to do with it next, and checks what a program on plain Linux can count on.
#include "check.h"

enum { RW = PROT_READ | PROT_WRITE, FRESH = MAP_PRIVATE | MAP_ANONYMOUS };

static void host(const char *step) {
	char c;
	dprintf(1, "do %s\n", step);
	while (read(0, &c, 1) < 0)
		CHECK(errno == EINTR);
}

static char *filled(char *a, long pages, int fill) {
	CHECK(a != MAP_FAILED);
	return memset(a, fill, pages * PAGE);
}

static char *area(long pages, int fill) { return filled(mmap(0, pages * PAGE, RW, FRESH, -1, 0), pages, fill); }

static int holds(const volatile char *a, long pages, int fill) {
	for (long i = 0; i < pages; i++)
		if (a[i * PAGE] != (char)fill || a[i * PAGE + PAGE - 1] != (char)fill)
			return 0;
	return 1;
}
