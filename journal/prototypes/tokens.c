// How many cores does the kernel keep busy when far more threads could run, but each runs only briefly?
// 70 tokens pass among 400 threads. A thread computes for a while, wakes one that sleeps, and sleeps.
//
//	cc -O2 -pthread tokens.c -o tokens && ./tokens MICROSECONDS [SLICE_MICROSECONDS]
#define _GNU_SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { threads = 400, tokens = 70 };
static sem_t wake[threads];
static atomic_int asleep[threads];
static double burst;

static double seconds(clockid_t clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static void pass(unsigned *seed) {
	int next;
	do next = rand_r(seed) % threads; while (!atomic_exchange(&asleep[next], 0));
	sem_post(&wake[next]);
}

static void *run(void *number) {
	unsigned me = (uintptr_t)number, seed = me;
	for (;;) {
		atomic_store(&asleep[me], 1);
		sem_wait(&wake[me]);
		for (double end = seconds(CLOCK_MONOTONIC) + burst; seconds(CLOCK_MONOTONIC) < end;) {}
		pass(&seed);
	}
}

int main(int count, char **args) {
	burst = atof(args[1]) / 1e6;
	uint64_t attributes[7] = {56, 0, 0, count > 2 ? atol(args[2]) * 1000 : 0};
	syscall(SYS_sched_setattr, 0, attributes, 0);
	for (uintptr_t i = 0; i < threads; i++) {
		pthread_t thread;
		sem_init(&wake[i], 0, 0);
		pthread_create(&thread, NULL, run, (void *)i);
	}
	for (unsigned i = 0, seed = threads; i < tokens; i++) pass(&seed);
	sleep(1);
	double cpu = seconds(CLOCK_PROCESS_CPUTIME_ID), began = seconds(CLOCK_MONOTONIC);
	sleep(3);
	printf("%.1f\n", (seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) / (seconds(CLOCK_MONOTONIC) - began));
}
