package gateway

import (
	"context"
	"errors"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A snapshot's id comes from its key, which a program may use for another state.

// checkDigests fails if one of those snapshots is not the one that its caller knows.
func (g *Gateway) checkDigests(ctx context.Context, digests map[string]string) error {
	if len(digests) > maxGrafts+1 {
		return invalid("a call has at most %d snapshots", maxGrafts+1)
	}
	for id, digest := range digests {
		if strings.HasPrefix(id, imageDigestPrefix) {
			continue
		}
		snap, err := g.ledger.GetSnapshot(ctx, id)
		if err == nil && snap.Root.Digest().String() != digest {
			return api.Errorf(api.NotFound, "the snapshot %s is gone, and its key has given that id to another state", id)
		} else if err != nil && !errors.Is(err, ledger.ErrNotFound) { // which the call meets itself, unless it is a repeat
			return err
		}
	}
	return nil
}

// imageDigestPrefix comes before an image's name among a request's digests.
const imageDigestPrefix = "image "

// checkImageDigests fails if an image among a graft's sources is not the one that its caller knows by that name.
func checkImageDigests(sources []ledger.Record, digests map[string]string) error {
	for _, source := range sources {
		image, ok := source.(*ledger.Image)
		if !ok {
			continue
		}
		known := digests[imageDigestPrefix+image.Name]
		if known != "" && known != image.Root.Digest().String() {
			return api.Renamed(image.Name)
		}
	}
	return nil
}

// checkNotUndone is for a snapshot that an earlier call with target's key has taken. It fails if the sandbox has since gone
// back to before that, and the caller knows of that. Where a snapshot in between is deleted, it fails if that may be so.
func (g *Gateway) checkNotUndone(ctx context.Context, target *api.Target, taken *api.Snapshot) error {
	record, err := g.ledger.GetSandbox(ctx, target.Sandbox)
	if err == nil && (record.Destroyed || record.Generation == 1 || target.Generation != 0 && target.Generation != record.Generation) {
		return nil
	}
	if err == nil {
		for line := record.Line; line != taken.Id && err == nil; {
			var snap *ledger.Snapshot
			if line != "" && line != taken.Parent {
				if snap, err = g.ledger.GetSnapshot(ctx, line); err != nil {
					break
				}
			}
			if snap == nil || snap.Created.Before(taken.Created.AsTime()) {
				return api.Errorf(api.AlreadyExists, "this key has taken the snapshot %s, of a state that has been undone since; use a new key", taken.Id)
			}
			line = snap.Parent
		}
	}
	if !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	if record != nil && record.MayHaveUndone(taken.Created.AsTime()) {
		return api.Errorf(api.AlreadyExists, "this key has taken the snapshot %s, of a state that a rollback may have undone since; use a new key", taken.Id)
	}
	return nil
}
