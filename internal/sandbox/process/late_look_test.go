package process

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Where cores are stolen, only its count of switches shows that a thread has slept through a standstill. The meter may then
// lose its core between reading and telling.
func TestALateLookDoesNotUndoWhatIdleHasSeen(t *testing.T) {
	t.Parallel()
	began := time.Now()
	b := newWorld(t).startPython("")
	var pid int
	b.until("it was seen asleep", func() bool {
		b.awaitIdle()
		pids, _ := childrenOf(b.init)
		pid = pids[0]
		return b.sleepers.sleptThrough(pid, time.Now())
	})
	b.NoteStatus(pid, tracee.Fields("voluntary_ctxt_switches: 0"), began)
	if !b.sleepers.sleptThrough(pid, time.Now()) {
		t.Error("an older count has replaced it")
	}
	b.awaitIdle()
	b.NoteAsleep(nil, func(int) bool { return false }, began)
	if !b.sleepers.sleptThrough(pid, time.Now()) {
		t.Error("a list from before its start has removed it")
	}
}
