package warden

import (
	"debug/elf"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// LockCode keeps the loaded part of an executable in the page cache, for every process that runs it, until this one ends.
// A Go thread that waits for a page cannot be preempted, so the next garbage collection stops all others until the page
// has come. On a busy disk that takes seconds, in which the daemon stands still and interrupts every command.
func LockCode(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	var end uint64
	for _, segment := range program.Progs {
		if segment.Type == elf.PT_LOAD {
			end = max(end, segment.Off+segment.Filesz)
		}
	}
	code, err := unix.Mmap(int(file.Fd()), 0, int(end), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	if err := unix.Mlock(code); err != nil {
		return errors.Join(os.NewSyscallError("mlock", err), unix.Munmap(code))
	}
	return nil
}
