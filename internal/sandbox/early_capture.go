package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// A first write copies a whole inherited file, and a capture must read all of the copy to find the few pages that differ.
// So before such a copy leaves the page cache, an idle sandbox's files are captured, and the next capture builds on that.
// It only saves reading: if it fails or is left out, nothing else changes. See journal/preemption-of-a-full-host.md.
const (
	leastCapturedEarly, mostCapturedEarly = 8 << 20, 256 << 20
	// It gives up once more than one part in earlyShare has proved to be new.
	earlyShare = 16
	// earlyLimit is the longest that it stops a sandbox.
	earlyLimit = 250 * time.Millisecond
)

var errMostlyNew = errors.New("too much of its files is new")

// captureEarly never waits for a call or a capture.
func (cs *captures) captureEarly(ctx context.Context) {
	s := cs.sandbox
	used, d := int64(s.DiskBytes()), s.Disks.current()
	if d == nil || used < leastCapturedEarly || used > mostCapturedEarly || d.CachedCopies(ctx) < used-used/earlyShare {
		return
	}
	_, err := watched(ctx, s, func(ctx context.Context) (any, error) { return nil, cs.captureIfIdle(ctx, used/earlyShare) }, nil)
	if err != nil {
		slog.Debug("a sandbox's files are not captured early", "sandbox", s.id, "err", err)
	}
}

func (cs *captures) captureIfIdle(ctx context.Context, room int64) error {
	s := cs.sandbox
	if s.inCall() || !s.gate.TryAcquire(wholeGate) {
		return nil
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil || !s.is(resident) {
		return nil
	}
	if idle, next, err := r.processes.Idle(); err != nil || !idle || next < earlyLimit {
		return err
	}
	done, err := cs.admit(uint64(room))
	if err != nil {
		return err
	}
	defer done()
	defer s.Scratch.count()
	ctx, cancel := context.WithTimeout(ctx, earlyLimit)
	defer cancel()
	return cs.whileStopped(ctx, r, "its sandbox is being captured", func() error {
		_, err := cs.capture(ctx, func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
			_, err := s.Disks.main.Capture(ctx, &smallSink{Sink: sink, room: room})
			return nil, err
		})
		return err
	})
}

// A smallSink takes up to room bytes.
type smallSink struct {
	pack.Sink
	room  int64
	bytes atomic.Int64
}

func (s *smallSink) Add(ctx context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	if s.bytes.Add(int64(len(data))) > s.room {
		return pack.Location{}, errMostlyNew
	}
	return s.Sink.Add(ctx, hash, data)
}
