// Makes calls of every kind that has a stub, with every pattern of flags, before and after a line comes from /in.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define CALL(load, a, b) \
	({ \
		long result, after; \
		asm volatile("push %[flags]; popf; " load "; syscall; mov $0, %%ecx; pushf; pop %[after]" \
		             : "=&a"(result), [after] "=r"(after) : [flags] "r"(flags), [any] "r"(any), "D"(a), "S"(b), "d"(1 << 20) : "rcx", "r11", "memory"); \
		assert((after & 0x8d5) == flags); \
		result; \
	})

static volatile long number;

static void check(void) {
	struct stat ours, libcs;
	for (long flags = 0, any = 0; flags <= 0x8d5; flags++) {
		if (flags & ~0x8d5) continue;
		assert(CALL("mov $4, %%eax", "/", &ours) == 0);
		assert(CALL("mov $87, %%eax", "/none", 0) == -2);
		assert(CALL("mov $2, %%eax", "/none", O_RDONLY) == -2);
		any = number + SYS_getuid;
		assert(CALL("mov %[any], %%rax", 0, 0) == 0);
		any = number + SYS_lstat;
		assert(CALL("mov %[any], %%rax", "/", &ours) == 0);
	}
#ifndef LATER
	assert(stat("/", &libcs) == 0 && libcs.st_dev == ours.st_dev);
#endif
}

int main(void) {
	static char large[1 << 20];
	int ends[2];
	check();
	assert(pipe(ends) == 0);
	if (!fork()) { // it reads the rest once the write has been cut short
		assert(read(ends[0], large, 1) == 1);
		fgetc(fopen("/in", "r"));
		for (close(ends[1]); read(ends[0], large, sizeof large) > 0;) {}
		_exit(0);
	}
	long flags = 0x8d5, any = 0;
	assert(CALL("mov $1, %%eax", ends[1], large) > 0);
	check();
	return puts("kept") < 0;
}
