// Package tracee stops threads with ptrace and runs system calls inside them.
//
// The kernel ties a traced thread to the OS thread that attached to it, so every method of Thread and Scratch
// must be called from inside Tracer.Do. A Tracer waits only for the threads that it traces, by id.
//
// Running calls in a thread leaves no mark on it: registers and the signal mask are put back by Detach, and no
// signal handler is touched.
package tracee

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
)

// ErrGone reports that a traced thread has exited or was killed.
var ErrGone = errors.New("thread is gone")

// UsualSlack is the kernel's default timer slack, in nanoseconds. A daemon's threads have more, but a Tracer sleeps for microseconds.
const UsualSlack = 50_000

// A Tracer is an OS thread set aside for ptrace.
type Tracer struct {
	work    chan func()
	threads []*Thread
	byID    map[int]*Thread // the latest with each id
	lost    bool            // some thread may be traced that we cannot detach
	alarm   alarm
}

// NewTracer starts a Tracer. The caller must Close it.
func NewTracer() *Tracer {
	tr := &Tracer{work: make(chan func()), byID: map[int]*Thread{}}
	go tr.serve(nil)
	return tr
}

func (tr *Tracer) serve(locked chan<- struct{}) {
	runtime.LockOSThread()
	if locked != nil {
		close(locked)
	}
	if unix.Gettid() == unix.Getpid() {
		// The main thread cannot exit, so occupy it until another has been found.
		other := make(chan struct{})
		go tr.serve(other)
		<-other
		runtime.UnlockOSThread()
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, UsualSlack, 0, 0, 0) // it cannot fail
	tr.alarm.thread = unix.Gettid()
	for f := range tr.work {
		f()
	}
	// A thread that is not stopped cannot be detached. Returning while locked ends the OS thread, which frees it.
	if !tr.stillTraces() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // what the thread began with
		runtime.UnlockOSThread()
	}
}

func (tr *Tracer) stillTraces() bool {
	return tr.lost || slices.ContainsFunc(tr.threads, func(t *Thread) bool { return t.state != released })
}

// Do runs f on the tracer's OS thread. It must not be nested. A panic becomes an error: f reads state that one
// sandbox chose, which must not end all the others.
func (tr *Tracer) Do(f func() error) error {
	done := make(chan error, 1)
	tr.work <- func() { done <- panics.Catch(f) }
	return <-done
}

// Close detaches from every thread that is still traced, and ends the Tracer. Programs that are to run on need ReleaseAll.
func (tr *Tracer) Close() { tr.closeAfter(func() {}) }

func (tr *Tracer) closeAfter(last func()) {
	ended := -1
	_ = tr.Do(func() (err error) {
		last()
		for _, t := range tr.threads {
			_ = t.Detach() // fails only for threads that are gone or have never stopped
		}
		if tr.stillTraces() {
			ended, err = unix.PidfdOpen(unix.Gettid(), unix.PIDFD_THREAD) // without it, the next to attach waits
		}
		return err
	})
	close(tr.work)
	if ended < 0 {
		return
	}
	defer unix.Close(ended)
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(ended), Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// reapMeanwhile reaps traced threads as they die, until stop is called. Attaching waits for an exec in progress,
// and an exec waits until its sibling threads have been reaped, which for traced ones is our job.
func (tr *Tracer) reapMeanwhile() (stop func()) {
	const every = time.Millisecond
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(every, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		for _, t := range tr.threads {
			const exited, dumped, flags = 1, 3, unix.WEXITED | unix.WNOHANG | unix.WALL // CLD_EXITED to CLD_DUMPED
			var info unix.Siginfo
			if t.state != released && unix.Waitid(unix.P_PID, t.TID, &info, flags|unix.WNOWAIT, nil) == nil && exited <= info.Code && info.Code <= dumped {
				_ = unix.Waitid(unix.P_PID, t.TID, &info, flags, nil)
			}
		}
		timer.Reset(every)
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}
