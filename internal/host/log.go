package host

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// GetLog implements Host.
func (h *Host) GetLog(ctx context.Context, req *api.GetRequest) (*api.CommandLog, error) {
	if err := h.mayAnswer(ctx); err != nil {
		return nil, err
	}
	in := h.running(req.Id)
	if in == nil {
		return nil, errMoved
	}
	return in.Commands().Log()
}

// GetSavedLog implements Host.
func (h *Host) GetSavedLog(ctx context.Context, req *api.GetRequest) (*api.CommandLog, error) {
	for _, like := range []ledger.Record{&ledger.Sandbox{ID: req.Id}, &ledger.Snapshot{ID: req.Id}} {
		record, err := h.ledger.Reread(ctx, like)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if box, ok := record.(*ledger.Sandbox); ok && isAsItsImage(box) {
			return &api.CommandLog{Saved: true}, nil
		}
		log, err := h.runtime.SavedLog(ctx, *ledger.RootOf(record))
		if api.KindOf(err) != api.Corrupt {
			return log, err
		}
		// Nothing held its packs, so they may have been collected after the record changed.
		now, rereadErr := h.ledger.Reread(ctx, like)
		if rereadErr != nil || ledger.RootOf(now).Manifest != ledger.RootOf(record).Manifest {
			return nil, api.Errorf(api.Unavailable, "%s changed while its log was being read", req.Id)
		}
		return nil, err
	}
	return nil, api.Errorf(api.NotFound, "there is no sandbox or snapshot %q", req.Id)
}

// isAsItsImage reports whether a sandbox's saved state is still the image that it was made from.
func isAsItsImage(record *ledger.Sandbox) bool {
	return record.Parent == "" && record.Saved.GetSnapshot() != "" && record.Saved.Snapshot == record.Spec.GetImage()
}
