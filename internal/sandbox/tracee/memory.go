package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// PageSize is the size of a page.
const PageSize = 4096

// ReadMemory reads a little of the memory of a process. It may be called from any goroutine, but some kernels let only
// the tracer's override a page's protection.
func ReadMemory(pid int, addr uint64, p []byte) error {
	return transfer(pid, addr, p, unix.ProcessVMReadv, unix.Pread)
}

// WriteMemory writes the memory of a process, on the same terms as ReadMemory.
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

// ReadRanges reads ranges, which lie end to end in data. It is the way to read many pages, as it leaves them shared.
// ReadMemory pins a page, and the kernel first gives the process its own copy of one that it shares since a fork.
func ReadRanges(pid int, where []Range, data []byte) error {
	fd, err := Open(pid, "mem", unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	for _, r := range where {
		for r.Start < r.End {
			n, _ := unix.Pread(fd, data[:r.Size()], int64(r.Start))
			if n <= 0 { // /proc cannot wait for the pager, and a page that is absent is not shared
				n = int(min(PageSize-r.Start%PageSize, r.Size()))
				if err := ReadMemory(pid, r.Start, data[:n]); err != nil {
					return err
				}
			}
			r.Start, data = r.Start+uint64(n), data[n:]
		}
	}
	return nil
}

// ReadUnshared is ReadRanges for at most 1,024 ranges whose pages no other process maps. It saves a copy, and a call for each range.
func ReadUnshared(pid int, where []Range, data []byte) error {
	done, _ := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}, remoteVector(where), 0)
	for len(where) > 0 && done >= int(where[0].Size()) {
		done -= int(where[0].Size())
		where, data = where[1:], data[where[0].Size():]
	}
	if len(where) == 0 {
		return nil
	}
	return ReadRanges(pid, where, data)
}

func remoteVector(where []Range) []unix.RemoteIovec {
	remote := make([]unix.RemoteIovec, len(where))
	for i, r := range where {
		remote[i] = unix.RemoteIovec{Base: uintptr(r.Start), Len: int(r.Size())}
	}
	return remote
}

// WriteRanges is WriteMemory for at most 1,024 ranges, which lie end to end in data.
func WriteRanges(pid int, where []Range, data []byte) error {
	done, _ := unix.ProcessVMWritev(pid, []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}, remoteVector(where), 0)
	for _, r := range where {
		if done -= int(r.Size()); done < 0 {
			if err := WriteMemory(pid, r.Start, data[:r.Size()]); err != nil {
				return err
			}
		}
		data = data[r.Size():]
	}
	return nil
}
