package command

import (
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
)

// This is rule 9 for callers that send their commands to a server in the sandbox, and so hear no command's end.
// The marks stay for whoever does. See journal/bugs/ports-carry-no-verdict.md.

// portNews is how much of what has happened to a sandbox has been reported.
type portNews struct {
	// untilNs is the time on its clock before which all those faults began.
	untilNs         int64
	kills, refusals uint64
	diskWasFull     bool
}

// A PortWatch judges the answers on one connection, as api.PortChecks says.
type PortWatch struct {
	table  *Table
	checks *api.PortChecks
	// told is as of the connection's start, so that every open connection hears of a fault.
	told portNews
	// asked is when the latest request began, and answered says that the program has spoken since, or that there has been none.
	asked    atomic.Pointer[time.Time]
	answered atomic.Bool
}

// WatchPort is for a connection that has just been made.
func WatchPort(t *Table, checks *api.PortChecks) *PortWatch {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &PortWatch{table: t, checks: checks, told: t.toldPorts}
	w.asked.Store(new(time.Now()))
	w.answered.Store(true)
	return w
}

// NoteRequest is for the caller's data. A fault on an idle connection counts only if it has left a mark.
func (w *PortWatch) NoteRequest() {
	if w.answered.Swap(false) {
		w.asked.Store(new(time.Now()))
	}
}

// CheckAnswer comes before the program's data, or the end of that, is passed on.
func (w *PortWatch) CheckAnswer(isEnd bool) error {
	t := w.table
	t.Sandbox.ReviewStandstill()
	fault := t.Stalls.InterruptionSince(*w.asked.Load())
	isIdle := w.answered.Swap(true) && isEnd // a client's pool drops such a connection quietly
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reviewHarmLocked()
	for _, m := range t.marks {
		if m.SinceNs > w.told.untilNs {
			fault = m.Reason
		}
	}
	news := portNews{untilNs: t.now()}
	if w.checks.Memory || w.checks.Processes {
		news.kills, news.refusals = t.limitsMetLocked()
	}
	if w.checks.Disk {
		_, news.diskWasFull = t.Sandbox.DiskIsFull()
	}
	err := w.verdict(fault, news)
	if err != nil && !isIdle {
		t.toldPorts = news
	}
	return err
}

func (w *PortWatch) verdict(fault string, news portNews) error {
	switch {
	case fault != "":
		return api.Errorf(api.Interrupted, "a fault may have changed the answer: %s", fault)
	case w.checks.Memory && news.kills > w.told.kills:
		return api.Errorf(api.OutOfMemory, "a process was killed at the default limit of memory")
	case w.checks.Processes && news.refusals > w.told.refusals:
		return api.Errorf(api.LimitExceeded, "a fork was refused at the default limit of processes")
	case news.diskWasFull && !w.told.diskWasFull:
		return api.Errorf(api.LimitExceeded, "the disk has been full at its default limit")
	}
	return nil
}
