package tracee

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A thread that is let go is runnable, inside the kernel's loop for signals, until it gets a processor. Meanwhile it shows as
// running, is not in its call, and is passed over for its process's signals. Then it takes any of those that is pending.
// So a release goes in waves, and waits for each. See journal/bugs/release-of-threads.md.

// longestRelease bounds all waits of a release, since a sandbox can starve its own threads.
const longestRelease = time.Second

// Release lets stopped threads carry on, and returns once those that were at rest are so again. It passes over all others.
func (tr *Tracer) Release(threads []*Thread) {
	var waves [lastWave + 1][]*Thread
	threads = slices.DeleteFunc(slices.Clone(threads), func(t *Thread) bool { return !t.Stopped() })
	tr.disarm()
	tr.findLeaders(threads)
	for _, t := range threads {
		waves[t.wave()] = append(waves[t.wave()], t)
	}
	ctx, cancel := context.WithTimeout(context.Background(), longestRelease)
	defer cancel()
	for i, wave := range waves {
		for _, t := range wave {
			_ = t.Detach() // fails only if it was killed
		}
		for round := yields; i < lastWave; round++ { // to yield would be to wait out a running thread's turn
			if wave = slices.DeleteFunc(wave, (*Thread).isBack); len(wave) == 0 || Backoff(ctx, round) != nil {
				break
			}
		}
	}
}

// disarm keeps the tracer's end from killing what it has rebuilt. A thread that has been let go may exec, which kills its siblings.
// One of those that we then fail to detach is let go only by that end, and the kernel would kill the new program with it.
func (tr *Tracer) disarm() {
	for _, t := range tr.threads {
		if t.Stopped() {
			_ = t.setOptions(t.options &^ unix.PTRACE_O_EXITKILL) // fails only if it was killed
		}
	}
}

const (
	restingLeaders = iota // and all that job control has stopped
	restingOthers
	runningLeaders
	theirResting
	lastWave
)

func (t *Thread) wave() int {
	switch {
	case t.halted, t.leader == nil && t.wasAsleep():
		return restingLeaders
	case t.leads:
		return runningLeaders
	case !t.wasAsleep():
		return lastWave
	case t.leader.wave() == runningLeaders:
		return theirResting
	}
	return restingOthers
}

// ReleaseAll releases every thread, and closes the Tracer. Unlike Release, it is called from outside Do.
func (tr *Tracer) ReleaseAll() {
	tr.closeAfter(func() { tr.Release(tr.threads) })
}

func (tr *Tracer) findLeaders(threads []*Thread) {
	for _, t := range threads {
		if unix.Tgkill(t.TID, t.TID, 0) == nil {
			continue
		}
		status, _ := ReadFields(t.TID, "status") // empty if it was killed
		if t.leader = tr.byID[int(status.Uint("Tgid", 10))]; t.leader != nil {
			t.halted, t.leader.leads = t.halted || t.leader.halted, true
		}
	}
}

// What an interrupted call leaves in rax for the kernel, which then makes it again.
const firstRestart, restartAlways, lastRestart = 512, 513, 516

func (t *Thread) wasAsleep() bool {
	errno := errnoOf(t.Regs.Rax)
	return int64(t.Regs.Orig_rax) >= 0 && firstRestart <= errno && errno <= lastRestart && errno != restartAlways
}

// isBack reports whether a thread that was let go has left the loop for signals: it rests again, or has run for longer than that takes.
func (t *Thread) isBack() bool {
	const longestLoop = 200 * time.Microsecond
	stat, err := ReadStat(t.TID)
	if err != nil || stat.State != 'R' {
		return true
	}
	var ran time.Duration
	text, _ := ReadFile(t.TID, "schedstat") // if it has gone, the next look says so
	_, _ = fmt.Sscan(text, &ran)
	if t.backAfter == 0 {
		t.backAfter = ran + longestLoop
	}
	return ran > t.backAfter
}
