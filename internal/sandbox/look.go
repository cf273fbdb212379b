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
	// queued says that this look has found it in a core's queue.
	queued  bool
	process int
	session uint32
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
	// overcounted is by how much the waits for cores that were counted, and the CPU time, have lately been beyond what looks found.
	overcounted time.Duration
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
	cores, ids := coreUse{}, r.jail.Cgroup().ThreadIDs()
	changed := len(ids) != len(w.threads) || slices.ContainsFunc(ids, func(id int) bool { return w.threads[id].since.IsZero() })
	for _, id := range ids {
		was := w.threads[id]
		t, delayed, alive := r.lookAtThread(id, was, now, elapsed, changed)
		if !alive {
			continue
		}
		threads[id] = t
		if t.wait == stall.Asleep && t.since.Equal(now) && !r.jail.IsInit(id) {
			resting = append(resting, id)
		}
		ran += max(t.ran-was.ran, 0)
		cores.add(id, max(t.ran-was.ran, 0), delayed, t.queued)
		look.Threads[t.wait]++
		if t.wait.OnHost() {
			look.Answers += max(t.runs-was.runs, 0)
			look.Unbroken = max(look.Unbroken, now.Sub(t.since))
		}
	}
	r.processes.NoteAsleep(resting, func(id int) bool { _, ok := threads[id]; return ok }, now)
	// Processes that began and ended between two looks have left only their CPU time.
	unseen := max(look.Used-ran, 0)
	uncounted := w.uncounted(look, cores.wanted(), cores.delayedByOthers(elapsed, unseen, 0))
	if !changed && unseen <= look.Used/2 { // the kernel's counts will do
		uncounted = 0
	}
	look.Delayed = cores.delayedByOthers(elapsed, unseen, uncounted)
	w.threads, w.used, w.awake = threads, used, look.Threads[stall.Asleep] < len(threads)
	return look
}

// uncounted estimates the waits for cores that the kernel has not told of, because they are not over or their threads have ended.
// A thread that is in a core's queue at a look is taken to have been there since the one before, and whatever of that it has not run it has waited.
// That is right on average, but only if the looks that find too little are set against those that find too much.
func (w *threadWatch) uncounted(look stall.Look, queued int, counted time.Duration) time.Duration {
	const remembered = 6 // looks; a longer memory would hide the waits that follow
	beyond := time.Duration(queued)*look.Elapsed - look.Used - counted - w.overcounted
	w.overcounted = min(max(-beyond, 0), remembered*stall.Interval)
	return max(beyond, 0)
}

// coreUse has what threads have done since the last look, by the cores that they may run on.
type coreUse map[unix.CPUSet]struct {
	ran, delayed time.Duration
	runnable     int
}

func (c coreUse) add(thread int, ran, delayed time.Duration, runnable bool) {
	var allowed unix.CPUSet
	if (runnable || ran+delayed > 0) && unix.SchedGetaffinity(thread, &allowed) == nil {
		use := c[allowed]
		use.ran, use.delayed = use.ran+ran, use.delayed+delayed
		if runnable {
			use.runnable++
		}
		c[allowed] = use
	}
}

// wanted counts the threads that are in a queue, up to the cores that they may run on. Any more wait for each other.
func (c coreUse) wanted() (cores int) {
	for allowed, use := range c {
		cores += min(use.runnable, allowed.Count())
	}
	return cores
}

// delayedByOthers leaves out the waits for cores that the sandbox itself had, as when it pins two threads to one.
// The uncounted ones go to the threads that are runnable.
func (c coreUse) delayedByOthers(elapsed, unseen, uncounted time.Duration) (delayed time.Duration) {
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
		share := min(uncounted, max(time.Duration(use.runnable)*elapsed-use.ran-use.delayed, 0))
		uncounted -= share
		delayed += max(min(use.delayed+share, others), 0)
	}
	return delayed
}

// lookAtThread also returns how long the thread has waited for a core since it was as given. One that has not run since it
// slept may have been woken, as by its child's end. Unless thorough, that shows only once it has had a core.
func (r *run) lookAtThread(id int, was seenThread, now time.Time, elapsed time.Duration, thorough bool) (t seenThread, delayed time.Duration, alive bool) {
	var delay time.Duration
	t = was
	t.queued = false
	counts, _ := tracee.ReadFile(id, "schedstat") // one that has ended has none
	if _, err := fmt.Sscan(counts, &t.ran, &delay, &t.runs); err != nil {
		return t, 0, false
	}
	moved := was.since.IsZero() || t.runs != was.runs || t.ran != was.ran
	if moved || was.wait != stall.Asleep || thorough {
		status, _ := tracee.ReadFields(id, "status")
		t.wait, t.queued = stall.WaitAgain(id, status, was.slept)
		t.process, t.session = int(status.Uint("Tgid", 10)), r.processes.SessionOf(id, status)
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
