package fds

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The calls that x/sys lacks, or wraps too narrowly. Each pointer is converted in the argument list of the call
// itself, which keeps the memory alive and in place, and each buffer is as large as the kernel is told or expects.

const (
	kcmpFile    = 0
	kcmpSysvSem = 6
	kcmpEpoll   = 7
)

func result(r, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return -1, errno
	}
	return int(r), nil
}

func first(p []byte) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(p)) }

// order turns the answer of kcmp into that of a comparison function.
func order(r, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, fmt.Errorf("kcmp: %w", errno)
	}
	return [4]int{0, -1, 1, 1}[r&3], nil
}

func kcmp(pid1, pid2, kind, index1, index2 int) (int, error) {
	return order(unix.Syscall6(unix.SYS_KCMP, uintptr(pid1), uintptr(pid2), uintptr(kind), uintptr(index1), uintptr(index2), 0))
}

// kcmpWatched compares a description with the nth that an epoll watches under a number.
func kcmpWatched(d, epoll *description, number, nth int) (int, error) {
	slot := [3]uint32{uint32(epoll.fd), uint32(number), uint32(nth)}
	return order(unix.Syscall6(unix.SYS_KCMP, uintptr(d.pid), uintptr(epoll.pid), kcmpEpoll, uintptr(d.fd), uintptr(unsafe.Pointer(&slot)), 0))
}

func ioctl(fd int, request uint, arg []byte) error {
	_, err := result(unix.Syscall(unix.SYS_IOCTL, uintptr(fd), uintptr(request), uintptr(first(arg))))
	return err
}

// ioctlValue makes a request that takes a number and returns one.
func ioctlValue(fd int, request uint, arg int) (int, error) {
	return result(unix.Syscall(unix.SYS_IOCTL, uintptr(fd), uintptr(request), uintptr(arg)))
}

func ioctlInt(fd int, request uint) (int, error) {
	n, err := unix.IoctlGetUint32(fd, request)
	return int(int32(n)), err
}

func fcntl(fd, command int, arg []byte) error {
	_, err := result(unix.Syscall(unix.SYS_FCNTL, uintptr(fd), uintptr(command), uintptr(first(arg))))
	return err
}

// getsockopt returns the length that the kernel reports.
func getsockopt(fd, level, name int, value []byte) (int, error) {
	size := uint32(len(value))
	_, err := result(unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name), uintptr(first(value)), uintptr(unsafe.Pointer(&size)), 0))
	return int(size), err
}

// sockname returns the raw address that getsockname or getpeername gives, or nil.
func sockname(nr uintptr, fd int) []byte {
	addr := make([]byte, unix.SizeofSockaddrAny+16)
	size := uint32(len(addr))
	if _, err := result(unix.Syscall(nr, uintptr(fd), uintptr(first(addr)), uintptr(unsafe.Pointer(&size)))); err != nil {
		return nil
	}
	return addr[:min(int(size), len(addr))]
}

// sockcall is bind or connect with a raw address.
func sockcall(nr uintptr, fd int, addr []byte) error {
	_, err := result(unix.Syscall(nr, uintptr(fd), uintptr(first(addr)), uintptr(len(addr))))
	return err
}

// recvmsg does not wait, and returns the sender's address raw.
func recvmsg(fd int, data, control []byte, flags int) (n int, from, got []byte, outFlags int, err error) {
	from = make([]byte, unix.SizeofSockaddrAny+16)
	iov := unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	msg := unix.Msghdr{Name: &from[0], Namelen: uint32(len(from)), Iov: &iov, Iovlen: 1,
		Control: unsafe.SliceData(control), Controllen: uint64(len(control))}
	n, err = result(unix.Syscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&msg)), uintptr(flags|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)))
	if err != nil {
		return 0, nil, nil, 0, err
	}
	return n, from[:min(int(msg.Namelen), len(from))], control[:msg.Controllen], int(msg.Flags), nil
}

// lastPiece peeks at len(data) bytes of a Unix stream, and returns where in them the last write begins. It gives
// the kernel a bad address for the final byte, at which a read reports the writes that it has copied whole.
func lastPiece(fd int, data []byte) int {
	iov := [2]unix.Iovec{{Base: &data[0], Len: uint64(len(data) - 1)}, {Len: 1}}
	msg := unix.Msghdr{Iov: &iov[0], Iovlen: 2}
	n, _ := result(unix.Syscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&msg)), unix.MSG_PEEK|unix.MSG_DONTWAIT))
	return max(n, 0)
}

// ipcControl is shmctl, msgctl or semctl.
func ipcControl(nr uintptr, id, command int, arg []byte) (int, error) {
	if nr == unix.SYS_SEMCTL {
		return result(unix.Syscall6(nr, uintptr(id), 0, uintptr(command), uintptr(first(arg)), 0, 0))
	}
	return result(unix.Syscall(nr, uintptr(id), uintptr(command), uintptr(first(arg))))
}

// ipcMessage is msgsnd or msgrcv. The message starts with its type, which the size leaves out.
func ipcMessage(nr uintptr, id int, message []byte, a, b int) (int, error) {
	if len(message) < 8 {
		return 0, unix.EINVAL
	}
	return result(unix.Syscall6(nr, uintptr(id), uintptr(first(message)), uintptr(len(message)-8), uintptr(a), uintptr(b), 0))
}

func address(p []byte) uint64 { return uint64(uintptr(first(p))) }

func borrow(pid, fd int, f func(fd int) error) error {
	ours, err := tracee.BorrowFD(pid, fd)
	if err != nil {
		return err
	}
	defer unix.Close(ours)
	return f(ours)
}

// inNamespace runs f in the "net" or "ipc" namespace of a process.
func inNamespace(pid int, kind string, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ours, err := unix.Open("/proc/thread-self/ns/"+kind, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("our %s namespace: %w", kind, err)
	}
	defer unix.Close(ours)
	theirs, err := unix.Open(fmt.Sprintf("/proc/%d/ns/%s", pid, kind), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.Setns(theirs, 0)
		unix.Close(theirs)
	}
	if err != nil {
		return fmt.Errorf("entering the %s namespace of %d: %w", kind, pid, err)
	}
	defer func() {
		if err := unix.Setns(ours, 0); err != nil {
			panic(fmt.Sprintf("a thread is stuck in a sandbox's %s namespace: %v", kind, err))
		}
	}()
	return f()
}

// socketIn makes a socket of ours in the network namespace of a process.
func socketIn(pid, family, kind, protocol int) (fd int, err error) {
	err = inNamespace(pid, "net", func() (err error) {
		fd, err = unix.Socket(family, kind|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, protocol)
		return err
	})
	return fd, err
}

// ready returns the poll events of a descriptor.
func ready(fd int) int16 {
	p := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | unix.POLLOUT | unix.POLLPRI | unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(p, 0); err != unix.EINTR {
			return p[0].Revents
		}
	}
}

// nonblocking runs f while the description does not block. Its owners are stopped, and see nothing of that.
func nonblocking(fd int, f func() error) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_NONBLOCK); err != nil {
		return err
	}
	defer func() { _, _ = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags) }() // they were valid a moment ago
	return f()
}

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

// ints encodes a C structure of 32-bit fields.
func ints[T int | int32 | uint32](values ...T) (p []byte) {
	for _, v := range values {
		p = le.AppendUint32(p, uint32(v))
	}
	return p
}
