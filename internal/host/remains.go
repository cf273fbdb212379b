package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The warden keeps each sandbox's files through a crash. The next daemon records those sandboxes as lost, and then saves
// their files apart from their last saves, for a resume that asks for them. See journal/salvage-after-a-crash.md.

const (
	salvagesAtOnce = 4
	// salvagePatience is how long the files may take up the host's disk.
	salvagePatience     = 10 * time.Minute
	longestSalvageRetry = 15 * time.Second
	// mostHeirs is how many daemons get the same files, in case those are why they crash.
	mostHeirs = 4
)

// A bequest names the run of a sandbox that some files are from.
type bequest struct {
	ID                string
	Epoch, Generation uint64
	// Remains is empty for that run's keys.
	Remains json.RawMessage `json:",omitempty"`
	// Heirs counts the daemons that have had it.
	Heirs int

	layer, keys *os.File
	// release gives up both, also for later daemons.
	release func()
}

// takeBequests joins each layer with its keys, and leaves all to the next daemon in turn, in case this one ends too soon.
func (h *Host) takeBequests() (layers []bequest) {
	type run struct {
		id                string
		epoch, generation uint64
	}
	keys := map[run]bequest{}
	for _, left := range h.given.Lineage.Bequests {
		b, revoke := bequest{layer: left.File}, func() {}
		_ = json.Unmarshal(left.Note, &b) // we wrote it
		if b.Heirs++; b.Heirs < mostHeirs {
			if undo, err := h.bequeath(int(left.File.Fd()), b); err == nil {
				revoke = undo
			}
		}
		b.release = func() {
			if h.life.Err() == nil {
				revoke()
			}
			_ = left.File.Close() // it was only read
		}
		if len(b.Remains) == 0 {
			keys[run{b.ID, b.Epoch, b.Generation}] = b
		} else {
			layers = append(layers, b)
		}
	}
	h.given.Lineage.Note(warden.Inherited, true)
	for i, b := range layers {
		of := run{b.ID, b.Epoch, b.Generation}
		if its, ok := keys[of]; ok {
			layers[i].keys, layers[i].release = its.layer, func() { b.release(); its.release() }
			delete(keys, of)
		}
	}
	for _, b := range keys {
		b.release()
	}
	return layers
}

func (h *Host) bequeath(fd int, b bequest) (revoke func(), err error) {
	note, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	return h.given.Keeper.Bequeath(fd, note)
}

func (b bequest) isOf(record *ledger.Sandbox) bool {
	return record != nil && !record.Paused() && !record.Destroyed && record.Epoch == b.Epoch && record.Generation == b.Generation
}

// bequeathing is startOptions for a sandbox whose files are to outlive a crash.
func (h *Host) bequeathing(record *ledger.Sandbox) sandbox.Options {
	options, b := startOptions(record), bequest{ID: record.ID, Epoch: record.Epoch, Generation: record.Generation}
	options.Bequeath = func(fd int, remains []byte) (func(), error) {
		b := b
		b.Remains = remains
		return h.bequeath(fd, b)
	}
	return options
}

func (h *Host) inherit(left []bequest) {
	worthSaving, err := h.succeed(h.life, left)
	close(h.succeeded)
	if err != nil {
		slog.Warn("cannot retire the last incarnation; a janitor will fence it", "error", err)
		worthSaving = left // which releases them
	}
	h.salvageAll(worthSaving)
}

// succeed retires the last incarnation of this warden, if there is one. It returns the files to salvage.
func (h *Host) succeed(ctx context.Context, bequests []bequest) (worthSaving []bequest, err error) {
	last := ledger.IncarnationID(h.given.Lineage.Succeed(string(h.self.ID)))
	if last == "" {
		return nil, retirePredecessor(ctx, h.ledger, h.term.predecessor)
	}
	// In its name and before it retires, so that nobody hears of a loss and not of its salvage.
	notes := salvageNotes{ledger: h.ledger, last: last, heir: h.self.ID}
	refused, err := notes.write(ctx, &ledger.Incarnation{ID: last}, bequests)
	if err == nil {
		err = h.ledger.Retire(ctx, last)
	}
	if err == nil {
		_, err = notes.write(ctx, h.self, refused)
	}
	if err != nil {
		return nil, err
	}
	for _, b := range notes.unwanted {
		go b.release()
	}
	return notes.written, nil
}

