package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A box is this host's slot for one sandbox id. It exists while the sandbox is
// here, or while somebody holds or awaits its lock.
type box struct {
	id string
	// lock is held for every change to the sandbox's life. Ordinary calls do not take it.
	lock chan struct{}
	// users hold the lock or await it, and some have since usedSince. These and waits are guarded by Host.mu.
	users     int
	usedSince time.Time
	waits     ledger.Waits
	// yield, if set, makes a periodic save let go of the lock. It is guarded by Host.mu too.
	yield func()

	// live is nil unless the sandbox is here. It is written under lock.
	live atomic.Pointer[instance]
	// hold is the pause that the host owes the sandbox, and that nobody waits for. It outlasts a rollback.
	hold owedPause
	// record is the latest that this host has seen, or nil. Guarded by lock.
	record *ledger.Sandbox
	// leftLog is guarded by lock too.
	leftLog *leftLog
}

// An instance is one run of a sandbox, from its start to its end on this host.
type instance struct {
	Life
	inside
	// began is the record that it started from. It never changes.
	began   *ledger.Sandbox
	unwatch func() bool
	// at is its place in Host.all, and is guarded by Host.mu.
	at int
	// unexplained says that a pause has failed to capture it, although etcd, the store and the disk were well.
	unexplained atomic.Bool
	// failedReads is how many reads of the store had failed on this host when a pause last failed to capture it.
	failedReads atomic.Int64
	// unsaved says why its last periodic save failed, if it did.
	unsaved atomic.Pointer[string]
	// stored is what its snapshots have added to the store.
	stored atomic.Uint64

	cutFollowers cutFollowers
}

var errMoved = api.Errorf(api.Moved, "the sandbox is not on this host")

// lock returns the boxes of ids, locked, in order of id and without repeats.
func (h *Host) lock(ctx context.Context, ids ...string) ([]*box, error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	defer phase.Enter(ctx, phase.Queue)()
	boxes := make([]*box, 0, len(ids))
	for _, id := range ids {
		b := h.enterBox(id)
		if err := take(ctx, b.lock); err != nil {
			h.leaveBox(b)
			h.unlock(boxes...)
			return nil, err
		}
		boxes = append(boxes, b)
	}
	return boxes, nil
}

func (h *Host) unlock(boxes ...*box) {
	for _, b := range boxes {
		if b.live.Load() == nil {
			b.record = nil // only a running sandbox's record can be trusted to stay ours
		}
		h.shelveLogLocked(b)
		<-b.lock
		h.leaveBox(b)
	}
}

func (h *Host) enterBox(id string) *box {
	h.mu.Lock()
	defer h.mu.Unlock()
	b := h.boxes[id]
	if b == nil {
		b = &box{id: id, lock: make(chan struct{}, 1)}
		h.boxes[id] = b
	}
	if b.users++; b.users == 1 {
		b.usedSince = time.Now()
	}
	if b.yield != nil {
		b.yield()
	}
	return b
}

func (h *Host) leaveBox(b *box) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if b.users--; b.users == 0 && b.live.Load() == nil {
		delete(h.boxes, b.id)
	} else if b.users == 0 && time.Since(b.usedSince) >= leastWait {
		b.waits.Add(b.usedSince)
	}
}

// running returns the instance of id, or nil.
func (h *Host) running(id string) *instance {
	h.mu.Lock()
	defer h.mu.Unlock()
	if b := h.boxes[id]; b != nil {
		return b.live.Load()
	}
	return nil
}

func (h *Host) instances() []*instance {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.all)
}

func (h *Host) list(in *instance) {
	h.mu.Lock()
	defer h.mu.Unlock()
	in.at, h.all = len(h.all), append(h.all, in)
}

func (h *Host) unlist(in *instance) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := len(h.all) - 1
	h.all[last].at, h.all[in.at] = in.at, h.all[last]
	h.all = slices.Delete(h.all, last, last+1)
}

