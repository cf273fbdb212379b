package ledger

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
)

// These are the moves that a host makes on a copy of a record, which it then commits.

// Claim takes a paused or lost sandbox for host, by the resume with that key.
func (s *Sandbox) Claim(host IncarnationID, key string) {
	if !s.Paused() {
		s.Generation++ // Commit refuses this unless it has Failed, or its last host is fenced
	}
	s.Displaced, s.OnHold = s.Paused() && s.Displaced, s.Paused() && s.OnHold // it is paused like that again if it cannot start
	s.Incarnation, s.Epoch, s.Running, s.Failed = host, s.Epoch+1, s.Root.Packs, nil
	s.NoteResume(key)
	s.RestartTTL()
}

// Unclaim pauses a sandbox that has not started since its claim, which can then be repeated.
func (s *Sandbox) Unclaim() { s.Incarnation, s.ResumeKey = "", "" }

// LoseAgain is Unclaim for a sandbox that was lost before its claim. Nobody has accepted its saved state yet.
func (s *Sandbox) LoseAgain() {
	s.Lose(&api.Failure{Kind: api.SandboxLost, Message: "it could not be started after its loss"})
	s.ResumeKey = ""
}

// HandBack is Unclaim, also for a new child, which no client will think to resume.
func (s *Sandbox) HandBack() {
	s.Unclaim()
	s.Displaced = s.Displaced || s.Epoch == 1
}

// Pause takes the sandbox off its host, in its saved state.
func (s *Sandbox) Pause(key string, displaced, onHold bool) {
	s.Incarnation, s.Displaced, s.OnHold = "", displaced, onHold
	s.NotePause(key)
}

// Lose records that its host has ended it.
func (s *Sandbox) Lose(why *api.Failure) { s.Failed, s.Running = why, nil }

// NoteUndone goes with a Rollback.
func (s *Sandbox) NoteUndone(to *Snapshot) {
	after := to.Created
	if to.Sandbox != s.ID { // it may descend from any of its own, or from none
		after = time.Time{}
	}
	if s.undoneUntil.IsZero() || after.Before(s.undoneAfter) {
		s.undoneAfter = after
	}
	s.undoneUntil = time.Now()
}

// MayHaveUndone reports whether a rollback may have undone a snapshot that it took then.
func (s *Sandbox) MayHaveUndone(taken time.Time) bool {
	return taken.After(s.undoneAfter) && taken.Before(s.undoneUntil)
}

// Rollback returns it to a snapshot, which must be among the commit's holders.
func (s *Sandbox) Rollback(to *Snapshot, key string) {
	s.Root, s.Running, s.Needs, s.Line = to.Root, to.Root.Packs, to.Needs, to.ID
	s.Saved = &api.Saved{Snapshot: to.ID, Digest: to.Root.Digest().String(), At: timestamppb.New(to.Created), Untried: to.Untried}
	s.Generation, s.OpenFileBytes, s.FromBackup = s.Generation+1, 0, false
	s.NoteRollback(key)
}
