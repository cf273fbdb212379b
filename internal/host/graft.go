package host

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// graftLife is how long forks with the same grafts share one snapshot. No child depends on it.
const graftLife = 10 * time.Minute

// Graft implements Host. It makes nothing if a source changes meanwhile, as that lends its packs (rule 3).
func (h *Host) Graft(ctx context.Context, req *api.GraftRequest) (*api.Empty, error) {
	if err := h.mayUseRecords(ctx); err != nil {
		return nil, err
	}
	sources, id, err := h.ledger.ReadGraft(ctx, req)
	if err != nil {
		return nil, err
	}
	err = h.graft(ctx, id, req, sources)
	if errors.Is(err, ledger.ErrConflict) || api.KindOf(err) == api.Corrupt && h.anyMoved(ctx, sources) {
		err = nil
	}
	return &api.Empty{}, err
}

func (h *Host) graft(ctx context.Context, id string, req *api.GraftRequest, sources []ledger.Record) error {
	if err := h.snapshotRefusal(); err != nil {
		return err
	}
	roots := make([]sandbox.Source, len(sources))
	for i, source := range sources {
		roots[i] = sandbox.Source{Root: *ledger.RootOf(source), Spec: specOf(source)}
		if err := h.checkStillStored(ctx, roots[i].Root); err != nil {
			return err
		}
	}
	writer := h.scratch.NewWriter()
	defer writer.Close()
	var manifest *snapshot.Manifest
	var err error
	if req.Containers {
		manifest, err = sandbox.ContainersDisk(ctx, h.chunks, writer, req.Grafts, roots[1:])
	} else {
		manifest, err = sandbox.Graft(ctx, h.ledger.Level(), h.chunks, writer, req.Grafts, roots)
	}
	if err != nil {
		return err
	}
	root, err := snapshot.Write(ctx, writer, manifest)
	if err == nil {
		err = h.runtime.TryGraft(ctx, root, roots[0].Root, manifest.State, roots[0].Spec.GetLimits())
	}
	if err != nil {
		return err
	}
	up, err := h.saves.Begin(ctx, save.Options{Hurry: true, Movable: true})
	if err != nil {
		return err
	}
	defer up.Close()
	saved, err := up.Add(ctx, root)
	if err == nil {
		err = up.Flush(ctx, &saved)
	}
	if err != nil {
		return err
	}
	now := time.Now()
	snap := &ledger.Snapshot{
		ID: id, Spec: &api.Spec{}, Labels: map[string]string{api.LabelGraft: ""}, Home: h.self.ID, Root: saved.Root,
		Created: now, Expires: now.Add(graftLife), NewBytes: uint64(up.Bytes()), LogicalBytes: uint64(manifest.DataBytes()),
	}
	err = h.commit(ledger.Commit{Upload: up.ID(), CloseUpload: true, Holders: sources, Put: []ledger.Record{snap}})
	if err == nil {
		up.NoteClosed()
	}
	return err
}

// anyMoved reports whether a record's packs may have been collected since it was read.
func (h *Host) anyMoved(ctx context.Context, records []ledger.Record) bool {
	for _, was := range records {
		if now, err := h.ledger.Reread(ctx, was); err != nil || ledger.RootOf(now).Manifest != ledger.RootOf(was).Manifest {
			return true
		}
	}
	return false
}

func specOf(source ledger.Record) *api.Spec {
	if image, ok := source.(*ledger.Image); ok {
		return image.Spec
	}
	return source.(*ledger.Snapshot).Spec
}
