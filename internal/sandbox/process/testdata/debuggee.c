// For a debugger: a thread that sleeps, and much memory that is not touched again before the debugger reads it.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char *heap;
volatile int rounds;
void *sleeper(void *unused) { for (;;) sleep(1000); }
void step(int n) { rounds = n; }
int main(int argc, char **argv) {
	pthread_t thread;
	pthread_create(&thread, 0, sleeper, 0);
	memset(heap = malloc(32 << 20), 7, 32 << 20);
	while (argc > 1 && access("/tmp/attached", F_OK)) { fclose(fopen("/tmp/began", "w")); usleep(1000); }
	for (int n = 1; n <= 3; n++) step(n);
	pthread_create(&thread, 0, sleeper, 0);
	raise(SIGUSR1);
}
