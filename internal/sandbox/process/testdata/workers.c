// Workers share what was written before they were forked. Nothing that the host does may give each its own copy.
#include "steps.h"

enum { PAGES = 1500, MOST_WORKERS = 64 };

static char *data;
// What each page must hold in this process.
static char model[PAGES];
static int workers, orders[MOST_WORKERS][2], answers[2];

static void set(long first, long count, int fill) {
	filled(data + first * PAGE, count, fill);
	memset(model + first, fill, count);
}

static char is_right(void) {
	for (long i = 0; i < PAGES; i++)
		if (!holds(data + i * PAGE, 1, model[i]))
			return 0;
	return 1;
}

// Each worker first writes a page of its own, and discards another. One that is an orphan has init for its parent.
static void start_workers(int count, int orphans) {
	CHECK(workers || !pipe(answers));
	for (; count-- > 0; workers++) {
		CHECK(!pipe(orders[workers]));
		pid_t child = fork();
		if (child) {
			CHECK(!orphans || waitpid(child, 0, 0) == child);
			continue;
		}
		if (orphans && fork())
			_exit(0);
		set(workers, 1, 50 + workers);
		CHECK(!madvise(data + (100 + workers) * PAGE, PAGE, MADV_DONTNEED));
		model[100 + workers] = 0;
		for (char c; read(orders[workers][0], &c, 1) == 1;)
			c = is_right(), write(answers[1], &c, 1);
		_exit(0);
	}
}

static void all_read(void) {
	char c;
	for (int i = 0; i < workers; i++)
		CHECK(write(orders[i][1], "", 1) == 1 && read(answers[0], &c, 1) == 1 && c);
	CHECK(is_right());
	host("measure");
}

static void after(const char *first, const char *second) {
	all_read();
	host(first);
	all_read();
	host(second);
	all_read();
}

static void use_anonymous(void) { data = area(PAGES, 0), set(0, PAGES, 1); }

static void use_file(int named) {
	char name[] = "/tmp/workersXXXXXX";
	int fd = mkstemp(name);
	CHECK(!ftruncate(fd, PAGES * PAGE) && (named || !unlink(name)));
	data = mmap(0, PAGES * PAGE, RW, MAP_PRIVATE, fd, 0);
	set(0, PAGES, 1);
}

static void captured_case(void) { use_anonymous(), start_workers(6, 0), after("snapshot", "snapshot"); }
static void offloaded_case(void) { use_anonymous(), start_workers(6, 0), after("offload", "snapshot"); }

static void paged_and_offloaded_case(void) {
	use_anonymous();
	host("fork");
	set(0, PAGES, 2);
	start_workers(6, 0);
	after("snapshot", "offload");
}

static void restored_file_case(void) { use_file(1), start_workers(6, 0), after("pause", "fork"); }
static void restored_orphans_case(void) { use_file(0), start_workers(6, 1), after("fork", "pause"); }

static void restored_stack_case(void) {
	char on_stack[(PAGES + 1) * PAGE];
	data = (char *)((uintptr_t)(on_stack + PAGE) & -PAGE);
	set(0, PAGES, 1);
	start_workers(6, 0);
	after("pause", "fork");
}

static void restored_generations_case(void) {
	use_file(1);
	for (int generation = 2; generation <= 4; generation++)
		set(0, PAGES, generation), start_workers(5, 0);
	after("pause", "fork");
}

static void restored_many_generations_case(void) {
	use_file(1);
	for (int generation = 2; generation < 22; generation++)
		set(0, PAGES, generation), start_workers(3, 0);
	after("pause", "fork");
}

static void restored_moved_file_case(void) {
	use_file(1);
	for (int i = 0; i < 6; i++) {
		start_workers(1, 0);
		char *to = mmap(0, PAGES * PAGE, PROT_NONE, FRESH, -1, 0);
		CHECK((data = mremap(data, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to)) == to);
	}
	after("pause", "fork");
}

// Most of the area is still as its base has it, so a resume would give the changed pages to each worker as private ones.
static void resumed_changes_case(void) {
	data = area(5 * PAGES, 1);
	host("fork");
	set(0, PAGES, 2);
	start_workers(16, 0);
	all_read();
	host("allow for private pages");
	after("pause", "pause");
}

MAIN(TEST(captured), TEST(offloaded), TEST(paged_and_offloaded), TEST(restored_file), TEST(restored_orphans), TEST(restored_stack),
	TEST(restored_generations), TEST(restored_many_generations), TEST(restored_moved_file), TEST(resumed_changes))
