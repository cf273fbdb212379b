package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A host whose disk fails, or that alone is cut from the store, looks idle, and would get all new work. So it refuses
// sandboxes, and hands back those that it was given before it knew. Where no host has the store, warm starts go on.

const (
	diskProbeInterval = 250 * time.Millisecond
	// diskSilence is far longer than a disk that is only busy takes over one block.
	diskSilence = 30 * time.Second
	// strandedAfter is how long reads may go unanswered before other hosts are preferred.
	strandedAfter = 5 * time.Second
)

// probeDisk writes a block in dir and reads it back, past the page cache where it can. A disk that is only full passes.
func probeDisk(dir string) error {
	block, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Munmap(block) }()
	for _, direct := range []int{unix.O_DIRECT, 0} {
		if err = writeAndRead(filepath.Join(dir, "probe"), direct, block); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	for _, shortage := range []error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE, unix.ENOMEM} {
		if errors.Is(err, shortage) {
			return nil
		}
	}
	return err
}

func writeAndRead(path string, flags int, block []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(block, 0); err == nil {
		_, err = file.ReadAt(block, 0)
	}
	return errors.Join(err, file.Close())
}

// checkDisk brings diskProblem up to date, and reports whether the disk works.
func (h *Host) checkDisk() bool {
	silent := make(chan struct{})
	timer := time.AfterFunc(diskSilence, func() {
		h.diskProblem.Store(new("its disk does not answer"))
		close(silent)
	})
	h.diskWatch.probing.Store(new(time.Now()))
	err := probeDisk(h.config.Dir)
	h.diskWatch.probing.Store(nil)
	if !timer.Stop() {
		<-silent
	}
	h.diskBroken.Store(err != nil)
	if err != nil {
		h.diskProblem.Store(new("its disk fails: " + api.FailureOf(err).Message))
	} else {
		h.diskProblem.Store(nil)
	}
	return err == nil
}

// awaitDisk keeps a host from joining while its disk fails. It reports false if ctx ends first.
func (h *Host) awaitDisk(ctx context.Context) bool {
	for !h.checkDisk() {
		slog.Error("the host cannot start", "why", *h.diskProblem.Load())
		if !sleep(ctx, probeInterval) {
			return false
		}
	}
	return true
}

func (h *Host) watchDisk() {
	for sleep(h.life, diskProbeInterval) {
		h.checkDisk()
	}
}

// stranded reports whether the store does not answer this host, or denies its writes. It never waits.
func (h *Host) stranded() bool {
	return h.storeProblem.Load() != nil || h.writesDenied.Load() || h.storeRefusal() != nil || h.chunks.StoreWaits().Outage() > strandedAfter
}

// unfit returns why this host should not start sandboxes, or nil. elsewhere says that another has the store, and would do.
func (h *Host) unfit(elsewhere bool) error {
	if problem := h.diskProblem.Load(); problem != nil {
		return api.Errorf(api.Unavailable, "host %s takes no sandboxes, as %s", h.config.Name, *problem)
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
		// One that was being resumed is paused as it was before.
		next.Incarnation, next.ResumeKey, next.Displaced = "", "", next.Displaced || next.Epoch == 1
		return ledger.Commit{}, nil
	}); err != nil {
		return err
	}
	return errMoved
}