// readLocked reads the records of the boxes that have none.
func (h *Host) readLocked(ctx context.Context, boxes []*box) error {
	var ids []string
	var unread []*box
	for _, b := range boxes {
		if b.record == nil {
			ids, unread = append(ids, b.id), append(unread, b)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	defer phase.Enter(ctx, phase.Etcd)()
	records, err := h.ledger.GetSandboxes(ctx, ids)
	if err != nil {
		return err
	}
	for i, b := range unread {
		b.record = records[i]
	}
	return nil
}

// ownLocked returns nil if b's record is of a sandbox that should be running here.
func (h *Host) ownLocked(b *box) error {
	switch r := b.record; {
	case r == nil || r.Destroyed && r.Incarnation == h.self.ID && b.live.Load() == nil:
		return api.Errorf(api.NotFound, "there is no sandbox %q", b.id)
	case r.Incarnation != h.self.ID:
		return errMoved
	default:
		return r.Check(0)
	}
}

// ensureLocked makes b's sandbox run here, if its record, as read, says that it should.
func (h *Host) ensureLocked(ctx context.Context, b *box) error {
	// Not the caller's context: a start that was given up half way would be work lost for the next.
	return h.ensureWithinLocked(ctx, h.life, b)
}

// ensureWithinLocked gives up a start that is under way when life ends.
func (h *Host) ensureWithinLocked(ctx, life context.Context, b *box) error {
	if err := h.ownLocked(b); err != nil || b.live.Load() != nil {
		return err
	}
	if h.isWitnessed(b.record) {
		return h.startLocked(ctx, life, b, nil)
	}
	if done, err := h.startBesideWitnessLocked(ctx, life, b); done {
		return err
	}
	if err := h.witnessClaim(ctx, life, b.record); err != nil {
		return err
	}
	return h.startLocked(ctx, life, b, nil)
}

// startLocked takes a sandbox.Options.BeforeRunning.
func (h *Host) startLocked(ctx, life context.Context, b *box, beforeRunning func() error) error {
	if err := h.checkStillStored(life, b.record.Root); err != nil {
		return err
	}
	defer phase.Enter(ctx, phase.Queue)()
	if err := take(ctx, h.working); err != nil {
		return err
	}
	defer h.stuck.watch(h.chunks, func() { <-h.working }, b.record)()
	if err := h.mayUseRecords(ctx); err != nil {
		return err
	}
	options := h.bequeathing(b.record)
	options.BeforeRunning = beforeRunning
	started, err := h.runtime.Start(phase.Lend(life, ctx), b.record.Root, options)
	if err == nil {
		h.installLocked(b, started)
	}
	return err
}

func startOptions(record *ledger.Sandbox) sandbox.Options {
	// Only a pause saves a sandbox under no name. Any other state is also its
	// relatives', and the calls made to it are not theirs.
	options := sandbox.Options{ID: record.ID, Spec: record.Spec, Child: record.Saved.GetSnapshot() != ""}
	options.FromImage, options.Labels = isAsItsImage(record), record.Labels
	if saved := record.Saved.GetAt().AsTime(); record.Displaced {
		options.Displaced = time.Since(saved)
	} else if record.AskedAt.After(saved) {
		options.Displaced = record.AskedAt.Sub(saved)
	}
	return options
}

// installLocked makes started the sandbox of b's record.
func (h *Host) installLocked(b *box, started Life) {
	in := &instance{Life: started, began: new(*b.record)}
	in.Sandbox, _ = started.(*sandbox.Sandbox) // a paper one has no inside
	h.governor.Add(b.id, cmp.Or(b.record.Parent, b.record.Spec.GetImage()), in.Sandbox)
	h.list(in)
	b.live.Store(in)
	if period := b.record.Spec.GetSaveEvery().AsDuration(); period > 0 && in.Sandbox != nil {
		go h.saveEvery(b.id, in, sandbox.NewUnasked(in.Sandbox), period)
	}
	in.unwatch = in.AfterEnd(func() { h.noteEnd(b.id, in) })
}

// cannotRestore reports whether a start or a wake has failed for the sandbox's processes, and may succeed without them.
func (b *box) cannotRestore(err error) bool {
	if in := b.live.Load(); err != nil && in != nil && in.LostMemory() != nil {
		return true
	}
	return slices.Contains([]api.Failure_Kind{api.Incompatible, api.LimitExceeded, api.Corrupt}, api.KindOf(err))
}

// salvageLocked has a sandbox of ours whose processes cannot be restored go on without them, in a new generation. Its saved
// state is left alone, and after an error so is all else.
func (h *Host) salvageLocked(ctx context.Context, b *box, why error) (err error) {
	raised := *b.record
	raised.Generation++
	root, options := b.record.Root, h.bequeathing(&raised)
	if err := h.checkStillStored(ctx, root); err != nil {
		return err
	}
	if old := b.live.Load(); old != nil { // it does not wake, and its files are newer
		capture, err := h.stop(ctx, old, pause{}, old.StopForFiles)
		if err != nil {
			return err
		}
		defer capture.Release()
		defer old.Continue() // unless it has been ended
		root, options.Child = capture.Root, false
	}
	options.FilesOnly = true
	started, err := h.runtime.Start(ctx, root, options)
	if err != nil {
		return err
	}
	if err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.Generation++
		return ledger.Commit{}, nil
	}); err != nil {
		started.Destroy()
		return err
	}
	slog.Warn("a sandbox goes on without its processes", "sandbox", b.id, "why", why)
	h.endLocked(b)
	h.witnessSoon(ctx, b.record.Rev)
	h.installLocked(b, started)
	return nil
}

