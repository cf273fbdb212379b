package fds

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/tracee"
)

const pidfdThread = unix.O_EXCL // PIDFD_THREAD

func (c *Capture) capturePidfd(d *description) error {
	pid := int32(-1)
	if hostPID, _ := strconv.Atoi(d.info.Get("Pid")); hostPID > 0 {
		if pid = c.innerPID(hostPID); pid == 0 {
			return notNow("a pidfd of a process outside the sandbox")
		}
	}
	d.file.Kind = &File_Pidfd{pid}
	return nil
}

func (r *Restorer) openPidfds() {
	for slot, file := range r.files {
		switch pid := file.GetPidfd(); {
		case pid < 0:
			r.openDeadPidfd(slot)
		case pid > 0 && !r.needsThreads(file):
			r.keep(r.call(unix.SYS_PIDFD_OPEN, pid, file.Flags&pidfdThread).Label("pidfd"), slot)
		}
	}
}

// openDeadPidfd makes a process only to reap it.
func (r *Restorer) openDeadPidfd(slot int) {
	r.in(1)
	pidfd := r.batch.Out(4)
	clone := r.call(unix.SYS_CLONE, unix.CLONE_PIDFD, 0, pidfd)
	r.keep(pidfd.Load32(0), slot)
	r.do(func() error {
		var exit tracee.Batch
		exit.Call(unix.SYS_EXIT, 0)
		scratch := *r.init.Scratch
		if err := scratch.Run(clone.Child(), &exit); !errors.Is(err, tracee.ErrGone) {
			return fmt.Errorf("ending a stand-in process: %w", err)
		}
		return nil
	})
	r.call(unix.SYS_WAIT4, clone.Result(), nil, unix.WALL, nil)
}