// salvageNotes say in lost sandboxes' records that their files are being salvaged.
type salvageNotes struct {
	ledger     *ledger.Ledger
	last, heir ledger.IncarnationID
	// written has the files whose notes may have been, and unwanted those whose sandboxes have moved on.
	written, unwanted []bequest
}

// write returns those that were refused because the writer is dead. Even a resume that fails changes a record, so it tries again after a conflict.
func (n *salvageNotes) write(ctx context.Context, by *ledger.Incarnation, pending []bequest) (refused []bequest, err error) {
	for len(pending) > 0 {
		ids := make([]string, len(pending))
		for i, b := range pending {
			ids[i] = b.ID
		}
		records, err := n.ledger.GetSandboxes(ctx, ids)
		if err != nil {
			return nil, err
		}
		var commits []ledger.Commit
		var tried []bequest
		for i, record := range records {
			switch ours := pending[i].isOf(record); {
			case ours && record.Failed.GetSalvage().GetBy() != "": // an earlier daemon has not finished
			case ours && record.Failed == nil && record.Incarnation == n.last:
				record.Failed = &api.Failure{Kind: api.SandboxLost, Message: "its host has started afresh"}
			default:
				n.unwanted = append(n.unwanted, pending[i])
				continue
			}
			record.NoteSalvage(&api.Salvage{By: string(n.heir)}, snapshot.Root{})
			commits, tried = append(commits, ledger.Commit{By: by, Put: []ledger.Record{record}}), append(tried, pending[i])
		}
		pending = nil
		for i, err := range n.ledger.CommitEach(ctx, commits) {
			switch {
			case errors.Is(err, ledger.ErrDead):
				refused = append(refused, tried[i])
			case errors.Is(err, ledger.ErrConflict):
				pending = append(pending, tried[i])
			default:
				n.written = append(n.written, tried[i]) // salvage passes over those that have failed
			}
		}
	}
	return refused, nil
}

// retirePredecessor spares the callers of a host that was killed, or whose machine has restarted, the rest of its lease.
func retirePredecessor(ctx context.Context, records *ledger.Ledger, id ledger.IncarnationID) error {
	if id == "" {
		return nil
	}
	before, err := records.GetMember(ctx, id)
	if err != nil || before.State == ledger.Fenced {
		return err
	}
	if !sleep(ctx, warden.Grace) {
		return ctx.Err()
	}
	switch after, err := records.GetMember(ctx, id); {
	case err != nil:
		return err
	case after.Beat > before.Beat:
		return errors.New("it is still renewing, so this machine is a copy of its machine")
	}
	return records.Retire(ctx, id)
}

func (h *Host) salvageAll(bequests []bequest) {
	ctx, cancel := context.WithTimeout(h.life, salvagePatience)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(salvagesAtOnce)
	for _, b := range bequests {
		all.Go(func() error {
			defer b.release()
			if err := panics.Catch(func() error { return h.salvage(ctx, b) }); err != nil && !errors.Is(err, errMoved) {
				slog.Warn("a sandbox's files were not salvaged", "sandbox", b.ID, "error", err)
				return h.endSalvage(b, &api.Salvage{Failure: failureOf(err).Message}, snapshot.Root{}, pack.UploadID{})
			}
			return nil
		})
	}
	_ = all.Wait() // a salvage that stays open ends with this incarnation
}

// patiently waits out what can pass, such as an outage or a lack of room.
func (b bequest) patiently(ctx context.Context, step func() error) error {
	for delay := time.Second; ; delay = min(2*delay, longestSalvageRetry) {
		err := step()
		if !passes(failureOf(err).GetKind()) || !sleep(ctx, delay) {
			return err
		}
		slog.Warn("a sandbox's files are not salvaged yet; trying again", "sandbox", b.ID, "error", err)
	}
}

// awaitingSalvage returns b's record, or errMoved if that has been resumed or destroyed.
func (h *Host) awaitingSalvage(ctx context.Context, b bequest) (*ledger.Sandbox, error) {
	records, err := h.ledger.GetSandboxes(ctx, []string{b.ID})
	if err != nil || !b.isOf(records[0]) || records[0].Failed.GetSalvage().GetBy() != string(h.self.ID) {
		return nil, cmp.Or(err, errMoved)
	}
	return records[0], nil
}

