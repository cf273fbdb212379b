// Memory that must be left where it is.
#include "check.h"
#include <sys/rseq.h>

static char *written(long pages) {
	return memset(mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, pages * PAGE);
}

static int is_present(void *page) {
	unsigned char resident;
	CHECK(!mincore(page, PAGE, &resident));
	return resident & 1;
}

// The kernel writes the processor's number there whenever the thread moves, even after the page has been copied.
static void rseq_case(void) {
	char *a = written(600);
	CHECK(!syscall(SYS_rseq, (char *)__builtin_thread_pointer() + __rseq_offset, __rseq_size > 32 ? __rseq_size : 32, RSEQ_FLAG_UNREGISTER, RSEQ_SIG));
	CHECK(!syscall(SYS_rseq, memset(a + 300 * PAGE, 0, 32), 32, 0, RSEQ_SIG));
	moved();
	CHECK(!is_present(a) && is_present(a + 300 * PAGE));
}

static void locks_future_case(void) {
	char *a = written(300);
	CHECK(!mlockall(MCL_FUTURE));
	moved();
	CHECK(!madvise(a, PAGE, MADV_DONTNEED) && !a[0]);
}

MAIN(TEST(rseq), TEST(locks_future))