// endLocked kills b's sandbox. The caller must see to it that the record no
// longer says that it runs here, before unlocking b.
func (h *Host) endLocked(b *box) {
	if in := b.live.Swap(nil); in != nil {
		b.leftLog = in.leaveLog(b.record)
		h.unlist(in)
		in.unwatch()
		in.Destroy()
		h.saves.Forget(b.id)
		h.governor.Remove(in.Sandbox)
	}
}

// noteEnd records the loss of a sandbox that fails as a whole (rule 6).
func (h *Host) noteEnd(id string, in *instance) {
	if h.running(id) != in {
		return
	}
	boxes, err := h.lock(h.life, id)
	if err != nil {
		return
	}
	defer h.unlock(boxes...)
	if b := boxes[0]; b.live.Load() == in {
		h.failLocked(b, in.Err())
	}
}

func (h *Host) failLocked(b *box, cause error) {
	slog.Error("a sandbox has failed as a whole", "sandbox", b.id, "error", cause)
	h.endLocked(b)
	failure := failureOf(cause)
	if failure == nil || errors.Is(cause, sandbox.ErrClosed) {
		failure = &api.Failure{Kind: api.SandboxLost, Message: "it ended unexpectedly"}
	}
	err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.Lose(failure)
		return ledger.Commit{}, nil
	})
	if err != nil && b.record != nil && !b.record.Destroyed {
		slog.Error("a sandbox's loss cannot be recorded", "sandbox", b.id, "error", err)
		h.unrecorded.Store(b.id, loss{b.record.Generation, failure})
		h.recallLossLocked(b)
	}
}

// A loss is the end of one generation of a sandbox.
type loss struct {
	generation uint64
	failure    *api.Failure
}

// recallLossLocked makes b's record show a loss that etcd would not take, so that the sandbox never starts again in that generation.
func (h *Host) recallLossLocked(b *box) {
	kept, ok := h.unrecorded.Load(b.id)
	if !ok {
		return
	}
	if r, lost := b.record, kept.(loss); r == nil || r.Incarnation != h.self.ID || r.Generation != lost.generation {
		h.unrecorded.Delete(b.id)
	} else if r.Failed == nil {
		r.Lose(lost.failure)
	}
}

// commit is the only way in which this host changes records.
func (h *Host) commit(c ledger.Commit) error { return h.commitEach([]ledger.Commit{c})[0] }

func (h *Host) commitEach(commits []ledger.Commit) []error {
	for i := range commits {
		commits[i].By, commits[i].Witness = h.self, len(commits[i].Put) > 0 && !h.storeUnchecked.Load()
	}
	errs := h.commitInProvedStore(commits)
	for i, err := range errs {
		if err == nil && commits[i].Upload != (pack.UploadID{}) {
			h.witnesses.noteSave(commits[i].Put)
		}
		if errors.Is(err, ledger.ErrUnknown) || errors.Is(err, ledger.ErrDead) {
			h.die(err)
		}
	}
	return errs
}

