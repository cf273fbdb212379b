// Package hostend has the calls on the daemon's ends of a sandbox's pipes, terminals and sockets.
// Waiting and transferring are apart, so that a capture can come between them. A file may be nil or closed.
package hostend

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// New wraps a descriptor, or closes it.
func New(fd int) (*os.File, error) {
	err := unix.SetNonblock(fd, true)
	if st := (unix.Stat_t{}); err == nil && unix.Fstat(fd, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFIFO {
		// Opening /dev/stdout opens the pipe anew, as any user.
		err = unix.Fchmod(fd, 0o666)
	}
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "stream"), nil
}

// Adopt replaces f with an end that the poller knows.
func Adopt(f *os.File) (*os.File, error) {
	defer func() { _ = f.Close() }() // its copy stays open
	fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return New(fd)
}

// Try makes a call on f's descriptor, and again if it is interrupted.
func Try(f *os.File, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		for err = call(int(fd)); errors.Is(err, unix.EINTR); {
			err = call(int(fd))
		}
	})
	return errors.Join(closed, err)
}

// Poll returns the events that a descriptor has now.
func Poll(fd int, events int16) int16 {
	p := []unix.PollFd{{Fd: int32(fd), Events: events}}
	for {
		if _, err := unix.Poll(p, 0); !errors.Is(err, unix.EINTR) {
			return p[0].Revents
		}
	}
}

// Ready reports whether f has that event.
func Ready(f *os.File, event int16) (is bool) {
	_ = Try(f, func(fd int) error { is = Poll(fd, event)&event != 0; return nil }) // a closed file has none
	return is
}

// Await waits for POLLIN or POLLOUT, an error or a hangup, and returns the events. There are none once f is closed.
func Await(f *os.File, event int16) (events int16) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0
	}
	wait := raw.Read
	if event == unix.POLLOUT {
		wait = raw.Write
	}
	_ = wait(func(fd uintptr) bool { events = Poll(int(fd), event); return events != 0 }) // as above
	return events
}
