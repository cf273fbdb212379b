// A parent fills a large heap and forks workers over it, in waves. Between waves it has no large memory at all.
// usage: random_pool SEED MIB. On Linux they never use more than MIB together, and in every other wave nearly that.
// What is wrong is appended to ./fail, and ./beat counts rounds.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

typedef uint64_t u64;
#define PAGE 4096L
enum { WORDS = 512, MOST = 1 << 17, WORKERS = 8, SHARE = 48, RW = PROT_READ | PROT_WRITE, FRESH = MAP_PRIVATE | MAP_ANONYMOUS };

static u64 rng, *heap, wave;
static volatile u64 *beat;
static long pages, writable; // how many more it may write while it shares the heap
static unsigned char version[MOST]; // of each page; 0 is zeros
static int report, depth;

#define must(ok) ((ok) ? 0 : die("line %d: %s, errno %d", __LINE__, #ok, errno))
#define die(format, ...) (dprintf(report, format " [pid %d, depth %d, wave %ld, %ld pages]\n", __VA_ARGS__, getpid(), depth, wave, pages), _exit(9), 0)
static u64 rnd(void) { rng ^= rng << 13, rng ^= rng >> 7, rng ^= rng << 17; return rng >> 8; }
static u64 word(long page, long i) { return version[page] ? (wave << 40 | page << 8 | version[page]) * (i / 64 + 1) : 0; }
static void nap(void) { usleep(rnd() % (rnd() % 8 ? 20000 : 700000)); }

static void fill(long page) {
	version[page] = 1 + rnd() % 255;
	for (long i = 0; i < WORDS; i++) heap[page * WORDS + i] = word(page, i);
}

static void verify(long first, long end) {
	for (long page = first; page < end; page++, ++*beat)
		for (long i = page % 7; i < WORDS; i += 7)
			if (heap[page * WORDS + i] != word(page, i)) die("WRONG page %ld: %lx, want %lx", page, heap[page * WORDS + i], word(page, i));
}

// renew frees all of the heap, waits, and fills one of n pages.
static void renew(long n) {
	if (pages) must(rnd() % 2 ? !munmap(heap, pages * PAGE) : !madvise(heap, pages * PAGE, MADV_DONTNEED) && (nap(), !munmap(heap, pages * PAGE)));
	usleep(rnd() % 600000), wave++, pages = n;
	must((heap = mmap(0, pages * PAGE, RW, FRESH, -1, 0)) != MAP_FAILED);
	for (long page = 0; page < pages; page++, ++*beat) fill(page);
}

static void step(void) {
	long first = rnd() % pages, count = 1 + rnd() % (pages - first), stride = 1 + rnd() % 40;
	switch (rnd() % 8) {
	case 0: verify(first, first + count); break;
	case 1: verify(first, first + count % 200); break;
	case 2: case 3: for (long page = first; page < first + count && writable; page += stride, writable--) fill(page); break;
	case 4: count = 1 + (count - 1) % 64; must(!madvise(heap + first * WORDS, count * PAGE, MADV_DONTNEED)); memset(version + first, 0, count); break;
	default: nap();
	}
}

// pool forks n workers in all, at any time and from any generation, and waits for them.
static void pool(int n) {
	for (int steps = rnd() % 30; n || steps > 0; steps--) {
		if (n && rnd() % 3) {
			int theirs = rnd() % 3 ? 0 : rnd() % n;
			u64 seed = rnd();
			pid_t child = fork();
			must(child >= 0);
			n -= 1 + theirs;
			if (!child) {
				rng = seed * 0x9e3779b97f4a7c15 | 1, depth++, writable = pages / SHARE;
				if (!theirs && rnd() % 4 == 0) renew(1 + writable), writable = pages;
				pool(theirs);
				_exit(0);
			}
		} else {
			step();
		}
	}
	verify(0, pages);
	for (int status; wait(&status) > 0;)
		if (status && status != 9 << 8) die("a worker ended with %#x", status);
}

int main(int argc, char **argv) {
	long budget = atol(argv[2]) << 8;
	int counter = open("beat", O_RDWR | O_CREAT, 0600);
	rng = (atol(argv[1]) + 1) * 0x9e3779b97f4a7c15 | 1, report = open("fail", O_WRONLY | O_CREAT | O_APPEND, 0600);
	must(!ftruncate(counter, PAGE) && (beat = mmap(0, PAGE, RW, MAP_SHARED, counter, 0)) != MAP_FAILED);
	for (;;) {
		int workers = rnd() % (WORKERS + 1);
		// Each process has its share of written pages, its page tables, and 384 KiB for the rest.
		long most = (budget - 96 * (workers + 1)) / (1 + (workers + 1) * (1.0 / SHARE + 1.0 / WORDS));
		renew(rnd() % 2 ? most : 1 + rnd() % most);
		writable = pages / SHARE;
		pool(workers);
	}
}
