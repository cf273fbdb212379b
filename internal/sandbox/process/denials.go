package process

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A program that needs what Docker allows and a sandbox denies fails with no word of why: a 32-bit one crashes, as even its exit fails.
// So the filter reports those calls, and the command's result names them. It leaves out calls that programs try and do without.
// See journal/as-a-container.md.

// denial returns the error of a call that must fail, or zero. what names it, unless the call only asks what the kernel can do.
func (n *notice) denial() (what string, errno unix.Errno) {
	const filters = "seccomp filters"
	switch {
	case n.arch != unix.AUDIT_ARCH_X86_64:
		return "32-bit system calls", unix.ENOSYS
	case n.nr == unix.SYS_MQ_OPEN:
		return "POSIX message queues", unix.ENOSYS
	case n.nr == unix.SYS_PRCTL:
		if n.args[1] == unix.SECCOMP_MODE_STRICT || n.args[2] != 0 {
			what = filters
		}
		return what, unix.EINVAL
	case n.nr == unix.SYS_SECCOMP:
		if n.args[0] == unix.SECCOMP_SET_MODE_STRICT && n.args[1] == 0 || n.args[0] == unix.SECCOMP_SET_MODE_FILTER && n.args[2] != 0 {
			what = filters
		}
		return what, unix.EINVAL
	}
	return "", 0
}

// denials has the last thing that was denied to each session. The lock is a leaf.
type denials struct {
	mu        sync.Mutex
	bySession map[uint32]string
}

func (s *Sandbox) noteDenial(tid int, what string) {
	d := &s.denials
	const most = 1024                             // nobody takes those of sessions that programs have made
	status, _ := tracee.ReadFields(tid, "status") // empty if it has been killed
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bySession == nil || len(d.bySession) >= most {
		d.bySession = map[uint32]string{}
	}
	d.bySession[s.ownSession(status)] = what
}

// TakeDenial returns and forgets what was last denied to a process of that session, if anything was.
func (s *Sandbox) TakeDenial(session uint32) string {
	d := &s.denials
	d.mu.Lock()
	defer d.mu.Unlock()
	what := d.bySession[session]
	delete(d.bySession, session)
	return what
}
