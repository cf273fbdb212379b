// Each program here takes the name of a case. A case sets up some state, calls moved(), and checks that the state
// is still there. It prints "ok", or what was wrong.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(x) \
	do { \
		if (!(x)) { \
			dprintf(1, "%s:%d: %s (%m)\n", __FILE__, __LINE__, #x); \
			_exit(1); \
		} \
	} while (0)
#define PAGE 4096L

// moved returns in a sandbox that has been captured and restored.
static void moved(void) {
	char c;
	CHECK(write(1, "ready\n", 6) == 6);
	while (read(0, &c, 1) < 0)
		CHECK(errno == EINTR);
}

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

struct test {
	const char *name;
	void (*run)(void);
};
#define TEST(name) {#name, name##_case}
#define MAIN(...) \
	int main(int argc, char **argv) { \
		struct test tests[] = {__VA_ARGS__}; \
		for (size_t i = 0; i < sizeof tests / sizeof *tests; i++) \
			if (argc < 2) \
				puts(tests[i].name); \
			else if (!strcmp(argv[1], tests[i].name)) \
				tests[i].run(), puts("ok"); \
	}
