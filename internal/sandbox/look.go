package sandbox

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// This reads what a sandbox's threads wait for. Requests do not say whom they hold up: siblings that want the same page
// send one, and the others wait for it inside the kernel. Unlike stat, the files read here take no lock that a waiting thread may hold.

// A seenThread is as it was at the last look.
type seenThread struct {
	// slept is the last wait that was not Runnable.
	wait, slept stall.Wait
	process     int
	session     uint32
	// runs counts the times that it has been given a core, and ran is how long it has had one.
	runs int
	ran  time.Duration
	// delay is how much of its wait for cores has been counted.
	delay time.Duration
	// since is the first look that found it as it is.
	since time.Time
}

// A threadWatch is of one run. The zero value has seen nothing.
type threadWatch struct {
	threads map[int]seenThread
	used    time.Duration
	// awake says that some thread was runnable, or waited for the host.
	awake bool
}

// look brings w up to date. A thread that has not run is as it was, so a sandbox that sleeps costs one read.
func (w *threadWatch) look(r *run, now time.Time, elapsed time.Duration) stall.Look {
	look, used := stall.Look{Elapsed: elapsed}, r.jail.Cgroup().CPUTime()
	if look.Used = max(used-w.used, 0); look.Used == 0 && !w.awake {
		return look
	}
	threads := make(map[int]seenThread, len(w.threads))
	var ran time.Duration
	var resting []int
	cores := coreUse{}
	for _, id := range r.jail.Cgroup().ThreadIDs() {
		was := w.threads[id]
		t, delayed, alive := r.lookAtThread(id, was, now, elapsed)
		if !alive {
			continue
		}
		threads[id] = t
		if t.wait == stall.Asleep && t.since.Equal(now) && !r.jail.IsInit(id) {
			resting = append(resting, id)
		}
		ran += max(t.ran-was.ran, 0)
		cores.add(id, max(t.ran-was.ran, 0), delayed)
		look.Threads[t.wait]++
		if t.wait.OnHost() {
			look.Answers += max(t.runs-was.runs, 0)
			look.Unbroken = max(look.Unbroken, now.Sub(t.since))
		}
	}
	r.processes.NoteAsleep(resting, func(id int) bool { _, ok := threads[id]; return ok }, now)
	// Processes that began and ended between two looks have left only their CPU time. They are taken to have waited as the others did.
	unseen := max(look.Used-ran, 0)
	likely := time.Duration(look.Threads[stall.Runnable])*elapsed - look.Used
	look.Delayed = cores.delayedByOthers(elapsed, unseen, float64(look.Used)/float64(max(ran, 1)), likely)
	w.threads, w.used, w.awake = threads, used, look.Threads[stall.Asleep] < len(threads)
	return look
}

// coreUse has what threads have done since the last look, by the cores that they may run on.
type coreUse map[unix.CPUSet]struct{ ran, delayed time.Duration }

func (c coreUse) add(thread int, ran, delayed time.Duration) {
	var allowed unix.CPUSet
	if ran+delayed > 0 && unix.SchedGetaffinity(thread, &allowed) == nil {
		use := c[allowed]
		use.ran, use.delayed = use.ran+ran, use.delayed+delayed
		c[allowed] = use
	}
}

// delayedByOthers leaves out the waits for cores that the sandbox itself had, as when it pins two threads to one.
// For the processes that were not seen, it scales a wait up to as much as likely.
func (c coreUse) delayedByOthers(elapsed, unseen time.Duration, scale float64, likely time.Duration) (delayed time.Duration) {
	for allowed, use := range c {
		others := time.Duration(allowed.Count())*elapsed - unseen
		for overlapping, theirs := range c {
			for i := range allowed {
				if allowed[i]&overlapping[i] != 0 {
					others -= theirs.ran
					break
				}
			}
		}
		scaled := time.Duration(max(min(float64(use.delayed)*scale, float64(likely-delayed)), 0))
		delayed += max(min(max(use.delayed, scaled), others), 0)
	}
	return delayed
}

// lookAtThread also returns how long the thread has waited for a core since it was as given.
func (r *run) lookAtThread(id int, was seenThread, now time.Time, elapsed time.Duration) (t seenThread, delayed time.Duration, alive bool) {
	var delay time.Duration
	t = was
	counts, _ := tracee.ReadFile(id, "schedstat") // one that has ended has none
	if _, err := fmt.Sscan(counts, &t.ran, &delay, &t.runs); err != nil {
		return t, 0, false
	}
	moved := was.since.IsZero() || t.runs != was.runs || t.ran != was.ran
	if moved || was.wait != stall.Asleep {
		status, _ := tracee.ReadFields(id, "status")
		t.wait, t.process, t.session = stall.WaitAgain(id, status, was.slept), int(status.Uint("Tgid", 10)), r.processes.SessionOf(id, status)
		if t.wait != stall.Runnable {
			t.slept = t.wait
		}
		if t.wait == stall.Asleep {
			r.processes.NoteStatus(id, status, now)
		}
	}
	if moved || t.wait != was.wait {
		t.since = now
	}
	// The kernel counts a wait for a core only when it is over. So one that goes on is counted ahead, and a long one bit by bit.
	delayed = max(min(delay-was.delay, elapsed-(t.ran-was.ran)), 0)
	if !moved && t.wait == stall.Runnable && was.wait == stall.Runnable {
		delayed = elapsed
	}
	t.delay = max(was.delay+delayed, delay-stall.Tolerated)
	return t, delayed, true
}

// waiters returns the threads that wait for the host, but init.
func (w *threadWatch) waiters(r *run) (threads []command.Thread) {
	for id, t := range w.threads {
		if t.wait.OnHost() && !r.jail.IsInit(id) {
			threads = append(threads, command.Thread{Process: t.process, Session: t.session})
		}
	}
	return threads
}

// awaitsHost reports whether the sandbox is being restored, or has a thread that may be waiting for its host.
func (j *jobs) awaitsHost() bool {
	s := j.sandbox
	if s.launcher.restoring() {
		return true
	}
	r := s.current()
	return r != nil && slices.ContainsFunc(r.jail.Cgroup().ThreadIDs(), func(thread int) bool {
		status, _ := tracee.ReadFields(thread, "status")
		return stall.WaitOf(thread, status).OnHost()
	})
}

func (l *launcher) restoring() bool {
	s := l.sandbox
	return s.is(starting) || s.Activity().Waking
}
