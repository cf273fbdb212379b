package tracee

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A kill can come between our poll of a thread and our request to resume it, which then takes it out of its exit stop unseen.
// The kernel reports no more of a leader while its other threads are traced, nor of an init while any process beneath it is.
// Only the tracer can let those go, and wait4 has no timeout. So a signal interrupts it now and then, and the waiter looks
// whether its thread is exiting. A wait that is over sooner costs no system call. See journal/bugs/unkillable-process.md.

// alarmSignal is a real-time signal, which Go's runtime catches and drops.
const alarmSignal = unix.Signal(50)

var allowAlarms = sync.OnceFunc(func() { interruptCalls(alarmSignal) })

// An alarm interrupts one OS thread's calls between set and clear, which that thread calls.
type alarm struct {
	thread int

	mu sync.Mutex
	// running says that a timer is, and rung that a signal has been sent since set.
	waiting, running, rung bool
}

func (a *alarm) set() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = true
	if !a.running {
		a.startLocked()
	}
}

func (a *alarm) startLocked() {
	a.running = true
	time.AfterFunc(longestRelease/10, a.ring)
}

func (a *alarm) ring() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running = false
	if a.waiting {
		allowAlarms()
		a.rung = unix.Tgkill(unix.Getpid(), a.thread, alarmSignal) == nil
		a.startLocked()
	}
}

func (a *alarm) clear() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.rung {
		unix.Gettid() // a signal that is still on its way is taken here, and not by the next call
	}
	a.waiting, a.rung = false, false
}
