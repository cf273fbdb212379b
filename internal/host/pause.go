package host

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// pauseGroup is how many sandboxes share an upload. More would fill packs
	// better, but would stay stopped, and in scratch, for longer.
	pauseGroup = 32
	// stopTimeout keeps one sandbox from using up the time of those that are paused with it.
	stopTimeout = 2 * time.Minute
)

// pause says how to pause.
type pause struct {
	key string
	// displaces says that no client has asked for it.
	displaces bool
	// alone says that no other pause is competing for the last of the host's room.
	alone bool
}

// Pause implements Host.
func (h *Host) Pause(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	return &api.HostOutcomes{Outcomes: h.pauseAll(ctx, req.Ids, pause{key: req.Key})}, nil
}

// pauseAll pauses sandboxes together. Those for which the host had no room then go one
// at a time, smallest first, as each that leaves makes room for the next.
func (h *Host) pauseAll(ctx context.Context, ids []string, how pause) []*api.Outcome {
	outcomes := h.pauseGroups(ctx, ids, how)
	var refused []int
	sizes := map[int]uint64{}
	for i, outcome := range outcomes {
		if in := h.running(outcome.Id); in != nil && outcome.Failure.GetKind() == api.Refused {
			refused, sizes[i] = append(refused, i), in.CaptureBytes()
		}
	}
	if len(refused) == 0 || take(ctx, h.alone) != nil {
		return outcomes
	}
	defer func() { <-h.alone }()
	slices.SortFunc(refused, func(a, b int) int { return cmp.Compare(sizes[a], sizes[b]) })
	how.alone = true
	for _, i := range refused {
		outcomes[i] = h.pauseGroups(ctx, []string{outcomes[i].Id}, how)[0]
	}
	return outcomes
}

// pauseGroups pauses sandboxes in groups. Siblings have neighbouring ids, so they
// end up in the same packs, and come back together in few reads.
func (h *Host) pauseGroups(ctx context.Context, ids []string, how pause) (outcomes []*api.Outcome) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for ids := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ids))), pauseGroup) {
		all.Go(func() {
			var group []*api.Outcome
			err := take(ctx, h.pausing)
			if err == nil {
				defer func() { <-h.pausing }()
				ctx, cancel := context.WithTimeout(ctx, saveTimeout)
				defer cancel()
				err = h.withBoxes(ctx, ids, func(boxes []*box) (err error) {
					group, err = h.pauseLocked(ctx, boxes, how)
					return err
				})
			}
			mu.Lock()
			defer mu.Unlock()
			outcomes = append(outcomes, group...)
			for _, id := range ids[len(group):] {
				outcomes = append(outcomes, &api.Outcome{Id: id, Failure: failureOf(err)})
			}
		})
	}
	all.Wait()
	return outcomes
}

// stopped is a sandbox on its way to storage.
type stopped struct {
	capture *sandbox.Capture
	root    snapshot.Root
	err     error
}

// pauseLocked saves boxes through one upload. A sandbox ends only once its own
// commit has landed; after any failure it runs on.
func (h *Host) pauseLocked(ctx context.Context, boxes []*box, how pause) ([]*api.Outcome, error) {
	if err := h.mayAnswer(ctx); err != nil {
		return nil, err
	}
	if how.alone {
		alone, done, err := h.runtime.Alone(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
		ctx = alone
	}
	up, err := h.newUpload(ctx, pack.NewUploader)
	if err != nil {
		return nil, err
	}
	defer up.close()
	saves := make(map[*box]*stopped, len(boxes))
	for _, b := range boxes {
		if how.key == "" || b.record == nil || b.record.PauseKey != how.key { // else it has been resumed since
			saves[b] = &stopped{}
		}
	}
	h.each(boxes, func(b *box) error {
		if s := saves[b]; s != nil {
			s.err = h.stopLocked(ctx, b, up, s, how.alone)
		}
		return nil
	})
	leave := func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.Incarnation, next.Displaced, next.PauseKey = "", how.displaces || h.room.load().Draining, cmp.Or(how.key, next.PauseKey)
		return ledger.Commit{Upload: up.id}, nil
	}
	up, flushed := h.flushStopped(ctx, up, boxes, saves)
	defer up.close()

	return h.each(boxes, func(b *box) error {
		s := saves[b]
		if s == nil {
			return nil
		}
		if s.capture == nil {
			if s.err == nil { // it never started, so its saved state is all that it has
				return h.updateLocked(b, leave)
			}
			return s.err
		}
		defer s.capture.Release()
		err := cmp.Or(s.err, flushed)
		if err == nil {
			err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
				setSaved(next, "", s.root, s.capture.Needs)
				return leave(next)
			})
		}
		if err == nil {
			h.endLocked(b)
			h.space.left()
		} else if h.life.Err() == nil { // else the commit may have landed
			slog.Warn("a pause has failed; the sandbox runs on", "sandbox", b.id, "error", err)
			b.live.Load().Continue()
		}
		return err
	}), nil
}

// flushStopped stores what was added to up. It returns the upload that saves' roots are then in.
func (h *Host) flushStopped(ctx context.Context, up *upload, boxes []*box, saves map[*box]*stopped) (*upload, error) {
	boxes = slices.DeleteFunc(slices.Clone(boxes), func(b *box) bool { s := saves[b]; return s == nil || s.capture == nil || s.err != nil })
	var roots []snapshot.Root
	for _, b := range boxes {
		roots = append(roots, saves[b].root)
	}
	stored, err := h.flush(ctx, written{up, roots}, func(ctx context.Context, up *upload) (roots []snapshot.Root, err error) {
		roots = make([]snapshot.Root, len(boxes))
		for i := 0; i < len(boxes) && err == nil; i++ {
			roots[i], err = up.add(ctx, saves[boxes[i]].capture.Root, boxes[i].record.Root)
		}
		return roots, err
	})
	for i, b := range boxes {
		saves[b].root = stored.roots[i]
	}
	return stored.upload, err
}

func (h *Host) stopLocked(ctx context.Context, b *box, up *upload, s *stopped, alone bool) (err error) {
	if in := b.live.Load(); in != nil && in.Err() != nil {
		h.failLocked(b, in.Err())
	}
	if err := h.ownLocked(b); err != nil || b.live.Load() == nil {
		return err
	}
	if err := take(ctx, h.saving); err != nil {
		return err
	}
	defer func() { <-h.saving }()
	done, err := h.space.admitPause(ctx, b.live.Load().CaptureBytes(), alone)
	if err != nil {
		return err
	}
	defer done()
	stopCtx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if s.capture, err = b.live.Load().Stop(stopCtx); err != nil {
		if stopCtx.Err() != nil && ctx.Err() == nil {
			return api.Errorf(api.Uncapturable, "it was not captured within %v: %v", stopTimeout, err)
		}
		return err
	}
	s.root, err = up.add(ctx, s.capture.Root, b.record.Root)
	return err
}
