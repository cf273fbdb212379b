package process

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

var le = binary.LittleEndian

// What an interrupted call leaves in rax, for the kernel to act on when the thread carries on. Leaving that to the
// kernel means that a signal which arrives meanwhile has its usual effect.
const (
	interrupted     = ^uint64(unix.EINTR) + 1
	notPermitted    = ^uint64(unix.EPERM) + 1
	badDescriptor   = ^uint64(unix.EBADF) + 1
	restartSys      = ^uint64(512) + 1
	restartAlways   = ^uint64(513) + 1
	restartNoHand   = ^uint64(514) + 1 // unless a handler runs
	restartViaBlock = ^uint64(516) + 1 // the same, through restart_syscall and state that only the kernel has
)

// A call is a system call in progress.
type call struct {
	nr   int
	args [6]uint64
	ip   uint64
}

func argRegisters(r *unix.PtraceRegs) [6]*uint64 {
	return [6]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8, &r.R9}
}

func callIn(r *unix.PtraceRegs) call {
	c := call{nr: int(int64(r.Orig_rax)), ip: r.Rip}
	for i, reg := range argRegisters(r) {
		c.args[i] = *reg
	}
	return c
}

// A timeout says where a call takes its relative timeout, and what the kernel does about it when interrupted.
type timeout struct {
	arg  int
	unit time.Duration // a Millisecond count is the argument itself; the others are in a timeval or timespec
	kind int
	left int // the argument that may point to where the kernel writes what is left, or 0
}

const (
	keptByKernel   = iota // in the restart block
	rewritten             // in place, to what is left
	forgotten             // the call fails with EINTR
	futexOperation = 0x7f
	futexWait      = 0
	futexWaitBits  = 9
	futexRealtime  = 256
)

var timeouts = map[int]timeout{
	unix.SYS_NANOSLEEP:       {0, time.Nanosecond, keptByKernel, 1},
	unix.SYS_CLOCK_NANOSLEEP: {2, time.Nanosecond, keptByKernel, 3},
	unix.SYS_POLL:            {2, time.Millisecond, keptByKernel, 0},
	unix.SYS_FUTEX:           {3, time.Nanosecond, keptByKernel, 0},
	unix.SYS_PPOLL:           {2, time.Nanosecond, rewritten, 2},
	unix.SYS_SELECT:          {4, time.Microsecond, rewritten, 4},
	unix.SYS_PSELECT6:        {4, time.Nanosecond, rewritten, 4},
	unix.SYS_EPOLL_WAIT:      {3, time.Millisecond, forgotten, 0},
	unix.SYS_EPOLL_PWAIT:     {3, time.Millisecond, forgotten, 0},
	unix.SYS_EPOLL_PWAIT2:    {3, time.Nanosecond, forgotten, 0},
	unix.SYS_RT_SIGTIMEDWAIT: {2, time.Nanosecond, forgotten, 0},
	unix.SYS_SEMTIMEDOP:      {3, time.Nanosecond, forgotten, 0},
}

// relative reports whether the call has a relative timeout in real time.
func (c call) relative() (timeout, bool) {
	t, ok := timeouts[c.nr]
	switch {
	case c.nr == unix.SYS_FUTEX && c.args[1]&futexOperation != futexWait:
	case c.nr == unix.SYS_CLOCK_NANOSLEEP && (c.args[1]&unix.TIMER_ABSTIME != 0 || isCPUClock(int32(c.args[0]))):
	case t.unit == time.Millisecond:
		return t, int32(c.args[t.arg]) > 0
	default:
		return t, ok && c.args[t.arg] != 0
	}
	return t, false
}

func isCPUClock(id int32) bool {
	return id < 0 || id == unix.CLOCK_PROCESS_CPUTIME_ID || id == unix.CLOCK_THREAD_CPUTIME_ID
}

// farFuture stands in for times that would overflow: a century.
const farFuture = 100 * 365 * 24 * time.Hour

func decodeTime(sec, fraction uint64, unit time.Duration) int64 {
	return int64(min(sec, uint64(farFuture/time.Second)))*1e9 + int64(min(fraction, 1e9))*int64(unit)
}

func encodeTime(ns int64, unit time.Duration) []byte {
	units, perSecond := (ns+int64(unit)-1)/int64(unit), int64(time.Second/unit)
	return le.AppendUint64(le.AppendUint64(nil, uint64(units/perSecond)), uint64(units%perSecond))
}

