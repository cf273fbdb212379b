// Package proctest deals faults to the processes that a test has started.
package proctest

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Stop sends SIGSTOP, and returns once that has taken effect. All of a process's threads run on until the one that
// was given the signal has had a core, which on a busy machine is long enough to answer a call.
func Stop(pid int) error {
	if err := unix.Kill(pid, unix.SIGSTOP); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State == "T" {
				return nil
			}
		}
	}
	return fmt.Errorf("process %d has not stopped", pid)
}
