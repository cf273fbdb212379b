// Waits whose deadlines the host has to keep.
#include "steps.h"
#include <poll.h>

enum { TIMEOUT = 10 }; // in seconds; each round has to be under way until the host has dealt with it

static int ends[2];
static volatile int waiter, rounds;

static void *receive(void *unused) {
	waiter = gettid();
	for (char c; poll(&(struct pollfd){ends[0], POLLIN}, 1, TIMEOUT * 1000) == 1; rounds++) read(ends[0], &c, 1);
	return unused;
}

static void await_call(int number) {
	char path[64];
	sprintf(path, "/proc/self/task/%d/syscall", waiter);
	for (int found = -1; found != number; usleep(1000)) {
		FILE *f = fopen(path, "r");
		CHECK(f);
		fscanf(f, "%d", &found), fclose(f);
	}
}

static void a_later_round_case(void) {
	pthread_t thread;
	CHECK(!pipe(ends) && !pthread_create(&thread, 0, receive, 0));
	while (!waiter) usleep(1000);
	await_call(SYS_poll);
	host("stop");
	usleep(700000);
	double began = now();
	CHECK(write(ends[1], "x", 1) == 1);
	while (!rounds) usleep(1000);
	await_call(SYS_poll);
	if (!fork()) { // the kernel itself restarts the call
		kill(getppid(), SIGSTOP), usleep(100000), kill(getppid(), SIGCONT);
		_exit(0);
	}
	wait(0);
	await_call(SYS_restart_syscall);
	host("pause");
	pthread_join(thread, 0);
	CHECK(now() - began >= TIMEOUT);
}

MAIN(TEST(a_later_round))
