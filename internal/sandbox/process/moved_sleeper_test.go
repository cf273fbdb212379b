package process

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// movesASleeper does to a child what the load balancer does now and then: it moves it to another CPU as it falls asleep.
// Since Linux 6.12 a thread that has had more than its share is still queued then, and the move erases when it last ran.
// An older kernel, or one CPU, leaves an ordinary sleeper after the last attempt.
const movesASleeper = `
import select
cpus = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cpus[:1])
for attempts_left in reversed(range(10)):
    child = os.fork()
    if child == 0:
        os.nice(10)
        while time.process_time() < 0.005: pass
        select.epoll().poll(600)
        os._exit(0)
    while open(f"/proc/{child}/stat").read().split()[2] != "S": pass
    os.sched_setaffinity(child, cpus[-1:])
    if not attempts_left or any(line.split()[::2] == ["se.exec_start", "0.000000"] for line in open(f"/proc/{child}/sched")):
        break
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
`

func TestASleeperThatTheSchedulerHasMovedIsIdleAndKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	const whole = int64(10 * time.Minute)
	earliest := monotonic() + whole
	b := newWorld(t).startPython(movesASleeper)
	children, err := childrenOf(b.python())
	check(t, err)
	s := sleeper{b, children[0], children[0]}
	b.awaitIdle()
	o := observe(s.tid)
	t.Logf("the scheduler says that it last ran at %d", o.lastRan)
	if o.call.nr != unix.SYS_EPOLL_WAIT && o.call.nr != unix.SYS_EPOLL_PWAIT {
		t.Fatalf("it sleeps in call %d", o.call.nr)
	}
	time.Sleep(2 * time.Second)
	afresh := monotonic() + whole
	if deadline := s.deadline(); deadline < earliest || deadline >= afresh {
		t.Errorf("the timeout counts from %v after a stop that came 2 s into it", time.Duration(deadline-afresh))
	}
}