// readTime returns the time that an argument holds or points to.
func readTime(tid int, arg uint64, unit time.Duration) (int64, bool) {
	if unit == time.Millisecond {
		return int64(int32(arg)) * int64(unit), true
	}
	var buf [16]byte
	err := tracee.ReadMemory(tid, arg, buf[:])
	return decodeTime(le.Uint64(buf[:]), le.Uint64(buf[8:]), unit), err == nil
}

// A sleep is a call that a stop interrupted. The zero value is none.
type sleep struct {
	call
	interrupted bool
	deadline    int64 // of its relative timeout, if it has one
	// switches is how often the thread had blocked when it was let go into the call.
	switches uint64
}

// mayStandFor reports whether c, a restart_syscall, continues this sleep or a later one like it.
func (s sleep) mayStandFor(c call) bool { return s.interrupted && s.ip == c.ip && s.args == c.args }

func (s *Sandbox) noteSleep(tid int, sl sleep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t, timed := sl.relative(); sl.interrupted && t.kind == keptByKernel && (timed || sl.nr == unix.SYS_CLOCK_NANOSLEEP) {
		_, sl.switches = readSched(tid)
		s.sleeps[tid] = sl
	} else {
		delete(s.sleeps, tid)
	}
}

// failsWhenStopped lists the calls that return EINTR after a mere stop, having done nothing. For the socket calls
// that takes a timeout on the socket, which starts afresh but for keepReceiveTimeout.
var failsWhenStopped = map[int]bool{
	unix.SYS_EPOLL_WAIT: true, unix.SYS_EPOLL_PWAIT: true, unix.SYS_EPOLL_PWAIT2: true, unix.SYS_RT_SIGTIMEDWAIT: true,
	unix.SYS_SEMOP: true, unix.SYS_SEMTIMEDOP: true, unix.SYS_ACCEPT: true, unix.SYS_ACCEPT4: true, unix.SYS_CONNECT: true,
	unix.SYS_READ: true, unix.SYS_READV: true, unix.SYS_RECVFROM: true, unix.SYS_RECVMSG: true, unix.SYS_RECVMMSG: true,
	unix.SYS_WRITE: true, unix.SYS_WRITEV: true, unix.SYS_SENDTO: true, unix.SYS_SENDMSG: true, unix.SYS_SENDMMSG: true,
	unix.SYS_SENDFILE: true, unix.SYS_SPLICE: true,
}

// copiesUp lists the calls that fail with EINTR, having done nothing, if they are stopped while they wait for another
// thread to copy their file or its directory up. On other file systems not even a handler interrupts them.
var copiesUp = map[int]bool{
	unix.SYS_OPEN: true, unix.SYS_OPENAT: true, unix.SYS_OPENAT2: true, unix.SYS_CREAT: true, unix.SYS_TRUNCATE: true,
	unix.SYS_CHMOD: true, unix.SYS_FCHMOD: true, unix.SYS_FCHMODAT: true, unix.SYS_FCHMODAT2: true,
	unix.SYS_CHOWN: true, unix.SYS_FCHOWN: true, unix.SYS_LCHOWN: true, unix.SYS_FCHOWNAT: true,
	unix.SYS_UTIME: true, unix.SYS_UTIMES: true, unix.SYS_FUTIMESAT: true, unix.SYS_UTIMENSAT: true,
	unix.SYS_SETXATTR: true, unix.SYS_LSETXATTR: true, unix.SYS_FSETXATTR: true,
	unix.SYS_REMOVEXATTR: true, unix.SYS_LREMOVEXATTR: true, unix.SYS_FREMOVEXATTR: true,
	unix.SYS_LINK: true, unix.SYS_LINKAT: true, unix.SYS_SYMLINK: true, unix.SYS_SYMLINKAT: true,
	unix.SYS_RENAME: true, unix.SYS_RENAMEAT: true, unix.SYS_RENAMEAT2: true, unix.SYS_UNLINK: true, unix.SYS_UNLINKAT: true,
	unix.SYS_MKDIR: true, unix.SYS_MKDIRAT: true, unix.SYS_RMDIR: true, unix.SYS_MKNOD: true, unix.SYS_MKNODAT: true, unix.SYS_BIND: true,
}

