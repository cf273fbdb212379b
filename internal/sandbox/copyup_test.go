package sandbox

import (
	"bytes"
	"crypto/rand"
	_ "embed"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
)

//go:embed testdata/inherited.py
var inheritedScript string

const slowToStop = `
#include <sched.h>
#include <time.h>
#include <unistd.h>
int main() {
	if (vfork() == 0) {
		write(1, "\n", 1);
		for (time_t end = time(0) + 12; time(0) < end;) sched_yield();
		_exit(0);
	}
}`

// inherit returns a child whose /w holds only inherited files, and the command that runs a case of the script there.
func inherit(t *testing.T, y *yard) (b box, run string) {
	parent := y.create(t, nil)
	check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/w/cases.py", Data: []byte(inheritedScript)}))
	parent.sh("cd /w; for f in {a..z}; do yes old | head -c 2M >$f; done; head -c 64M /dev/urandom >large; mkdir many; for f in {0..59}; do echo old >many/$f; done; ln z link; touch empty")
	return y.start(t, parent.snapshot(), Options{Child: true}), "cd /w; python3 cases.py "
}

var copyUpTests = map[string]func(*testing.T, *yard){
	"LoadedLibrariesKeepTheirBytes":        testLoadedLibrariesKeepTheirBytes,
	"FillsExcuseNoOtherThread":             testFillsExcuseNoOtherThread,
	"TheDaemonsSignalsLeaveItsCopyUpAlone": testTheDaemonsSignalsLeaveItsCopyUpAlone,
	"ACaptureWaitsForASlowFill":            testACaptureWaitsForASlowFill,
	"ReadersSeeWritesToInheritedFiles": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		for _, name := range []string{"mappings", "descriptors", "locks", "traced", "ticking", "attributes"} {
			b.sh(run + name)
		}
	},
	"AFirstWriteStopsNoOtherProcess": func(t *testing.T, y *yard) {
		b, _ := inherit(t, y)
		const script = `cd /w; sleep 600 &>/dev/null &
			switches() { awk '/^voluntary/ { print $2 }' /proc/$!/status; }
			until [ $(</proc/$!/comm) = sleep ] && grep -q nanosleep /proc/$!/wchan; do :; done
			before=$(switches); trap : ALRM
			for file in many/*; do echo new >>$file; done
			echo $(($(switches) - before)); kill $!`
		equal(t, strings.TrimSpace(b.sh(script)), "0")
	},
	"ReadersSeeWritesThatCopyNoData": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "bare")
	},
	"ACopyUpIsNotHeldToTheLimitOnFileSize": func(t *testing.T, y *yard) {
		b, _ := inherit(t, y)
		const script = `cd /w; ulimit -f 1024; echo new 1<>a; exec 3<b; echo new 1<>b; truncate -s 1M c; echo new >d; (echo more >>e) 2>/dev/null
			echo $? $(head -qn 1 a - d <&3) $(stat -c %s a b c d e)`
		if got, want := b.sh(script), "153 new new new 2097152 2097152 1048576 4 2097152"; strings.TrimSpace(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	},
	"ALimitOnFileSizesFailsNoCopyUp": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "limited")
	},
	"AReaderWithoutItsFirstThreadSeesWrites": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "leaderless")
	},
	"AFirstWriteHurtsNoReader": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "numerous")
		b.sh(run + "bystander")
	},
	"TheChildOfAVforkMakesAFirstWriteBesideAReader": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "spawned")
	},
	"TwoFirstWritesPassAReaderThatSeeks": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "seeker")
	},
	"AReaderThatComesDuringAFillSeesWrites": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh("cd /w; cp large sparse; truncate -s 1G sparse")
		b = b.move(y)
		b.sh("chmod 600 /w/large")
		b.sh(run + "latecomer large")
		b.sh(run + "latecomer sparse")
	},
	"AChildThatOnlySharesMemoryWritesToAMappedFile": func(t *testing.T, y *yard) {
		b, _ := inherit(t, y)
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/w/cloned.c", Data: []byte(clonedProgram)}))
		equal(t, b.sh("cd /w; gcc -o cloned cloned.c && ./cloned a waits && ./cloned b spins"), "new\nnew\n")
	},
	"ACaptureWaitsForTheFirstWriteOfAVforksChild": func(t *testing.T, y *yard) {
		b := startVfork(t, y, `open("a", O_WRONLY)`)
		b.snapshot()
	},
	"AVforksChildThatSplicesEarnsNoExcuse": func(t *testing.T, y *yard) {
		b := startVfork(t, y, `splice(ends[0], 0, open("/dev/null", O_WRONLY), 0, 1, 0)`)
		_, err := b.Snapshot(t.Context())
		wantKind(t, err, api.Uncapturable)
	},
	"SignalsFailNoFirstWriteOfAVforksChild": func(t *testing.T, y *yard) {
		b := buildVfork(t, y, `({ int child = getpid();
			if (!fork()) { while (!kill(child, SIGUSR1)) usleep(2000); _exit(0); }
			open("large", O_WRONLY) < 0; })`)
		b.sh("cd /w; ./vfork")
	},
	"SignalsFailNoFirstWrite": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "signalled")
	},
	"SignalsFailNoThreadThatWaitsForAFirstWrite": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.sh(run + "waiter")
	},
	"AMoveDuringAFirstWriteKeepsTheSignalMask": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: run + "shielded >said; cat said"})
		b.sh("until [ -s /w/said ]; do sleep 0.001; done")
		equal(t, b.move(y).attach("writer").out(), "copying\nset()\n")
	},
	"MappingsSeeWritesAfterAForkAndThroughTheAPI": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("reader"), Background: true, Script: run + "waits"})
		b.sh("until [ -e /w/ready ]; do sleep 0.01; done")
		b = b.move(y)
		b.sh("echo new 1<>/w/a")
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/w/b", Data: []byte("new")}))
		b.sh("touch /w/go")
		equal(t, b.attach("reader").out(), "new new\n")
	},
	"ALostChunkIsNotTakenForTheEndOfAnOldMapping": func(t *testing.T, y *yard) {
		parent, mark := y.create(t, nil), rand.Text()
		data := append(bytes.Repeat([]byte{1}, 1<<20), mark...)
		check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/f", Data: data}))
		root := parent.snapshot()
		b := y.start(t, root, Options{Child: true})
		b.inFlight(&api.ExecRequest{KeepStdin: true, Script: `python3 -uc '
import ctypes, os
fd = os.open("/f", os.O_RDONLY)
ctypes.CDLL(None).mmap(None, ctypes.c_long(2 << 20), 1, 2, fd, ctypes.c_long(0))
os.close(fd)
print("mapped")
input()'`})
		b.sh("echo new >/f")
		for _, id := range root.Packs {
			path := filepath.Join(y.env.Scratch.Dir(), id.FileName())
			if pack, _ := os.ReadFile(path); bytes.Contains(pack, []byte(mark)) {
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				check(t, err)
				_, err = f.WriteAt([]byte("damage"), int64(bytes.Index(pack, []byte(mark))))
				check(t, errors.Join(err, f.Close()))
			}
		}
		check(t, y.env.Files.Evict(t.Context(), cache.Eviction{}))
		_, err := b.Snapshot(t.Context())
		equal(t, api.KindOf(err), api.Uncapturable)
	},
	"AStallFailsNoWriteToAMappedFile": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("reader"), Background: true, Script: run + "waits"})
		b.sh("until [ -e /w/ready ]; do sleep 0.01; done")
		b.Resources.Hold(true)
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/w/b", Data: []byte("new")}))
		b.Resources.Hold(false)
		b.sh("touch /w/go")
		equal(t, b.attach("reader").out(), "old new\n")
	},
	// The parent of a vfork stands in for a thread that waits for the store: neither can be stopped meanwhile.
	"AThreadThatIsSlowToStopFailsNoWriteToAMappedFile": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("reader"), Background: true, Script: run + "waits"})
		b.must(&api.ExecRequest{Stdin: []byte(slowToStop), Script: "gcc -xc -o /slow - && until [ -e /w/ready ]; do sleep 0.01; done"})
		b.sh("nice -19 /slow | { read; echo new 1<>/w/a; }; touch /w/go")
		equal(t, b.attach("reader").out(), "new old\n")
	},
	// To hide the stall we catch every thread, and so the child for which that parent waits.
	"NorDoesAStallWhileItIsAwaited": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("reader"), Background: true, Script: run + "waits"})
		b.must(&api.ExecRequest{Stdin: []byte(slowToStop), Script: "gcc -xc -o /slow - && until [ -e /w/ready ]; do sleep 0.01; done"})
		b.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: "/slow | { read; echo new 1<>/w/a; }; touch /w/go"})
		time.Sleep(3 * time.Second)
		b.Resources.Hold(true)
		time.Sleep(time.Second)
		b.Resources.Hold(false)
		equal(t, b.attach("writer").stderr.String(), "")
		equal(t, b.attach("reader").out(), "new old\n")
	},
	"ReadersSeeWritesAmidCaptures": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		b.must(&api.ExecRequest{Target: key("many"), Background: true, Script: run + "many; touch done"})
		for i := 0; ; i++ {
			if _, err := b.read("/w/done"); err == nil {
				break
			}
			time.Sleep(10 * time.Millisecond)
			if i%4 == 3 {
				b = b.move(y)
			} else {
				b.snapshot()
			}
		}
		r := b.attach("many")
		equal(t, r.out()+r.stderr.String(), "60\n")
	},
	"ASignalDuringAStopFailsNoFirstWrite": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		r, done := b.inFlight(&api.ExecRequest{Target: key("k"), Script: run + "stopped", KeepStdin: true})
		for i := 0; i < 200 && !strings.Contains(r.out(), "]"); i++ {
			if frozen, err := b.current().processes.Freeze(t.Context()); err == nil { // a process may be exiting
				frozen.Thaw()
			}
			time.Sleep(time.Millisecond)
		}
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
		check(t, <-done)
		equal(t, r.out()+r.stderr.String(), "copying\n[]\n")
	},
	"StopsDoNotInterruptCopyUps": func(t *testing.T, y *yard) {
		b, run := inherit(t, y)
		// It stays until it is told, since a freeze may refuse a program that is exiting.
		r, done := b.inFlight(&api.ExecRequest{Target: key("crowd"), Script: run + "crowd", KeepStdin: true})
		for i := 0; i < 40 && len(done) == 0; i++ {
			frozen, err := b.current().processes.Freeze(t.Context())
			check(t, err)
			frozen.Thaw()
		}
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "crowd", Data: []byte("\n")}))
		check(t, <-done)
		equal(t, r.out()+r.stderr.String(), "copying\n[]\n")
	},
}

