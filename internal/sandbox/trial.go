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

// No list of checks at a capture is ever complete, so each is restored once before anybody relies on it (rule 10). The trial
// is an ordinary Start with the same limits, and so has a jail, ids and a disk of its own. It has no network and no commands,
// and is killed before any of the programs' code runs. Only a failure that lies in the state refuses the capture. After any
// other, the capture goes ahead untried. See journal/trial-restore.md.

// A Trial is how a trial restore has ended. The zero value is none.
type Trial string

// The outcomes of a trial.
const (
	Restored Trial = "restored"
	refused  Trial = "refused"
	// The others leave a capture untried.
	NoRoom    Trial = "no_room"
	HostFault Trial = "host_fault"
)

const (
	// A trial may go without progress for one part in trialShare of the time that its capture may.
	trialShare    = 8
	trialInterval = 20 * time.Millisecond
)

var (
	errRebuilt = api.Errorf(api.Unavailable, "it was restored only on trial")
	errNoRoom  = errors.New("the host has no room for a trial")

	trials = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_trial_restores_total", Help: "Captures that were restored on trial, were refused for failing that, or went untried, and why.",
	}, []string{"outcome"})
)

// try restores c on trial, unless that has been done. After an error c has been released.
func (s *Sandbox) try(ctx context.Context, c *Capture, p purpose) (err error) {
	if c.Trial != "" {
		return nil
	}
	c.Trial, err = s.verdict(ctx, s.restoreOnTrial(ctx, c, p))
	// What is known not to wake must not replace a save that may be good.
	if denied := s.commands.whyDenied(); err == nil && c.Trial != Restored && api.KindOf(denied) == api.Incompatible {
		err = api.Errorf(api.Uncapturable, "it does not wake: %s", api.FailureOf(denied).Message)
	}
	if err != nil {
		c.Release()
	}
	return err
}

// tryPark is try for a frozen sandbox whose files have not been captured. An outline of them stands in.
func (s *Sandbox) tryPark(ctx context.Context, at *instant) error {
	c, err := s.outline(ctx, instant{clocks: at.clocks, image: at.image, outline: true})
	if err == nil {
		defer c.Release()
		err = s.restoreOnTrial(ctx, c, purpose{})
	}
	_, err = s.verdict(ctx, err)
	return err
}

func (s *Sandbox) outline(ctx context.Context, at instant) (_ *Capture, err error) {
	// Parks relieve a host that is short of memory, and must not wait for its store.
	done, ok := s.rt.admitTrial(trialRoomFor(at.image))
	if !ok {
		return nil, errNoRoom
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
	if at.tree, err = s.disk.Outline(ctx, sink); err != nil {
		return nil, err
	}
	return s.write(ctx, sink, &at)
}

// verdict counts a trial that has ended with err, and returns an error if its capture must fail.
func (s *Sandbox) verdict(ctx context.Context, err error) (outcome Trial, refusal error) {
	switch kind := api.KindOf(err); {
	case errors.Is(err, errRebuilt):
		outcome = Restored
	case ctx.Err() != nil:
		return "", ctx.Err()
	case errors.Is(err, errNoRoom):
		outcome = NoRoom
	case kind == api.Incompatible || kind == api.LimitExceeded:
		outcome, refusal = refused, api.Errorf(api.Uncapturable, "a restore of it failed on trial: %s", api.FailureOf(err).Message)
		slog.Warn("a capture is refused, as it does not restore", "sandbox", s.id, "error", err)
	default:
		outcome = HostFault
		slog.Warn("a capture goes untried", "sandbox", s.id, "error", err)
	}
	trials.WithLabelValues(string(outcome)).Inc()
	return outcome, refusal
}

// restoreOnTrial returns errRebuilt if all went well. It does not wait for a trial that has been called off: a thread that
// waits for the store outlives its killing.
func (s *Sandbox) restoreOnTrial(outer context.Context, c *Capture, p purpose) error {
	rt := s.rt
	done, ok := rt.admitTrial(c.trialRoom)
	if !ok {
		return errNoRoom
	}
	var moved atomic.Bool
	ctx, callOff := context.WithCancel(snapshot.WithProgress(outer, func() {
		moved.Store(true)
		snapshot.NoteProgress(outer)
	}))
	defer callOff()
	s.noteProgress()
	defer s.noteProgress()
	ended := make(chan error, 1)
	root, opts := c.Root, Options{Spec: &api.Spec{Limits: s.limits}, Child: p.runsOn, trial: true}
	rt.cfg.Scratch.Hold(root.Packs)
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
		case float64(rt.private.Load()) > freezeAbove*float64(rt.memoryCapacity()):
			return errNoRoom
		case moved.Swap(false):
			last = time.Now()
		case time.Since(last) > rt.silence/trialShare:
			return errSilent
		}
	}
}

// A trialRoom is the bytes that a trial takes of its host.
type trialRoom struct{ memory, disk int64 }

func trialRoomFor(image *process.Image) trialRoom {
	return trialRoom{int64(image.RestoreBytes), withMetadata(image.Room.Own + image.Room.Inherited)}
}

// admitTrial claims room for a trial. Trials may have half the memory that is left, as the programs may fill the other half.
func (rt *Runtime) admitTrial(need trialRoom) (done func(), ok bool) {
	used, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
	room := (int64(releaseBelow*float64(rt.memoryCapacity())) - int64(used.Private)) / 2
	freeDisk := func() {}
	if ok = rt.trialBytes.Add(need.memory) <= room; ok && rt.cfg.AdmitTrial != nil {
		freeDisk, ok = rt.cfg.AdmitTrial(uint64(need.disk))
	}
	if !ok {
		rt.trialBytes.Add(-need.memory)
		return nil, false
	}
	return func() {
		freeDisk()
		rt.trialBytes.Add(-need.memory)
	}, true
}
