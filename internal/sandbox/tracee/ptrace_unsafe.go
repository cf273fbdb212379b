package tracee

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

func ptraceError(request, tid int, errno unix.Errno) error {
	switch errno {
	case 0:
		return nil
	case unix.ESRCH:
		return fmt.Errorf("thread %d: %w", tid, ErrGone)
	}
	return fmt.Errorf("ptrace %#x of thread %d: %w", request, tid, errno)
}

func ptrace(request, tid int, addr, data uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), addr, data, 0, 0)
	return ptraceError(request, tid, errno)
}

// ptraceData makes a request whose data is a *T. The caller vouches that T is what the request reads or writes.
func ptraceData[T any](request, tid int, addr uintptr, data *T) (int, error) {
	n, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), addr, uintptr(unsafe.Pointer(data)), 0, 0)
	return int(n), ptraceError(request, tid, errno)
}

func getRegs(tid int, regs *unix.PtraceRegs) error {
	_, err := ptraceData(unix.PTRACE_GETREGS, tid, 0, regs)
	return err
}

func setRegs(tid int, regs *unix.PtraceRegs) error {
	_, err := ptraceData(unix.PTRACE_SETREGS, tid, 0, regs)
	return err
}

func sigmask(request, tid int, mask *uint64) error {
	_, err := ptraceData(request, tid, 8, mask)
	return err
}

// entering reports whether a thread has stopped at the entry of exactly this 64-bit call.
func entering(tid, nr int, args [6]uint64) bool {
	var info struct { // the start of struct ptrace_syscall_info
		op         uint8
		arch       uint32
		ip, sp, nr uint64
		args       [6]uint64
	}
	_, err := ptraceData(unix.PTRACE_GET_SYSCALL_INFO, tid, unsafe.Sizeof(info), &info)
	return err == nil && info.op == unix.PTRACE_SYSCALL_INFO_ENTRY && info.arch == unix.AUDIT_ARCH_X86_64 && info.nr == uint64(nr) && info.args == args
}

// XSave reads the floating point and vector registers into buf, and returns the part of it that they fill.
func (t *Thread) XSave(buf []byte) ([]byte, error) {
	iov := unix.Iovec{Base: &buf[0], Len: uint64(len(buf))}
	_, err := ptraceData(unix.PTRACE_GETREGSET, t.TID, unix.NT_X86_XSTATE, &iov)
	return buf[:iov.Len], err
}

// SetXSave sets the floating point and vector registers. The kernel wants exactly its own size.
func (t *Thread) SetXSave(area []byte) error {
	iov := unix.Iovec{Base: &area[0], Len: uint64(len(area))}
	_, err := ptraceData(unix.PTRACE_SETREGSET, t.TID, unix.NT_X86_XSTATE, &iov)
	return err
}

// Rseq is a thread's registration for restartable sequences.
type Rseq struct {
	Addr                      uint64
	Size, Signature, Flags, _ uint32
}

// Rseq returns the thread's registration; Addr is zero if it has none.
func (t *Thread) Rseq() (r Rseq, err error) {
	_, err = ptraceData(unix.PTRACE_GET_RSEQ_CONFIGURATION, t.TID, unsafe.Sizeof(r), &r)
	return r, err
}

// SiginfoSize is the size of a siginfo_t.
const SiginfoSize = 128

// Pending returns the siginfo of the signals queued for the thread or, if shared, for its process.
func (t *Thread) Pending(shared bool) (infos [][]byte, err error) {
	const step = 16
	args := struct {
		offset       uint64
		flags, count uint32
	}{count: step}
	if shared {
		args.flags = unix.PTRACE_PEEKSIGINFO_SHARED
	}
	for {
		buf := make([]byte, step*SiginfoSize)
		// The kernel writes at most args.count entries.
		n, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(t.TID),
			uintptr(unsafe.Pointer(&args)), uintptr(unsafe.Pointer(&buf[0])), 0, 0)
		if errno != 0 || n == 0 {
			return infos, ptraceError(unix.PTRACE_PEEKSIGINFO, t.TID, errno)
		}
		for i := range int(n) {
			infos = append(infos, buf[i*SiginfoSize:][:SiginfoSize])
		}
		args.offset += uint64(n)
	}
}

// interruptCalls is siginterrupt(3): the signal's handler stays, and a call that it interrupts fails with EINTR.
func interruptCalls(signal unix.Signal) {
	const restart = 0x10000000 // SA_RESTART
	var action struct{ handler, flags, restorer, mask uint64 }
	// Neither fails for a signal that can be caught.
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0)
	action.flags &^= restart
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
}

// addressOf is for memory that Go does not manage.
func addressOf(mapped []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&mapped[0]))) }
