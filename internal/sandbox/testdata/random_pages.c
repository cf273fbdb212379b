// Threads and processes change their memory at random, and compare it with a checksum for each page.
// usage: random_pages SEED. What is wrong is appended to ./fail, and ./beat counts rounds.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

typedef uint64_t u64;
#define PAGE 4096L
enum { WORDS = 512, MOST = 1500, REGIONS = 4, THREADS = 3, RW = PROT_READ | PROT_WRITE, FRESH = MAP_PRIVATE | MAP_ANONYMOUS, DATA = 300 };
enum { ANON, FILED, SEGMENT, HEAP, SHARED };
enum { HIDDEN = 1, READONLY = 2, WIPED = 4, UNFORKED = 8, LOCKED = 16 };
struct page { u64 sum; unsigned char flags, last; };
struct region { char *at; long pages; int kind; struct page p[MOST]; };
struct worker { u64 rng; struct region r[REGIONS]; int depth, pipe[2], main; unsigned char log[64]; unsigned n; pid_t child; };

static char data[THREADS][DATA * PAGE] __attribute__((aligned(PAGE))) = {[0 ... THREADS - 1] = {[0 ... DATA * PAGE - 1] = 7}};
static int file, report;
static u64 fileSums[MOST], sevens;
static volatile u64 *beat;

