package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
)

func TestStubsAtAStart(t *testing.T) {
	top := newYard(t)
	constant := strconv.Itoa(stubs.ConstantDevice)

	t.Run("AProgramThatIsCapturedBeforeItBeginsIsShownConstantNumbers", func(t *testing.T) {
		b := top.create(t, nil)
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/held.c", Data: []byte(heldAtItsStart)}))
		b.sh("gcc -w -o /held /held.c; gcc -w -static -o /static /held.c")
		// A start has the call that is reported, an mmap for each page, and that call again.
		for _, program := range []string{"/held", "/static"} {
			for stops := range 6 {
				b.sh(fmt.Sprintf("%s %d >/said; until grep -q ') T' /proc/$(cat /pid)/stat; do sleep 0.01; done", program, stops))
				b = b.replaceByChild(top)
				equal(t, b.sh("kill -CONT $(cat /pid); while kill -0 $(cat /pid) 2>&-; do sleep 0.01; done; cat /said"), b.sh("stat --printf '%d %i' /held"))
			}
		}
	})

	t.Run("ProgramsThatStartAmidForksAllGetThem", func(t *testing.T) {
		b := top.create(t, nil)
		check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/debug.c", Data: []byte(tracedThroughout)}))
		b.sh(`gcc -w -o /debug /debug.c
			for how in env env /debug; do (until [[ -e /end ]]; do $how stat -c %d /debug; done; echo ended) >>/seen 2>&1 & done`)
		for range 8 {
			b.sh("for i in {1..5}; do stat -c %d /debug >>/seen; done")
			b = b.replaceByChild(top)
		}
		equal(t, b.sh("touch /end; until (($(grep -c ended /seen) == 3)); do sleep 0.01; done; sort -u /seen"), constant+"\nended\n")
	})

	t.Run("ANewFileWithATakenNumberIsNoLinkOfTheOldOne", func(t *testing.T) {
		b := top.create(t, nil)
		b.sh("echo >/first")
		file, err := b.Disks.main.OpenWritten("/first")
		check(t, err)
		defer file.Close()
		var st unix.Stat_t
		check(t, unix.Fstat(int(file.Fd()), &st))
		// The disk then gives low numbers, as it does when it has run out of those above the image's.
		check(t, os.WriteFile(fmt.Sprintf("/sys/fs/ext4/loop%d/inode_goal", unix.Minor(st.Dev)), []byte("1"), 0))
		b.sh("touch /etc/new{1..200}")
		equal(t, b.sh("stat -c %i /etc/new200 | { read n; echo $((n >> 32)); }"), "1\n")
		equal(t, b.sh("find /etc /bin /boot /dev -xdev -links 1 -type f -exec stat -c %d:%i {} + | sort | uniq -d"), "")
	})
}

// heldAtItsStart runs itself again, and leaves that stopped at one of the entries and exits of calls from its arch_prctl on.
const heldAtItsStart = `#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/user.h>
int main(int argc, char **argv) {
	struct stat s;
	if (argc == 1) return stat("/held", &s), !printf("%lu %lu", s.st_dev, s.st_ino);
	int child = fork(), stops = atoi(argv[1]), began = 0;
	if (!child) { close(2); ptrace(PTRACE_TRACEME, 0, 0, 0); execl(argv[0], argv[0], 0); }
	for (struct user_regs_struct r; wait(0) > 0; ptrace(PTRACE_SYSCALL, child, 0, 0)) {
		ptrace(PTRACE_GETREGS, child, 0, &r);
		if ((began |= r.orig_rax == 158) && !stops--) break;
	}
	kill(child, 19);
	ptrace(PTRACE_DETACH, child, 0, 0);
	fprintf(fopen("/pid", "w"), "%d", child);
}`

// tracedThroughout runs a program under ptrace. It then rests, as a capture has to wait for that.
const tracedThroughout = `#include <sys/ptrace.h>
int main(int argc, char **argv) {
	int child = fork();
	if (!child) { ptrace(PTRACE_TRACEME, 0, 0, 0); execvp(argv[1], argv + 1); }
	while (wait(0) > 0) ptrace(PTRACE_CONT, child, 0, 0);
	usleep(100000);
}`
