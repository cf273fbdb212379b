package host

import (
	"context"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// A host whose disk fails, or that alone is cut from the store, looks idle, and would get all new work. So it refuses
// sandboxes, and hands back those that it was given before it knew. Where no host has the store, warm starts go on.

// awaitDisk keeps a host from joining while its disk fails. It reports false if ctx ends first.
func (h *Host) awaitDisk(ctx context.Context) bool {
	for h.disk.Probe(); h.disk.Broken(); h.disk.Probe() {
		slog.Error("the host cannot start", "why", h.disk.Problem())
		h.given.Lineage.Note(warden.Inherited, true) // or else files on that disk would keep the host from ever stopping
		if !sleep(ctx, probeInterval) {
			return false
		}
	}
	return true
}

func (h *Host) watchDisk() {
	for tick.Sleep(h.life, health.DiskProbeInterval) {
		h.disk.Probe()
	}
}

// stranded reports whether the store does not answer this host, or denies its writes. It never waits.
func (h *Host) stranded() bool {
	return h.store.Stranded() || h.storeRefusal() != nil
}

// unfit returns why this host should not start sandboxes, or nil. elsewhere says that another has the store, and would do.
func (h *Host) unfit(elsewhere bool) error {
	if problem := h.disk.Problem(); problem != "" {
		return api.Errorf(api.Unavailable, "host %s takes no sandboxes, as %s", h.config.Name, problem)
	}
	if jail.CoresGoToASocket() {
		return api.Errorf(api.Unavailable, "host %s takes no sandboxes, as its kernel.core_pattern names a socket, which would get their core files", h.config.Name)
	}
	if err := h.storeRefusal(); err != nil {
		return err
	}
	if elsewhere && h.stranded() {
		return api.Errorf(api.Unavailable, "host %s takes no sandboxes, as it cannot use the store", h.config.Name)
	}
	return nil
}

// whileFit returns a context for starts, which ends with the incarnation, or once the host is unfit.
func (h *Host) whileFit(elsewhere bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(h.life)
	go func() {
		defer cancel()
		for sleep(ctx, time.Second) && h.unfit(elsewhere) == nil {
		}
	}()
	return ctx, cancel
}

// startOrHandBackLocked is ensureLocked within fit, which is from whileFit. If the host is why that fails, it hands the sandbox back.
func (h *Host) startOrHandBackLocked(ctx, fit context.Context, b *box) error {
	err := h.ensureWithinLocked(ctx, fit, b)
	if api.KindOf(err) != api.Unavailable || fit.Err() == nil && h.unfit(false) == nil {
		return err
	}
	return h.handBackLocked(b)
}

// handBackLocked pauses a sandbox that has not started, in the state that it came with, and says that it has moved.
func (h *Host) handBackLocked(b *box) error {
	if err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.HandBack()
		return ledger.Commit{}, nil
	}); err != nil {
		return err
	}
	return errMoved
}
