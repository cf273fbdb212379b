package e2e

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// overwriter fills a heap with one byte, and at SIGUSR1 with another. At SIGUSR2 it forks a child. At SIGHUP each
// process writes down what it reads. It makes no other use of paged memory, so nothing else can hold it up.
const overwriter = `cat >/overwriter.c <<'EOF'
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static volatile char heap[64 << 20];
int main(void) {
	int verdict = open("/verdict", O_WRONLY | O_CREAT | O_APPEND, 0644), signal;
	sigset_t all;
	sigfillset(&all);
	sigprocmask(SIG_BLOCK, &all, 0);
	memset((char *)heap, 'a', sizeof heap);
	for (write(verdict, ".", 1); !sigwait(&all, &signal);) {
		char seen = '.';
		if (signal == SIGUSR1)
			memset((char *)heap + (16 << 20), 'b', 16 << 20);
		if (signal == SIGUSR2 && fork())
			continue;
		if (signal == SIGHUP)
			seen = heap[24 << 20];
		write(verdict, &seen, 1);
	}
}
EOF
gcc -w -o /overwriter /overwriter.c && (/overwriter >/dev/null 2>&1 & echo $! >/pid) && until [ -s /verdict ]; do sleep 0.01; done`

// If the last descriptor of a userfaultfd closed, the overwritten pages would read as they are in the family's base.
func TestNoProgramReadsAStalePageWhenThePagerDies(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	ctx := t.Context()
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, overwriter)
	tell := func(signal string) {
		sh(t, box, "n=$(wc -c </verdict); kill -"+signal+" $(cat /pid); until [ $(wc -c </verdict) -gt $n ]; do sleep 0.01; done")
	}
	check(t, box.Pause(ctx))
	// A sibling keeps the old bytes in the base.
	sibling := must(must(box.Snapshot(ctx))(t).Fork(ctx, 1))(t)[0]
	sh(t, sibling, "kill -HUP $(cat /pid); until grep -q a /verdict; do sleep 0.01; done; kill -KILL $(cat /pid)")
	tell("USR1")
	check(t, box.Pause(ctx))
	tell("USR2")

	warden, daemon := c.PID("host0"), c.Part("host0", "daemon")
	below := clustertest.Descendants(daemon)
	programs := slices.DeleteFunc(slices.Clone(below), func(pid int) bool { return procFile(pid, "comm") != "overwriter\n" })
	if len(programs) != 2 {
		t.Fatalf("found the programs %v", programs)
	}
	verdict := must(os.Open(fmt.Sprintf("/proc/%d/root/verdict", programs[0])))(t)
	defer verdict.Close()
	written := len(must(io.ReadAll(verdict))(t))
	left := clustertest.Watch(programs)

	// The warden and init would each kill the programs at once. This leaves them all the time that they need.
	status := procFile(programs[0], "status")
	init := must(strconv.Atoi(strings.Fields(status[strings.Index(status, "PPid:"):])[1]))(t)
	for _, pid := range []int{warden, init} {
		check(t, syscall.Kill(pid, syscall.SIGSTOP))
		defer syscall.Kill(pid, syscall.SIGCONT)
		eventually(t, "it has stopped", func() bool { return strings.Contains(procFile(pid, "status"), "State:\tT") })
	}
	check(t, syscall.Kill(daemon, syscall.SIGKILL))
	eventually(t, "the daemon is gone", func() bool {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", daemon))
		return len(threads) <= 1 && !clustertest.Alive(daemon)
	})
	for _, pid := range programs {
		check(t, syscall.Kill(pid, syscall.SIGHUP))
		eventually(t, "the program waits for its page, or has read it", func() bool {
			return strings.HasPrefix(procFile(pid, "syscall"), "-1 ") || must(verdict.Stat())(t).Size() > int64(written)
		})
	}
	check(t, syscall.Kill(warden, syscall.SIGCONT))
	eventually(t, "the programs are killed", func() bool { return len(left()) == 0 })
	if seen := must(io.ReadAll(verdict))(t); len(seen) > 0 {
		t.Errorf("without a pager, the programs read %q", seen)
	}
	check(t, verdict.Close())

	eventually(t, "the loss is known", func() bool { return must(box.Get(ctx))(t).State == api.Sandbox_LOST })
	eventually(t, "the host takes sandboxes again", func() bool { return box.Resume(ctx, client.Options{}) == nil })
	tell("HUP")
	wantOutput(t, box, "cat /verdict", "..b")
}

// procFile is empty once the process is gone.
func procFile(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return string(text)
}
