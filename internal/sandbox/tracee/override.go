package tracee

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A write through /proc/PID/mem overrides a page's protection, which is how code is changed. The kernel's
// proc_mem.force_override grants that to anybody, to nobody, or only to the very thread that traces the process.

// AnybodyOverrides reports whether this kernel lets a process's code be written by a thread that does not trace it.
var AnybodyOverrides = sync.OnceValue(func() bool {
	page, err := unix.Mmap(-1, 0, PageSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false
	}
	return errors.Join(WriteMemory(os.Getpid(), addressOf(page), []byte{1}), unix.Munmap(page)) == nil
})

// TryOverride fails on a kernel that lets not even a tracer write code.
func TryOverride() error {
	if AnybodyOverrides() {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The child stops before its first instruction.
	pid, err := syscall.ForkExec("/proc/self/exe", []string{"probe"}, &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Ptrace: true, Pdeathsig: unix.SIGKILL}})
	if err != nil {
		return fmt.Errorf("starting a traced process: %w", err)
	}
	child := (&Tracer{byID: map[int]*Thread{}, alarm: alarm{thread: unix.Gettid()}}).track(pid)
	if _, _, err := child.wait(0); err != nil {
		return err
	}
	if err = getRegs(pid, &child.Regs); err == nil {
		err = WriteMemory(pid, child.Regs.Rip, []byte{0})
	}
	_ = unix.Kill(pid, unix.SIGKILL)
	_, _, _ = child.wait(0) // reaps it
	return err
}

// Claiming runs f on a thread that traces tid, which is not stopped. It is for one that waits in the kernel for us, and so cannot tell.
func Claiming(tid int, f func() error) error {
	tr := NewTracer()
	defer tr.Close()
	return tr.Do(func() error {
		if err := ptrace(unix.PTRACE_SEIZE, tid, 0, 0); err != nil {
			return err
		}
		tr.lost = true // only the end of its tracer frees a thread that has not stopped
		return f()
	})
}

// WriteFor lets f write the memory of a thread that t traces, with t's right to override protections. All threads of t's
// process must be stopped. target is an id in the sandbox.
func (t *Thread) WriteFor(target int32, f func(write func(addr uint64, p []byte) error) error) error {
	return asDebugger(t, target, func(d *debugger) error {
		ip := d.scratch.SyscallAddr()
		if err := WriteMemory(t.TID, d.buffer(), fmt.Appendf(nil, "/proc/%d/mem\x00", target)); err != nil {
			return err
		}
		mem, err := t.Syscall(ip, unix.SYS_OPEN, d.buffer(), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
		if err != nil {
			return err
		}
		err = f(func(addr uint64, p []byte) error {
			for len(p) > 0 {
				part := p[:min(len(p), firstScratch-PageSize)]
				if err := WriteMemory(t.TID, d.buffer(), part); err != nil {
					return err
				}
				n, err := t.Syscall(ip, unix.SYS_PWRITE64, mem, d.buffer(), uint64(len(part)), addr)
				if n == 0 {
					return cmp.Or(err, ErrGone)
				}
				addr, p = addr+n, p[n:]
			}
			return nil
		})
		_, closed := t.Syscall(ip, unix.SYS_CLOSE, mem)
		return errors.Join(err, closed)
	})
}
