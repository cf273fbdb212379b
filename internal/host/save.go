package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/blob"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/pack"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/snapshot"
)

const (
	spareUploads = 4
	// pauseGroup is how many sandboxes share an upload. More would fill packs
	// better, but would stay stopped, and in scratch, for longer.
	pauseGroup = 32
	// saveTimeout ends a save that the store never lets finish.
	saveTimeout = 5 * time.Minute
	// stopTimeout keeps one sandbox from using up the time of those that are paused with it.
	stopTimeout = 2 * time.Minute
)

// An upload is open in the ledger (rule 2) until close, or until a commit closes it.
type upload struct {
	*pack.Uploader
	host     *Host
	rewriter *snapshot.Rewriter
	id       pack.UploadID
	closed   bool
}

func (h *Host) openUploads() {
	for {
		id, err := h.ledger.OpenUpload(h.life, h.self)
		if err != nil {
			if sleep(h.life, time.Second) {
				continue
			}
			return
		}
		select {
		case h.uploads <- id:
		case <-h.life.Done():
			return
		}
	}
}

func (h *Host) newUpload(ctx context.Context, uploader func(blob.Store, pack.UploadID, func(pack.ID, []byte)) *pack.Uploader) (up *upload, err error) {
	up = &upload{host: h}
	select {
	case up.id = <-h.uploads:
	default:
		if up.id, err = h.ledger.OpenUpload(ctx, h.self); err != nil {
			return nil, err
		}
	}
	up.Uploader = uploader(h.config.Store, up.id, h.keep)
	up.rewriter = snapshot.NewRewriter(h.chunks, up.Uploader, pack.ID.IsScratch)
	return up, nil
}

// keep caches a pack that has just been written, unless sandboxes are leaving in such numbers that it would only slow them.
func (h *Host) keep(id pack.ID, data []byte) {
	if len(h.pausing) < cap(h.pausing) {
		h.chunks.Keep(id, data)
	}
}

// add moves a root out of scratch. It stores nothing that known has already.
func (up *upload) add(ctx context.Context, root snapshot.Root, known ...snapshot.Root) (snapshot.Root, error) {
	return up.rewriter.Rewrite(ctx, root, known...)
}

func (up *upload) close() {
	up.Abort()
	up.host.written.Add(uint64(up.Bytes()))
	if !up.closed {
		go func() { _ = up.host.ledger.CloseUpload(up.host.life, up.host.self, up.id) }() // or else a renewal does
	}
}

// setSaved makes root the sandbox's last acknowledged state, under the name of a snapshot or none.
func setSaved(record *ledger.Sandbox, name string, root snapshot.Root, needs string) {
	record.Root, record.Needs = root, needs
	record.Saved = &api.Saved{Snapshot: name, Digest: root.Digest().String(), At: timestamppb.Now()}
}

// TakeSnapshot implements Host.
func (h *Host) TakeSnapshot(ctx context.Context, req *api.TakeSnapshotRequest) (res *api.Snapshot, err error) {
	began := time.Now()
	id := ledger.DeriveID(req.Target.GetSandbox(), req.Target.GetKey())
	err = h.withRunning(ctx, req.Target, func(b *box, in *instance) error {
		if b.record.Line == id { // a retry
			return ledger.ErrConflict
		}
		if err := h.room.storageRefusal(); err != nil {
			return err
		}
		snap := &ledger.Snapshot{ID: id, Sandbox: b.id, Home: h.self.ID, Created: began, Labels: map[string]string{}}
		maps.Copy(snap.Labels, b.record.Labels)
		maps.Copy(snap.Labels, req.Labels)
		if ttl := req.Ttl.AsDuration(); ttl > 0 {
			snap.Expires = began.Add(ttl)
		}
		timing := &api.Timing{QueueUs: time.Since(began).Microseconds()}
		if err := h.snapshotLocked(ctx, b, in, snap, timing); err != nil {
			return err
		}
		res = snap.API()
		res.Timing = timing
		return nil
	})
	if errors.Is(err, ledger.ErrConflict) { // an earlier try has saved it
		snap, err := h.ledger.GetSnapshot(ctx, id)
		if err != nil {
			return nil, err
		}
		return snap.API(), nil
	}
	return res, err
}

