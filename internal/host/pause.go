package host

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// pauseGroup is how many sandboxes share an upload. More would fill packs
	// better, but would stay stopped, and in scratch, for longer.
	pauseGroup = 32
	// A capture that has taken slowCapture lets others of its group be written and committed meanwhile.
	slowCapture = 3 * time.Second
	// A group with less than smallGroup bytes is committed all at once.
	smallGroup = 24 << 20
	// Groups that only wait for the store hold no turn, as long as they have at most mostUnstored bytes on their way.
	// That keeps every disk of a slow store at work. Each counts for at least a pack.
	mostUnstored = 96 << 20
	// commitInterval is how often a long pause looks for sandboxes whose packs have reached the store.
	commitInterval = time.Second
)

// pause says how to pause.
type pause struct {
	key string
	// labels are those that the call names.
	labels map[string]string
	// displaces says that no client has asked for it.
	displaces bool
	// hold says that only an explicit resume ends it.
	hold bool
	// alone says that no other pause is competing for the last of the host's room.
	alone bool
	// carriesOut says that it is for holds that have been accepted. It leaves alone the sandboxes that no longer have one.
	carriesOut bool
	// awaitsStore is told of a group that has only so many bytes left to wait for, or its own sandboxes' programs.
	awaitsStore func(bytes int64)
	// awaitsProgram, if set, is told of a capture that has left its turn to wait for its sandbox's programs.
	awaitsProgram func()
	// inOrder says that there is a deadline, by which a slow store should have taken whole families.
	inOrder bool
	// letNextBegin is told once a group no longer needs the store to itself. It may be told again.
	letNextBegin func()
	// lives has the times to live whose end it is for, if any.
	lives map[string]*api.Life
}

// Pause implements Host.
func (h *Host) Pause(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	how := pause{key: req.Key, labels: req.Labels, hold: req.Hold, displaces: req.Displaces, lives: req.Lives}
	var outcomes []*api.Outcome
	if req.Detached {
		err := h.mayUseRecords(ctx)
		if err == nil {
			outcomes, req.Ids, err = holds{h}.begin(ctx, req.Ids, holdCall{req.Key, req.Labels})
		}
		if err != nil {
			return nil, err
		}
	} else {
		outcomes, req.Ids = holds{h}.follow(ctx, req.Ids)
	}
	if len(req.Ids) > 0 {
		outcomes = append(outcomes, h.pauseInTime(ctx, req, how)...)
	}
	return &api.HostOutcomes{Outcomes: outcomes}, nil
}

