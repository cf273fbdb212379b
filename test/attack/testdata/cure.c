// Waits for /go, by when its memory has been restored, and then makes calls that the daemon must cure.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { piece = 128 << 10, pieces = 64, flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE };
static unsigned char *code;

// Turns the syscall instruction into an endless loop and back, until the daemon is caught in the loop.
static void *rewrite(void *unused) {
	volatile uint16_t *at = (uint16_t *)(code + 6);
	for (int i = 0; i < 200; i++) {
		*at = 0x050f;
		usleep(20);
		*at = 0xfeeb;
		usleep(2000);
		char status[4096] = "";
		FILE *f = fopen("/proc/self/status", "r");
		fread(status, 1, sizeof status - 1, f), fclose(f);
		if (strstr(status, "SigBlk:\tffff"))
			break;
	}
	return NULL;
}

int main(int argc, char **argv) {
	size_t size = strcmp(argv[1], "vast") ? piece * pieces : 16UL << 40;
	char *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, flags, -1, 0);
	memset(memory, 1, piece * pieces);
	fclose(fopen("/ready", "w"));
	while (access("/go", F_OK))
		usleep(10000);
	if (size > piece * pieces) {
		mremap(memory, size, size + piece, MREMAP_MAYMOVE);
	} else {
		code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, flags, -1, 0);
		memcpy(code, "\xb8\x1c\0\0\0\x90\xeb\xfe\xc3", 9); // mov eax, madvise; nop; jmp .; ret
		pthread_t thread;
		pthread_create(&thread, NULL, rewrite, NULL);
		for (int i = 0; i < pieces; i++)
			((void (*)(void *, size_t, int))code)(memory + i * piece, piece, MADV_DONTNEED);
	}
	fclose(fopen("/done", "w"));
}