func (h *Host) salvage(ctx context.Context, b bequest) error {
	var capture *sandbox.Capture
	err := b.patiently(ctx, func() (err error) {
		if _, err = h.awaitingSalvage(ctx, b); err != nil {
			return err
		}
		began := time.Now().Add(-2 * stall.Interval) // a Status is that old at most
		capture, err = h.runtime.CaptureRemains(ctx, b.layer, b.keys, b.Remains)
		if failure := failureOf(err); failure.GetKind() == api.Unavailable && !h.troubledSince(began) { // then the files are the cause
			return api.Errorf(api.Uncapturable, "%s", failure.Message)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer capture.Release()
	return b.patiently(ctx, func() error { return h.storeSalvage(ctx, b, capture) })
}

func (h *Host) storeSalvage(ctx context.Context, b bequest, capture *sandbox.Capture) error {
	record, err := h.awaitingSalvage(ctx, b)
	if err = cmp.Or(err, h.storageRefusal()); err != nil {
		return err
	}
	if h.self.NeedsReservations() || h.reservedAsOf.Load() == nil {
		if err := h.awaitReserved(ctx); err != nil {
			return err
		}
	}
	up, err := h.saves.Resume(ctx, b.ID)
	if err != nil {
		return err
	}
	defer up.Close()
	saved, err := up.Add(ctx, capture.Root, record.Root)
	if err == nil {
		err = up.Flush(ctx, &saved)
	}
	if err != nil {
		return err
	}
	return h.endSalvage(b, &api.Salvage{}, saved.Root, up.ID())
}

func (h *Host) endSalvage(b bequest, salvage *api.Salvage, root snapshot.Root, upload pack.UploadID) error {
	for {
		record, err := h.awaitingSalvage(h.life, b)
		if err != nil {
			return err
		}
		record.NoteSalvage(salvage, root)
		if err := h.commit(ledger.Commit{Upload: upload, Put: []ledger.Record{record}}); !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// takeSalvaged makes the salvaged files the saved state of a lost sandbox that is about to be claimed.
func (h *Host) takeSalvaged(ctx context.Context, next *ledger.Sandbox) error {
	if next.Failed == nil { // a janitor has fenced its host, whose next daemon may be this one
		select {
		case <-h.succeeded:
		case <-ctx.Done():
			return ctx.Err()
		}
		if now, err := h.ledger.GetSandboxes(ctx, []string{next.ID}); err != nil || now[0] == nil || now[0].Rev != next.Rev {
			return cmp.Or(err, errMoved)
		}
		return api.Errorf(api.Invalid, "its host went silent, and has salvaged nothing so far; if only its daemon has crashed, ask again once that is back; or give the files up and resume it without `salvaged`")
	}
	salvage := next.Failed.GetSalvage()
	if by := salvage.GetBy(); by != "" {
		if host, err := h.ledger.GetMember(ctx, ledger.IncarnationID(by)); err != nil || host.State != ledger.Fenced {
			return cmp.Or(err, api.Errorf(api.Unavailable, "its files are still being salvaged"))
		}
	}
	if len(salvage.GetRoot()) == 0 && salvage.GetBy() != "" {
		return api.Errorf(api.Invalid, "its host went away while it was salvaging the files; ask again if it comes back, or give them up and resume it without `salvaged`")
	} else if len(salvage.GetRoot()) == 0 {
		return api.Errorf(api.Invalid, "none of its files were salvaged, as %s; resume it without `salvaged`", cmp.Or(salvage.GetFailure(), "its host did not keep them"))
	}
	root, err := next.Salvaged()
	if err == nil {
		err = h.checkSalvaged(ctx, root, next.Root)
	}
	if err == nil {
		setSaved(next, "", root, cpuclass.WithLevel("", level.Two))
		next.Saved.FilesOnly = true
		next.NoteSalvageTaken()
	}
	return err
}

// checkSalvaged reads what salvaged files have beyond the last save, as taking them gives that save up.
func (h *Host) checkSalvaged(ctx context.Context, salvaged, saved snapshot.Root) error {
	isOwn := func(ref pack.Ref) bool {
		_, shared := slices.BinarySearchFunc(saved.Packs, ref.Pack, pack.ID.Compare)
		return !shared
	}
	err := h.verifyStored(blob.WithCheck(ctx, func([]byte) bool { return true }), salvaged, isOwn, pack.UploadID{})
	if isDamage(err) {
		return api.Errorf(api.Corrupt, "its salvaged files are missing or damaged in the store; resume it without `salvaged` for its last save: %v", err)
	}
	return err
}
