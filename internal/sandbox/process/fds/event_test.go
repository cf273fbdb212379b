package fds

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A timer with very many watchers keeps its processor in the interrupt for milliseconds, so the next one there is late.
func TestATimerfdThatIsLateIsSavedAsFired(t *testing.T) {
	const epolls, numbers, rounds = 300, 300, 5
	must := func(fd int, err error) int {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	slow, late := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0)), must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0))
	var copies []int
	for range numbers {
		copies = append(copies, must(unix.Dup(slow)))
	}
	for range epolls {
		epoll := must(unix.EpollCreate1(0))
		for _, fd := range copies {
			if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
				t.Fatal(err)
			}
		}
	}
	var all, first unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getppid(), &all)
	for cpu := 0; first.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			first.Set(cpu)
			all.Clear(cpu)
		}
	}
	runtime.LockOSThread() // for good, as its processors change
	for range rounds {
		_ = unix.SchedSetaffinity(0, &first)
		for _, fd := range []int{slow, late} {
			_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(20e6)}, nil)
		}
		due := time.Now().Add(20 * time.Millisecond)
		_ = unix.SchedSetaffinity(0, &all)
		c, d := new(Capture), &description{pid: os.Getpid(), fd: late, file: new(File)}
		c.sandbox.InitPID = os.Getppid()
		d.info, _ = d.fields()
		for time.Now().Before(due) {
		}
		if err := c.captureTimerfd(d); err != nil {
			t.Fatal(err)
		}
		if err := c.recountTimers(); err != nil {
			t.Fatal(err)
		}
		if saved := d.file.GetTimerfd(); saved.Ticks == 0 && saved.DeadlineNs == 0 {
			t.Fatal("it was saved as not set")
		}
	}
}
