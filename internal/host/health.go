package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// The store is probed every probeInterval, and every failingInterval while it fails.
	probeInterval, failingInterval = ledger.HostClaimInterval, time.Second
	// stalledAfter is how long a fault must have held a command up before the host reports it.
	stalledAfter = 5 * time.Second
)

// probeStore makes an outage show even on a host that reads nothing.
func (h *Host) probeStore() {
	delay := probeInterval
	if h.storeUnchecked.Load() {
		delay = failingInterval
	}
	for sleep(h.life, delay) {
		claim, err := blob.ProbeFor(h.life, h.config.Store, ledger.ClaimName)
		if err != nil {
			problem := "it cannot reach the store"
			if code := blob.Refusal(err); code != "" {
				problem += ", which answers " + code
			}
			h.store.NoteProbe(problem)
			delay = failingInterval
			continue
		}
		h.store.NoteProbe("")
		// A host that is frozen lets a claim pass, or one that is cut off from etcd could keep its own cluster from starting.
		if claim != nil && h.given.Fence.Open() && !h.storeUnchecked.Load() {
			_, _ = h.ledger.ObjectToColdStart(h.life, h.config.Store, claim) // a janitor objects too
		}
		h.recheckStore()
		if delay = probeInterval; h.checkStore(h.life, h.life) != nil {
			delay = failingInterval
		}
	}
}

// A notingStore tells of each write that the store takes or fails.
type notingStore struct {
	blob.Store
	health *health.Store
}

func (s notingStore) Put(ctx context.Context, name string, data []byte) error {
	err := s.Store.Put(ctx, name, data)
	s.note(ctx, len(data), err)
	return err
}

func (s notingStore) note(ctx context.Context, bytes int, err error) {
	switch {
	case err == nil:
		s.health.NoteWrite(bytes)
	case blob.IsDenied(err) && !blob.IsFull(err):
		s.health.NoteFailedWrite(health.FailedWrite{})
	case ctx.Err() != nil, blob.IsUnanswered(err), errors.Is(err, blob.ErrOtherStore):
	case s.health.Reached(): // an outage is the other probe's to report, and to end
		s.health.NoteFailedWrite(health.FailedWrite{Bytes: min(bytes, pack.Size), Full: blob.IsFull(err)})
	}
}

// writer is the store, for whoever writes to it.
func (h *Host) writer() blob.Store { return notingStore{h.config.Store, &h.store} }

// keepProbingWrites runs apart from the other probe, which may be waiting for a write.
// Any write, also the probe's own, spares one turn, so writes are at most probeInterval apart.
func (h *Host) keepProbingWrites() {
	for delay := failingInterval; sleep(h.life, delay); delay = probeInterval / 2 {
		if h.storeProblem() == "" && !h.store.WasWritten() {
			h.probeWrites()
		}
	}
}

// probeWrites keeps work from a host that could not save it.
func (h *Host) probeWrites() {
	bytes := h.store.FailedWrite().Bytes
	err := blob.ProbeWrite(h.life, h.config.Store, h.config.Name, bytes)
	if err != nil { // another name lies on other disks
		err = blob.ProbeWrite(h.life, h.config.Store, h.config.Name+"-again", bytes)
	}
	notingStore{health: &h.store}.note(h.life, bytes, err)
}

// problems says what an operator should look at. It never waits.
func (h *Host) problems() (all []string) {
	if !h.given.Fence.Open() {
		all = append(all, "it cannot reach etcd, so its sandboxes are frozen")
	} else if h.withoutEtcd() {
		all = append(all, "it cannot reach etcd, so its sandboxes run on but cannot be saved")
	}
	if problem := h.disk.Problem(); problem != "" {
		all = append(all, problem)
	}
	all = append(all, h.store.Problems()...)
	if problem := h.egressProblem.Load(); problem != nil {
		all = append(all, *problem)
	}
	if problem := h.storeProblem(); problem != "" {
		all = append(all, problem)
	}
	if reason := h.runtime.Stalls().Stalled(stalledAfter); reason != "" {
		all = append(all, fmt.Sprintf("stalled: a command has waited for over %v, as %s", stalledAfter, reason))
	}
	return all
}

// Health lets /healthz be served before the host has started. The zero value is ready for use.
type Health struct{ host atomic.Pointer[Host] }

// Check returns the host's problems as an error.
func (health *Health) Check() error {
	h := health.host.Load()
	if h == nil {
		return errors.New("the host is starting, or waiting for etcd")
	}
	if problems := h.problems(); len(problems) > 0 {
		return errors.New(strings.Join(problems, "\n"))
	}
	return nil
}

// logProblems logs the problems whenever they change.
func (h *Host) logProblems() {
	var last []string
	for tick.Sleep(h.life, time.Second) {
		now := h.problems()
		switch {
		case slices.Equal(now, last):
		case len(now) == 0:
			slog.Info("the host is healthy again")
		default:
			slog.Warn("the host is not healthy", "problems", now)
		}
		last = now
	}
}
