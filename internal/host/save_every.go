package host

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox"
)

// A save that is due waits for idle cores, and its capture gives way to a call. Once it is overdue by another period it does
// neither, or a busy host would save nothing. It always gives way to whoever wants its box. See journal/periodic-saves.md.
const (
	periodicPoll = 100 * time.Millisecond
	// idleBusy is the Load.busy up to which a host has cores to spare.
	idleBusy = 1.25
	// coresPerPeriodicSave bounds how many are under way.
	coresPerPeriodicSave = 4
)

var periodicSaves = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "forkyard_periodic_saves_total", Help: "Saves for save_every that were acknowledged, gave way, or failed.",
}, []string{"outcome"})

// saveEvery lasts as long as in does.
func (h *Host) saveEvery(id string, in *instance, unasked *sandbox.Unasked, period time.Duration) {
	defer panics.Recover(func(cause error) { in.unsaved.Store(new(cause.Error())) })
	life, end := context.WithCancel(h.life)
	go func() { <-in.Done(); end() }()
	for sleep(life, period-rand.N(period/4)) { // siblings drift apart
		for !unasked.Changed() {
			if !sleep(life, min(period/4, time.Second)) {
				return
			}
		}
		for due := time.Now(); !h.trySave(life, id, in, unasked, time.Since(due) < period) && sleep(life, periodicPoll); {
		}
	}
}

// trySave reports whether the sandbox has been saved, or cannot be for now.
func (h *Host) trySave(ctx context.Context, id string, in *instance, unasked *sandbox.Unasked, yields bool) (settled bool) {
	if !unasked.BetweenCalls() {
		return false
	}
	if _, idle := h.governor.ExpectWork(0, idleBusy); yields && !idle {
		return false
	}
	defer h.periodic.Add(-1)
	if int(h.periodic.Add(1)) > 1+h.given.Cores/coresPerPeriodicSave {
		return false
	}
	ctx, callOff := context.WithCancel(ctx)
	defer callOff()
	b := h.lockIfUnused(id, callOff)
	if b == nil {
		return false
	}
	defer h.unlockUnused(b)
	if b.live.Load() != in || h.ownLocked(b) != nil {
		return false
	}
	switch err := h.saveUnaskedLocked(ctx, callOff, b, unasked, yields); {
	case err == nil:
		periodicSaves.WithLabelValues("saved").Inc()
		unasked.Saved()
		in.unsaved.Store(nil)
	case ctx.Err() != nil || in.ForgetUnreadable(err):
		periodicSaves.WithLabelValues("gave_way").Inc()
		return false
	default:
		periodicSaves.WithLabelValues("failed").Inc()
		in.unsaved.Store(new("its last periodic save failed: " + api.FailureOf(err).Message))
	}
	return true
}

// lockIfUnused returns a running sandbox's box, locked, unless somebody holds or awaits it. yield is called when somebody does.
// It is no user of the box, since nobody is kept waiting whose time to live would have to make up for that.
func (h *Host) lockIfUnused(id string, yield func()) *box {
	h.mu.Lock()
	defer h.mu.Unlock()
	b := h.boxes[id]
	if b == nil || b.users > 0 || b.yield != nil {
		return nil
	}
	b.lock <- struct{}{}
	b.yield = yield
	return b
}

func (h *Host) unlockUnused(b *box) {
	h.mu.Lock()
	defer h.mu.Unlock()
	b.yield = nil
	<-b.lock
}

// saveUnaskedLocked makes the sandbox's present state its saved one, under no name.
func (h *Host) saveUnaskedLocked(ctx context.Context, callOff func(), b *box, unasked *sandbox.Unasked, yields bool) error {
	if err := cmp.Or(h.mayUseRecords(ctx), h.storageRefusal(), h.ledger.Space.CheckPeriodicSave()); err != nil {
		return err
	}
	up, err := h.saves.Begin(ctx, save.Options{Movable: true})
	if err != nil {
		return err
	}
	defer up.Close()
	if !unasked.BetweenCalls() { // those may have waited for etcd
		callOff()
		return ctx.Err()
	}
	at := timestamppb.Now()
	capture, err := unasked.Begin(ctx, callOff, yields)
	if err != nil {
		return err
	}
	defer capture.Release()
	saved, err := up.Add(ctx, capture.Root, b.record.Root)
	if err != nil {
		return err
	}
	if err := cmp.Or(up.Flush(ctx, &saved), capture.AwaitTrial()); err != nil {
		return err
	}
	err = h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		setSaved(next, "", saved.Root, capture.Needs)
		next.Saved.At, next.Saved.Untried, next.OpenFileBytes = at, capture.Trial.Untried(), capture.OpenFileBytes
		return ledger.Commit{Upload: up.ID(), CloseUpload: true}, nil
	})
	if err == nil {
		up.NoteClosed()
		h.witnessSoon(ctx, b.record.Rev)
	}
	return err
}
