package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// startsTracing starts to trace again and again, in both ways. The target is the older, so a capture stops it first.
const startsTracing = `
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
	int target = fork(), status;
	if (!target) pause();
	puts("began"); fflush(stdout);
	for (int i = 0; access("/stop", F_OK); i++) {
		int child = fork();
		if (!child) _exit(i % 2 ? ptrace(PTRACE_TRACEME, 0, 0, 0) : ptrace(PTRACE_SEIZE, target, 0, 0));
		if (waitpid(child, &status, 0) < 0 || status) printf("%s failed\n", i % 2 ? "TRACEME" : "SEIZE");
		usleep(300);
	}
	kill(target, SIGKILL);
}`

func TestACaptureDoesNotFailADebuggersStart(t *testing.T) {
	b := newYard(t).create(t, nil)
	check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/trace.c", Data: []byte(startsTracing)}))
	b.sh("cc -o /trace /trace.c")
	b.inFlight(&api.ExecRequest{Target: key("k"), Argv: []string{"/trace"}})
	for range 100 {
		b.snapshot()
	}
	b.sh("touch /stop")
	equal(t, b.attach("k").out(), "began\n")
}
