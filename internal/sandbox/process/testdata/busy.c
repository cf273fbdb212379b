// These run while the test captures and moves them again and again.
#include "check.h"
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <termios.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

// A sleep must neither fail nor end early. One that started afresh at each stop would never end.
static void *sleeper(void *which) {
	const struct timespec length = {0, 700000000};
	struct timespec copy = length;
	struct epoll_event event;
	int word = 0, epoll = epoll_create1(0);
	sigset_t none;
	sigemptyset(&none);
	double began = now();
	switch ((long)which) {
	case 0: CHECK(!nanosleep(&length, 0)); break;
	case 1: CHECK(!nanosleep(&copy, &copy)); break;
	case 2: CHECK(!poll(0, 0, 700)); break;
	case 3: CHECK(!ppoll(0, 0, &length, &none)); break;
	case 4: CHECK(!select(0, 0, 0, 0, &(struct timeval){0, 700000})); break;
	case 5: CHECK(!epoll_wait(epoll, &event, 1, 700)); break;
	case 6: CHECK(!epoll_pwait2(epoll, &event, 1, &length, &none)); break;
	case 7: CHECK(sigtimedwait(&none, 0, &length) < 0 && errno == EAGAIN); break;
	case 8: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &length) && errno == ETIMEDOUT); break;
	case 9:
		clock_gettime(CLOCK_MONOTONIC, &copy), copy.tv_sec++;
		CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &copy, 0, -1) && errno == ETIMEDOUT);
	}
	CHECK(now() - began >= 0.7 && length.tv_nsec == 700000000);
	return 0;
}

static void in_threads(long count, void *(*run)(void *)) {
	pthread_t threads[count];
	for (long i = 0; i < count; i++)
		pthread_create(&threads[i], 0, run, (void *)i);
	for (long i = 0; i < count; i++)
		pthread_join(threads[i], 0);
}

static void sleeps_case(void) { in_threads(10, sleeper); }

static void *nothing(void *unused) { return 0; }

static void *spawner(void *which) {
	for (double end = now() + 1.5; now() < end;) {
		pid_t child;
		int status;
		char *argv[] = {"/proc/self/exe", (long)which % 2 ? "exec_from_thread" : "exit_with_threads", 0};
		CHECK(!posix_spawn(&child, argv[0], 0, 0, argv, 0));
		in_threads(3, nothing);
		CHECK(waitpid(child, &status, 0) == child && status == 0);
	}
	return 0;
}

static void *stay(void *unused) {
	for (;;)
		pause();
}

static void *exec_true(void *which) {
	if (which)
		execl("/bin/true", "true", NULL);
	return stay(0);
}

static void *exit_all(void *which) { return which ? _exit(0), NULL : stay(0); }

static void churn_case(void) { in_threads(4, spawner); }

