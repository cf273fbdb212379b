package fds

import (
	"runtime"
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
			dead := r.give(r.deadPidfd)
			r.keep(r.call(unix.SYS_OPEN, slotPath(dead), unix.O_RDWR), slot) // without the flag of a thread
			r.release(dead)
		case pid > 0 && !r.needsThreads(file):
			r.keep(r.call(unix.SYS_PIDFD_OPEN, pid, file.Flags&pidfdThread).Label("pidfd"), slot)
		}
	}
}

// deadPidfd returns a pidfd of a thread of ours that has exited. It can do nothing but say so.
func (r *Restorer) deadPidfd() (fd int, err error) {
	done := make(chan struct{})
	var open func()
	open = func() {
		runtime.LockOSThread() // so that the thread ends with the goroutine
		if unix.Gettid() == unix.Getpid() {
			// The main thread never does, so occupy it meanwhile.
			go open()
			<-done
			runtime.UnlockOSThread()
			return
		}
		fd, err = unix.PidfdOpen(unix.Gettid(), pidfdThread)
		close(done)
	}
	go open()
	<-done
	for round := 0; err == nil && ready(fd)&unix.POLLHUP == 0; round++ {
		if err = tracee.Backoff(r.ctx, round); err != nil {
			unix.Close(fd)
		}
	}
	return fd, err
}

// give moves a descriptor that the daemon opens into a spare slot.
func (r *Restorer) give(open func() (int, error)) (slot int) {
	pair := r.batch.Out(8)
	r.call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM, 0, pair)
	theirs, ours := r.hold(pair.Load32(0)), r.hold(pair.Load32(4))
	r.borrow(ours, func(socket int) error {
		fd, err := open()
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return unix.Sendmsg(socket, nil, unix.UnixRights(fd), nil, 0)
	})
	size := unix.CmsgSpace(4)
	control := r.batch.Out(size)
	r.call(unix.SYS_RECVMSG, theirs, r.batch.Words(0, 0, 0, 0, 0, uint64(size), 0).Point(32, control), unix.MSG_DONTWAIT)
	slot = r.hold(control.Load32(unix.SizeofCmsghdr))
	r.release(theirs, ours)
	return slot
}
