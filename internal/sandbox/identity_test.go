package sandbox

import (
	_ "embed"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

var (
	//go:embed testdata/numbers.py
	numbersScript []byte
	//go:embed testdata/sites.c
	sitesSource []byte

	identityMoves = flag.Int("moves", 9, "how often programs that compare files' numbers are forked, paused or parked")
)

// keepsNumbers runs a program that prints a line and then goes on until /stop exists. It must end well and silently.
func keepsNumbers(script string) func(*testing.T, *yard) {
	return func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/numbers.py", Data: numbersScript}))
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/sites.c", Data: sitesSource}))
		b.inFlight(&api.ExecRequest{Target: key("program"), Script: script})
		for i := range *identityMoves {
			time.Sleep(time.Duration(i%4) * 10 * time.Millisecond)
			switch i % 3 {
			case 0:
				b = b.replaceByChild(y)
			case 1:
				b = b.move(y)
			case 2:
				check(t, b.Park(t.Context()))
				b = b.replaceByChild(y)
			}
		}
		b.sh("touch /stop")
		r := b.attach("program")
		equal(t, r.stderr.String(), "")
		equal(t, r.exit.Code, 0)
	}
}

// replaceByChild destroys the parent only afterwards, so that the child cannot be given its device number.
func (b box) replaceByChild(y *yard) box {
	b.t.Helper()
	defer b.Destroy()
	return y.start(b.t, b.snapshot(), Options{Spec: b.spec})
}

// startAsking starts a Python, and returns a function that has it evaluate an expression in any descendant.
func (b box) startAsking() func(b box, expression string) string {
	b.sh(`[ -p /in ] || mkfifo /in /out; GLIBC_TUNABLES=glibc.pthread.rseq=0 python3 -c '
import ctypes, os, sqlite3
for line in open("/in", "rb+", 0):
    with open("/out", "w") as out: print(eval(line), file=out)' >/dev/null 2>&1 & echo $! >/pid`)
	return func(b box, expression string) string {
		b.t.Helper()
		return strings.TrimSpace(b.sh("echo '" + expression + "' >/in; cat /out"))
	}
}

// hashPages prints a line for each page of the process that is named in /pid, among the mappings in /maps.
// It begins at the top, as a first read at a low address can fail (KN-21).
const hashPages = `python3 -c '
import hashlib
memory = open("/proc/%d/mem" % int(open("/pid").read()), "rb", 0)
for line in reversed(list(open("/maps"))):
    start, end = (int(n, 16) for n in line.split()[0].split("-"))
    for at in range(start, end, 4096) if line.split()[1][0] == "r" and "[v" not in line else ():
        memory.seek(at)
        page = memory.read(4096)
        if page.startswith(b"fy stub2"):
            print(hex(at), "header", page[:2736].hex())
            page = page[2736:]
        print(hex(at), hashlib.md5(page).hexdigest())'`

const untranslatable = `
#include <stdio.h>
#include <unistd.h>
asm("cramped: .cfi_startproc; jz 1f; jc 2f; 1: syscall; 2: inc %eax; ret; .cfi_endproc");
int main(void) { puts("began"); fflush(stdout); while (access("/stop", F_OK)) usleep(10000); }`

