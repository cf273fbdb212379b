package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox"
)

// A stopping host drops nothing that it could keep (rule 9). It waits for etcd, the store and room on its
// disk until it is killed. It gives up only on what it cannot capture, and then saves the sandbox's files alone.
const (
	// captureTries is how often a capture may fail for a reason of its own, before any reprieve. Each try waits out state that passes by itself.
	captureTries = 2
	// unexplainedPatience is how long it may keep failing for reasons that could be the host's, but are not known to be.
	unexplainedPatience = 2 * time.Minute
	leaveRetry          = time.Second
)

// captureFailures are the failed tries at one sandbox.
type captureFailures struct {
	own              int
	unexplainedSince time.Time
	reprieve         reprieve
}

// hopeless adds a failure, and reports whether to give up.
func (f *captureFailures) hopeless(now time.Time, kind api.Failure_Kind, unexplained bool) bool {
	switch {
	case !passes(kind):
		f.own++
	case !unexplained:
		f.unexplainedSince = time.Time{}
	case f.unexplainedSince.IsZero():
		f.unexplainedSince = now
	}
	return f.own >= captureTries || !f.unexplainedSince.IsZero() && now.Sub(f.unexplainedSince) >= unexplainedPatience
}

func passes(kind api.Failure_Kind) bool { return kind == api.Unavailable || kind == api.Refused }

// leave pauses everything and retires. What cannot be saved is lost, explicitly.
func (h *Host) leave() error {
	h.runtime.WaitForStore()
	err := h.saveAll()
	h.salvaging.Wait()
	if h.life.Err() != nil {
		return errors.Join(err, context.Cause(h.life))
	}
	h.die(nil)
	h.retire()
	h.keepWitness()
	return err
}

