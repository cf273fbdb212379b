package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// No list of checks at a capture is ever complete, so each is restored once before anybody relies on it, unless one of the
// same shape has been (rule 10, known_shapes.go). The trial is an ordinary Start with the same limits, and so has a jail, ids
// and a disk of its own. It has no commands, has a network
// only for a rollback, and is killed before any of the programs' code runs. Only a failure that lies in the state refuses the capture.
// After any other, and where waiting for room could lose the state, the capture goes ahead untried and says so. See journal/trial-restore.md.

// A Trial is how a trial restore has ended. The zero value is none.
type Trial string

// The outcomes of a trial.
const (
	// Restored is also that of a capture whose shape has been restored.
	Restored Trial = "restored"
	refused  Trial = "refused"
	// The others leave a capture untried.
	NoRoom    Trial = "no_room"
	HostFault Trial = "host_fault"
)

// Untried says why a capture was not restored on trial. It is empty if it was, or had no processes to restore.
func (t Trial) Untried() string {
	return map[Trial]string{NoRoom: "its host had no capacity for that", HostFault: "a fault of its host interrupted the trial"}[t]
}

// A trialKind says what will become of the capture: children, a wake, a resume, or a rollback. A graft is tried as the last.
type trialKind int

const (
	forSnapshot trialKind = iota
	forPark
	forPause
	forRollback
)

// trials tries one sandbox's captures.
type trials struct {
	sandbox  *Sandbox
	lastPark atomic.Value // for ParkTrial
}

// ParkTrial is how the trial of its last park has ended.
func (s *Sandbox) ParkTrial() Trial {
	trial, _ := s.trials.lastPark.Load().(Trial)
	return trial
}

const (
	// A trial may go without progress for one part in trialShare of the time that its capture may.
	trialShare    = 8
	trialInterval = 20 * time.Millisecond
)

var (
	errRebuilt    = api.Errorf(api.Unavailable, "it was restored only on trial")
	errKnownShape = errors.New("a capture of its shape has been restored")

	trialCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_trial_restores_total", Help: "Captures that passed a trial restore, had the structure of one that had, were refused for failing it, or were not checked, and why.",
	}, []string{"outcome"})
)

// try restores c on trial, unless that has been done. After an error c has been released.
func (t *trials) try(ctx context.Context, c *Capture, kind trialKind) error {
	err := t.judge(ctx, c, kind)
	if err != nil {
		c.Release()
	}
	return err
}

// judge is try, but leaves c to the caller.
func (t *trials) judge(ctx context.Context, c *Capture, kind trialKind) (err error) {
	if c.Trial != "" {
		return nil
	}
	if err = t.restore(ctx, c, kind); errors.Is(err, errNoRoom) {
		if later := t.deferForRoom(ctx, c.trialRoom, kind, err); later != nil {
			return later
		}
	}
	c.Trial, err = t.verdict(ctx, err)
	// What is known not to wake must not replace a save that may be good.
	if denied := t.sandbox.commands.WhyDenied(); err == nil && c.Trial != Restored && api.KindOf(denied) == api.Incompatible {
		err = api.Errorf(api.Uncapturable, "it does not wake: %s", api.FailureOf(denied).Message)
	}
	return err
}

// tryPark is try for a frozen sandbox whose files have not been captured. An outline of them stands in.
func (t *trials) tryPark(ctx context.Context, at *instant) error {
	c, err := t.outline(ctx, instant{clocks: at.clocks, image: at.image, outline: true})
	if err == nil {
		defer c.Release()
		err = t.restore(ctx, c, forPark)
	}
	trial, err := t.verdict(ctx, err)
	t.lastPark.Store(trial)
	return err
}