// prepareRestart arranges for the call that a stop interrupted to start again, and returns it. known is what the
// thread was doing when we last let it go.
func prepareRestart(t *thread, known sleep, clock *schedClock) sleep {
	r := &t.Regs
	if r.Rax == unix.SYS_RESTART_SYSCALL && r.Rip+2 == known.ip && known.interrupted {
		// It was on its way back into the call.
		r.Orig_rax, r.Rax, r.Rip = r.Rax, restartViaBlock, known.ip
	}
	c := callIn(r)
	onSocket := r.Rax == interrupted && t.before.call.args == c.args && isSocketWait(t.before.wchan)
	if r.Rax == interrupted && (failsWhenStopped[c.nr] || c.drainsTerminal()) && t.StopSignal == 0 {
		r.Rax = restartNoHand
	}
	if r.Rax == interrupted && copiesUp[c.nr] || r.Rax == notPermitted && c.startsToTrace() {
		r.Rax = restartAlways
	}
	if (r.Rax == restartSys || onSocket) && t.status.Uint("Threads", 10) > 1 && c.meetsAnotherFile(t.TID) {
		r.Rax = badDescriptor
	}
	finishConnect(t.Thread)
	if c.nr < 0 || (r.Rax != restartSys && r.Rax != restartAlways && r.Rax != restartNoHand && r.Rax != restartViaBlock) {
		return sleep{}
	}
	if c.nr == unix.SYS_RESTART_SYSCALL {
		switch {
		case !known.mayStandFor(c):
			c.nr = guessRestarted(t.TID, c, t.before.wchan)
		case t.SleptOn, t.before.firstRestart == known.switches+1 && t.stoppedAsObserved(c):
			return known
		default:
			c.nr = known.nr
		}
	}
	s := sleep{call: c, interrupted: true}
	limit, timed := c.relative()
	if !timed {
		if r.Rax == restartNoHand && c.receives() {
			t.noteAsleepSince(c, clock)
		}
		if r.Rax == restartViaBlock && (c.nr == unix.SYS_POLL || c.nr == unix.SYS_FUTEX) {
			r.Orig_rax, r.Rax = uint64(c.nr), restartNoHand // the same in effect, and nothing to remember
		}
		return s
	}
	if limit.left != 0 && c.args[limit.left] != 0 {
		if left, ok := readTime(t.TID, c.args[limit.left], limit.unit); ok {
			s.deadline = monotonic() + left
			return s
		}
	}
	whole, ok := readTime(t.TID, c.args[limit.arg], limit.unit)
	if !ok {
		return s
	}
	t.noteAsleepSince(c, clock)
	s.deadline = t.deadlineOf(whole)
	return s
}

// meetsAnotherFile reports whether an interrupted read or write would be made again on a regular file of the disk. No wait for
// one of those ends so. Its descriptor has been closed, then, and the number given out again. Standard streams are replaced on purpose.
func (c call) meetsAnotherFile(tid int) bool {
	number := int(int32(c.args[0]))
	if number <= unix.Stderr || !c.takesAnyFile() {
		return false
	}
	var stat unix.Statx_t
	link := tracee.Path(tid, "fd/"+strconv.Itoa(number))
	err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat)
	return err == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG && fds.IsOnOverlay(link)
}

func (c call) takesAnyFile() bool {
	return slices.Contains([]int{unix.SYS_READ, unix.SYS_READV, unix.SYS_WRITE, unix.SYS_WRITEV}, c.nr)
}

// isSocketWait takes the kernel's function in which a thread slept. With a timeout such a wait ends in EINTR, as one for a file can.
func isSocketWait(wchan string) bool {
	return slices.ContainsFunc([]string{"sock_", "sk_", "__skb_", "unix_", "wait_woken"}, func(prefix string) bool { return strings.HasPrefix(wchan, prefix) })
}

// noteAsleepSince is for a thread that was stopped in a call.
func (t *thread) noteAsleepSince(c call, clock *schedClock) {
	if t.stoppedAsObserved(c) {
		t.asleepSince, _ = clock.asleepSince(t.before)
	}
}

// stoppedAsObserved reports whether the observation is of this very sleep. It is if the stop is all that the thread has blocked for since.
func (t *thread) stoppedAsObserved(c call) bool {
	return t.before.call.args == c.args && t.status.Uint("voluntary_ctxt_switches", 10) == t.before.switches+1
}

// deadlineOf returns when a timeout of the thread's call ends. That may be late, but is never early.
func (t *thread) deadlineOf(whole int64) int64 {
	if t.asleepSince != 0 && (t.asleepSince+whole > t.at || t.before.frozen) {
		return min(monotonic(), t.asleepSince) + whole
	}
	return monotonic() + whole
}

