package sandbox

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// BenchmarkExec starts a program again and again in a fork. What its stubs add should be under 0.3 ms.
func BenchmarkExec(b *testing.B) {
	const source = `#include <stdlib.h>
#include <time.h>
int main(int argc, char **argv) {
	struct timespec from, to;
	clock_gettime(CLOCK_MONOTONIC, &from);
	for (int i = atoi(argv[1]); i > 0; i--) {
		if (!vfork()) { execv(argv[2], argv + 2); _exit(1); }
		wait(0);
	}
	clock_gettime(CLOCK_MONOTONIC, &to);
	printf("%ld", (to.tv_sec - from.tv_sec) * 1000000000 + to.tv_nsec - from.tv_nsec);
}`
	y := newYard(b)
	parent := y.create(b, nil)
	check(b, parent.Files().WriteFile(b.Context(), &api.WriteFileRequest{Path: "/loop.c", Data: []byte(source)}))
	parent.sh("gcc -w -O2 -o /loop /loop.c; echo 'main() {}' | gcc -w -static -xc -o /static -")
	child := parent.replaceByChild(y)
	for _, program := range []string{"/bin/true", "/static", "/bin/bash -c :", "/usr/bin/python3 -SIc pass"} {
		child.sh("/loop 3 " + program)
		b.Run(strings.ReplaceAll(strings.Fields(program)[0], "/", "_"), func(b *testing.B) {
			took, err := strconv.ParseFloat(child.sh(fmt.Sprintf("/loop %d %s", b.N, program)), 64)
			check(b, err)
			b.ReportMetric(took/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkFirstAnswer forks a shell and a Python, whose redirected pages each restore writes, and runs a first command.
func BenchmarkFirstAnswer(b *testing.B) {
	y := newYard(b)
	parent := y.create(b, nil)
	parent.sh("(python3 -c 'import time; open(\"/ready\", \"w\"); time.sleep(9999)'; :) &>/dev/null & until [ -e /ready ]; do sleep 0.01; done")
	root := parent.snapshot()
	for b.Loop() {
		child := y.start(b, root, Options{Child: true})
		child.sh("cat /etc/hostname")
		b.StopTimer()
		child.Destroy()
		b.StartTimer()
	}
}