func (t *trials) outline(ctx context.Context, at instant) (_ *Capture, err error) {
	s := t.sandbox
	// Parks relieve a host that is short of memory, so they are never put off for room, and must not wait for its store.
	done, _, err := s.rt.admitTrial(ctx, trialRoomFor(at.image), forPark)
	if err != nil {
		return nil, err
	}
	if done(); s.rt.outageSince(time.Now().Add(-stall.Tolerated)) {
		return nil, errors.New("etcd or the store is away")
	}
	ctx, cancel := context.WithTimeout(ctx, s.rt.silence/trialShare)
	defer cancel()
	ctx, account := s.rt.budget.Open(ctx)
	defer func() { _ = account.Close() }() // its failure is also that of the spender
	sink := s.rt.cfg.Scratch.NewWriter()
	defer sink.Close()
	if at.tree, err = s.Disks.main.Outline(ctx, sink); err != nil {
		return nil, err
	}
	return s.captures.write(ctx, sink, &at)
}

// verdict counts a trial that has ended with err, and returns an error if its capture must fail.
func (t *trials) verdict(ctx context.Context, err error) (outcome Trial, refusal error) {
	s := t.sandbox
	switch {
	case errors.Is(err, errKnownShape):
		trialCounts.WithLabelValues("known_shape").Inc()
		return Restored, nil
	case errors.Is(err, errRebuilt):
		outcome = Restored
	case ctx.Err() != nil:
		return "", ctx.Err()
	case errors.Is(err, errNoRoom):
		outcome = NoRoom
	case isRefusal(err):
		outcome, refusal = refused, api.Errorf(api.Uncapturable, "a restore of it failed on trial: %s", api.FailureOf(err).Message)
		slog.Warn("a capture is refused, as it does not restore", "sandbox", s.id, "error", err)
	default:
		outcome = HostFault
		slog.Warn("a capture goes untried", "sandbox", s.id, "error", err)
	}
	trialCounts.WithLabelValues(string(outcome)).Inc()
	return outcome, refusal
}

func (t *trials) restore(ctx context.Context, c *Capture, kind trialKind) error {
	s := t.sandbox
	try := func() error {
		return s.rt.restoreOnTrial(ctx, c, &api.Spec{Limits: s.limits}, kind, s.watchdog.noteProgress)
	}
	occasion, patience := process.Resuming, trialQueue
	if kind == forSnapshot {
		occasion, patience = process.Forking, 0 // its upload waits until the trial has begun
	}
	shape, err := s.rt.shapeOf(ctx, c, s.limits, occasion)
	if err != nil {
		slog.Debug("a capture has no shape", "sandbox", s.id, "why", err)
		return try()
	}
	return s.rt.shapes.once(ctx, shape, patience, s.rt.cfg.TryEveryCapture, try)
}

// restoreOnTrial returns errRebuilt if all went well. It does not wait for a trial that has been called off: a thread that
// waits for the store outlives its killing.
func (rt *Runtime) restoreOnTrial(outer context.Context, c *Capture, spec *api.Spec, kind trialKind, noteProgress func()) error {
	done, reserved, err := rt.admitTrial(outer, c.trialRoom, kind)
	if err != nil {
		return err
	}
	if c.onTrial != nil {
		c.onTrial()
	}
	var moved atomic.Bool
	ctx, callOff := context.WithCancel(snapshot.WithProgress(outer, func() {
		moved.Store(true)
		snapshot.NoteProgress(outer)
	}))
	defer callOff()
	noteProgress()
	defer noteProgress()
	ended := make(chan error, 1)
	root, opts := c.Root, Options{Spec: spec, Child: kind == forSnapshot || kind == forRollback, trial: true}
	opts.BeforeRunning = func() error { return errRebuilt }
	rt.cfg.Scratch.Retain(root.Packs)
	go func() {
		err := panics.Catch(func() error {
			_, err := rt.Start(ctx, root, opts)
			return err
		})
		rt.cfg.Scratch.Release(root.Packs)
		done()
		ended <- err
	}()
	for last, ticks := time.Now(), time.Tick(trialInterval); ; {
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		switch {
		case !reserved && float64(rt.private.Load()) > freezeAbove*float64(rt.memoryCapacity()):
			return errNoRoom
		case moved.Swap(false):
			last = time.Now()
		case time.Since(last) > rt.silence/trialShare:
			return errSilent
		}
	}
}
