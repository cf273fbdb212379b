package tracee

import "golang.org/x/sys/unix"

// restart_syscall does not show which sleep it continues. So we restart a sleep ourselves, with a mark in the half of rax that
// the kernel ignores. The next stop finds the mark, unless the kernel has restarted a call since. See journal/bugs/stale-deadline.md.
const (
	markedRestart   = 0x6679<<32 | unix.SYS_RESTART_SYSCALL
	restartViaBlock = ^uint64(lastRestart) + 1
	syscallLength   = 2
)

// markRestart leaves a handler its usual effect, since its return makes restart_syscall fail with EINTR.
func markRestart(r unix.PtraceRegs) unix.PtraceRegs {
	if r.Rax == restartViaBlock && int64(r.Orig_rax) >= 0 && r.Rcx == r.Rip { // as int 0x80 would not leave it
		r.Rax, r.Rip = markedRestart, r.Rip-syscallLength
	}
	return r
}

// unmarkRestart makes registers what they would have been without the mark, and reports whether they had it.
func unmarkRestart(r *unix.PtraceRegs) bool {
	switch {
	case r.Orig_rax == markedRestart:
		r.Orig_rax = unix.SYS_RESTART_SYSCALL
	case r.Rax == markedRestart && r.Rcx == r.Rip+syscallLength: // on its way back into the call
		if r.Rax, r.Rip = restartViaBlock, r.Rcx; int64(r.Orig_rax) < 0 {
			r.Orig_rax = unix.SYS_RESTART_SYSCALL
		}
	default:
		return false
	}
	return true
}