func TestIdentity(t *testing.T) {
	y := newYard(t)
	for name, test := range identityTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

var identityTests = map[string]func(*testing.T, *yard){
	"FilesKeepTheirNumbers":       keepsNumbers("python3 /numbers.py"),
	"EveryKindOfSiteKeepsThem":    keepsNumbers("gcc -O2 -pthread /sites.c -o /sites && /sites"),
	"AStaticProgramKeepsThem":     keepsNumbers("gcc -O2 -pthread -static /sites.c -o /sites && /sites"),
	"TreesAreWalkedAndRemoved":    keepsNumbers(`echo began; until [ -e /stop ]; do mkdir -p /t/{1..9}/$(seq -s/ 1 12)/{a..z}; [ $(find /t /t | wc -l) = 704 ] && rm -r /t || exit; done`),
	"PerlRemovesTreesAcrossForks": keepsNumbers(`perl -MFile::Path=make_path,remove_tree -e '$| = 1; print "began\n"; until (-e "/stop") { make_path(map "/p/$_/a/b", 1..30); remove_tree("/p") }'`),

	"NumbersThatAreUsedAgainAreKept": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("mkfifo /in /out; touch /pid; mkdir /many; touch /many/{1..100}")
		b = b.replaceByChild(y)
		ask := b.startAsking()
		b.sh("rm -r /many")
		b = b.replaceByChild(y)
		b.sh("touch /late")
		const numbers = `os.stat("/late")[1:3]`
		want := ask(b, numbers)
		equal(t, ask(b.replaceByChild(y), numbers), want)
	},
	"CodeThatIsMappedLaterIsRedirected": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		// The child is left stopped at its loader's first instruction, with no C library yet.
		b.sh(`python3 -c '
import ctypes, os
libc = ctypes.CDLL(None)
if not (child := os.fork()):
    libc.ptrace(0, 0, 0, 0)
    os.execv("/usr/bin/python3", ["python3", "-c", """
import os
first = os.stat("/tmp")[1:3]
open("/first", "w").close()
while not os.path.exists("/stop"): pass
open("/verdict", "w").write(str(os.stat("/tmp")[1:3] == first))"""])
os.waitpid(child, 0)
libc.ptrace(17, child, 0, 19)
open("/pid", "w").write(str(child))' >/dev/null 2>&1`)
		b = b.replaceByChild(y)
		b.sh("kill -CONT $(cat /pid); until [ -e /first ]; do sleep 0.01; done")
		b = b.replaceByChild(y)
		equal(t, b.sh("touch /stop; until [ -s /verdict ]; do sleep 0.01; done; cat /verdict"), "True")
	},
	"ARestoreChangesOnlyTheStubsHeader": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		ask := b.startAsking()
		ask(b, `globals().update(db=sqlite3.connect("/db"), lib=ctypes.CDLL("libbz2.so.1")) or db.execute("create table t(n)")`)
		b.sh(`until grep -q '^0 ' /proc/$(cat /pid)/syscall; do sleep 0.01; done`)
		b.snapshot()
		b.sh("cat /proc/$(cat /pid)/maps >/maps")
		before := strings.Split(b.sh(hashPages), "\n")
		after := strings.Split(y.start(t, b.snapshot(), Options{Child: true}).sh(hashPages), "\n")
		equal(t, len(after), len(before))
		var changed []string
		for i := range before {
			if before[i] != after[i] {
				changed = append(changed, after[i])
			}
		}
		isProgramsOwn := func(line string) bool { return !strings.Contains(line, "header") }
		if len(before) < 1000 || len(changed) == 0 || slices.ContainsFunc(changed, isProgramsOwn) {
			t.Errorf("of %d pages, these differ: %q", len(before), changed)
		}
	},
	"AnUntranslatableProcessIsNamed": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.inFlight(&api.ExecRequest{Target: key("odd"), Script: fmt.Sprintf("echo '%s' | gcc -xc - -o /odd && /odd", untranslatable)})
		refused := func(b box) {
			t.Helper()
			_, err := b.Snapshot(t.Context())
			wantKind(t, err, api.Uncapturable)
			if !strings.Contains(err.Error(), "(odd)") || !strings.Contains(err.Error(), "/odd: the system call at offset") {
				t.Error(err)
			}
		}
		refused(b)
		check(t, b.Park(t.Context()))
		refused(b)
		b = b.move(y)
		if warnings := b.Usage().Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], "(odd)") {
			t.Errorf("after the pause, the warnings are %q", warnings)
		}
		refused(b)
		b.sh("touch /stop")
		equal(t, b.attach("odd").exit.Code, 0)
		equal(t, len(b.move(y).Warnings()), 0)
	},
}