// Memory is discarded, moved and checked while captures and cures get in each other's way.
static void *shuffler(void *which) {
	long pages = 400;
	unsigned seed = (long)which;
	char *a = mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), model[800] = {0};
	for (double end = now() + 1.5; now() < end; usleep(1000)) {
		long at = rand_r(&seed) % pages, n = 1 + rand_r(&seed) % (pages - at), action = rand_r(&seed) % 20;
		if (action == 0) {
			long size = 400 + rand_r(&seed) % 400;
			CHECK((a = mremap(a, pages * PAGE, size * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
			memset(model + size, 0, 800 - size), pages = size;
		} else if (action < 6) {
			CHECK(!madvise(a + at * PAGE, n * PAGE, MADV_DONTNEED));
			memset(model + at, 0, n);
		} else
			for (long i = at; i < at + n; i += 1 + action % 3)
				a[i * PAGE] = model[i] = rand_r(&seed);
		for (long i = 0; i < pages; i++)
			CHECK(a[i * PAGE] == model[i]);
	}
	return 0;
}

static void shuffle_case(void) { in_threads(4, shuffler); }

static void *clock_reader(void *unused) {
	double last = now(), end = last + 1;
	for (double next; last < end; last = next)
		CHECK((next = now()) >= last && time(0) > 1e9 && sched_getcpu() >= 0);
	return 0;
}

static void clocks_case(void) { in_threads(2, clock_reader); }

static int pipe_ends[2], socket_ends[2];

// Each call must move all its bytes, as it does when no signal comes.
static void *mover(void *which) {
	enum { size = 4 << 20, step = 1 << 15 };
	char *data = malloc(size), *got = malloc(size);
	for (int i = 0; i < size; i++)
		data[i] = i % 251;
	switch ((long)which) {
	case 0: CHECK(write(pipe_ends[1], data, size) == size); return 0;
	case 1:
		for (long at = 0; at < size; usleep(5000))
			at += read(pipe_ends[0], got + at, step);
		break;
	case 2:
		for (long at = 0; at < size; at += step, usleep(5000))
			CHECK(send(socket_ends[1], data + at, step, 0) == step);
		return 0;
	case 3: CHECK(recv(socket_ends[0], got, size, MSG_WAITALL) == size);
	}
	CHECK(!memcmp(data, got, size));
	return 0;
}

static void transfers_case(void) {
	CHECK(!pipe(pipe_ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, socket_ends));
	in_threads(4, mover);
}

static int outlets[5][2];

// So must those that take iovecs, or have the kernel copy.
static void *gatherer(void *which) {
	enum { size = 4 << 20, step = 1 << 15 };
	long way = (long)which / 2;
	char *data = malloc(size), *got = malloc(size), *own = way == 4 ? got : data;
	int in = outlets[way][0], out = outlets[way][1], file = memfd_create("", 0), ends[2];
	struct iovec pieces[] = {{own, 1}, {own + 1, size / 2 - 1}, {0, 0}, {own + size / 2, size / 2}};
	struct msghdr message = {.msg_iov = pieces, .msg_iovlen = 4};
	for (int i = 0; i < size; i++)
		data[i] = i % 251;
	if ((long)which % 2) { // the slow end
		for (long at = 0; at < size; usleep(5000))
			at += way == 4 ? write(out, data + at, step) : read(in, got + at, step);
		CHECK(way == 4 || !memcmp(data, got, size));
		return 0;
	}
	switch (way) {
	case 0: CHECK(writev(out, pieces, 4) == size); break;
	case 1: CHECK(sendmsg(out, &message, 0) == size); break;
	case 2: CHECK(pwrite(file, data, size, 0) == size && sendfile(out, file, 0, 2 * size) == size); break;
	case 3:
		CHECK(!pipe(ends) && fcntl(ends[1], F_SETPIPE_SZ, size / 4) > 0);
		for (long at = 0; at < size; at += size / 4)
			CHECK(write(ends[1], data + at, size / 4) == size / 4 && splice(ends[0], 0, out, 0, size, 0) == size / 4);
		break;
	case 4: CHECK(recvmsg(in, &message, MSG_WAITALL) == size && !memcmp(data, got, size));
	}
	for (int i = 0; i < 10; i++)
		CHECK(syscall(SYS_getrandom, got, size, 0) == size);
	return 0;
}

static void gathered_transfers_case(void) {
	for (int i = 0; i < 5; i++)
		CHECK(!(i ? socketpair(AF_UNIX, SOCK_STREAM, 0, outlets[i]) : pipe(outlets[i])));
	in_threads(10, gatherer);
}

// The kernel ends these at any stop, and does not restart them.
static void devices_case(void) {
	enum { SIZE = 16 << 20 };
	static char got[SIZE];
	int zero = open("/dev/zero", O_RDONLY), terminal = open("/dev/ptmx", O_RDWR | O_NOCTTY);
	for (int round = 0; round < 100; round++) {
		CHECK(pread(zero, got, SIZE, 0) == SIZE);
		for (int i = 0; i < 20000; i++)
			CHECK(!tcdrain(terminal));
		for (int i = 0; i < 10000; i++)
			CHECK(!tcsendbreak(terminal, 1));
	}
}

static void dawdle(int signal) { usleep(500); }

// A handler that has interrupted the vDSO returns into it.
static void handlers_case(void) {
	signal(SIGALRM, dawdle);
	ualarm(1000, 1000);
	clock_reader(0);
	ualarm(0, 0);
}

__attribute__((constructor)) static void be_child(int argc, char **argv) {
	if (argc > 1 && !strcmp(argv[1], "exec_from_thread"))
		in_threads(2, exec_true);
	if (argc > 1 && !strcmp(argv[1], "exit_with_threads"))
		in_threads(3, exit_all);
}

MAIN(TEST(sleeps), TEST(churn), TEST(shuffle), TEST(clocks), TEST(transfers), TEST(gathered_transfers), TEST(handlers), TEST(devices))
