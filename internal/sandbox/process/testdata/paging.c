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
	char *discarded = marked(1000, 1), *moving = marked(1000, 1), *spare = marked(1000, 1);
	moved();
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, 0);
	for (int i = 0; i < 2000; i++) {
		CHECK(!madvise(discarded + i % 1000 * PAGE, PAGE, MADV_DONTNEED) && !discarded[i % 1000 * PAGE]);
		char *from = moving;
		CHECK((moving = mremap(from, 1000 * PAGE, 1000 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, spare)) == spare);
		spare = from;
	}
	CHECK(is_marked(moving, 1000, 1));
}

// The kernel may report one thread's move into a range before another's move out of it.
enum { MOVERS = 8, AREAS = 24, SMALL = 40 };
static char *areas[MOVERS][AREAS];

static void *mover(void *arg) {
	long self = (long)arg, pages[AREAS];
	unsigned seed = self;
	for (int i = 0; i < AREAS; i++)
		pages[i] = SMALL;
	for (int round = 0; round < 600; round++) {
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

MAIN(TEST(signals), TEST(moves_in_threads), TEST(shrinks_as_it_moves), TEST(exiting_thread), TEST(debugger), TEST(forks_differ),
	TEST(kernel_reads))
