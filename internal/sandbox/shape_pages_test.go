package sandbox

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// A restore decides some things by what pages hold, which a shape leaves out.
func TestShapesLeaveOutWhatDependsOnPages(t *testing.T) {
	y := newYard(t)
	for name, question := range map[string]string{
		"PagesThatProcessesMayShare": "os.write(ask, b'x'), fill(), os.read(told, 1)",
		"ManyMappings":               "split(10000)",
		"ManyThreads":                "start_threads(20)",
		"ManyDescriptors":            "len([os.open('/data/held', 0) for _ in range(200)])",
		"ALongListOfLocks":           "hold_locks()",
	} {
		t.Run(name, func(t *testing.T) {
			limits := &api.Limits{Processes: 128, OpenFiles: 1024}
			if name == "ALongListOfLocks" {
				limits.MemoryMb = 128
			}
			f := y.family(t, &api.Spec{Limits: limits}, holdsFiles+`
import signal, threading
def fill(): table.write(b"x" * len(table))
def split(count):
    start = libc.mmap(None, count << 12, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    for page in range(0, count, 2): libc.mprotect(ctypes.c_void_p(start + (page << 12)), 4096, 1)
def start_threads(count):
    for _ in range(count): gate.clear(); threading.Thread(target=lambda: (gate.set(), signal.pause())).start(); gate.wait()
def hold_locks():
    for page in range(2048): ctypes.c_long.from_address(locks + (page << 12)).value = locks + (page + 1 << 12)
    libc.syscall(273, ctypes.c_void_p(locks), 24)  # set_robust_list
gate, locks = threading.Event(), libc.mmap(None, 9 << 20, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
table = open("/data/table", "w+b"); table.truncate(2 << 20); table.close()
table = mmap.mmap(os.open("/data/table", 0), 2 << 20, mmap.MAP_PRIVATE)
(asked, ask), (told, tell) = os.pipe(), os.pipe()
if not os.fork(): os.read(asked, 1); fill(); os.write(tell, b"x"); signal.pause()
`)
			f.learn()
			for sibling := range 4 {
				tried, err := f.pause(f.settled(question))
				if check(t, err); !tried {
					t.Fatalf("sibling %d was not tried", sibling)
				}
			}
		})
	}
}

// sharesTables has two workers that write the same to TABLES private mappings of a file, in PAGES pages that are STEP apart.
// Beside them are IDLE processes, and one with CROWD mappings. A worker checks its tables at SIGHUP.
const sharesTables = `
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	int fd = open("/table", O_RDONLY), got;
	long size = (long)PAGES * STEP, crowd = CROWD;
	volatile char *tables[TABLES];
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGHUP), sigprocmask(SIG_BLOCK, &set, 0);
	for (int i = 0; i < IDLE; i++) if (!fork()) for (;;) pause();
	if (!fork()) {
		char *all = mmap(0, crowd << 12, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		for (long i = 0; i < crowd; i += 2) mprotect(all + (i << 12), 4096, PROT_READ);
		for (dprintf(1, "ok\n");;) pause();
	}
	for (int i = 0; i < TABLES; i++) {
		tables[i] = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE, fd, 2 * i * size);
		madvise((void *)tables[i], size, MADV_RANDOM);
		for (long at = 0; at < size; at += STEP) tables[i][at] = 1;
	}
	for (fork();; sigwait(&set, &got)) {
		int ok = 1;
		for (int i = 0; i < TABLES; i++) for (long at = 0; at < size; at += STEP) ok &= tables[i][at];
		dprintf(1, ok ? "ok\n" : "bad\n");
	}
}`

// Every process is cloned with all that any two share. Where that would not fit, each gets its own copy.
func TestARestoreCopiesWhatItCannotAffordToShare(t *testing.T) {
	y := newYard(t)
	for name, sizes := range map[string]string{
		"BesideAProcessWithNearlyAllItsMappings": "-DTABLES=400 -DPAGES=16 -DSTEP=4096 -DIDLE=0 -DCROWD=$(($(cat /proc/sys/vm/max_map_count) - 200))",
		"WherePageTablesWouldFillTheLimit":       "-DTABLES=1 -DPAGES=2000 -DSTEP=2097152 -DIDLE=60 -DCROWD=2",
	} {
		t.Run(name, func(t *testing.T) {
			// As for a save that an earlier build has acknowledged without a trial.
			b := y.untried(t).create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 128, Processes: 128}})
			b.sh(fmt.Sprintf("cat >/tables.c <<'END'%s\nEND\n"+`gcc %s -o /tables /tables.c; truncate -s 4000M /table; /tables >>/report 2>&1 &
				until [ $(wc -l </report) = 3 ]; do sleep 0.05; done`, sharesTables, sizes))
			check(t, b.Park(t.Context()))
			equal(t, b.sh(`: >/report; kill -HUP $(grep -lx tables /proc/[0-9]*/comm | cut -d/ -f3)
				until [ $(wc -l </report) = 2 ]; do sleep 0.05; done; cat /report`), "ok\nok\n")
		})
	}
}
