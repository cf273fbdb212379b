package fds

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The kernel gives a restored process its executable only if that could be run at that moment: it must have an
// execute bit, and no writer.

func (c *Capture) noteProgram(file *File, via string) error {
	var st unix.Stat_t
	if err := unix.Stat(via, &st); err != nil {
		return fmt.Errorf("%s: %w", via, err)
	}
	if st.Mode&0o111 == 0 {
		file.UnrunnableMode = new(st.Mode & 0o7777)
	}
	if IsOnOverlay(via) {
		c.programs[inode{st.Dev, st.Ino}] = file.Holder
	}
	return nil
}

// refuseWrittenPrograms finds what only an overlay allows: there a mapping does not count as a writer once its
// descriptor is closed. In a restore the descriptor is still open.
func (c *Capture) refuseWrittenPrograms() error {
	for key, mapped := range c.mapped {
		var st unix.Stat_t
		if key.flags != unix.O_RDWR || unix.Stat(mapped.via, &st) != nil {
			continue
		}
		if pid, runs := c.programs[inode{st.Dev, st.Ino}]; runs {
			return blame(pid, refuse("the running program %s, which is mapped for writing", key.path))
		}
	}
	return nil
}

// Execute has set append the call that makes a description a process's executable. It lends the file an execute
// bit for that, if it has none, and then the Batch must run beside no other.
func (r *Restorer) Execute(b *tracee.Batch, id ID, set func(fd int)) (alone bool) {
	fd := r.FD(id)
	if fd < 0 || r.file(id).UnrunnableMode == nil {
		set(fd)
		return false
	}
	mode := r.file(id).GetUnrunnableMode()
	b.Call(unix.SYS_FCHMOD, fd, mode|unix.S_IXUSR).Label("making a program executable")
	set(fd)
	b.Call(unix.SYS_FCHMOD, fd, mode).Label("giving a program its mode back")
	return true
}
