package command

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// These are for tests that run whole sandboxes, and so lie in the package above.

// Limits that such tests go by.
const (
	FreshFor    = freshFor
	Replay      = replay
	KeptResults = keptResults
	BodyGrace   = bodyGrace
	PipeTurns   = pipeTurns
	KeptKeys    = keptKeys
	DefaultPath = defaultPath
	AlarmCode   = alarmCode
	KilledCode  = killedCode
)

// Held returns the bytes of streams in memory and on disk, the results, and the bytes of waiting calls.
func (h *Host) Held() (memory, disk, results, bodies int64) {
	memory, disk = h.spool.Held()
	return memory, disk, h.results.Load(), h.waitingBodies.Load()
}

// Peek returns a copy of a command's state with what it has lost so far, and how much of its time it has had if it still runs.
func (t *Table) Peek(id string) (state *CommandState, used time.Duration) {
	c := t.find(id)
	t.mu.Lock()
	defer t.mu.Unlock()
	state = proto.CloneOf(c.CommandState)
	state.Awaited = time.Now().Before(c.awaited)
	if c.Exit == nil {
		state.Stalled, used = t.stalledLocked(c), t.usedLocked(c)
	}
	return state, used
}

// AgeResult makes a command seem to have ended that much earlier.
func (t *Table) AgeResult(id string, by time.Duration) {
	c := t.find(id)
	t.mu.Lock()
	defer t.mu.Unlock()
	c.ToldNs -= int64(by)
	c.EndedNs -= int64(by)
	t.tidyLocked()
}

// AgeKeys makes the keys seem to have been kept for as long as they must.
func (t *Table) AgeKeys() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.agedAt -= int64(keyLife)
}

// Kill does to a command what its deadline would.
func (t *Table) Kill(id string) { t.kill(t.find(id)) }
