// For each byte of input, this changes its memory at random, compares all of it with a model, and prints a dot.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define must(ok) ((ok) ? 0 : (printf("line %d: %s: %m\n", __LINE__, #ok), exit(1), 0))

enum { PAGE = 4096, MOST = 2048, REGIONS = 4, RW = PROT_READ | PROT_WRITE, FRESH = MAP_PRIVATE | MAP_ANONYMOUS };

// Each page is full of the byte that the model has for it.
static struct region {
	char *at;
	long pages;
	char model[MOST];
} regions[REGIONS];

static void change(struct region *r) {
	long first = random() % r->pages, count = 1 + random() % (r->pages - first);
	char *at = r->at + first * PAGE;
	switch (random() % 12) {
	case 0:
		must(madvise(at, count * PAGE, MADV_DONTNEED) == 0);
		memset(r->model + first, 0, count);
		break;
	case 1:
		must(mmap(r->at, r->pages * PAGE, RW, FRESH | MAP_FIXED, -1, 0) == r->at);
		memset(r->model, 0, MOST);
		break;
	case 2:
		count = MOST / 2 + random() % (MOST / 2);
		must((r->at = mremap(r->at, r->pages * PAGE, count * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
		memset(r->model + count, 0, MOST - count);
		r->pages = count;
		break;
	default:
		for (long i = first, stride = 1 + random() % 3; i < first + count; i += stride)
			memset(r->at + i * PAGE, r->model[i] = random(), PAGE);
	}
}

static void compare(void) {
	for (struct region *r = regions; r < regions + REGIONS; r++)
		for (long i = 0; i < r->pages; i++)
			must(r->at[i * PAGE] == r->model[i] && memcmp(r->at + i * PAGE, r->at + i * PAGE + 1, PAGE - 1) == 0);
}

int main(int, char **argv) {
	srandom(atoi(argv[1]));
	for (struct region *r = regions; r < regions + REGIONS; r++)
		must((r->at = mmap(0, (r->pages = MOST) * PAGE, RW, FRESH, -1, 0)) != MAP_FAILED);
	struct rlimit files;
	must(getrlimit(RLIMIT_NOFILE, &files) == 0);
	for (char depth = 0, byte; read(0, &byte, 1) == 1; must(write(1, ".", 1) == 1)) {
		int status, event = random() % 8;
		if (event == 0 && depth > 0)
			return 0;
		if (event == 1 && depth < 2) { // the child takes over for a while
			if (fork() == 0)
				depth++;
			else
				must(wait(&status) > 0 && status == 0), srandom(random() + 1);
		}
		// Without a free descriptor, offloading fails halfway.
		must(setrlimit(RLIMIT_NOFILE, &(struct rlimit){event == 2 ? 3 : files.rlim_cur, files.rlim_max}) == 0);
		for (int i = random() % 6; i > 0; i--)
			change(&regions[random() % REGIONS]);
		compare();
	}
}
