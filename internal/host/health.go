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

	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/store/blob"
)

const (
	// The store is probed every probeInterval, and every failingInterval while it fails.
	probeInterval, failingInterval = 10 * time.Second, time.Second
	// stalledAfter is how long a fault must have held a command up before the host reports it.
	stalledAfter = 5 * time.Second
)

// probeStore makes an outage show even on a host that reads nothing, and a denial on one that has yet to save.
func (h *Host) probeStore() {
	delay := probeInterval
	if h.storeUnchecked.Load() {
		delay = failingInterval
	}
	for sleep(h.life, delay) {
		if err := blob.Probe(h.life, h.config.Store); err != nil {
			problem := "it cannot reach the store"
			if code := blob.Refusal(err); code != "" {
				problem += ", which answers " + code
			}
			h.store.NoteProbe(problem)
			delay = failingInterval
			continue
		}
		h.store.NoteProbe("")
		h.recheckStore()
		if delay = probeInterval; h.checkStore(h.life, h.life) != nil {
			delay = failingInterval
		} else if h.store.Denied() || len(h.instances()) > 0 {
			h.probeWrites()
		}
	}
}

// A notingStore tells of each write that the store takes or denies.
type notingStore struct {
	blob.Store
	health *health.Store
}

func (s notingStore) Put(ctx context.Context, name string, data []byte) error {
	err := s.Store.Put(ctx, name, data)
	if err == nil || blob.IsDenied(err) {
		s.health.NoteWrite(err != nil)
	}
	return err
}

// writer is the store, for whoever writes to it.
func (h *Host) writer() blob.Store { return notingStore{h.config.Store, &h.store} }

// probeWrites is for a host that has something to save, or whose writes are denied, so that it gets no work.
func (h *Host) probeWrites() {
	name := "write-probe-" + h.config.Name // some stores limit how often one object is written
	ctx, cancel := context.WithTimeout(h.life, blob.ProbeTimeout)
	defer cancel()
	if h.writer().Put(ctx, name, nil) == nil {
		_ = h.config.Store.Delete(ctx, name) // it is empty
	}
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
	for sleep(h.life, time.Second) {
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
