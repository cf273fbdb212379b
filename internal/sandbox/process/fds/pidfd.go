package fds

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const pidfdThread = unix.O_EXCL // PIDFD_THREAD

func (c *Capture) capturePidfd(d *description) error {
	var pid int32
	if hostPID, _ := strconv.Atoi(d.info.Get("Pid")); hostPID <= 0 {
		// Pidfds of one process have one inode, which is how programs compare them.
		pid = -int32(c.byInode[d.info.Uint("ino", 10)][0].id)
	} else if pid = c.innerPID(hostPID); pid == 0 {
		return notNow("a pidfd of a process outside the sandbox")
	}
	d.file.Kind = &File_Pidfd{pid}
	return nil
}

func (r *Restorer) openPidfds() {
	reaped := map[int32][]int{}
	for slot, file := range r.files {
		switch pid := file.GetPidfd(); {
		case pid < 0:
			reaped[pid] = append(reaped[pid], slot)
		case pid > 0 && !r.state.isLate(file):
			r.keep(r.call(unix.SYS_PIDFD_OPEN, pid, file.Flags&pidfdThread).Label("pidfd"), slot)
		}
	}
	for _, slots := range reaped {
		_, pid, end := r.standIn(0)
		for _, slot := range slots {
			r.keep(r.call(unix.SYS_PIDFD_OPEN, pid, 0), slot)
		}
		end()
	}
}

// standIn makes a process for calls to refer to, until end reaps it. It has the wanted pid if that is free.
func (r *Restorer) standIn(wanted int32) (task Task, pid uint64, end func()) {
	const setTID, size = 64, 88
	r.in(1)
	args := r.batch.Words(unix.CLONE_FILES, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0).Point(setTID, r.batch.Words(uint64(wanted)))
	clone := r.call(unix.SYS_CLONE3, args, size).MayFail()
	if r.flush() == nil && clone.Err() != nil {
		clone = r.call(unix.SYS_CLONE, unix.CLONE_FILES, 0)
	}
	if r.flush() != nil {
		return r.init, 0, func() {}
	}
	scratch := *r.init.Scratch
	return Task{clone.Child(), &scratch}, clone.Result(), func() {
		r.in(1)
		r.do(func() error {
			var exit tracee.Batch
			exit.Call(unix.SYS_EXIT, 0)
			if err := scratch.Run(clone.Child(), &exit); !errors.Is(err, tracee.ErrGone) {
				return fmt.Errorf("ending a stand-in process: %w", err)
			}
			return nil
		})
		r.call(unix.SYS_WAIT4, clone.Result(), nil, unix.WALL, nil)
	}
}
