package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// The trial of a capture is left out if this incarnation has restored another of the same shape (rule 10). Some are tried all
// the same. If one of those fails, shapes leave out something that matters, and the host no longer goes by them.

const (
	// One in recheckEvery captures of a known shape is tried.
	recheckEvery = 32
	mostShapes   = 1 << 14
	// ShapeAlarm is logged when a capture of a known shape has failed its trial.
	ShapeAlarm = "a capture has failed its trial restore although one with the same structure had passed; this host now tries every capture. Please report it"
)

// knownShapes is safe for concurrent use, and its zero value knows none. The lock is a leaf.
type knownShapes struct {
	mu       sync.Mutex
	restored map[shape]struct{}
	// onTrial has, for a new shape, what is closed when its first trial ends.
	onTrial map[shape]chan struct{}
	// met counts the captures whose shapes were known.
	met        int
	distrusted bool
}

// ShapeProblem says what an operator should know of trials, or is empty.
func (rt *Runtime) ShapeProblem() string {
	rt.shapes.mu.Lock()
	defer rt.shapes.mu.Unlock()
	if rt.shapes.distrusted {
		return ShapeAlarm
	}
	return ""
}

// once calls try or returns errKnownShape. A capture waits, for up to
// patience, for the trial of a sibling. always has even a known one tried.
func (k *knownShapes) once(ctx context.Context, s shape, patience time.Duration, always bool, try func() error) error {
	k.mu.Lock()
	if first := k.onTrial[s]; first != nil && patience > 0 {
		k.mu.Unlock()
		select {
		case <-first:
		case <-time.After(patience):
		case <-ctx.Done():
		}
		k.mu.Lock()
	}
	_, known := k.restored[s]
	if known {
		k.met++
	} else if k.onTrial[s] == nil {
		defer k.beginFirstLocked(s)()
	}
	skipped := known && !always && !k.distrusted && k.met%recheckEvery != 0
	k.mu.Unlock()
	if skipped {
		return errKnownShape
	}

	err := try()
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case errors.Is(err, errRebuilt):
		if k.restored == nil || len(k.restored) >= mostShapes {
			k.restored = map[shape]struct{}{}
		}
		k.restored[s] = struct{}{}
	case known && isRefusal(err) && ctx.Err() == nil:
		k.distrusted = true
		slog.Error(ShapeAlarm, "error", err)
	}
	return err
}

func (k *knownShapes) beginFirstLocked(s shape) (end func()) {
	if k.onTrial == nil {
		k.onTrial = map[shape]chan struct{}{}
	}
	ended := make(chan struct{})
	k.onTrial[s] = ended
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.onTrial, s)
		close(ended)
	}
}

// isRefusal reports whether a trial has failed for a reason that lies in the state.
func isRefusal(err error) bool {
	kind := api.KindOf(err)
	return kind == api.Incompatible || kind == api.LimitExceeded
}
