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

const (
	// longestRelease bounds all waits of a release, since a sandbox can starve its own threads.
	longestRelease = time.Second
	// longestLastWave bounds the wait for threads that were running, and so may have been starving already.
	longestLastWave = 250 * time.Millisecond
)

// Release lets stopped threads carry on, and returns once they are back where they were. It passes over all others.
// Some stay traced until the Tracer is closed, which must follow at once unless Release is called again and again.
func (tr *Tracer) Release(threads []*Thread) {
	var waves [lastWave + 1][]*Thread
	threads = slices.DeleteFunc(slices.Clone(threads), func(t *Thread) bool { return !t.Stopped() })
	tr.findLeaders(threads)
	for _, t := range threads {
		waves[t.wave()] = append(waves[t.wave()], t)
	}
	deadline := time.Now().Add(longestRelease)
	for i, wave := range waves {
		for _, t := range wave {
			t.letGo()
		}
		if i < lastWave {
			tr.awaitReturn(wave, time.Until(deadline))
		}
	}
	// A signal may have roused those that went before their leader.
	unsettled := slices.DeleteFunc(threads, func(t *Thread) bool {
		return t.state != watched || t.wave() != lastWave && t.leader != nil && t.leader.wave() == restingLeaders
	})
	tr.awaitReturn(unsettled, min(time.Until(deadline), longestLastWave))
}

const (
	restingLeaders = iota // and all that job control has stopped, and leaders for which a signal waits
	restingOthers
	runningLeaders
	lightSleepers // whose calls would fail if a signal for their leader roused them
	lastWave
)

func (t *Thread) wave() int {
	switch {
	case t.halted, t.leader == nil && (t.wasAsleep() || t.signalled):
		return restingLeaders
	case t.leads:
		return runningLeaders
	case !t.wasAsleep():
		return lastWave
	case t.maySteal && errnoOf(t.Regs.Rax) == restartUnlessHandled && t.leader.wave() == runningLeaders:
		return lightSleepers
	}
	return restingOthers
}

// ReleaseAll releases every thread, and closes the Tracer. Unlike Release, it is called from outside Do.
func (tr *Tracer) ReleaseAll() {
	tr.closeAfter(func() { tr.Release(tr.threads) })
}

// findLeaders notes what hand-overs need to know of threads that are not the first of their process.
func (tr *Tracer) findLeaders(threads []*Thread) {
	var byID map[int]*Thread
	for _, t := range threads {
		if unix.Tgkill(t.TID, t.TID, 0) == nil {
			continue
		}
		if byID == nil {
			byID = map[int]*Thread{}
			for _, known := range tr.threads {
				byID[known.TID] = known
			}
		}
		status, _ := ReadFields(t.TID, "status") // empty if it was killed
		if t.leader = byID[int(status.Uint("Tgid", 10))]; t.leader != nil {
			t.ownSignals = status.Uint("SigPnd", 16)
			t.maySteal = status.Uint("SigCgt", 16)&^(t.Mask|t.leader.Mask|threadsSignals) != 0
			t.halted = t.halted || t.leader.halted
			t.leader.leads, t.leader.signalled = true, status.Uint("ShdPnd", 16)&^t.leader.Mask != 0
		}
	}
}

// What an interrupted call leaves in rax for the kernel, which then makes it again.
const firstRestart, restartAlways, restartUnlessHandled, lastRestart = 512, 513, 514, 516

func (t *Thread) wasAsleep() bool {
	errno := errnoOf(t.Regs.Rax)
	return int64(t.Regs.Orig_rax) >= 0 && firstRestart <= errno && errno <= lastRestart && errno != restartAlways
}

func (t *Thread) letGo() {
	if t.halted || !t.maySteal && len(t.owed) == 0 {
		_ = t.Detach() // fails only if it was killed
		return
	}
	if t.reload() != nil || t.setOptions(0) != nil {
		t.release(0)
		return
	}
	if t.inCall { // only the loop for signals restarts a call
		_ = ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0)
	}
	t.runWatched(0)
}

func (tr *Tracer) awaitReturn(threads []*Thread, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for round := 0; ; round++ {
		threads = slices.DeleteFunc(threads, (*Thread).isBack)
		threads = append(threads, tr.watch()...)
		if len(threads) == 0 || Backoff(ctx, yields+round) != nil { // to yield would be to wait out a running thread's turn
			return
		}
	}
}

// isBack reports whether a thread that was let go has left the loop for signals: it rests again, or has run for longer than that takes.
func (t *Thread) isBack() bool {
	const longestLoop = 200 * time.Microsecond
	stat, err := ReadStat(t.TID)
	if err != nil || stat.State != 'R' {
		return stat.State != 't' || t.state != watched
	}
	var ran time.Duration
	text, _ := ReadFile(t.TID, "schedstat") // if it has gone, the next look says so
	_, _ = fmt.Sscan(text, &ran)
	if t.backAfter == 0 {
		t.backAfter = ran + longestLoop
	}
	return ran > t.backAfter
}
