package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// PageSize is the size of a page.
const PageSize = 4096

// ReadMemory reads the memory of a process, whatever its protection. It may be called from any goroutine.
func ReadMemory(pid int, addr uint64, p []byte) error {
	return transfer(pid, addr, p, unix.ProcessVMReadv, unix.Pread)
}

// WriteMemory writes the memory of a process, whatever its protection. It may be called from any goroutine.
func WriteMemory(pid int, addr uint64, p []byte) error {
	return transfer(pid, addr, p, unix.ProcessVMWritev, unix.Pwrite)
}

func transfer(pid int, addr uint64, p []byte,
	direct func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error),
	forced func(int, []byte, int64) (int, error),
) error {
	if len(p) == 0 {
		return nil
	}
	done, err := direct(pid, []unix.Iovec{{Base: &p[0], Len: uint64(len(p))}}, []unix.RemoteIovec{{Base: uintptr(addr), Len: len(p)}}, 0)
	if errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("memory of %d: %w", pid, ErrGone)
	}
	if done = max(done, 0); done == len(p) {
		return nil
	}
	// Only /proc overrides protections, at the price of a second copy.
	fd, err := Open(pid, "mem", unix.O_RDWR)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	for done < len(p) {
		n, err := forced(fd, p[done:], int64(addr)+int64(done))
		if err == nil && n == 0 {
			err = ErrGone
		}
		if err != nil {
			return fmt.Errorf("memory of %d at %#x: %w", pid, addr+uint64(done), err)
		}
		done += n
	}
	return nil
}
