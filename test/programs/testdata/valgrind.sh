# Valgrind never runs its client's code, but a translation of it, and makes the client's system calls itself.
cat >main.c <<'END'
#include <assert.h>
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
	struct stat first, now;
	assert(stat(".", &first) == 0);
	close(creat("begun", 0644));
	while (access("end", F_OK) != 0) usleep(10000);
	// These have not been translated yet.
	DIR *listing = opendir(".");
	assert(readdir(listing) && fstat(dirfd(listing), &now) == 0 && now.st_dev == first.st_dev && now.st_ino == first.st_ino);
	puts("the same");
}
END
gcc main.c
valgrind -q --tool=none --vgdb=no ./a.out &
await test -e begun
midway
sleep 0.3
touch end