// clonedProgram maps a file, and has it written by a child that shares its memory but is no vfork.
const clonedProgram = `#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static char stack[1 << 16];
static volatile int done;
static int writer(void *name) { return done = 1 + (write(open(name, O_WRONLY), "new", 3) == 3); }
int main(int argc, char **argv) {
	char *mapping = mmap(0, 4096, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
	int child = clone(writer, stack + sizeof stack, CLONE_VM | SIGCHLD, argv[1]);
	while (argv[2][0] == 's' && !done) {}
	waitpid(child, 0, 0);
	printf("%.3s\n", mapping);
}`

// buildVfork returns a sandbox with the program /w/vfork. Its child has a signal handler, and exits with the value of call.
func buildVfork(t *testing.T, y *yard, call string) box {
	b, _ := inherit(t, y)
	check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/w/vfork.c", Data: []byte(`#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>
static void handle(int number) {}
int main(void) {
	int ends[2], status;
	sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle}, 0);
	if (!pipe(ends) && !vfork())
		_exit(` + call + `);
	return wait(&status) < 0 || status != 0;
}`)}))
	b.sh("cd /w; gcc -o vfork vfork.c")
	return b
}

// startVfork returns a sandbox in which that child makes the call in a second.
func startVfork(t *testing.T, y *yard, call string) box {
	b := buildVfork(t, y, `(write(1, "x", 1), sleep(1), `+call+`)`)
	b.inFlight(&api.ExecRequest{Script: "cd /w; ./vfork"})
	return b
}
