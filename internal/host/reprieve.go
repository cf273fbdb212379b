package host

import (
	"context"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox"
)

// A stopping host does not know when it will be killed. So it goes on trying to capture a sandbox that it cannot,
// for Config.WedgedAfter, only once that sandbox's files are saved. See journal/bugs/stopping-host-gives-up.md.

// reprieveSaves is how often, at most, the files are saved in that time.
const reprieveSaves = 4

// A reprieve is that time, for one sandbox.
type reprieve struct {
	began time.Time
	// copiedAt is when its files were last copied, or that was last tried. saved says that some copy is its saved state.
	copiedAt time.Time
	saved    bool
}

// lasts takes a failure to capture the sandbox's processes, and reports whether to try again.
func (r *reprieve) lasts(h *Host, id string) bool {
	if r.began.IsZero() {
		r.began = time.Now()
	}
	if time.Since(r.began) >= h.config.WedgedAfter {
		return false
	}
	if r.saved && time.Since(r.copiedAt) < h.config.WedgedAfter/reprieveSaves {
		return true
	}
	r.copiedAt = time.Now()
	copied, err := saveCopyOfFiles(h, id)
	if err != nil {
		slog.Warn("the files of a sandbox that runs on were not saved", "sandbox", id, "error", err)
	} else {
		slog.Warn("a sandbox's files are saved; trying again for its processes", "sandbox", id)
		r.saved = true
	}
	// While the store or etcd takes no copy, ending the processes would save nothing either.
	return r.saved || copied && passes(failureOf(err).GetKind())
}

// saveCopyOfFiles makes a running sandbox's files its saved state. copied says that any error came after their capture.
func saveCopyOfFiles(h *Host, id string) (copied bool, err error) {
	if err := take(h.life, h.pausing); err != nil {
		return false, err
	}
	defer func() { <-h.pausing }()
	boxes, err := h.lock(h.life, id)
	if err != nil {
		return false, err
	}
	defer h.unlock(boxes...)
	in := boxes[0].live.Load()
	if in == nil {
		return false, errMoved
	}
	capture, err := h.stop(h.life, in, pause{}, func(ctx context.Context) (*sandbox.Capture, error) { return sandbox.CopyFiles(ctx, in.Sandbox) })
	if err != nil {
		return false, err
	}
	defer capture.Release()
	return true, h.publishFilesLocked(boxes[0], capture, nil)
}