static __thread struct worker *self;
static __thread char note[200];
static u64 rnd(struct worker *w) { w->rng ^= w->rng << 13, w->rng ^= w->rng >> 7, w->rng ^= w->rng << 17; return w->rng >> 8; }
static void die(struct worker *w, const char *f, ...) {
	char text[900]; va_list a; va_start(a, f);
	int n = vsnprintf(text, 400, f, a);
	n += sprintf(text + n, " [pid %d depth %d errno %d] ops:", getpid(), w->depth, errno);
	for (unsigned i = w->n - 24; i != w->n; i++) n += sprintf(text + n, " %d", w->log[i % 64]);
	dprintf(report, "%s\n", text);
	_exit(9);
}
#define must(ok) ((ok) ? 0 : (die(w, "line %d: %s", __LINE__, #ok), 0))
static u64 sum(const void *p) { u64 s = 0; for (long i = 0; i < WORDS; i++) s += ((const volatile u64 *)p)[i] * (2 * i + 1); return s; }
static u64 fill(void *p, u64 seed) { u64 s = 0; for (long i = 0; i < WORDS; i++) { u64 v = seed * (i / 64 + 1); ((u64 *)p)[i] = v, s += v * (2 * i + 1); } return s; }
static u64 blank(struct region *r, long i) { return r->kind == FILED ? fileSums[i] : r->kind == SEGMENT ? sevens : 0; }
static void verify(struct worker *w, struct region *r, long first, long count, long stride) {
	for (long i = first; i < first + count; i += stride)
		if (!(r->p[i].flags & HIDDEN)) {
			u64 s = sum(r->at + i * PAGE);
			if (s != r->p[i].sum)
				die(w, "WRONG kind %d page %ld of %ld at %p: sum %lx, want %lx, flags %d, last op %d", r->kind, i, r->pages, r->at + i * PAGE, s, r->p[i].sum, r->p[i].flags, r->p[i].last);
		}
}
static void clear(struct region *r, long first, long end) { for (long i = first; i < end; i++) r->p[i] = (struct page){blank(r, i), 0, 99}; }
static int any(struct region *r, long first, long count, int flags) { for (long i = first; i < first + count; i++) if (r->p[i].flags & flags) return 1; return 0; }
static void flag(struct region *r, long first, long count, int off, int on) { for (long i = first; i < first + count; i++) r->p[i].flags = r->p[i].flags & ~off | on; }
static void fresh(struct worker *w, struct region *r, int kind) {
	r->kind = kind, r->pages = 1 + rnd(w) % (rnd(w) % 4 ? MOST : 80);
	must((r->at = mmap(0, r->pages * PAGE, RW, kind == FILED ? MAP_PRIVATE : FRESH, kind == FILED ? file : -1, 0)) != MAP_FAILED);
	clear(r, 0, r->pages);
	if (rnd(w) % 2) for (long i = 0; i < r->pages; i++) r->p[i].sum = fill(r->at + i * PAGE, rnd(w));
}
static void *work(void *);
static struct worker *hire(struct worker *w, u64 seed, int depth) {
	struct worker *n = calloc(1, sizeof *n);
	n->rng = seed * 0x9e3779b97f4a7c15 | 1, n->depth = depth;
	if (!w) w = n;
	must(!pipe2(n->pipe, O_CLOEXEC));
	for (int i = 0; i < REGIONS; i++) fresh(n, &n->r[i], i == 1 && rnd(n) % 2 ? FILED : ANON);
	return n;
}
static void *brief(void *arg) {
	volatile u64 stack[40 * WORDS];
	for (int i = 0; i < 40 * WORDS; i++) stack[i] = (u64)arg + i;
	usleep((u64)arg % 3000);
	for (int i = 0; i < 40 * WORDS; i++) if (stack[i] != (u64)arg + i) return 0;
	return arg;
}
static void spawn(struct worker *w) {
	int status;
	if (w->child) {
		pid_t got = waitpid(w->child, &status, WNOHANG);
		must(got >= 0);
		if (!got) return;
		if (status && status != 9 << 8) die(w, "child ended with %#x", status);
		w->child = 0;
	}
	if (w->depth >= 2) return;
	u64 seed = rnd(w);
	must((w->child = fork()) >= 0);
	if (w->child) return;
	w->rng = seed * 0x9e3779b97f4a7c15 | 1, w->depth++;
	close(w->pipe[0]), close(w->pipe[1]);
	must(!pipe2(w->pipe, O_CLOEXEC));
	for (struct region *r = w->r; r < w->r + REGIONS; r++) {
		for (long i = 0; i < r->pages; i++) {
			if (r->p[i].flags & WIPED) r->p[i].sum = 0;
			r->p[i].flags &= ~LOCKED;
		}
		for (long i = 0; i < r->pages; i++)
			if (r->p[i].flags & UNFORKED) {
				must(mmap(r->at + i * PAGE, PAGE, RW, FRESH | MAP_FIXED_NOREPLACE, -1, 0) != MAP_FAILED);
				clear(r, i, i + 1);
			}
	}
	for (struct region *r = w->r; r < w->r + REGIONS; r++)
		if (r->kind == SHARED) fresh(w, r, ANON); // that is the parent's to check
	if (rnd(w) % 3 == 0) { pthread_t t; must(!pthread_create(&t, 0, work, hire(w, rnd(w), 2))); }
	work(w);
}
static void step(struct worker *w) {
	struct region *r = &w->r[rnd(w) % REGIONS];
	long first = rnd(w) % r->pages, count = 1 + rnd(w) % (r->pages - first), stride = 1 + rnd(w) % 3;
	int op = rnd(w) % 40;
	if (rnd(w) % 3) count = 1 + rnd(w) % count % 40;
	char *at = r->at + first * PAGE, *to;
	long size = count * PAGE, next = 1 + rnd(w) % MOST;
	u64 buffer[WORDS];
	int anon = r->kind == ANON, plain = anon || r->kind == HEAP;
	w->log[w->n++ % 64] = op;
	#define EACH for (long i = first; i < first + count; i += stride) if (!(r->p[i].flags & (HIDDEN | READONLY)) && (r->p[i].last = op, 1))
	switch (op) {
	case 0: case 1: case 2: EACH r->p[i].sum = fill(r->at + i * PAGE, rnd(w)); break;
	case 3: case 4: case 5: case 6: EACH { long k = rnd(w) % 8 * 61; u64 add = rnd(w); ((u64 *)(r->at + i * PAGE))[k] += add, r->p[i].sum += add * (2 * k + 1); } break;
	case 7: EACH r->p[i].sum = fill(r->at + i * PAGE, 0); break;
	case 8: EACH __sync_fetch_and_add((u64 *)(r->at + i * PAGE), 0); break;
	case 9: count = count > 30 ? 30 : count; EACH { r->p[i].sum = fill(buffer, rnd(w)); must(write(w->pipe[1], buffer, PAGE) == PAGE && read(w->pipe[0], r->at + i * PAGE, PAGE) == PAGE); } break;
	case 10: count = count > 30 ? 30 : count; EACH { r->p[i].sum = fill(buffer, rnd(w)); must(process_vm_writev(getpid(), &(struct iovec){buffer, PAGE}, 1, &(struct iovec){r->at + i * PAGE, PAGE}, 1, 0) == PAGE); } break;
	case 11: if (!any(r, first, count, HIDDEN | READONLY)) { must(pread(file, at, size, 0) == size); for (long i = 0; i < count; i++) r->p[first + i].sum = fileSums[i], r->p[first + i].last = op; } break;
	case 12: case 13: case 14: verify(w, r, first, count, stride); break;
	case 15: if (rnd(w) % 4 == 0) verify(w, r, 0, r->pages, 1); break;
	case 16: if (!any(r, first, count, LOCKED)) { must(!madvise(at, size, MADV_DONTNEED)); for (long i = first; i < first + count; i++) if (r->kind != SHARED) r->p[i].sum = blank(r, i), r->p[i].last = op; } break;
	case 17: if (plain && !any(r, first, count, LOCKED | HIDDEN | READONLY)) { must(!madvise(at, size, MADV_FREE)); if (rnd(w) % 4 == 0) usleep(3000); stride = 1; EACH r->p[i].sum = fill(r->at + i * PAGE, rnd(w)); } break;
	case 18: madvise(at, size, (int[]){21, 20, 22, 23, 3, 25}[rnd(w) % 6]); break;
	case 19: if (rnd(w) % 4 == 0) madvise(r->at, r->pages * PAGE, rnd(w) % 3 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE); break;
	case 20: if (rnd(w) % 3 == 0) { int hide = rnd(w) % 2; must(!mprotect(at, size, hide ? PROT_NONE : PROT_READ)); flag(r, first, count, HIDDEN | READONLY, hide ? HIDDEN : READONLY); } break;
	case 21: case 22: must(!mprotect(r->at, r->pages * PAGE, RW)); flag(r, 0, r->pages, HIDDEN | READONLY, 0); break;
	case 23: if (anon && rnd(w) % 4 == 0) { must(mmap(at, size, RW, FRESH | MAP_FIXED, -1, 0) == at); clear(r, first, first + count); } break;
	case 24: if ((anon || r->kind == FILED) && rnd(w) % 24 == 0) { verify(w, r, 0, r->pages, 1); must(!munmap(r->at, r->pages * PAGE)); fresh(w, r, r->kind); } break;
	case 25: case 26:
		if (r->kind == HEAP && rnd(w) % 4 == 0) {
			if (any(r, 0, r->pages, ~0)) break;
			must(syscall(SYS_brk, r->at + next * PAGE) == (long)(r->at + next * PAGE));
			clear(r, r->pages, next), r->pages = next;
		} else if ((anon || r->kind == FILED) && rnd(w) % 6 == 0 && !any(r, 0, r->pages, LOCKED)) {
			int how = rnd(w) % 5, flags = how == 0 ? 0 : MREMAP_MAYMOVE;
			char *want = 0;
			if (next < r->pages && rnd(w) % 2) next = r->pages;
			if (how == 1) flags |= MREMAP_FIXED, want = mmap(0, next * PAGE, PROT_NONE, FRESH, -1, 0);
			if (how == 2 && anon) flags |= MREMAP_DONTUNMAP, next = r->pages;
			int mixed = 0;
			for (long i = 1; i < r->pages; i++) mixed |= r->p[i].flags != r->p[0].flags;
			if (mixed) { if (want) munmap(want, next * PAGE); break; }
			if ((to = mremap(r->at, r->pages * PAGE, next * PAGE, flags, want)) == MAP_FAILED) {
				sprintf(note, "last failed mremap: kind %d, %p, %ld to %ld pages, flags %d, errno %d", r->kind, r->at, r->pages, next, flags, errno);
				must(errno == EFAULT || errno == ENOMEM && !flags);
				if (how == 1) { verify(w, r, 0, next < r->pages ? next : r->pages, 1); fresh(w, r, r->kind); } // it may have unmapped either, so both are left
				break;
			}
			if (flags & MREMAP_DONTUNMAP) { if (!(r->p[0].flags & HIDDEN)) must(!sum(r->at + first * PAGE)); must(!munmap(r->at, r->pages * PAGE)); }
			clear(r, r->pages, next), flag(r, r->pages, next - r->pages, 0, r->p[0].flags);
			r->at = to, r->pages = next;
		}
		break;
	case 27: if (anon && rnd(w) % 12 == 0) { must(!madvise(at, size, MADV_WIPEONFORK)); flag(r, first, count, 0, WIPED); } break;
	case 28: if (anon && rnd(w) % 12 == 0) { must(!madvise(at, size, MADV_DONTFORK)); flag(r, first, count, 0, UNFORKED); } break;
	case 29: if (anon) { must(!madvise(r->at, r->pages * PAGE, MADV_DOFORK) && !madvise(r->at, r->pages * PAGE, MADV_KEEPONFORK)); flag(r, 0, r->pages, WIPED | UNFORKED, 0); } break;
	case 30: if (rnd(w) % 8 == 0 && count < 40 && !any(r, first, count, HIDDEN) && !mlock2(at, size, rnd(w) % 2)) flag(r, first, count, 0, LOCKED); break;
	case 31: must(!munlock(r->at, r->pages * PAGE)); flag(r, 0, r->pages, LOCKED, 0); break;
	case 32: if (rnd(w) % 12 == 0) spawn(w); break;
	case 33: if (rnd(w) % 40 == 0) { pid_t p; int status; must(!posix_spawn(&p, "/bin/true", 0, 0, (char *[]){"true", 0}, 0)); must(waitpid(p, &status, 0) == p && !status); } break;
	case 34: if (rnd(w) % 8 == 0) { pthread_t t; void *arg = (void *)(rnd(w) | 1), *got; must(!pthread_create(&t, 0, brief, arg) && !pthread_join(t, &got) && got == arg); } break;
	case 35: if (!(r->p[first].flags & HIDDEN)) { must(write(w->pipe[1], at, PAGE) == PAGE && read(w->pipe[0], buffer, PAGE) == PAGE); must(sum(buffer) == r->p[first].sum); } break;
	case 36: if (r->kind == SHARED && !any(r, first, count, LOCKED | HIDDEN | READONLY)) { if (rnd(w) % 2) must(!msync(at, size, MS_SYNC)); else if (!madvise(at, size, MADV_REMOVE)) clear(r, first, first + count); } break;
	default: usleep(rnd(w) % 50 ? rnd(w) % 6000 : 150000);
	}
}
static void *work(void *arg) {
	struct worker *w = self = arg;
	for (long left = w->depth ? rnd(w) % (rnd(w) % 2 ? 30 : 3000) : -1; left; left--) {
		step(w);
		if (w->main && !w->depth) ++*beat;
	}
	for (struct region *r = w->r; r < w->r + REGIONS; r++) verify(w, r, 0, r->pages, 1);
	_exit(0);
}
static void crashed(int sig, siginfo_t *i, void *c) {
	if (self) die(self, "signal %d code %d at %p; %s", sig, i->si_code, i->si_addr, note);
	dprintf(report, "signal %d code %d at %p in pid %d\n", sig, i->si_code, i->si_addr, getpid()), _exit(9);
}
int main(int argc, char **argv) {
	u64 seed = atol(argv[1]), buffer[WORDS];
	report = open("fail", O_WRONLY | O_CREAT | O_APPEND, 0600);
	int b = open("beat", O_RDWR | O_CREAT, 0600);
	file = open("file", O_RDWR | O_CREAT, 0600);
	if (ftruncate(b, PAGE)) return 1;
	beat = mmap(0, PAGE, RW, MAP_SHARED, b, 0);
	for (long i = 0; i < MOST; i++) if (fileSums[i] = fill(buffer, i + 1), write(file, buffer, PAGE) != PAGE) return 1;
	close(file), file = open("file", O_RDONLY);
	sevens = sum(data);
	for (int *s = (int[]){SIGSEGV, SIGBUS, SIGILL, SIGTRAP, 0}; *s; s++) sigaction(*s, &(struct sigaction){.sa_sigaction = crashed, .sa_flags = SA_SIGINFO}, 0);
	extern int mallopt(int, int);
	mallopt(-2, 16 << 20), mallopt(-1, -1), mallopt(-3, 1 << 20); // malloc takes what it needs of the heap once, and leaves the rest alone
	struct worker *all[THREADS];
	for (int i = 0; i < THREADS; i++) {
		struct worker *w = all[i] = hire(0, seed * 8 + i + 1, 0);
		struct region *r = &w->r[2];
		munmap(r->at, r->pages * PAGE);
		r->at = data[i], r->pages = DATA, r->kind = SEGMENT, clear(r, 0, DATA);
		for (long k = 0; k < DATA; k += 2) r->p[k].sum = fill(r->at + k * PAGE, rnd(w));
	}
	for (int i = 0; i < THREADS; i++) {
		struct worker *w = all[i];
		struct region *r = &w->r[i ? 3 : 0];
		char name[] = "shared0";
		name[6] += i;
		int how = rnd(w) % 4, fd = how == 0 ? -1 : how == 1 ? memfd_create("m", 0) : open(name, O_RDWR | O_CREAT, 0600);
		if (seed % 2) continue;
		munmap(r->at, r->pages * PAGE);
		r->pages = 400, r->kind = SHARED, clear(r, 0, 400);
		must(fd < 0 || !ftruncate(fd, 400 * PAGE));
		must((r->at = mmap(0, 400 * PAGE, RW, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0)) != MAP_FAILED);
		if (how == 3) close(fd);
	}
	struct worker *w = all[0];
	struct region *r = &w->r[3];
	w->main = 1, munmap(r->at, r->pages * PAGE);
	r->at = (char *)((syscall(SYS_brk, 0) + PAGE - 1) & -PAGE), r->pages = 500, r->kind = HEAP, clear(r, 0, 500);
	must(syscall(SYS_brk, r->at + 500 * PAGE) == (long)(r->at + 500 * PAGE));
	for (int i = 1; i < (seed % 3 ? THREADS : 1); i++) { pthread_t t; must(!pthread_create(&t, 0, work, all[i])); }
	work(w);
}
