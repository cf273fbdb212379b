package command

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// This is rule 9 for background jobs, whose work a later command reports. A fault that some process could have noticed
// leaves a mark on its session. Marks are saved, and forks inherit them. While there is one, every command that ends is
// interrupted. It goes when a caller has been sent the end of a command that began after the fault did, or whose session it is on.
// Until then the first read, the first stat and the first listing of each path are interrupted too.
//
// A process could notice lost time if it had anything to do meanwhile: it was runnable, it waited for us, or a timer of
// its fell due. Whatever holds a sandbox up looks for that in its own way. See journal/bugs/background-time.md.

// mostMarks is how many are kept apart.
const mostMarks = 32

// mostTold is how many file calls are remembered. Forgetting one costs it another try.
const mostTold = 4096

const jobHarmed = "a background job may have been harmed: "

func (t *Table) newMark(session uint32, sinceNs int64, reason string) *Mark {
	return &Mark{Session: session, SinceNs: sinceNs, Reason: reason}
}

// Harm is for something that we have done to some process, however little time it took.
func (t *Table) Harm(reason string) {
	t.Stalls.Interrupt(reason)
	t.Mark([]*Mark{t.newMark(0, t.now(), reason)})
}

// Suspect is for a fault that may be harming some process right now. Until withdraw is called, it counts as Harm whenever a result leaves.
func (t *Table) Suspect(reason string) (withdraw func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.suspicions = append(t.suspicions, &reason)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.suspicions = slices.DeleteFunc(t.suspicions, func(other *string) bool { return other == &reason })
	}
}

// takeHarmLocked returns the reason of a service's failure, or of a suspicion, or "".
func (t *Table) takeHarmLocked() string {
	reason := t.Sandbox.TakeServiceHarm()
	if reason == "" && len(t.suspicions) > 0 {
		return *t.suspicions[0]
	}
	return reason
}

// MarkHeldUp is for sessions that have had something to do since then. It marks them if a fault has kept them from it for long.
func (t *Table) MarkHeldUp(since time.Time, sessions []uint32) {
	if reason := t.Stalls.InterruptionSince(since); reason != "" {
		t.Mark(t.MarksFor(since, sessions, reason))
	}
}

// MarksFor returns none for a sandbox that may be stopped and cut off between calls, at its user's wish.
func (t *Table) MarksFor(since time.Time, sessions []uint32, reason string) (marks []*Mark) {
	if t.Spec.GetStillBetweenCalls() {
		return nil
	}
	elapsed := time.Since(since) // first: a command that began just before the fault must not seem to have begun after it
	sinceNs := t.now() - int64(elapsed)
	for _, session := range sessions {
		marks = append(marks, t.newMark(session, sinceNs, reason))
	}
	return marks
}

// Mark takes what MarksFor has returned.
func (t *Table) Mark(marks []*Mark) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.markLocked(marks)
}

func (t *Table) markLocked(marks []*Mark) {
	// A fault is looked into when it is over, and by then the command that it held up may be too.
	for _, c := range t.list {
		marks = slices.DeleteFunc(marks, func(m *Mark) bool { return m.Session == c.session() && c.hasTold(m) })
	}
	t.setMarksLocked(withMarks(t.marks, marks))
}

func (t *Table) setMarksLocked(marks []*Mark) {
	if marked := len(marks) > 0; marked != (len(t.marks) > 0) {
		t.Sandbox.LeaveMarked(marked)
	}
	t.marks = marks
}

// withMarks keeps the latest mark of each session.
func withMarks(marks, more []*Mark) []*Mark {
	for _, m := range more {
		if m = proto.CloneOf(m); len(marks) >= mostMarks {
			m.Session = 0
		}
		if i := slices.IndexFunc(marks, func(old *Mark) bool { return old.Session == m.Session }); i < 0 {
			marks = append(marks, m)
		} else if m.SinceNs > marks[i].SinceNs {
			marks[i] = m
		}
	}
	return marks
}

