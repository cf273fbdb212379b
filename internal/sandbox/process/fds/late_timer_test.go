//go:build known

package fds

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// A processor fires its timers in turn, and wakes each one's watchers as it does. So a timer with very many watchers
// makes the next one late, here by some tens of milliseconds. It takes two processors, as the first is busy meanwhile.
func TestATimerfdThatTheKernelFiresLateIsSavedAsSet(t *testing.T) {
	if knownbug.MayShow(t, "KN-27", `a timer that was set is saved with no deadline and no tick`) {
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	opened := func(fd int, err error) int {
		t.Helper()
		must(err)
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	watched, late := opened(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0)), opened(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0))
	var names [400]int
	for i := range names {
		names[i] = opened(unix.Dup(watched))
	}
	for range 400 {
		epoll := opened(unix.EpollCreate1(0))
		for _, name := range names {
			must(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, name, &unix.EpollEvent{Events: unix.EPOLLIN}))
		}
	}

	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	var cpus []unix.CPUSet
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, unix.CPUSet{})
			cpus[len(cpus)-1].Set(cpu)
		}
	}
	runtime.LockOSThread() // the thread ends with the test
	for range 10 {
		must(unix.SchedSetaffinity(0, &cpus[0]))
		due := time.Now().Add(20 * time.Millisecond)
		for _, timer := range []int{watched, late} {
			must(unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(20 * time.Millisecond))}, nil))
		}
		must(unix.SchedSetaffinity(0, &cpus[len(cpus)-1]))
		d := &description{file: &File{}, pid: os.Getpid(), fd: late}
		var err error
		d.info, err = d.fields()
		must(err)
		for time.Since(due) < time.Millisecond { //nolint:revive // Go's own timers may be on the busy processor
		}
		c := &Capture{sandbox: Sandbox{InitPID: os.Getpid()}}
		must(c.captureTimerfd(d))
		must(c.recountTimers())
		_, err = unix.Read(late, make([]byte, 8))
		must(err)
		if saved := d.file.GetTimerfd(); saved.DeadlineNs == 0 && saved.Ticks == 0 {
			t.Fatalf("a timer that was set is saved with no deadline and no tick; it fired %v late", time.Since(due))
		}
	}
}