// updateLocked commits a change to b's record, together with whatever else edit
// returns. If somebody else has touched the record, it calls edit again.
func (h *Host) updateLocked(b *box, edit func(next *ledger.Sandbox) (ledger.Commit, error)) error {
	for again := false; ; again = true {
		c, next, err := h.editLocked(b, edit)
		if err != nil {
			return err
		}
		var conflict *ledger.ConflictError
		if err = h.commit(c); err == nil {
			b.record = next
		}
		if !errors.As(err, &conflict) || conflict.Record != ledger.Record(next) {
			return err
		}
		if again { // the first conflict was with any renewal since the last commit
			if err := h.ledger.Insist(h.life, h.self, b.id); err != nil {
				return err
			}
		}
		if err := h.rereadLocked(b); err != nil {
			return err
		}
	}
}

// editLocked returns the commit that edit makes of b's record, and that record as it would then be.
func (h *Host) editLocked(b *box, edit func(next *ledger.Sandbox) (ledger.Commit, error)) (c ledger.Commit, next *ledger.Sandbox, err error) {
	if b.record == nil || b.record.Destroyed {
		return c, nil, api.Errorf(api.NotFound, "sandbox %q has been destroyed", b.id)
	}
	if b.record.Incarnation != h.self.ID {
		return c, nil, errMoved
	}
	next = new(*b.record)
	c, err = edit(next)
	c.Put = append(c.Put, next)
	return c, next, err
}

func (h *Host) rereadLocked(b *box) error {
	records, err := h.ledger.GetSandboxes(h.life, []string{b.id})
	if err == nil {
		b.record = records[0]
		h.recallLossLocked(b)
	}
	return err
}

// each calls fn for all boxes at once, and returns their outcomes.
func (h *Host) each(boxes []*box, fn func(*box) error) []*api.Outcome {
	outcomes := make([]*api.Outcome, len(boxes))
	var all sync.WaitGroup
	for i, b := range boxes {
		all.Go(func() { outcomes[i] = h.outcomeLocked(b, panics.Catch(func() error { return fn(b) })) })
	}
	all.Wait()
	return outcomes
}

// eachTimed is each with a Timing in every outcome.
func (h *Host) eachTimed(ctx context.Context, boxes []*box, fn func(context.Context, *box) error) []*api.Outcome {
	sheets := make(map[*box]context.Context, len(boxes))
	for _, b := range boxes {
		sheets[b] = phase.Begin(ctx)
	}
	outcomes := h.each(boxes, func(b *box) error { return fn(sheets[b], b) })
	for i, b := range boxes {
		outcomes[i].Timing = phase.Report(sheets[b], nil)
	}
	return outcomes
}

func (h *Host) outcomeLocked(b *box, err error) *api.Outcome {
	outcome := &api.Outcome{Id: b.id, Failure: failureOf(err)}
	if err == nil && b.record != nil {
		outcome.Generation = b.record.Generation
		if !b.record.Paused() {
			outcome.Host = h.config.Name
		}
		if in := b.live.Load(); in != nil {
			outcome.Warnings = in.Warnings()
			if b.record.FromBackup {
				outcome.Warnings = append(slices.Clip(outcome.Warnings), "etcd was restored from a backup, so it has gone back to the state that was saved at "+
					b.record.Saved.GetAt().AsTime().Format(time.RFC3339)+"; any later save is lost")
			}
		}
	}
	return outcome
}

// withBoxes calls fn with the boxes of ids locked and their records read, or taken from those that fn is about to claim.
func (h *Host) withBoxes(ctx context.Context, ids []string, fn func([]*box) error, toClaim ...*ledger.Sandbox) error {
	if err := h.mayUseRecords(ctx); err != nil {
		return err
	}
	boxes, err := h.lock(ctx, ids...)
	if err != nil {
		return err
	}
	defer h.unlock(boxes...)
	assumeLocked(boxes, toClaim)
	if err := h.readLocked(ctx, boxes); err != nil {
		return err
	}
	for _, b := range boxes {
		h.recallLossLocked(b)
	}
	return fn(boxes)
}

// withRunning calls fn with target's box locked and its sandbox running here.
func (h *Host) withRunning(ctx context.Context, target *api.Target, fn func(*box, *instance) error) error {
	return h.withBoxes(ctx, []string{target.GetSandbox()}, func(boxes []*box) error {
		b := boxes[0]
		if in := b.live.Load(); in != nil && in.Err() != nil {
			h.failLocked(b, in.Err())
		}
		if err := h.ensureLocked(ctx, b); err != nil {
			return err
		}
		if err := b.record.Check(target.Generation); err != nil {
			return err
		}
		return fn(b, b.live.Load())
	})
}
