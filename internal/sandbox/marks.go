package sandbox

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// This is rule 13 for background jobs, whose work a later command reports. A fault that some process could have noticed
// leaves a mark on its session. Marks are saved, and forks inherit them. While there is one, every command that ends is
// interrupted. It goes when a caller has been sent the end of a command that began after the fault did, or whose session it is on.
// Until then the first read, the first stat and the first listing of each path are interrupted too.
//
// A process could notice lost time if it had anything to do meanwhile: it was runnable, it waited for us, or a timer of
// its fell due. Whatever holds a sandbox up looks for that in its own way. See journal/bug-background-time.md.

// mostMarks is how many are kept apart.
const mostMarks = 32

// mostTold is how many file calls are remembered. Forgetting one costs it another try.
const mostTold = 4096

const jobHarmed = "a background job may have been harmed: "

func (t *commands) newMark(session uint32, sinceNs int64, reason string) *Mark {
	return &Mark{Session: session, SinceNs: sinceNs, Reason: reason}
}

// harm is for something that we have done to some process, however little time it took.
func (s *Sandbox) harm(reason string) {
	s.stalls.Interrupt(reason)
	s.commands.mark([]*Mark{s.commands.newMark(0, s.commands.now(), reason)})
}

// markHeldUp is for sessions that have had something to do since then. It marks them if a fault has kept them from it for long.
func (s *Sandbox) markHeldUp(since time.Time, sessions []uint32) {
	if reason := s.stalls.InterruptionSince(since); reason != "" {
		s.commands.mark(s.marksFor(since, sessions, reason))
	}
}

// marksFor returns none for a sandbox that may be stopped and cut off between calls, at its user's wish.
func (s *Sandbox) marksFor(since time.Time, sessions []uint32, reason string) (marks []*Mark) {
	if s.spec.GetStillBetweenCalls() {
		return nil
	}
	elapsed := time.Since(since) // first: a command that began just before the fault must not seem to have begun after it
	sinceNs := s.commands.now() - int64(elapsed)
	for _, session := range sessions {
		marks = append(marks, s.commands.newMark(session, sinceNs, reason))
	}
	return marks
}

func (t *commands) mark(marks []*Mark) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.markLocked(marks)
}

func (t *commands) markLocked(marks []*Mark) {
	// A fault is looked into when it is over, and by then the command that it held up may be too.
	for _, c := range t.list {
		marks = slices.DeleteFunc(marks, func(m *Mark) bool { return m.Session == c.Info.Pid && c.hasTold(m) })
	}
	t.marks = withMarks(t.marks, marks)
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

// tellOfMarks interrupts the first call of each kind for each path. A result can be that a file is missing or unchanged, so
// no file is known to be safe. The marks stay, as whoever follows a log may not be the one who scores.
func (s *Sandbox) tellOfMarks(kind, path string, accepted bool) error {
	if accepted {
		return nil
	}
	s.reviewStandstill()
	t, call := s.commands, hashKey(kind+" "+path)
	t.mu.Lock()
	defer t.mu.Unlock()
	toldNs, told := t.told[call]
	for _, m := range t.marks {
		if told && m.SinceNs <= toldNs {
			continue
		}
		if t.told == nil || len(t.told) >= mostTold {
			t.told = map[uint64]int64{}
		}
		t.told[call] = t.now()
		return api.Errorf(api.Interrupted, "%s%s. Ask again to have %s as it is, or run any command to be told for the last time", jobHarmed, m.Reason, path)
	}
	return nil
}

// hasTold reports whether c's end has told its caller of m's fault.
func (c *command) hasTold(m *Mark) bool {
	told := c.ToldNs != 0 && c.Exit.GetStalled().GetInterrupted()
	return told && (c.StartedNs >= m.SinceNs || c.Info.Pid == m.Session && c.EndedNs >= m.SinceNs)
}

// agendaOf is for a capture that has just been made.
func (s *Sandbox) agendaOf(pending *process.Pending) *Agenda {
	agenda := &Agenda{Sessions: pending.Sessions, BusySessions: pending.BusySessions, WallDeadlines: pending.WallDeadlines}
	if pending.NextTimer != process.Never {
		agenda.DueNs = s.commands.now() + int64(pending.NextTimer)
	}
	return agenda
}

// forPurpose leaves the wall clock to pauses. Those who start from a snapshot know that it is old.
func (a *Agenda) forPurpose(p purpose) *Agenda {
	if p.leaves {
		return a
	}
	return &Agenda{DueNs: a.GetDueNs(), Sessions: a.GetSessions()}
}

// reviewAgenda is for a sandbox whose clocks have run while it had no processes. The caller holds the whole gate.
func (s *Sandbox) reviewAgenda() {
	if due := s.agenda.GetDueNs(); due != 0 {
		s.markHeldUp(time.Now().Add(time.Duration(due-s.commands.now())), s.agenda.Sessions)
	}
}

// reviewStandstill marks what has run since the daemon stood still, as it may have had to wait for that.
// It must come before we make anything in the sandbox run.
func (s *Sandbox) reviewStandstill() {
	s.reviewing.Lock()
	defer s.reviewing.Unlock()
	since := s.stalls.TakeStandstill()
	if since.IsZero() {
		return
	}
	r, activity := s.current(), s.Activity()
	// since is the last beat, which a start may have followed just before the standstill.
	if r == nil || activity.ResidentSince.After(since.Add(stall.LeastSilence)) || s.stalls.InterruptionSince(since) == "" {
		return
	}
	ran := process.RanSince(since)
	var sessions []uint32
	for thread, session := range r.threads() {
		if ran(thread) {
			sessions = append(sessions, session)
		}
	}
	// If it was not for us, init has run to reap a job that is gone.
	if activity.LastCall.Before(since) && !s.booting.Load() && !s.commands.ranSince(since) && ran(r.jail.PID()) {
		sessions = append(sessions, 0)
	}
	s.markHeldUp(since, sessions)
}

// ranSince reports whether a command has been running at any time since then.
func (t *commands) ranSince(since time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	sinceNs := t.now() - int64(time.Since(since))
	return slices.ContainsFunc(t.list, func(c *command) bool { return c.running() || c.EndedNs >= sinceNs })
}

// threads returns the session of each of its programs' threads.
func (r *run) threads() map[int]uint32 {
	sessions := map[int]uint32{}
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		status, err := tracee.ReadFields(thread, "status")
		if err == nil && thread != r.jail.PID() && !strings.HasPrefix(status.Get("State"), "Z") {
			sessions[thread] = sessionOf(status)
		}
	}
	return sessions
}

// sessionOf returns a thread's session as the sandbox numbers it. A command's is its first process's id.
func sessionOf(status tracee.Fields) uint32 { return uint32(status.Uint("NSsid", 10)) }
