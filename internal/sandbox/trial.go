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
func (s *Sandbox) try(ctx context.Context, c *Capture, p purpose) (refusal error) {
	if c.Trial != "" {
		return nil
	}
	err := s.restoreOnTrial(ctx, c, Options{Spec: &api.Spec{Limits: s.limits}, Child: p.runsOn, trial: true})
	switch kind := api.KindOf(err); {
	case errors.Is(err, errRebuilt):
		c.Trial = Restored
	case ctx.Err() != nil:
		c.Release()
		return ctx.Err()
	case errors.Is(err, errNoRoom):
		c.Trial = NoRoom
	case kind == api.Incompatible || kind == api.LimitExceeded:
		c.Release()
		c.Trial, refusal = refused, api.Errorf(api.Uncapturable, "a restore of it failed on trial: %s", api.FailureOf(err).Message)
		slog.Warn("a capture is refused, as it does not restore", "sandbox", s.id, "error", err)
	default:
		c.Trial = HostFault
		slog.Warn("a capture goes untried", "sandbox", s.id, "error", err)
	}
	trials.WithLabelValues(string(c.Trial)).Inc()
	return refusal
}

// restoreOnTrial returns errRebuilt if all went well. It does not wait for a trial that has been called off: a thread that
// waits for the store outlives its killing.
func (s *Sandbox) restoreOnTrial(outer context.Context, c *Capture, opts Options) error {
	rt := s.rt
	done, ok := rt.admitTrial(c.restoring.memory, c.restoring.disk)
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
	root := c.Root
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

// admitTrial claims room for a trial. Trials may have half the memory that is left, as the programs may fill the other half.
func (rt *Runtime) admitTrial(memory, disk uint64) (done func(), ok bool) {
	used, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
	room := (int64(releaseBelow*float64(rt.memoryCapacity())) - int64(used.Private)) / 2
	freeDisk := func() {}
	if ok = rt.trialBytes.Add(int64(memory)) <= room; ok && rt.cfg.AdmitTrial != nil {
		freeDisk, ok = rt.cfg.AdmitTrial(disk)
	}
	if !ok {
		rt.trialBytes.Add(-int64(memory))
		return nil, false
	}
	return func() {
		freeDisk()
		rt.trialBytes.Add(-int64(memory))
	}, true
}
