package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func (h *Host) newPipeline() *save.Pipeline {
	return save.New(save.Config{
		Ledger: uploadLedger{h}, Store: h.writer(), Chunks: h.chunks, Keep: h.keep,
		Check:   func(ctx context.Context) error { return h.checkStore(ctx, ctx) },
		Written: func(bytes uint64) { h.written.Add(bytes) },
	})
}

type uploadLedger struct{ *Host }

func (h uploadLedger) OpenUpload(ctx context.Context) (pack.UploadID, error) {
	return h.ledger.Uploads.OpenUpload(ctx, h.self)
}

func (h uploadLedger) CloseUpload(id pack.UploadID) {
	if len(h.pausing) > 1 { // endWave closes what no renewal has
		h.self.CloseUploadLater(id)
		return
	}
	go func() { _ = h.ledger.Uploads.CloseUpload(h.life, h.self, id) }() // or else a renewal does
}

// keep caches a pack that has just been written, unless sandboxes are leaving in such numbers that it would only slow them.
func (h *Host) keep(id pack.ID, data []byte) {
	if len(h.pausing) < cap(h.pausing) {
		h.chunks.Keep(id, data)
	}
}

// spillStore is the pack.SpillStore of a host. Nothing is committed from its uploads, so their packs are collected once they close.
type spillStore struct{ uploadLedger }

func (h spillStore) Put(ctx context.Context, name string, data []byte) error {
	h.written.Add(uint64(len(data)))
	return h.writer().Put(ctx, name, data)
}

// setSaved makes root the sandbox's last acknowledged state, under the name of a snapshot or none.
func setSaved(record *ledger.Sandbox, name string, root snapshot.Root, needs string) {
	record.Root, record.Needs, record.OpenFileBytes, record.FromBackup = root, needs, 0, false
	record.Saved = &api.Saved{Snapshot: name, Digest: root.Digest().String(), At: timestamppb.Now()}
}

// snapshotRefusal returns nil while the store and etcd have room for a snapshot.
func (h *Host) snapshotRefusal() error {
	return cmp.Or(h.storageRefusal(), h.ledger.Space.CheckSpace())
}

// TakeSnapshot implements Host.
func (h *Host) TakeSnapshot(ctx context.Context, req *api.TakeSnapshotRequest) (res *api.Snapshot, err error) {
	began := time.Now()
	id := ledger.DeriveID(req.Target.GetSandbox(), req.Target.GetKey())
	err = h.withCaughtUp(ctx, req.Target, func(b *box, in *instance) error {
		if b.record.Line == id { // a retry
			return ledger.ErrConflict
		}
		if err := h.snapshotRefusal(); err != nil {
			return err
		}
		snap := &ledger.Snapshot{ID: id, Sandbox: b.id, Home: h.self.ID, Created: began, Labels: req.Labels}
		if ttl := req.Ttl.AsDuration(); ttl > 0 {
			snap.Expires = began.Add(ttl)
		}
		timing := &api.Timing{QueueUs: time.Since(began).Microseconds()}
		outside, err := h.snapshotLocked(ctx, b, in, snap, timing)
		if in.ForgetUnreadable(err) {
			outside, err = h.snapshotLocked(ctx, b, in, snap, timing)
		}
		if err != nil {
			return err
		}
		h.witnessSoon(ctx, snap.Rev)
		res = snap.API()
		res.Timing, res.OutsideConnections = timing, outside
		return nil
	})
	if errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrRepeated) { // an earlier try has saved it
		snap, err := h.ledger.GetSnapshot(ctx, id)
		if err != nil {
			return nil, err
		}
		return snap.API(), nil
	}
	return res, err
}

// withCaughtUp is withRunning once the sandbox's jobs have had the time that they are owed. That wait holds up no pause.
func (h *Host) withCaughtUp(ctx context.Context, target *api.Target, fn func(*box, *instance) error) error {
	for {
		var behind *instance
		err := h.withRunning(ctx, target, func(b *box, in *instance) error {
			if in.Sandbox == nil || !in.Sandbox.Commands().Owes() {
				return fn(b, in)
			}
			behind = in
			return nil
		})
		if err != nil || behind == nil {
			return err
		}
		if err := behind.CatchUp(ctx); err != nil {
			return err
		}
	}
}

