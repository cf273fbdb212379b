package process

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Python's rmtree looks at each directory, opens it and looks again, and fails if os.path.samestat finds that the two
// differ, as they would across a restore. Python is too common to wait for, so a thread that is running code which
// names samestat is run on until it has left that code, or makes a call that cannot come between the two looks.
//
// Only a stopped thread's registers and frames decide. Time says when to look again, and when to refuse.

// comparingCalls can come between the two looks.
var comparingCalls = map[uint64]bool{
	unix.SYS_STAT: true, unix.SYS_LSTAT: true, unix.SYS_FSTAT: true, unix.SYS_NEWFSTATAT: true, unix.SYS_STATX: true,
	unix.SYS_OPEN: true, unix.SYS_OPENAT: true, unix.SYS_FCNTL: true,
	// The interpreter may need memory, or its lock, at any point.
	unix.SYS_BRK: true, unix.SYS_MMAP: true, unix.SYS_MUNMAP: true, unix.SYS_MPROTECT: true, unix.SYS_MREMAP: true, unix.SYS_MADVISE: true,
	unix.SYS_FUTEX: true, unix.SYS_CLOCK_GETTIME: true, unix.SYS_RESTART_SYSCALL: true, unix.SYS_RT_SIGRETURN: true,
}

// A look is what a thread's Python frames showed.
type look struct {
	taken     bool // since it last ran
	comparing bool
	// unreadable counts the places at which they made no sense, of which regs is the last.
	unreadable int
	regs       unix.PtraceRegs
}

// isBlocked reports whether a thread waits for something that is neither Python's lock nor the cure.
func isBlocked(t *thread) bool {
	return t.sleep.interrupted && t.sleep.nr != unix.SYS_FUTEX && !awaitsCure(t)
}

func awaitsCure(t *thread) bool {
	return t.sleep.interrupted && (t.sleep.nr == unix.SYS_MADVISE || t.sleep.nr == unix.SYS_MREMAP)
}

func mayBeComparing(t *thread) bool {
	if !t.look.taken {
		t.look.taken, t.look.comparing = true, lookAt(t)
	}
	return t.look.comparing
}

func lookAt(t *thread) bool {
	if isBlocked(t) || int64(t.Regs.Orig_rax) >= 0 && !comparingCalls[t.Regs.Orig_rax] {
		return false
	}
	if exe, _ := tracee.Readlink(t.TID, "exe"); !strings.HasPrefix(path.Base(exe), "python") {
		return false
	}
	named, err := pythonNames(t.TID, t.Regs.Fs_base, "samestat")
	if err == nil || t.sleep.interrupted {
		return named
	}
	// Frames are unlinked for a few instructions as one is entered. If that lasts, there are none that we can read.
	const mostPlaces = 3
	if t.look.regs != t.Regs {
		t.look.regs = t.Regs
		t.look.unreadable++
	}
	return t.look.unreadable < mostPlaces
}

// stopClearOfComparing is stopProcess, for a moment at which no thread may be comparing.
func (st *stopper) stopClearOfComparing(ctx context.Context, pid int) ([]*thread, error) {
	// Traced turns end at the first other call, and double in length. A loop that makes no other call would then always
	// be found in a stat, so short turns at full speed follow.
	const turns, traced, first, short = 32, 10, 250 * time.Microsecond, 50 * time.Microsecond
	for turn := 0; ; turn++ {
		threads, err := st.stopProcess(ctx, pid)
		if !st.toMove {
			return threads, err
		}
		i := slices.IndexFunc(threads, mayBeComparing)
		switch {
		case i < 0:
			return threads, err
		case errors.Is(ctx.Err(), context.Canceled):
			return nil, ctx.Err()
		// The cure cannot begin until we have let go.
		case ctx.Err() != nil, threads[i].StopSignal != 0, turn > traced/2 && slices.ContainsFunc(threads, awaitsCure):
			return nil, transient(threads[i].status, "it is comparing files (os.path.samestat) whose device numbers a restore would change")
		case turn%turns < traced:
			st.takeTurn(ctx, threads, comparingCalls, first<<(turn%turns))
		default:
			st.takeTurn(ctx, threads, nil, short)
		}
	}
}

// takeTurn runs a process's threads past calls, for at most d. Any of them may hold a lock that the comparing one needs.
func (st *stopper) takeTurn(ctx context.Context, threads []*thread, calls map[uint64]bool, d time.Duration) {
	threads = slices.DeleteFunc(slices.Clone(threads), func(t *thread) bool {
		_, transferring := cutShort(t)
		return isBlocked(t) || transferring || t.StopSignal != 0
	})
	for _, t := range threads {
		st.sandbox.noteSleep(t.TID, t.sleep)
		st.sandbox.gate.noteInterrupted(t.TID, false)
		t.status = ""
		t.RunPast(calls)
	}
	until := time.Now().Add(d)
	for round, running := 0, true; running && time.Now().Before(until) && tracee.Backoff(ctx, round) == nil; round++ {
		running = false
		for _, t := range threads {
			stopped, err := t.Poll() // await finds the error again
			running = running || !stopped && err == nil
		}
	}
	for _, t := range threads {
		t.Recall()
		st.sandbox.gate.noteInterrupted(t.TID, true)
	}
}