type telling struct {
	atNs int64
	key  uint64
}

// TellOfMarks interrupts the first call of each kind for each path, and its repeats by key. A result can be that a file is missing or unchanged, so
// no file is known to be safe. The marks stay, as whoever follows a log may not be the one who scores.
func (t *Table) TellOfMarks(kind, path, key string, accepted bool) error {
	if accepted {
		return nil
	}
	t.Sandbox.ReviewStandstill()
	call := hashKey(kind + " " + path)
	t.mu.Lock()
	defer t.mu.Unlock()
	if reason := t.takeHarmLocked(); reason != "" {
		t.harmLocked(reason)
	}
	last, told := t.told[call]
	for _, m := range t.marks {
		if told && m.SinceNs <= last.atNs && (key == "" || hashKey(key) != last.key) {
			continue
		}
		if t.told == nil || len(t.told) >= mostTold {
			t.told = map[uint64]telling{}
		}
		t.told[call] = telling{t.now(), hashKey(key)}
		return api.Errorf(api.Interrupted, "%s%s. Ask again to have %s as it is, or run any command to be told for the last time", jobHarmed, m.Reason, path)
	}
	return nil
}

// hasTold reports whether c's end has told its caller of m's fault.
func (c *command) hasTold(m *Mark) bool {
	told := c.ToldNs != 0 && c.Exit.GetStalled().GetInterrupted()
	return told && (c.StartedNs >= m.SinceNs || c.session() == m.Session && c.EndedNs >= m.SinceNs)
}

// wasToldOnLeaving reports whether m is on a command other than asking, whose caller heard of the fault as it left.
// That fault then excuses no later command's timeout.
func wasToldOnLeaving(m *Mark, all []*command, asking *command) bool {
	return slices.ContainsFunc(all, func(c *command) bool {
		return c != asking && c.session() == m.Session && c.leftToldNs != 0 && c.leftToldNs >= m.SinceNs
	})
}

// reviewHarmLocked comes before a command's result, or the table, leaves. It is Harm for a failure of ours that a program has met.
func (t *Table) reviewHarmLocked() {
	reason := t.takeHarmLocked()
	if t.Sandbox.TakeDiskFailure() {
		reason = "its host's disk failed a read or a write"
	}
	if reason != "" {
		t.harmLocked(reason)
	}
}

func (t *Table) harmLocked(reason string) {
	t.Stalls.Interrupt(reason)
	t.setMarksLocked(withMarks(t.marks, []*Mark{t.newMark(0, t.now(), reason)}))
}

// RanSince reports whether a caller has been waiting for a command at any time since then. Nobody need ever hear a
// command's end, so it also returns the sessions of those that have ended since, or that lives says are gone.
func (t *Table) RanSince(since time.Time, lives func(session uint32) bool) (awaited bool, ended []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	sinceNs := t.now() - int64(time.Since(since))
	for _, c := range t.list {
		switch {
		case !c.running() && c.EndedNs < sinceNs:
		case !c.running() || !lives(c.session()):
			ended = append(ended, c.session())
		case !c.Background:
			awaited = true
		}
	}
	return awaited, ended
}

// reviewExitLocked is for a process that init has just said is gone. A job that ended while the daemon stood still has left no other trace.
func (t *Table) reviewExitLocked(pid int) {
	began, reason := t.Stalls.StandstillJustOver()
	if reason != "" && !slices.ContainsFunc(t.list, func(c *command) bool { return c.running() && int(c.session()) == pid }) {
		t.markLocked(t.MarksFor(began, []uint32{0}, reason))
	}
}

// Inherit marks a table, whose clock reads nowNs, for the faults of which another has told nobody.
func (saved *CommandTable) Inherit(other *CommandTable, nowNs int64) {
	for _, m := range other.GetMarks() {
		saved.Marks = withMarks(saved.Marks, []*Mark{{SinceNs: nowNs, Reason: m.Reason}})
	}
}