// snapshotLocked returns the capture's outside connections, which a record below level 5 cannot hold.
func (h *Host) snapshotLocked(ctx context.Context, b *box, in *instance, snap *ledger.Snapshot, timing *api.Timing) ([]string, error) {
	began := time.Now()
	capture, err := in.BeginSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Release()
	timing.StoppedUs, timing.RunUs = capture.Stopped.Microseconds(), time.Since(began).Microseconds()
	snap.Needs, snap.LogicalBytes = capture.Needs, capture.LogicalBytes
	if h.ledger.Level() >= level.Five {
		snap.OutsideConnections = capture.OutsideConnections
	}

	sample, err := snapshot.SampleUnsaved(ctx, h.chunks, capture.Root)
	if err != nil {
		return nil, err
	}
	lenders := h.findLenders(ctx, sample, b.record.Line)
	err = h.publishLocked(ctx, b, capture, snap, lenders, timing)
	if errors.Is(err, errBadLoan) || errors.Is(err, ledger.ErrConflict) && len(lenders) > 0 { // or one was deleted or compacted meanwhile
		err = h.publishLocked(ctx, b, capture, snap, nil, timing)
	}
	if err == nil {
		h.lenders.Add(snap.ID, sample)
	}
	return capture.OutsideConnections, err
}

// findLenders returns strangers' snapshots that hold much of the sampled data already.
func (h *Host) findLenders(ctx context.Context, sample snapshot.Sample, own string) (lenders []ledger.Record) {
	for _, id := range h.lenders.Suggest(sample) {
		if id == own {
			continue
		}
		if lender, err := h.ledger.GetSnapshot(ctx, id); err == nil { // doing without only costs space
			lenders = append(lenders, lender)
		}
	}
	return lenders
}

var errBadLoan = errors.New("a lender's copy is missing or damaged")

// verifyLoan checks what saved has in lenders' packs where captured, which it was made from, has something else.
func (h *Host) verifyLoan(ctx context.Context, captured, saved snapshot.Root, upload pack.UploadID, lenders []snapshot.Root) error {
	own, lent := map[pack.Ref]bool{}, map[pack.ID]bool{}
	err := snapshot.Walk(ctx, h.chunks, captured, func(ref pack.Ref, isLeaf bool) (bool, error) {
		if isLeaf && ref.Pack.IsScratch() || own[ref] {
			return false, ctx.Err()
		}
		own[ref] = true
		return ref.Pack.IsScratch(), ctx.Err()
	})
	if err != nil {
		return err
	}
	for _, lender := range lenders {
		for _, id := range lender.Packs {
			lent[id] = true
		}
	}
	err = h.verifyStored(ctx, saved, func(ref pack.Ref) bool { return lent[ref.Pack] && !own[ref] }, upload)
	if isDamage(err) {
		slog.Warn("a snapshot stores its own copy, as a stranger's cannot be read", "error", err)
		return errBadLoan
	}
	return err
}

// publishLocked uploads what is new in a capture, beside its trial. After both it commits that as snap and as b's saved state.
func (h *Host) publishLocked(ctx context.Context, b *box, capture *sandbox.Capture, snap *ledger.Snapshot, lenders []ledger.Record, timing *api.Timing) error {
	began, root := time.Now(), capture.Root
	up, err := h.saves.Begin(ctx, save.Options{Hurry: true, Movable: true})
	if err != nil {
		return err
	}
	defer up.Close()
	known := []snapshot.Root{b.record.Root}
	for _, lender := range lenders {
		known = append(known, *ledger.RootOf(lender))
	}
	saved, err := up.Add(ctx, root, known...)
	if err != nil {
		return err
	}
	if err := up.Flush(ctx, &saved); err != nil {
		return err
	}
	snap.Root = saved.Root
	if len(lenders) > 0 {
		if err := h.verifyLoan(ctx, root, snap.Root, up.ID(), known[1:]); err != nil {
			return err
		}
	}
	timing.UploadUs = time.Since(began).Microseconds()
	if err := capture.AwaitTrial(); err != nil {
		return err
	}
	tried := time.Now()
	timing.RunUs += tried.Sub(began).Microseconds() - timing.UploadUs

	snap.NewBytes, snap.Untried = uint64(up.Bytes()), capture.Trial.Untried()
	given := snap.Labels
	err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		snap.Labels = map[string]string{} // only now are the sandbox's known to be its latest
		maps.Copy(snap.Labels, next.Labels)
		maps.Copy(snap.Labels, given)
		snap.Parent, snap.Spec, next.Line = next.Line, next.Spec, snap.ID
		setSaved(next, snap.ID, snap.Root, snap.Needs)
		next.Saved.Untried = snap.Untried
		return ledger.Commit{Upload: up.ID(), CloseUpload: true, Once: snap.ID, Holders: lenders, Put: []ledger.Record{snap}}, nil
	})
	if err == nil {
		up.NoteClosed()
		if in := b.live.Load(); in != nil {
			in.stored.Add(snap.NewBytes)
		}
	} else {
		snap.Labels = given
	}
	timing.EtcdUs = time.Since(tried).Microseconds()
	return err
}
