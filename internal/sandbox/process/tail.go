package process

import (
	"path"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// tail -F takes a file with another st_dev to have been replaced, and prints all of it again. It is left running for
// long, so it cannot be waited for. Its numbers are rewritten as those of SQLite's databases are, wherever they are:
// its memory is small, and holds nothing else that looks like them.

// followedFiles returns a descriptor for each file that a process follows, if it is tail.
func followedFiles(tid int, table *fds.Table) map[fileID]int32 {
	if exe, _ := tracee.Readlink(tid, "exe"); path.Base(exe) != "tail" {
		return nil
	}
	found := map[fileID]int32{}
	for _, d := range table.Descriptors {
		var st unix.Stat_t
		if d.Number > 2 && statDescriptor(tid, d.Number, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG {
			found[fileID{st.Dev, st.Ino}] = d.Number
		}
	}
	return found
}

func (space *addressSpace) findFollowed(private pages) error {
	if len(space.followed) == 0 {
		return nil
	}
	return space.search(private, space.followed, func(addr uint64) {
		var numbers [numbersSize]byte
		if tracee.ReadMemory(space.pid, addr, numbers[:]) != nil {
			return
		}
		space.noteNumbers(space.followed, addr, numbers[:])
	})
}

// noteNumbers has a restore rewrite the numbers at addr, if they are those of one of the files.
func (space *addressSpace) noteNumbers(files map[fileID]int32, addr uint64, numbers []byte) {
	if fd, open := files[fileID{le.Uint64(numbers), le.Uint64(numbers[8:])}]; open && canHoldRecord(space.out, addr) {
		space.out.Databases = append(space.out.Databases, &state.Database{Record: addr, Fd: fd})
	}
}
