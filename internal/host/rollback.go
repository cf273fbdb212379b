package host

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Rollback implements Host.
func (h *Host) Rollback(ctx context.Context, req *api.RollbackRequest) (*api.GuestResponse, error) {
	res := &api.GuestResponse{}
	err := h.withBoxes(ctx, []string{req.Target.GetSandbox()}, func(boxes []*box) error {
		b := boxes[0]
		if err := h.ownLocked(b); err != nil {
			return err
		}
		var err error
		if b.record.RolledBackBy(req.Target.Key) {
			res.Generation, err = h.generationMadeBy(ctx, b.record, req)
		} else if err = b.record.Check(req.Target.Generation); err == nil {
			if err = h.rollbackLocked(ctx, b, req); err == nil {
				res.Generation = b.record.Generation
			} else if errors.Is(err, ledger.ErrRepeated) { // the record has had too many keys since
				res.Generation, err = h.generationMadeBy(ctx, b.record, req)
			}
		}
		if err != nil {
			return err
		}
		// It has happened, so it cannot be refused. The next call tries to start it again.
		if err := h.ensureLocked(ctx, b); api.KindOf(err) != api.Refused {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return res, h.mayAnswer(ctx)
}

// generationMadeBy answers the repeat of a rollback. Whatever has happened since is still news to a caller that has a generation.
func (h *Host) generationMadeBy(ctx context.Context, record *ledger.Sandbox, req *api.RollbackRequest) (uint64, error) {
	target := req.Target
	first, err := h.ledger.Keys.AnswerOf(ctx, ledger.OnceFor("rollback", target))
	if to := first.GetSnapshot(); to != "" && to != req.Snapshot {
		return 0, api.Errorf(api.AlreadyExists, "this key has rolled the sandbox back to another snapshot, %s", to)
	}
	if made := first.GetGeneration(); err != nil || made != 0 && (target.Generation == made-1 || target.Generation == made) {
		return made, err
	}
	return record.Generation, record.Check(target.Generation)
}

// rollbackLocked commits only a state that checkRollback has passed, because the commit cannot be undone.
// It starts over if the snapshot is compacted, deleted or replaced meanwhile.
func (h *Host) rollbackLocked(ctx context.Context, b *box, req *api.RollbackRequest) error {
	var passed snapshot.Root
	for {
		snap, err := h.ledger.GetSnapshot(ctx, req.Snapshot)
		if err != nil {
			return err
		}
		if !snap.Spec.GetRestrictions().Include(b.record.Spec.GetRestrictions()) {
			return api.Errorf(api.Invalid, "the snapshot's processes may have privileges that this sandbox has dropped")
		}
		if !snap.Spec.HasContainersOf(b.record.Spec) {
			return api.Errorf(api.Invalid, "the snapshot has other containers than this sandbox; fork it instead")
		}
		if !proto.Equal(snap.Spec.GetRunOptions(), b.record.Spec.GetRunOptions()) {
			return api.Errorf(api.Invalid, "the snapshot has another host name, other ulimits or another tmpfs than this sandbox; fork it instead")
		}
		if !snap.Root.Equal(passed) {
			err = h.checkRollback(ctx, snap, b.record.Spec, req.Force)
		}
		if api.KindOf(err) == api.Corrupt && h.anyMoved(ctx, []ledger.Record{snap}) {
			continue
		}
		if err != nil {
			return err
		}
		passed = snap.Root

		// From the commit on, the old instance's packs may be collected and its
		// generation is stale, so no new call may reach it.
		old := b.live.Swap(nil)
		err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
			next.Rollback(snap, req.Target.Key)
			next.NoteUndone(snap)
			made := &api.Answer{Generation: next.Generation, Snapshot: req.Snapshot}
			return ledger.Commit{Once: ledger.OnceFor("rollback", req.Target), Answer: made, Holders: []ledger.Record{snap}}, nil
		})
		b.live.Store(old)
		if err == nil {
			h.endLocked(b)
		}
		if !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// checkRollback returns nil once snap has been restored on trial with the sandbox's spec. With force there is no trial,
// and only a snapshot whose files cannot be had either is refused.
func (h *Host) checkRollback(ctx context.Context, snap *ledger.Snapshot, spec *api.Spec, force bool) error {
	if err := h.checkReadable(ctx, snap.Root, snap.Needs); err != nil {
		return err
	}
	err := h.checkStillStored(ctx, snap.Root)
	if err == nil {
		_, err = snapshot.OpenGuarded(ctx, h.chunks, snap.Root, func() error { return errEnough }) // a large state is not read twice
	}
	if errors.Is(err, errEnough) {
		err = nil
	}
	if err == nil && !force {
		if err := take(ctx, h.working); err != nil {
			return err
		}
		err = h.runtime.TryRollback(ctx, snap.Root, spec)
		<-h.working
	}
	switch failure := failureOf(err); {
	case failure.GetKind() == api.Corrupt || failure.GetKind() == api.Incompatible || failure.GetKind() == api.LimitExceeded:
		return api.Errorf(failure.Kind, "snapshot %s cannot be restored, so the sandbox is as it was: %s", snap.ID, failure.Message)
	case force || ctx.Err() != nil:
		return ctx.Err()
	}
	return err
}
