// What could go wrong only because memory is served through userfaultfd.
#include "check.h"
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/time.h>

// Each page of a marked area starts with its own number, plus the area's.
static char *marked(long pages, long mark) {
	char *a = mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(a != MAP_FAILED);
	for (long i = 0; i < pages; i++)
		*(long *)(a + i * PAGE) = mark + i;
	return a;
}

static int is_marked(char *a, long pages, long mark) {
	for (long i = 0; i < pages; i++)
		if (*(long *)(a + i * PAGE) != mark + i)
			return 0;
	return 1;
}

static void tick(int signal) {}

static void signals_case(void) {
	char *a = marked(1000, 1);
	moved();
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, 0);
	for (int i = 0; i < 4000; i++)
		CHECK(!madvise(a + i % 1000 * PAGE, PAGE, MADV_DONTNEED) && !a[i % 1000 * PAGE]);
}

static void remaps_pieces_case(void) {
	char *a = marked(1000, 1);
	moved();
	CHECK(mmap(a + 400 * PAGE, 100 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
	CHECK((a = mremap(a, 1000 * PAGE, 5000 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
	CHECK(is_marked(a, 400, 1) && !a[450 * PAGE] && is_marked(a + 500 * PAGE, 500, 501) && !a[4000 * PAGE]);
}

// The kernel may report one thread's move into a range before another's move out of it.
enum { MOVERS = 8, AREAS = 24, SMALL = 40 };
static char *areas[MOVERS][AREAS];

static void *mover(void *arg) {
	long self = (long)arg, pages[AREAS];
	unsigned seed = self;
	for (int i = 0; i < AREAS; i++)
		pages[i] = SMALL;
	for (int round = 0; round < 150; round++) {
		int i = rand_r(&seed) % AREAS;
		long next = SMALL + rand_r(&seed) % 200;
		char *a = areas[self][i] = mremap(areas[self][i], pages[i] * PAGE, next * PAGE, MREMAP_MAYMOVE);
		CHECK(a != MAP_FAILED);
		if (round % 16 == 0 && next > SMALL)
			CHECK(!*(long *)(a + (next - 1) * PAGE));
		pages[i] = next;
	}
	return 0;
}

static void moves_in_threads_case(void) {
	pthread_t threads[MOVERS];
	for (long i = 0; i < MOVERS * AREAS; i++)
		areas[i % MOVERS][i / MOVERS] = marked(SMALL, 1000 * i + 1);
	moved();
	for (long i = 0; i < MOVERS; i++)
		pthread_create(&threads[i], 0, mover, (void *)i);
	for (long i = 0; i < MOVERS; i++)
		pthread_join(threads[i], 0);
	for (long i = 0; i < MOVERS * AREAS; i++)
		CHECK(is_marked(areas[i % MOVERS][i / MOVERS], SMALL, 1000 * i + 1));
}

// No page can be given while an event is unread, and the kernel hands out events only when there are no faults.
enum { READERS = 96 };
static char *shared_by_readers;
static pthread_barrier_t all_started;

static void *reader(void *arg) {
	long first = (long)arg * 64;
	pthread_barrier_wait(&all_started);
	CHECK(is_marked(shared_by_readers + first * PAGE, 64, first + 1));
	return 0;
}

static void events_among_faults_case(void) {
	pthread_t threads[READERS];
	char *discarded = marked(200, 1);
	shared_by_readers = marked(READERS * 64, 1);
	moved();
	pthread_barrier_init(&all_started, 0, READERS + 1);
	for (long i = 0; i < READERS; i++)
		pthread_create(&threads[i], 0, reader, (void *)i);
	pthread_barrier_wait(&all_started);
	for (int i = 0; i < 200; i++)
		CHECK(!madvise(discarded + i * PAGE, PAGE, MADV_DONTNEED));
	for (long i = 0; i < READERS; i++)
		pthread_join(threads[i], 0);
}

static void shrinks_as_it_moves_case(void) {
	char *a = marked(1000, 1), *b = marked(1000, 5000);
	moved();
	CHECK(mremap(a, 1000 * PAGE, 100 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, b) == b);
	CHECK(is_marked(b, 100, 1) && is_marked(b + 100 * PAGE, 900, 5100));
}

// An exiting thread cannot wait for a page. This one touches none of its own on the way.
static int go[2];
static void *holder(void *mutex) {
	volatile char deep[64 * PAGE];
	memset((char *)deep, 1, sizeof deep);
	CHECK(!pthread_mutex_lock(mutex) && write(go[1], "", 1) == 1);
	__asm__ volatile("syscall; mov $60, %%eax; xor %%edi, %%edi; syscall" : : "a"(SYS_read), "D"(go[1]), "S"(deep), "d"(1) : "memory");
	return 0;
}

static void exiting_thread_case(void) {
	pthread_mutex_t *mutex = (void *)marked(1000, 1) + 500 * PAGE;
	pthread_mutexattr_t robust;
	pthread_t thread;
	char byte;
	pthread_mutexattr_init(&robust);
	pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
	CHECK(!pthread_mutex_init(mutex, &robust) && !socketpair(AF_UNIX, SOCK_STREAM, 0, go));
	CHECK(!pthread_create(&thread, 0, holder, mutex) && read(go[0], &byte, 1) == 1);
	moved();
	CHECK(write(go[0], "", 1) == 1);
	for (char name[64]; ; usleep(1000)) { // until it has gone, without a look at its memory
		FILE *f = fopen("/proc/self/status", "r");
		while (fgets(name, sizeof name, f) && strncmp(name, "Threads:", 8))
			;
		fclose(f);
		if (atoi(name + 8) == 1)
			break;
	}
	CHECK(!pthread_tryjoin_np(thread, 0) && pthread_mutex_trylock(mutex) == EOWNERDEAD);
}

// The kernel cannot wait for the page of such a mutex, and the waiter's call starts again without having touched it.
static void *waiter(void *mutex) {
	CHECK(!pthread_mutex_lock(mutex));
	return 0;
}

static void inheriting_mutex_case(void) {
	pthread_mutex_t *mutex = (void *)marked(1000, 1) + 500 * PAGE;
	pthread_mutexattr_t inherits;
	pthread_t thread;
	pthread_mutexattr_init(&inherits);
	pthread_mutexattr_setprotocol(&inherits, PTHREAD_PRIO_INHERIT);
	CHECK(!pthread_mutex_init(mutex, &inherits) && !pthread_mutex_lock(mutex) && !pthread_create(&thread, 0, waiter, mutex));
	while (*(volatile int *)mutex >= 0) // until it has a waiter
		usleep(1000);
	moved();
	usleep(50000);
	CHECK(pthread_tryjoin_np(thread, 0) == EBUSY && !pthread_mutex_unlock(mutex) && !pthread_join(thread, 0));
}

static void debugger_case(void) {
	char *a = marked(1000, 1), name[64];
	static char copy[1000 * PAGE];
	CHECK(!madvise(a + 900 * PAGE, 100 * PAGE, MADV_DONTNEED));
	pid_t child = fork();
	if (!child)
		pause();
	moved();
	CHECK(!ptrace(PTRACE_ATTACH, child, 0, 0) && waitpid(child, 0, 0) == child);
	sprintf(name, "/proc/%d/mem", child);
	CHECK(pread(open(name, O_RDONLY), copy, sizeof copy, (long)a) == sizeof copy);
	CHECK(is_marked(copy, 900, 1) && !copy[950 * PAGE] && ptrace(PTRACE_PEEKDATA, child, a + 7 * PAGE, 0) == 8);
	kill(child, SIGKILL);
}

// The kernel does not say which process a fork has made.
static void forks_differ_case(void) {
	char *a = marked(1000, 1), byte;
	int ready[2], done[2];
	CHECK(!pipe(ready) && !pipe(done));
	moved();
	for (long i = 0; i < 4; i++)
		if (!fork()) {
			CHECK(!madvise(a + i * 200 * PAGE, 200 * PAGE, MADV_DONTNEED) && write(ready[1], "", 1) == 1 && read(done[0], &byte, 1) == 1);
			for (long page = 0; page < 1000; page++)
				CHECK(*(long *)(a + page * PAGE) == (page / 200 == i ? 0 : page + 1));
			_exit(0);
		}
	for (int i = 0; i < 4; i++)
		CHECK(read(ready[0], &byte, 1) == 1);
	moved();
	CHECK(write(done[1], "1234", 4) == 4);
	for (int status; wait(&status) > 0;)
		CHECK(status == 0);
	CHECK(is_marked(a, 1000, 1));
}

static void kernel_reads_case(void) {
	char *a = marked(1000, 1);
	int fd = memfd_create("copy", 0);
	moved();
	moved(); // by now it has every page that it needs to get this far
	CHECK(write(fd, a + 500 * PAGE, 100 * PAGE) == 100 * PAGE);
	CHECK(is_marked(mmap(0, 100 * PAGE, PROT_READ, MAP_SHARED, fd, 0), 100, 501));
}

static int is_zero(char *a, long pages) {
	for (long i = 0; i < pages; i++)
		if (*(long *)(a + i * PAGE))
			return 0;
	return 1;
}

// A fork's event does not say what the child was not given, and no event says that a mapping has grown.
static void grows_over_unforked_case(void) {
	char *a = marked(1000, 1);
	moved();
	CHECK(!madvise(a + 400 * PAGE, 600 * PAGE, MADV_DONTFORK));
	for (long moves = 0; moves < 2; moves++) {
		int status;
		if (!fork()) {
			if (moves)
				CHECK(mremap(a, 100 * PAGE, 500 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, a + 500 * PAGE) == a + 500 * PAGE);
			else
				CHECK(mremap(a, 400 * PAGE, 1000 * PAGE, 0) == a);
			CHECK(is_marked(a + moves * 500 * PAGE, 100, 1) && is_zero(a + 600 * PAGE, 400));
			_exit(0);
		}
		CHECK(wait(&status) > 0 && status == 0);
	}
	CHECK(is_marked(a, 1000, 1));
}

// The file has 7 in every byte of this. The program writes 8.
static char data[400 * PAGE] __attribute__((aligned(PAGE))) = {[0 ... 400 * PAGE - 1] = 7};

static int holds(char *a, long pages, char byte) {
	for (long i = 0; i < pages * PAGE; i++)
		if (a[i] != byte)
			return 0;
	return 1;
}

static void data_grows_case(void) {
	memset(data, 8, sizeof data);
	moved();
	char *a = mremap(data + 10 * PAGE, 20 * PAGE, 40 * PAGE, MREMAP_MAYMOVE);
	CHECK(a != MAP_FAILED && holds(a, 20, 8) && holds(a + 20 * PAGE, 10, 7));
	CHECK((a = mremap(a, 40 * PAGE, 60 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED && holds(a + 40 * PAGE, 10, 7));
	CHECK(!munmap(data + 120 * PAGE, 20 * PAGE) && mremap(data + 100 * PAGE, 20 * PAGE, 40 * PAGE, 0) == data + 100 * PAGE);
	CHECK(holds(data + 100 * PAGE, 20, 8) && holds(data + 120 * PAGE, 10, 7));
	moved();
	CHECK(holds(a, 20, 8) && holds(a + 20 * PAGE, 40, 7) && holds(data + 120 * PAGE, 20, 7) && holds(data + 140 * PAGE, 260, 8));
}

static void data_left_behind_case(void) {
	memset(data, 8, sizeof data);
	moved();
	char *a = mremap(data + 10 * PAGE, 20 * PAGE, 20 * PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0);
	CHECK(a != MAP_FAILED && holds(a, 20, 8) && holds(data + 10 * PAGE, 10, 7));
	moved();
	CHECK(holds(a, 20, 8) && holds(data + 10 * PAGE, 20, 7) && holds(data + 30 * PAGE, 370, 8));
}

MAIN(TEST(grows_over_unforked), TEST(data_grows), TEST(data_left_behind), TEST(signals), TEST(remaps_pieces),
	TEST(moves_in_threads), TEST(shrinks_as_it_moves), TEST(exiting_thread), TEST(debugger),
	TEST(inheriting_mutex), TEST(forks_differ), TEST(kernel_reads), TEST(events_among_faults))
