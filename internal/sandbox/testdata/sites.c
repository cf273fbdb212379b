// Makes stat calls in every way that a stub must cope with, until /stop exists. No answer may ever change.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// The jump to each of these replaces the call itself, and what follows it.
long withBranch(long a, void *b, long c, long number), withReturn(long a, void *b, long c, long number);
long withRelative(long a, void *b, long c, long number);
long calls;
asm(".text\n"
    "withBranch: .cfi_startproc; mov %rcx,%rax; jmp 1f; 1: syscall; test %eax,%eax; js 2f; ret; 2: mov $-1,%rax; ret; .cfi_endproc\n"
    ".balign 16\nwithReturn: .cfi_startproc; mov %rcx,%rax; jmp 1f; 1: syscall; ret; .cfi_endproc\n"
    ".balign 16\nwithRelative: .cfi_startproc; mov %rcx,%rax; jmp 1f; 1: syscall; incq calls(%rip); ret; .cfi_endproc\n");

static struct stat first;
static int fd, ends[2], full[2];
static volatile int stopping;
static char large[1 << 20];

static void same(long result, struct stat *st) { assert(result == 0 && st->st_dev == first.st_dev && st->st_ino == first.st_ino); }

static void *compare(void *unused) {
	while (!stopping) {
		struct stat st;
		struct statx x;
		same(stat("/new", &st), &st);
		same(syscall(SYS_lstat, "/new", &st), &st);
		same(withBranch(fd, &st, 0, SYS_fstat), &st);
		same(withReturn(fd, &st, 0, SYS_fstat), &st);
		assert(withBranch(-1, &st, 0, SYS_fstat) == -1);
		assert(statx(AT_FDCWD, "/new", 0, STATX_INO, &x) == 0 && x.stx_ino == first.st_ino);
		assert(x.stx_dev_minor == ((first.st_dev & 0xff) | (first.st_dev >> 12 & 0xffffff00)));
	}
	return unused;
}

// Most signals arrive as a call returns, so captures often find this between a stat and its translation.
static void linger(int signal) { nanosleep(&(struct timespec){0, 5000000}, NULL); }

static void *blockInRead(void *unused) {
	char byte;
	assert(withRelative(ends[0], &byte, 1, SYS_read) == 1 && calls == 1);
	return unused;
}

static void *blockInWrite(void *unused) {
	assert(withReturn(full[1], large, sizeof large, SYS_write) == sizeof large);
	return unused;
}

int main(void) {
	pthread_t threads[4];
	fd = open("/new", O_CREAT | O_RDONLY, 0644);
	assert(fstat(fd, &first) == 0 && pipe(ends) == 0 && pipe(full) == 0);
	signal(SIGUSR1, linger);
	pthread_create(&threads[0], NULL, compare, NULL);
	pthread_create(&threads[1], NULL, compare, NULL);
	pthread_create(&threads[2], NULL, blockInRead, NULL);
	pthread_create(&threads[3], NULL, blockInWrite, NULL);
	usleep(50000);
	puts("began");
	fflush(stdout);
	while (access("/stop", F_OK) != 0) {
		pthread_kill(threads[0], SIGUSR1);
		usleep(6000);
	}
	stopping = 1;
	assert(write(ends[1], "x", 1) == 1);
	for (size_t left = sizeof large; left > 0;) left -= read(full[0], large, left);
	for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
}
