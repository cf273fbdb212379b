package sandbox

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// The program writes the start of a library's data. At each line it says how many bytes of the data are wrong, and at
// "discard" it first drops what it wrote. At "beyond" and "grow" it expects SIGBUS.
const buildLibraries = `set -e; cd /
library() { echo "$2 char *get(void) { return table; }" | gcc -shared -fPIC -xc -o "$1" -; }
library large.so 'char table[1 << 20] __attribute__((aligned(4096))) = {[0 ... (1 << 20) - 1] = 7};'
library other.so 'char table[1 << 20] __attribute__((aligned(4096))) = {[0 ... (1 << 20) - 1] = 9};'
library small.so 'char table[1 << 10] = {7};'
library plain.so 'const char text[1 << 20] = {1}; char table[1 << 10] = {7};'
mkfifo in out
gcc -xc -o program - <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
	char line[99], *table = ((char *(*)(void))dlsym(dlopen(argv[1], RTLD_NOW), "get"))();
	long size = atol(argv[2]), written = atol(argv[3]);
	memset(table, 8, written);
	while (fgets(line, sizeof line, stdin)) {
		long wrong = 0;
		if (*line == 'd')
			madvise(table, written, MADV_DONTNEED), written = 0;
		if (*line == 'b' || *line == 'g') { // beyond the file's end, where it has been cut or the mapping has grown to
			char *last = table + size - 1;
			if (*line == 'g') {
				last = mremap(table, size, 3 * size, MREMAP_MAYMOVE);
				last = last == MAP_FAILED ? 0 : last + 3 * size - 1;
			}
			int status = SIGBUS;
			if (last && !fork())
				_exit(*(volatile char *)last);
			wait(&status), wrong = (status & 127) != SIGBUS, *line = '\n';
		}
		for (long i = 0; *line != '\n' && i < size; i++)
			wrong += table[i] != (i < written ? 8 : 7);
		printf("%ld wrong\n", wrong), fflush(stdout);
	}
}
END`

func testLoadedLibrariesKeepTheirBytes(t *testing.T, y *yard) {
	builder := y.create(t, nil)
	builder.sh(buildLibraries)
	built := builder.snapshot()
	const partlyWritten, allWritten = "/large.so 1048576 786432", "/plain.so 1024 1024"
	const newLibrary = "/new.so 1048576 786432" // it is written just before it is loaded
	// A step is a command, "pause", "park", or "?" and a line for the program.
	for name, c := range map[string]struct {
		arguments string
		steps     []string
	}{
		"touched":              {partlyWritten, []string{"touch /large.so", "pause", "pause", "?look", "?discard"}},
		"overwritten":          {partlyWritten, []string{"cp /other.so /large.so", "?look", "pause", "?discard"}},
		"cut short":            {partlyWritten, []string{"cp /small.so /large.so", "park", "?look", "pause", "?discard"}},
		"overwritten and gone": {partlyWritten, []string{"cp /other.so /large.so; rm /large.so", "pause", "?look"}},
		"given another mode":   {partlyWritten, []string{"chmod 700 /large.so", "park", "cp /other.so /large.so", "?look", "pause", "?look"}},
		"grown past its end":   {partlyWritten, []string{"?grow"}},
		"new, cut":             {newLibrary, []string{"truncate -s 900K /new.so", "pause", "?beyond"}},
		"new, cut later":       {newLibrary, []string{"park", "truncate -s 400K /new.so", "?beyond", "pause", "?beyond"}},
		"private, cut short":   {allWritten, []string{"cp /small.so /plain.so", "pause", "?look"}},
		"private, cut later":   {allWritten, []string{"touch /plain.so", "park", "cp /small.so /plain.so", "?look", "pause", "?look"}},
	} {
		t.Run(name, func(t *testing.T) {
			b := y.start(t, built, Options{Child: true})
			b.sh("cp /large.so /new.so")
			b.must(&api.ExecRequest{Background: true, Script: "exec 0<>/in 1<>/out; /program " + c.arguments + `; echo "it ended with $?"; sleep infinity`})
			ask := func(line string) {
				t.Helper()
				equal(t, b.sh(fmt.Sprintf(`echo %s >/in; read -r answer </out; echo "$answer"`, line)), "0 wrong\n")
			}
			ask("")
			if c.arguments != newLibrary {
				b = b.move(y)
			}
			for _, step := range c.steps {
				switch {
				case step == "pause":
					b = b.move(y)
				case step == "park":
					check(t, b.Park(t.Context()))
				case step[0] == '?':
					ask(step[1:])
				default:
					b.sh(step)
				}
			}
		})
	}
}
