package host

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
)

// commitStoredLocked commits those of saves whose packs are all in the store, and returns the others.
func (h *Host) commitStoredLocked(saves []*stopped, up *save.Upload, how pause) (left []*stopped) {
	var stored []*stopped
	for _, s := range saves {
		if s.err == nil && up.Stored(s.saved) {
			stored = append(stored, s)
		} else {
			left = append(left, s)
		}
	}
	// A second try is usual, as a gateway may have renewed them. Those that are renewed all the time then go alone, and insist.
	renewed := h.commitTogetherLocked(h.commitTogetherLocked(stored, up, how), up, how)
	var all sync.WaitGroup
	for _, s := range stored {
		all.Go(func() {
			if slices.Contains(renewed, s) {
				s.err = h.updateLocked(s.box, s.asPaused(up, how))
			}
			h.finishPauseLocked(s)
		})
	}
	all.Wait()
	return left
}

// commitTogetherLocked keeps siblings in their group, which so takes one write. It returns those whose records had changed, read anew.
func (h *Host) commitTogetherLocked(saves []*stopped, up *save.Upload, how pause) (changed []*stopped) {
	var sent []*stopped
	var commits []ledger.Commit
	for _, s := range saves {
		var c ledger.Commit
		if c, _, s.err = h.editLocked(s.box, s.asPaused(up, how)); s.err == nil {
			commits, sent = append(commits, c), append(sent, s)
		}
	}
	var ids []string
	for i, err := range h.commitEach(commits) {
		if sent[i].err = err; err == nil {
			sent[i].box.record = commits[i].Put[0].(*ledger.Sandbox)
		} else if errors.Is(err, ledger.ErrConflict) {
			changed, ids = append(changed, sent[i]), append(ids, sent[i].box.id)
		}
	}
	records, err := h.ledger.GetSandboxes(h.life, ids)
	for i, s := range changed {
		if s.err = err; err == nil {
			s.box.record = records[i]
		}
	}
	return slices.DeleteFunc(changed, func(s *stopped) bool { return s.err != nil })
}

// asPaused returns the edit of s's record that pauses it.
func (s *stopped) asPaused(up *save.Upload, how pause) func(*ledger.Sandbox) (ledger.Commit, error) {
	return func(next *ledger.Sandbox) (ledger.Commit, error) {
		if err := cmp.Or(how.checkDue(next), next.Declines(ledger.Pausing, how.key, how.labels)); err != nil {
			return ledger.Commit{}, err
		}
		// A drain, say, may have come before the holds' own turn.
		calls := slices.DeleteFunc(s.box.hold.beginCommit(), func(call holdCall) bool { return !call.appliesTo(next) })
		if how.carriesOut && len(calls) == 0 {
			return ledger.Commit{}, errCalledOff
		}
		if s.capture != nil { // else it never started, so its saved state is all that it has
			setSaved(next, "", s.saved.Root, s.capture.Needs)
			next.OpenFileBytes, next.Saved.Untried = s.capture.OpenFileBytes, s.capture.Trial.Untried()
		}
		key := how.key
		for _, call := range calls {
			next.NotePause(call.key)
			key = cmp.Or(how.key, call.key)
		}
		next.Pause(key, how.displaces && len(calls) == 0, how.hold || len(calls) > 0)
		return ledger.Commit{Upload: up.ID()}, nil
	}
}

// finishPauseLocked ends a sandbox whose commit has landed, and lets any other run on.
func (h *Host) finishPauseLocked(s *stopped) {
	defer s.box.hold.endCommit(s.err == nil)
	switch {
	case s.capture == nil:
	case s.err != nil:
		h.runOnLocked(s)
	default:
		s.capture.Release()
		h.endLocked(s.box)
		h.governor.Paused()
	}
}

// endWave does once for a call what each of its groups would otherwise do.
func (h *Host) endWave(ctx context.Context) {
	if len(h.pausing) <= 1 {
		go func() { _ = h.ledger.Uploads.CloseLeftUploads(h.life, h.self) }() // or else a renewal does
	}
	h.witnessSoon(ctx, h.witnesses.saved.Load())
}
