package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// holdsAChild stops a child for a signal while that sleeps with another pending. Later it says what it finds.
const holdsAChild = `
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
volatile int value, children;
void note(int signal, siginfo_t *info, void *_) { if (signal == SIGCHLD) children++; else value = info->si_int; }
int main(void) {
	struct sigaction action = {.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART};
	sigset_t set; sigemptyset(&set); sigaddset(&set, SIGUSR2);
	sigaction(SIGUSR1, &action, 0); sigaction(SIGCHLD, &action, 0); sigprocmask(SIG_BLOCK, &set, 0);
	int child = fork(), status;
	if (!child) {
		raise(SIGUSR2); ptrace(PTRACE_TRACEME, 0, 0, 0); fclose(fopen("/traced", "w"));
		while (!value) sleep(1);
		sigpending(&set);
		_exit(value + sigismember(&set, SIGUSR2));
	}
	while (access("/traced", F_OK)) usleep(1000);
	sigqueue(child, SIGUSR1, (union sigval){40});
	waitpid(child, &status, 0);
	ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACEEXIT | PTRACE_O_EXITKILL);
	while (!children) usleep(1000);
	fclose(fopen("/ready", "w"));
	while (access("/go", F_OK)) usleep(20000);
	printf("told %d, unheard %d, ", children, waitpid(child, &status, WNOHANG | WUNTRACED | WCONTINUED));
	ptrace(PTRACE_CONT, child, 0, SIGUSR1); waitpid(child, &status, 0);
	printf("event %d, ", status >> 16);
	ptrace(PTRACE_CONT, child, 0, 0); waitpid(child, &status, 0);
	printf("exit %d\n", WEXITSTATUS(status));
}`

func TestADebuggerDoesNotNoticeLendingItsThread(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/hold.c", Data: []byte(holdsAChild)}))
	b.sh("cc -o /hold /hold.c")
	b.must(&api.ExecRequest{Target: key("k"), Background: true, Argv: []string{"/hold"}})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	for range 5 {
		b.snapshot()
	}
	child := y.start(t, b.snapshot(), Options{Child: true})
	check(t, child.Park(t.Context()))
	for _, b := range []box{b, child.move(y)} {
		b.sh("touch /go")
		equal(t, b.attach("k").out(), "told 1, unheard 0, event 6, exit 41\n")
	}
}