// drainsTerminal reports whether the call is tcdrain or sends a break, which are as those of failsWhenStopped.
func (c call) drainsTerminal() bool {
	return c.nr == unix.SYS_IOCTL && slices.Contains([]uint32{unix.TCSBRK, unix.TCSBRKP, unix.TIOCSBRK}, uint32(c.args[1]))
}

// startsToTrace reports whether the call is one that fails if we have begun to trace the thread or its target. It is
// harmless to make it again if it failed for another reason.
func (c call) startsToTrace() bool {
	return c.nr == unix.SYS_PTRACE && (c.args[0] == unix.PTRACE_TRACEME || c.args[0] == unix.PTRACE_ATTACH || c.args[0] == unix.PTRACE_SEIZE)
}

// finishConnect ends an interrupted connect whose handshake is over. Started again on a restored socket, it would
// fail with EISCONN.
func finishConnect(t *tracee.Thread) {
	if t.Regs.Orig_rax != unix.SYS_CONNECT || t.Regs.Rax != restartSys && t.Regs.Rax != restartNoHand {
		return
	}
	fd, err := tracee.BorrowFD(t.TID, int(int32(t.Regs.Rdi)))
	if err != nil {
		return
	}
	defer unix.Close(fd)
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err == nil && (info.State == unix.BPF_TCP_ESTABLISHED || info.State == unix.BPF_TCP_CLOSE_WAIT) {
		t.Regs.Rax = 0
	}
}

// guessRestarted names the call behind a restart_syscall that job control or a cgroup freeze caused.
func guessRestarted(tid int, c call, wchan string) int {
	var text [7]byte // mov eax, number; syscall
	switch {
	case strings.Contains(wchan, "futex"):
		return unix.SYS_FUTEX
	case strings.Contains(wchan, "poll"):
		return unix.SYS_POLL
	case strings.Contains(wchan, "nanosleep") && c.args[0] < pageSize:
		return unix.SYS_CLOCK_NANOSLEEP
	case strings.Contains(wchan, "nanosleep"):
		return unix.SYS_NANOSLEEP
	case tracee.ReadMemory(tid, c.ip-7, text[:]) == nil && text[0] == 0xb8 && bytes.HasSuffix(text[:], []byte{0, 0, 0x0f, 0x05}):
		return int(le.Uint32(text[1:]))
	}
	return c.nr
}

func (s sleep) left() int64 { return max(s.deadline-monotonic(), 0) }

// shorten gives a call whose deadline the kernel does not keep what is left of its timeout. Otherwise frequent
// stops would keep it from ever timing out.
func (s sleep) shorten(t *tracee.Thread) {
	limit, timed := s.relative()
	if !timed || s.deadline == 0 {
		return
	}
	switch arg := argRegisters(&t.Regs)[limit.arg]; {
	case limit.kind == rewritten:
		_ = tracee.WriteMemory(t.TID, *arg, encodeTime(s.left(), limit.unit)) // at worst it sleeps longer
	case limit.kind == forgotten && limit.unit == time.Millisecond:
		*arg = milliseconds(s.left())
	case limit.kind == forgotten:
		// The program's timespec is not ours to change.
		if spare := (t.Regs.Rsp - redZone - 16) &^ 15; tracee.WriteMemory(t.TID, spare, encodeTime(s.left(), limit.unit)) == nil {
			*arg = spare
		}
	}
}

func milliseconds(ns int64) uint64 { return uint64(min((ns+999_999)/1e6, math.MaxInt32)) }

// reenter makes a restored thread carry on in its sleep. If that needs a restart block, the thread makes the call
// with what is left of the timeout and is interrupted at once, which leaves one.
func (s sleep) reenter(t *tracee.Thread, scratch *tracee.Scratch) error {
	finishConnect(t)
	if t.Regs.Rax != restartViaBlock || int64(t.Regs.Orig_rax) < 0 {
		s.shorten(t)
		return nil
	}
	limit, timed := s.relative()
	if !timed || s.deadline == 0 {
		t.Regs.Rax = restartNoHand
		return nil
	}
	args := s.args
	args[limit.arg] = milliseconds(s.left())
	if limit.unit != time.Millisecond {
		args[limit.arg] = scratch.Addr + pageSize
		if err := tracee.WriteMemory(t.TID, args[limit.arg], encodeTime(s.left(), limit.unit)); err != nil {
			return err
		}
	}
	result, err := t.InterruptedSyscall(scratch.SyscallAddr(), s.nr, args[:]...)
	t.Regs.Rax = result
	return err
}