// saveAll returns when no sandbox is left here, or the incarnation has ended. Its error names those whose files were lost.
func (h *Host) saveAll() error {
	var errs []error
	done, failures := map[string]bool{}, map[string]*captureFailures{}
	// Forks that had reserved room may still be recorded, so look until none is left.
	for delay := time.Duration(0); sleep(h.life, delay); {
		delay = 0
		present, err := h.Drain(h.life, &api.HostBatch{})
		if err != nil {
			slog.Warn("cannot list the sandboxes to save; trying again", "error", err)
			delay = leaveRetry
			continue
		}
		var ids []string
		for _, id := range present.Ids {
			if !done[id] {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			break
		}
		uncapturable := map[string]*api.Failure{}
		var mu sync.Mutex
		var all sync.WaitGroup
		for _, outcome := range h.pauseAll(h.life, ids, pause{displaces: true}) {
			id, in, kind := outcome.Id, h.running(outcome.Id), outcome.Failure.GetKind()
			switch {
			case kind == 0:
				continue
			case kind == api.NotFound || in == nil && !passes(kind): // it is destroyed, lost or elsewhere
				done[id] = true
				continue
			}
			failed := cmp.Or(failures[id], &captureFailures{})
			failures[id] = failed
			all.Go(func() {
				hopeless := failed.hopeless(time.Now(), kind, in != nil && in.unexplained.Swap(false))
				if hopeless && kind == api.Uncapturable && failed.reprieve.lasts(h, id) {
					hopeless, failed.own = false, captureTries-1
				}
				mu.Lock()
				defer mu.Unlock()
				if hopeless {
					uncapturable[id] = &api.Failure{Kind: api.SandboxLost, Message: "its host stopped, and saved its files but not its processes: " + outcome.Failure.Message}
				} else {
					slog.Warn("a sandbox is not saved yet; trying again", "sandbox", id, "error", outcome.Failure.Message)
					delay = leaveRetry
				}
			})
		}
		all.Wait()
		errs = append(errs, h.saveFilesOfAll(uncapturable))
	}
	return errors.Join(errs...)
}

func (h *Host) retire() {
	ctx, cancel := context.WithTimeout(context.Background(), ledger.ShortTerm/2)
	defer cancel()
	// Retiring says that nothing runs here, so first make that true.
	err := h.given.Ceiling.Kill(ctx)
	if err == nil {
		_ = h.ledger.Renew(ctx, h.self, h.reportedLoad()) // it publishes the last save, and the retirement reports an etcd that is away
		err = h.self.Depart(ctx, h.ledger)
	}
	if err != nil {
		slog.Warn("cannot retire; a janitor will fence this incarnation", "error", err)
	}
}

// saveFilesOfAll ends the sandboxes that cannot be captured, each with the given loss.
func (h *Host) saveFilesOfAll(uncapturable map[string]*api.Failure) error {
	var mu sync.Mutex
	var errs []error
	var all sync.WaitGroup
	for id, lost := range uncapturable {
		all.Go(func() {
			if take(h.life, h.pausing) != nil {
				return
			}
			defer func() { <-h.pausing }()
			boxes, err := h.lock(h.life, id)
			if err != nil {
				return
			}
			defer h.unlock(boxes...)
			b := boxes[0]
			if b.live.Load() == nil {
				return
			}
			if err := h.saveFilesLocked(b, lost); err != nil && h.life.Err() == nil {
				h.failLocked(b, api.Errorf(api.SandboxLost, "its host had to end it, and could not save it: %s", failureOf(err).Message))
				mu.Lock()
				defer mu.Unlock()
				errs = append(errs, fmt.Errorf("sandbox %s was not saved: %w", id, err))
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// saveFilesLocked kills a sandbox's processes, and records it as lost with its files as its saved state.
// After an error the caller must end the sandbox, which cannot run on.
func (h *Host) saveFilesLocked(b *box, lost *api.Failure) error {
	in := b.live.Load()
	capture, err := h.captureFiles(in)
	if err != nil {
		return err
	}
	defer capture.Release()
	if capture.LeftOut != "" {
		lost = &api.Failure{Kind: lost.Kind, Message: lost.Message + "; " + capture.LeftOut}
	}
	for {
		err := h.publishFilesLocked(b, capture, lost)
		switch failureOf(err).GetKind() {
		case 0, api.NotFound:
			slog.Warn("only the files of a sandbox were saved", "sandbox", b.id, "why", lost.Message)
			h.endLocked(b)
			return nil
		case api.Unavailable, api.Refused:
			slog.Warn("a sandbox's files are not saved yet; trying again", "sandbox", b.id, "error", err)
			if !sleep(h.life, leaveRetry) {
				return err
			}
		default:
			return err
		}
	}
}

// publishFilesLocked makes a capture of files alone b's saved state, and records it as lost unless lost is nil.
func (h *Host) publishFilesLocked(b *box, capture *sandbox.Capture, lost *api.Failure) error {
	up, err := h.saves.Resume(h.life, b.id)
	if err != nil {
		return err
	}
	saved, err := up.Add(h.life, capture.Root, b.record.Root)
	if err == nil {
		err = up.Flush(h.life, &saved)
	}
	if err != nil {
		up.KeepFor(b.id)
		return err
	}
	defer up.Close()
	return h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		setSaved(next, "", saved.Root, capture.Needs)
		next.Saved.FilesOnly = true
		if lost != nil {
			next.Lose(lost)
		}
		return ledger.Commit{Upload: up.ID()}, nil
	})
}

func (h *Host) captureFiles(in *instance) (*sandbox.Capture, error) {
	for failed := (captureFailures{}); ; {
		ctx, done, err := h.runtime.Alone(h.life)
		if err != nil {
			return nil, err
		}
		capture, err := h.stop(ctx, in, pause{alone: true}, in.StopWithoutProcesses)
		done()
		if err == nil || in.Err() != nil || failed.hopeless(time.Now(), api.KindOf(err), in.unexplained.Swap(false)) || !sleep(h.life, leaveRetry) {
			return capture, err
		}
	}
}
