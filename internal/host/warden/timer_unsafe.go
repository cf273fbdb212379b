package warden

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// killTimer is a POSIX timer that sends this process SIGKILL, which works on a
// stopped process too.
type killTimer int32

func newKillTimer() (timer killTimer, err error) {
	event := struct { // struct sigevent; zero in notify is SIGEV_SIGNAL
		value         uint64
		signo, notify int32
		_             [48]byte
	}{signo: int32(unix.SIGKILL)}
	// Safety: both pointers are to locals of the sizes that the kernel expects.
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno != 0 {
		return 0, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

// set makes the timer fire at the given moment, or never if that is zero.
func (t killTimer) set(at Instant) error {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	// Safety: the kernel only reads spec, during the call.
	_, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	return nil
}
