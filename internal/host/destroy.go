package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// destroyPatience is how long Destroy waits for boxes before it kills their sandboxes.
const destroyPatience = time.Second

// Destroy implements Host.
func (h *Host) Destroy(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	if req.GivesUp {
		return giveUp(ctx, h, req)
	}
	boxes, busy, err := h.lockToDestroy(ctx, req)
	if err != nil {
		return nil, err
	}
	defer h.unlock(boxes...)
	ended := h.each(boxes, func(b *box) error {
		h.endLocked(b)
		return nil
	})
	for left := boxes; len(left) > 0; {
		if left, err = h.deleteLocked(left); err != nil {
			// Unlocking would let a killed sandbox start again from its saved state.
			h.die(fmt.Errorf("deleting sandboxes: %w", err))
			return nil, err
		}
	}
	for i, b := range boxes {
		if ended[i] = (&api.Outcome{Id: b.id}); b.record != nil {
			ended[i].Failure = failureOf(errMoved)
		}
	}
	return &api.HostOutcomes{Outcomes: append(ended, busy...)}, nil
}

// lockToDestroy also returns the outcomes of those that it passes over.
func (h *Host) lockToDestroy(ctx context.Context, req *api.HostBatch) (boxes []*box, busy []*api.Outcome, err error) {
	if req.IfIdle {
		for _, id := range slices.Compact(slices.Sorted(slices.Values(req.Ids))) {
			b := h.enterBox(id)
			select {
			case b.lock <- struct{}{}:
				boxes = append(boxes, b)
			default:
				h.leaveBox(b)
				busy = append(busy, &api.Outcome{Id: id, Failure: failureOf(errMoved)})
			}
		}
		return boxes, busy, nil
	}
	// A box may be locked for a capture that only killing will end (rule 12). If the caller then gives up, noteEnd records the loss.
	impatient := time.AfterFunc(destroyPatience, func() {
		for _, id := range req.Ids {
			if in := h.running(id); in != nil {
				go in.Destroy()
			}
		}
	})
	defer impatient.Stop()
	boxes, err = h.lock(ctx, req.Ids...)
	for _, b := range boxes {
		b.record = nil // whoever asks has left a tombstone
	}
	return boxes, nil, err
}

// deleteLocked deletes those records that are ours, and returns the boxes to try again.
func (h *Host) deleteLocked(boxes []*box) (again []*box, err error) {
	if err := h.readLocked(h.life, boxes); err != nil {
		return nil, err
	}
	var commits []ledger.Commit
	var ours []*box
	for _, b := range boxes {
		if b.record != nil && b.record.Incarnation == h.self.ID {
			commits, ours = append(commits, ledger.Commit{Delete: []ledger.Record{b.record}}), append(ours, b)
		}
	}
	for i, err := range h.commitEach(commits) {
		record := ours[i].record
		switch ours[i].record = nil; {
		case err == nil:
			ours[i].leftLog.noteDestroyed(record)
		case errors.Is(err, ledger.ErrConflict):
			again = append(again, ours[i])
		default:
			slog.Warn("cannot delete a record", "sandbox", ours[i].id, "error", err)
			if again = append(again, ours[i]); !sleep(h.life, time.Second/time.Duration(len(ours))) {
				return nil, err
			}
		}
	}
	return again, nil
}
