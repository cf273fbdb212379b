package ledger

import (
	"errors"
	"time"

	"github.com/forkyard/forkyard/api"
)

// FailureOf is api.FailureOf for errors that may be the ledger's own.
func FailureOf(err error) *api.Failure {
	switch {
	case errors.Is(err, ErrNotFound):
		return &api.Failure{Kind: api.NotFound, Message: err.Error()}
	case errors.Is(err, ErrInvalid):
		return &api.Failure{Kind: api.Invalid, Message: err.Error()}
	case errors.Is(err, ErrDamaged):
		return &api.Failure{Kind: api.Corrupt, Message: err.Error()}
	case errors.Is(err, ErrTooOld):
		return &api.Failure{Kind: api.Unavailable, Message: err.Error()} // another role of its kind may serve
	case errors.Is(err, ErrFull):
		return &api.Failure{Kind: api.Refused, Message: err.Error()}
	}
	return api.FailureOf(err)
}

// Lost returns the error that calls to s get once its live state is gone.
func (s *Sandbox) Lost(why string) error {
	if s.Failed != nil { // which came first
		why = s.Failed.Message
	}
	state := s.Saved.GetSnapshot()
	if s.Saved.GetFilesOnly() {
		state = "its last saved files, with no processes"
	} else if state == "" && s.Spec.GetSaveEvery().AsDuration() > 0 {
		state = "its state of " + s.Saved.GetAt().AsTime().Format(time.RFC3339)
	} else if state == "" {
		state = "its last pause"
	}
	salvage, offer := s.salvageOffer()
	return (&api.Failure{
		Kind:    api.SandboxLost,
		Message: "sandbox " + s.ID + " is lost: " + why + "; resume returns it to " + state + offer,
		Salvage: salvage,
		Saved:   s.Saved,
	}).Err()
}

// WentBack reports whether a restore of etcd has left s paused, and nobody has resumed it since. It then counts as lost.
func (s *Sandbox) WentBack() bool { return s.Paused() && s.FromBackup }

// Check returns what a call that carries generation must be told instead of
// being made, as far as the record itself can say.
func (s *Sandbox) Check(generation uint64) error {
	switch {
	case s.Failed != nil && (s.Failed.Kind == api.Corrupt || s.Failed.Kind == api.OutOfMemory): // a loss would excuse the sandbox
		return s.Failed.Err()
	case s.Failed != nil:
		return s.Lost(s.Failed.Message)
	case s.WentBack():
		return s.Lost("etcd was restored from a backup, which may lack its latest saves")
	case generation != 0 && generation != s.Generation:
		return (&api.Failure{
			Kind:    api.SandboxLost,
			Message: "sandbox " + s.ID + " has gone back to an earlier state since this caller last saw it; resume it to carry on from there",
			Saved:   s.Saved,
		}).Err()
	}
	return nil
}