// pauseAll pauses sandboxes together. Those for which the host had no room then go one
// at a time, smallest first, as each that leaves makes room for the next. Those that met damage get that second try too.
func (h *Host) pauseAll(ctx context.Context, ids []string, how pause) []*api.Outcome {
	defer h.attend(ids)()
	outcomes := h.pauseGroups(ctx, ids, how)
	var refused []int
	sizes := map[int]uint64{}
	for i, outcome := range outcomes {
		if in, kind := h.running(outcome.Id), outcome.Failure.GetKind(); in != nil && (kind == api.Refused || kind == api.Corrupt) {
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
	for _, ids := range ledger.ByFamily(ids, pauseGroup) {
		how := how
		how.letNextBegin = awaitEarlierGroups(ctx, h, ids, how)
		all.Go(func() {
			defer how.letNextBegin()
			var group []*api.Outcome
			h.toPause.Add(1)
			err := take(ctx, h.pausing)
			h.toPause.Add(-1)
			if err == nil {
				leave := func() { <-h.pausing }
				defer func() { leave() }()
				how.awaitsStore = func(bytes int64) {
					if bytes = max(bytes, pack.Size); h.unstored.TryAcquire(bytes) {
						leave()
						leave = func() { h.unstored.Release(bytes) }
					}
				}
				lockedElsewhere := time.AfterFunc(commitInterval, how.letNextBegin)
				err = h.withBoxes(ctx, ids, func(boxes []*box) (err error) {
					lockedElsewhere.Stop()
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
	h.endWave(ctx)
	return outcomes
}

// stopped is a sandbox on its way to storage.
type stopped struct {
	box *box
	// capture is nil if it could not be stopped, or had never started.
	capture *sandbox.Capture
	// saved is set once the capture has been added to the upload.
	saved save.Saved
	err   error
	// busy is set until it has been added, has failed, or has had to wait for its programs.
	busy  atomic.Bool
	place place
}

// pauseLocked saves boxes through one upload. Each is committed as soon as its own packs are
// in the store, and ends only once that commit has landed; after any failure it runs on.
//
// There is no limit on the time. Calls to the store fail by themselves when no byte moves.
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
	ids := make([]string, len(boxes))
	for i, b := range boxes {
		ids[i] = b.id
	}
	up, err := h.saves.Resume(ctx, ids...)
	if err != nil {
		return nil, err
	}
	// A late pack costs no time while the cores have other groups to capture, and those have room to wait for the store too.
	up.BePatientWhile(func() bool {
		if h.toPause.Load() == 0 || !h.unstored.TryAcquire(smallGroup) {
			return false
		}
		h.unstored.Release(smallGroup)
		return true
	})
	saves, waiting := map[*box]*stopped{}, make(chan struct{}, len(boxes))
	added, writing := make(chan *stopped), newWindow(func() bool { return up.IsQuick() && h.scratch.HasRoomToStage() })
	for _, b := range boxes {
		if b.record == nil || !b.record.PausedBy(how.key) { // else it has been resumed since
			s := &stopped{box: b, place: writing.queue()}
			saves[b] = s
			s.busy.Store(true)
			how := how
			how.awaitsProgram = func() {
				if s.busy.Swap(false) {
					waiting <- struct{}{}
				}
			}
			go func() {
				s.err = panics.Catch(func() error { return h.stopAndAddLocked(ctx, s, up, writing, how) })
				s.busy.Store(false)
				added <- s
			}()
		}
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var draining sync.Once
	var pending []*stopped
	var lastAdded time.Time // zero if none has been since the last cut
	for left, cut, stubborn := len(saves), false, false; left > 0; {
		select {
		case s := <-added:
			pending = append(pending, s)
			left--
			lastAdded = time.Now()
		case <-waiting:
			stubborn = true
		case <-time.After(commitInterval):
			if up.Unstored() == 0 { // its captures are slower than the store
				how.letNextBegin()
			}
		}
		busy := slices.ContainsFunc(boxes, func(b *box) bool { return saves[b] != nil && saves[b].busy.Load() })
		if up.IsQuick() {
			how.letNextBegin()
		} else if !busy && how.inOrder {
			draining.Do(func() { go whenNearlyStored(watching, up, how.letNextBegin) })
		}
		if stubborn && !busy {
			how.awaitsStore(up.Unstored())
		}
		_ = up.Move(ctx, addedOf(pending)...) // the flush meets any failure again
		if !lastAdded.IsZero() && time.Since(lastAdded) >= slowCapture {
			_ = up.Cut(ctx) // a failure is the upload's, and the flush reports it
			lastAdded, cut = time.Time{}, true
		}
		if cut || up.Bytes() > smallGroup {
			pending = h.commitStoredLocked(pending, up, how)
		}
	}
	var flushErr error
	if roots := addedOf(pending); len(roots) > 0 {
		if flushErr = up.Cut(ctx); flushErr == nil {
			how.awaitsStore(up.Unstored())
			flushErr = up.Flush(ctx, roots...)
		}
	}
	pending = h.commitStoredLocked(pending, up, how)

	var unsaved []string
	for _, s := range pending {
		if s.err = cmp.Or(s.err, flushErr, errNotStored); s.capture != nil {
			unsaved = append(unsaved, s.box.id)
			h.runOnLocked(s)
		}
	}
	up.KeepFor(unsaved...)
	outcomes := h.each(boxes, func(b *box) error {
		if s := saves[b]; s != nil {
			return s.err
		}
		return nil
	})
	for i, b := range boxes {
		if b.record != nil {
			warnUntried(outcomes[i], b.record.Saved.GetUntried())
			outcomes[i].Revision = b.record.Rev
		}
	}
	return outcomes, nil
}

// A pack that was stored by the flush can have been passed over since, for a slow read.
var errNotStored = api.Errorf(api.Unavailable, "the store has not confirmed all of its packs")

// runOnLocked undoes the stop of a sandbox whose pause has failed.
func (h *Host) runOnLocked(s *stopped) {
	s.capture.Release()
	if h.life.Err() == nil { // else the commit may have landed
		slog.Warn("a pause has failed; the sandbox runs on", "sandbox", s.box.id, "error", s.err)
		in := s.box.live.Load()
		in.ForgetUnreadable(s.err)
		in.Continue()
	}
}

// addedOf returns the roots of those that have been added to their upload.
func addedOf(saves []*stopped) (added []*save.Saved) {
	for _, s := range saves {
		if s.capture != nil && s.err == nil {
			added = append(added, &s.saved)
		}
	}
	return added
}

// stopAndAddLocked captures a sandbox and adds it to up, when writing has room for it. A capture that had to wait
// would be written to the disk meanwhile, and read back.
func (h *Host) stopAndAddLocked(ctx context.Context, s *stopped, up *save.Upload, writing *window, how pause) (err error) {
	defer s.place.pass()
	b := s.box
	if in := b.live.Load(); in != nil && in.Err() != nil {
		h.failLocked(b, in.Err())
	}
	if how.carriesOut {
		if err := (holds{h}).reviewLocked(b); err != nil {
			return err
		}
	}
	if how.lives != nil || b.record != nil && b.record.Declines(ledger.Pausing, "", how.labels) != nil { // gateways renew and label without the host
		if err := h.rereadLocked(b); err != nil {
			return err
		}
	}
	in := b.live.Load()
	if err := h.ownLocked(b); err != nil || in == nil {
		return err
	}
	if err := how.checkDue(b.record); err != nil {
		return err
	}
	bytes := in.CaptureBytes() + in.WakeBytes()
	<-s.place.reached
	leave, err := writing.enter(ctx, bytes)
	s.place.pass()
	if err != nil {
		return err
	}
	giveWay, tellGroup := time.AfterFunc(slowCapture, leave), how.awaitsProgram
	how.awaitsProgram = func() {
		if giveWay.Stop() {
			giveWay.Reset(0)
		}
		tellGroup()
	}
	s.capture, err = h.stop(ctx, in, how, in.Stop)
	if !giveWay.Stop() {
		if err != nil {
			return err
		}
		if leave, err = writing.enter(ctx, bytes); err != nil {
			return err
		}
	}
	defer leave()
	if err != nil {
		return err
	}
	s.saved, err = up.Add(ctx, s.capture.Root, b.record.Root)
	return err
}

// stop runs capture, which is one of in's ways of stopping, when the host has room for that.
func (h *Host) stop(ctx context.Context, in *instance, how pause, capture func(context.Context) (*sandbox.Capture, error)) (*sandbox.Capture, error) {
	takeTurn := func() (func(), error) {
		if err := take(ctx, h.saving); err != nil {
			return nil, err
		}
		done, err := h.governor.AdmitPause(ctx, in.CaptureBytes(), how.alone)
		if err != nil {
			<-h.saving
			return nil, err
		}
		return func() { done(); <-h.saving }, nil
	}
	var began time.Time
	var c *sandbox.Capture
	err := budget.InTurn(ctx, takeTurn, how.awaitsProgram, func(ctx context.Context) (err error) {
		began = time.Now().Add(-2 * stall.Interval) // a Status is that old at most
		c, err = capture(ctx)
		return err
	})
	switch refused := api.KindOf(err) == api.Refused; {
	case err == nil || began.IsZero() || ctx.Err() != nil || refused && (!how.alone || h.governor.DiskIsShort(in.CaptureBytes())):
		return c, err
	case !refused && h.troubledSince(began):
		return nil, api.Errorf(api.Unavailable, "it was not captured while etcd or the store was away: %v", err)
	}
	theirs, _ := h.files.Stats(ctx) // if lazyfs is gone, so is the host
	failedReads := theirs.Retries + h.chunks.Stats().StoreFailures
	in.unexplained.Store(in.failedReads.Swap(failedReads) == failedReads && !in.AwaitsDisk())
	return nil, err
}

// troubledSince reports whether the fence or the store may be to blame for a capture that began then, and has failed.
// One that an outage has left too little time may fail only after that is over.
func (h *Host) troubledSince(began time.Time) bool {
	status := h.runtime.Health().Status()
	return !h.given.Fence.Open() || status.LastOutage.After(began) || status.LastSilentRead.After(began)
}
