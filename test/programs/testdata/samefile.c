// Fails if one of its arguments changes its identity before the file "end" exists.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int same(struct stat *a, struct stat *b) { return a->st_dev == b->st_dev && a->st_ino == b->st_ino; }

int main(int argc, char **argv) {
	struct stat first[argc], now;
	for (int i = 1; i < argc; i++) assert(stat(argv[i], &first[i]) == 0);
	close(creat("musl.begun", 0644));
	while (access("end", F_OK) != 0) {
		for (int i = 1; i < argc; i++) {
			int fd = open(argv[i], O_RDONLY);
			assert(stat(argv[i], &now) == 0 && same(&now, &first[i]));
			assert(lstat(argv[i], &now) == 0 && same(&now, &first[i]));
			assert(fstat(fd, &now) == 0 && same(&now, &first[i]));
			assert(fstatat(fd, "", &now, AT_EMPTY_PATH) == 0 && same(&now, &first[i]));
			assert(syscall(SYS_stat, argv[i], &now) == 0 && same(&now, &first[i]));
			close(fd);
		}
	}
}
