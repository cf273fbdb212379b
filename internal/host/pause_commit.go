package host

import (
	"errors"
	"sync"

	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
)

// commitStoredLocked commits those of saves whose packs are all in the store, and returns the others.
// They go to the ledger together, so that siblings stay in their group, and take one write.
func (h *Host) commitStoredLocked(saves []*stopped, up *save.Upload, how pause) (left []*stopped) {
	var stored, sent []*stopped
	var commits []ledger.Commit
	for _, s := range saves {
		if s.err != nil || !up.Stored(s.saved) {
			left = append(left, s)
			continue
		}
		var c ledger.Commit
		if c, _, s.err = h.editLocked(s.box, s.asPaused(up, how)); s.err == nil {
			commits, sent = append(commits, c), append(sent, s)
		}
		stored = append(stored, s)
	}
	for i, err := range h.commitEach(commits) {
		if sent[i].err = err; err == nil {
			sent[i].box.record = commits[i].Put[0].(*ledger.Sandbox)
		}
	}
	var all sync.WaitGroup
	for _, s := range stored {
		all.Go(func() {
			if errors.Is(s.err, ledger.ErrConflict) { // as after a renewal
				if s.err = h.rereadLocked(s.box); s.err == nil {
					s.err = h.updateLocked(s.box, s.asPaused(up, how))
				}
			}
			h.finishPauseLocked(s)
		})
	}
	all.Wait()
	return left
}

// asPaused returns the edit of s's record that pauses it.
func (s *stopped) asPaused(up *save.Upload, how pause) func(*ledger.Sandbox) (ledger.Commit, error) {
	return func(next *ledger.Sandbox) (ledger.Commit, error) {
		if err := how.checkDue(next); err != nil {
			return ledger.Commit{}, err
		}
		if s.capture != nil { // else it never started, so its saved state is all that it has
			setSaved(next, "", s.saved.Root, s.capture.Needs)
			next.OpenFileBytes, next.Saved.Untried = s.capture.OpenFileBytes, s.capture.Trial.Untried()
		}
		next.Pause(how.key, how.displaces, how.hold)
		return ledger.Commit{Upload: up.ID()}, nil
	}
}

// finishPauseLocked ends a sandbox whose commit has landed, and lets any other run on.
func (h *Host) finishPauseLocked(s *stopped) {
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
