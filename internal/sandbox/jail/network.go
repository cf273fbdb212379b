package jail

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// Network returns the jail's connections with the outside.
func (j *Jail) Network() *egress.Network { return j.network }

// inNetwork runs f on a thread that is in the jail's network namespace. The
// sockets that f makes stay there.
func (j *Jail) inNetwork(f func() error) error {
	raw, _ := j.pidfd.SyscallConn() // fails only for a nil file
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			defer closeAll(home)
			if raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) }) != nil {
				err = ErrGone
			}
		}
		if err != nil {
			runtime.UnlockOSThread()
			done <- fmt.Errorf("enter the jail's network: %w", err)
			return
		}
		done <- f()
		// A thread that cannot go home stays locked, and so ends with this goroutine.
		if unix.Setns(home, unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
	}()
	return <-done
}
