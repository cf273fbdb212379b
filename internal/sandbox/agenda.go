package sandbox

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// jobs finds those that had something to do while their sandbox could not run, for package command to mark.
type jobs struct {
	sandbox *Sandbox
	// agenda is that of the processes that it starts or wakes with. It changes only under the whole gate.
	agenda *Agenda
	// reviewing is held throughout reviewStandstill.
	reviewing sync.Mutex
}

// agendaOf is for a capture that has just been made.
func (j *jobs) agendaOf(pending *process.Pending) *Agenda {
	agenda := &Agenda{Sessions: pending.Sessions, BusySessions: pending.BusySessions, WallDeadlines: pending.WallDeadlines}
	if pending.NextTimer != process.Never {
		agenda.DueNs = j.sandbox.clock.now() + int64(pending.NextTimer)
	}
	return agenda
}

// toSave leaves the wall clock to pauses. Those who start from a snapshot know that it is old.
func (a *Agenda) toSave(leaves bool) *Agenda {
	if leaves {
		return a
	}
	return &Agenda{DueNs: a.GetDueNs(), Sessions: a.GetSessions()}
}

// reviewAgenda is for a sandbox whose clocks have run while it had no processes. The caller holds the whole gate.
func (j *jobs) reviewAgenda() {
	s := j.sandbox
	if due := j.agenda.GetDueNs(); due != 0 {
		s.commands.MarkHeldUp(time.Now().Add(time.Duration(due-s.clock.now())), j.agenda.Sessions)
	}
}

// reviewStandstill marks what has run since the daemon stood still, as it may have had to wait for that.
// It must come before we make anything in the sandbox run.
func (j *jobs) reviewStandstill() {
	s := j.sandbox
	j.reviewing.Lock()
	defer j.reviewing.Unlock()
	since := s.stalls.TakeStandstill()
	if since.IsZero() || s.is(starting) { // so far only a restore has run in it, and reviewAgenda follows that
		return
	}
	r, activity := s.current(), s.Activity()
	// since is the last beat, which a start may have followed just before the standstill.
	if r == nil || activity.ResidentSince.After(since.Add(stall.LeastSilence)) || s.stalls.InterruptionSince(since) == "" {
		return
	}
	ran := r.processes.RanSince(since)
	var sessions []uint32
	live := map[uint32]bool{}
	for thread, session := range r.threads() {
		if live[session] = true; ran(thread) {
			sessions = append(sessions, session)
		}
	}
	stopped := since.Add(stall.LeastSilence) // until then the daemon may have been at work
	awaited, ended := s.commands.RanSince(stopped, func(session uint32) bool { return live[session] })
	sessions = append(sessions, ended...)
	// If it was not for us, init has run to reap a job. The table marks that too, but only once it has heard.
	idleFrom := since
	if !activity.LastCall.Before(since) {
		ran, idleFrom = r.processes.RanSince(stopped), stopped
	}
	hasReaped := func(j *jail.Jail) bool { return ran(j.PID()) && !initIsIdleSince(j, idleFrom) }
	if !awaited && ended == nil && slices.ContainsFunc(r.jail.Containers(), hasReaped) {
		sessions = append(sessions, 0)
	}
	s.commands.MarkHeldUp(since, sessions)
}

// initIsIdleSince is exact where RanSince is not: that may count time which was stolen from the core as a later run.
// An init that sleeps has told of every process that it has reaped.
func initIsIdleSince(j *jail.Jail, since time.Time) bool {
	status, err := tracee.ReadFields(j.PID(), "status")
	return err == nil && strings.HasPrefix(status.Get("State"), "S") && !j.SpokeSince(since)
}

// threads returns the session of each of its programs' threads.
func (r *run) threads() map[int]uint32 {
	sessions := map[int]uint32{}
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		status, err := tracee.ReadFields(thread, "status")
		if err == nil && !r.jail.IsInit(thread) && !strings.HasPrefix(status.Get("State"), "Z") {
			sessions[thread] = r.processes.SessionOf(thread, status)
		}
	}
	return sessions
}

// CatchUp waits for jobs that have stood still unknown to their caller, as each call on commands or files does by itself.
func (s *Sandbox) CatchUp(ctx context.Context) error { return s.call(ctx, s.commands.CatchUp) }

// reviewDisplacement is for a sandbox that is being resumed.
func (j *jobs) reviewDisplacement(away time.Duration) {
	s := j.sandbox
	due := j.agenda.GetDueNs()
	hadWork := s.services.Open() || len(j.agenda.GetBusySessions()) > 0 || due != 0 && time.Duration(due-s.clock.now()) < away
	if away > stall.Tolerated && hadWork && !s.spec.GetStillBetweenCalls() {
		s.commands.Owe(away)
	}
}