func (h *Host) snapshotLocked(ctx context.Context, b *box, in *instance, snap *ledger.Snapshot, timing *api.Timing) error {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	began := time.Now()
	capture, err := in.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer capture.Release()
	timing.StoppedUs, timing.RunUs = capture.Stopped.Microseconds(), time.Since(began).Microseconds()
	snap.Needs, snap.LogicalBytes = capture.Needs, capture.LogicalBytes

	sample, err := snapshot.SampleUnsaved(ctx, h.chunks, capture.Root)
	if err != nil {
		return err
	}
	lenders := h.findLenders(ctx, sample, b.record.Line)
	err = h.publishLocked(ctx, b, capture.Root, snap, lenders, timing)
	if errors.Is(err, ledger.ErrConflict) && len(lenders) > 0 { // one was deleted or compacted meanwhile
		err = h.publishLocked(ctx, b, capture.Root, snap, nil, timing)
	}
	if err == nil {
		h.lenders.Add(snap.ID, sample)
	}
	return err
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

// publishLocked uploads what is new in root, and commits it as snap and as b's saved state.
func (h *Host) publishLocked(ctx context.Context, b *box, root snapshot.Root, snap *ledger.Snapshot, lenders []ledger.Record, timing *api.Timing) error {
	began := time.Now()
	up, err := h.newUpload(ctx, pack.NewUploader)
	if err != nil {
		return err
	}
	defer up.close()
	up.rewriter.Hurry = true
	known := []snapshot.Root{b.record.Root}
	for _, lender := range lenders {
		known = append(known, *ledger.RootOf(lender))
	}
	if snap.Root, err = up.add(ctx, root, known...); err != nil {
		return err
	}
	if err := up.Flush(ctx); err != nil {
		return err
	}
	uploaded := time.Now()

	snap.NewBytes = uint64(up.Bytes())
	err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		snap.Parent, snap.Spec, next.Line = next.Line, next.Spec, snap.ID
		setSaved(next, snap.ID, snap.Root, snap.Needs)
		return ledger.Commit{Upload: up.id, CloseUpload: true, Holders: lenders, Put: []ledger.Record{snap}}, nil
	})
	up.closed = err == nil
	timing.UploadUs, timing.EtcdUs = uploaded.Sub(began).Microseconds(), time.Since(uploaded).Microseconds()
	return err
}

// Pause implements Host.
func (h *Host) Pause(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	return &api.HostOutcomes{Outcomes: h.pauseAll(ctx, req.Ids, req.Key)}, nil
}

// pauseAll pauses sandboxes in groups. Siblings have neighbouring ids, so they
// end up in the same packs, and come back together in few reads.
func (h *Host) pauseAll(ctx context.Context, ids []string, key string) (outcomes []*api.Outcome) {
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
					group, err = h.pauseLocked(ctx, boxes, key)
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
func (h *Host) pauseLocked(ctx context.Context, boxes []*box, key string) ([]*api.Outcome, error) {
	if err := h.mayAnswer(ctx); err != nil {
		return nil, err
	}
	up, err := h.newUpload(ctx, pack.NewUploader)
	if err != nil {
		return nil, err
	}
	defer up.close()
	saves := make(map[*box]*stopped, len(boxes))
	for _, b := range boxes {
		if key == "" || b.record == nil || b.record.PauseKey != key { // else it has been resumed since
			saves[b] = &stopped{}
		}
	}
	h.each(boxes, func(b *box) error {
		if s := saves[b]; s != nil {
			s.err = h.stopLocked(ctx, b, up, s)
		}
		return nil
	})
	leave := func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.Incarnation, next.Displaced, next.PauseKey = "", h.room.load().Draining, cmp.Or(key, next.PauseKey)
		return ledger.Commit{Upload: up.id}, nil
	}
	flushed := up.Flush(ctx)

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
		} else if h.life.Err() == nil { // else the commit may have landed
			slog.Warn("a pause has failed; the sandbox runs on", "sandbox", b.id, "error", err)
			b.live.Load().Continue()
		}
		return err
	}), nil
}

func (h *Host) stopLocked(ctx context.Context, b *box, up *upload, s *stopped) (err error) {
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
