// What a program sees as the host lets its threads go. All share one processor, on which idle threads run last.
#include "steps.h"
#include <sys/epoll.h>

static void idle(void) { CHECK(sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}) == 0); }

static void share_a_processor(void) {
	cpu_set_t cpus;
	CPU_ZERO(&cpus);
	CHECK(sched_getaffinity(0, sizeof cpus, &cpus) == 0);
	for (int cpu = 0; CPU_COUNT(&cpus) > 1; cpu++) CPU_CLR(cpu, &cpus);
	CHECK(sched_setaffinity(0, sizeof cpus, &cpus) == 0);
}

static char state_of(int tid) {
	char text[512];
	sprintf(text, "/proc/%d/stat", tid);
	int fd = open(text, O_RDONLY);
	text[read(fd, text, sizeof text - 1)] = 0;
	close(fd);
	return strrchr(text, ')')[2];
}

static volatile int last_thread;
static int answers = 1, sender;

static void take(int signal, siginfo_t *info, void *unused) {
	CHECK(gettid() == getpid());
	CHECK(info->si_code == SI_USER && info->si_pid == sender);
	write(answers, "taken\n", 6);
}

static void *rest(void *unused) {
	int events = epoll_create1(0);
	last_thread = gettid();
	epoll_wait(events, &(struct epoll_event){0}, 1, -1);
	CHECK(!"a thread that was sent nothing has been woken");
}

static void start_threads(void) {
	sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = take, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0);
	for (int i = 0; i < 16; i++) {
		last_thread = 0;
		pthread_create(&(pthread_t){0}, 0, rest, 0);
		while (!last_thread || state_of(last_thread) != 'S') usleep(100);
	}
}

int main(int argc, char **argv) {
	int ends[2], stopped, sleeper;
	if (!strcmp(argv[1], "signalled_by_the_test")) {
		share_a_processor();
		start_threads();
		idle();
		for (dprintf(1, "ready\n");;) pause();
	}
	if (!strcmp(argv[1], "signalled_asleep") || !strcmp(argv[1], "signalled_at_work")) {
		start_threads();
		CHECK(pipe(ends) == 0);
		answers = ends[1];
		if (!(sender = fork()))
			for (char answer[6]; read(ends[0], answer, 6) == 6; kill(getppid(), SIGUSR1)) usleep(50);
		write(answers, "begin\n", 6);
		for (dprintf(1, "ready\n");;)
			if (!strcmp(argv[1], "signalled_asleep")) pause();
	}
	share_a_processor();
	if (!(stopped = fork())) idle(), raise(SIGSTOP);
	CHECK(waitpid(stopped, 0, WUNTRACED) == stopped);
	if (!(sleeper = fork())) idle(), pause();
	while (state_of(sleeper) != 'S') usleep(100);
	for (dprintf(1, "ready\n");;) {
		// A stop may come between a reading and its check, but the parent is stopped before its children.
		CHECK(state_of(stopped) == 'T');
		CHECK(state_of(sleeper) == 'S');
	}
}
