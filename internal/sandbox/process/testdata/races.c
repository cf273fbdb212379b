// One thread frees paged memory while another forks, or reads.
#include "steps.h"
#include <sched.h>

enum { PIECE = 64, PIECES = 400 };
static char *heap;
static volatile int current, forks, done;
static void (*release)(char *);

static char *piece(int i) { return heap + i * PIECE * PAGE; }
static void discard(char *a) { CHECK(!madvise(a, PIECE * PAGE, MADV_DONTNEED)); }
static void unmap(char *a) { CHECK(!munmap(a, PIECE * PAGE)); }

// It frees a piece during each fork. The piece after current is always whole.
static void *release_all(void *unused) {
	for (int i = 0; i < PIECES - 1; i++) {
		*(volatile char *)piece(i) = 7;
		for (int seen = forks; seen == forks;)
			sched_yield();
		for (volatile int spin = 0; spin < i % 16 * 2000; spin++) {}
		current = i;
		release(piece(i));
	}
	done = 1;
	return 0;
}

static void race(void (*how)(char *), int (*is_right)(void), int in_worker) {
	pthread_t thread;
	int status, wrong = 0;
	release = how, heap = area(PIECE * PIECES, 7), current = -1;
	host("fork");
	if (in_worker && fork())
		wait(0), _exit(0);
	CHECK(!pthread_create(&thread, 0, release_all, 0));
	while (!done) {
		forks++;
		if (!fork())
			_exit(!is_right());
		CHECK(wait(&status) > 0);
		wrong += status != 0;
	}
	if (wrong)
		dprintf(1, "%d children lost pages\n", wrong), _exit(0);
}

static int all_or_none(void) { return current < 0 || *piece(current) == piece(current + 1)[-1]; }
static int next_is_whole(void) { return holds(piece(current + 1), PIECE, 7); }
static int both(void) { return all_or_none() && next_is_whole(); }

static void discarded_during_a_fork_case(void) { race(discard, both, 0); }
static void discarded_during_a_workers_fork_case(void) { race(discard, both, 1); }
static void unmapped_during_a_fork_case(void) { race(unmap, next_is_whole, 0); }

// What was freed before a fork stays freed, however soon that comes.
static void freed_before_a_fork_case(void) {
	int status;
	heap = area(PIECE * PIECES, 7);
	host("fork");
	for (int i = PIECES - 1; i > PIECES - 120; i--) {
		long size = piece(i) - heap;
		*(volatile char *)piece(i) = 8;
		if (i % 3 == 0) {
			unmap(piece(i));
			CHECK(mremap(heap, size, size + PIECE * PAGE, 0) == heap);
		} else
			discard(piece(i));
		if (i % 3 == 1)
			CHECK(!*(volatile char *)piece(i));
		if (!fork())
			_exit(!holds(piece(i), PIECE, 0));
		CHECK(wait(&status) > 0 && !status);
		unmap(piece(i));
	}
}

MAIN(TEST(discarded_during_a_fork), TEST(unmapped_during_a_fork), TEST(discarded_during_a_workers_fork), TEST(freed_before_a_fork))
