package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Stopping threads and making calls in them means waiting in the kernel for what programs control, where no context
// reaches. So such work runs beside its caller, who leaves it behind if it gets nowhere (rule 12). It has a limit on
// silence, and none on its length. A sandbox whose work has been left behind is stuck until that ends, as killing it makes it.

const (
	// longestSilence is how long a capture or a restore may go without progress.
	longestSilence = 2 * time.Minute
	// Work that has been called off has one part in graceShare of that time to end.
	graceShare = 24
	// Progress that nothing reports is looked for lookShare times in that time.
	lookShare = 64
	// outageMemory is how long after an outage a sandbox may still be stuck for it.
	outageMemory = 30 * time.Second
)

var errSilent = errors.New("no progress")

// A watchdog knows whether the work on one sandbox gets anywhere.
type watchdog struct {
	sandbox *Sandbox
	// progress is when a capture last made any, counted from Runtime.began.
	progress atomic.Int64
	// atGate counts those that wait for the gate.
	atGate atomic.Int32
	// sink is that of the capture under way, or nil.
	sink atomic.Pointer[pack.ScratchWriter]
	// stuck is ended by getStuck, and then replaced when the work that was left behind ends. Sandbox.mu guards both.
	stuck    context.Context
	getStuck context.CancelFunc
}

// watched runs work, which takes the whole gate. If that succeeds after it has been left behind, undo gets its result.
func watched[T any](ctx context.Context, s *Sandbox, work func(context.Context) (T, error), undo func(T)) (T, error) {
	ctx, unbind := s.bind(ctx)
	defer unbind()
	ctx, callOff := context.WithCancelCause(snapshot.WithProgress(ctx, s.watchdog.noteProgress))
	defer callOff(nil)
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = s.contain(func() (err error) {
			result, err = work(ctx)
			return err
		})
	}()
	if !s.watchdog.awaitWork(done, callOff) {
		unstuck := s.watchdog.leaveBehind()
		go func() {
			<-done
			if unstuck(); err == nil && undo != nil {
				undo(result)
			}
		}()
		var none T
		return none, s.watchdog.whyStuck()
	}
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = api.Errorf(api.Unavailable, "its capture made no progress for %v: %v", s.rt.silence, err)
	}
	return result, err
}

func (w *watchdog) noteProgress() { w.progress.Store(int64(time.Since(w.sandbox.rt.began))) }

// awaitWork reports whether done has been closed. Waiting for the gate is not silence while its holder makes progress.
func (w *watchdog) awaitWork(done <-chan struct{}, callOff func(error)) bool {
	s := w.sandbox
	limit := s.rt.silence
	for silent := time.Duration(0); silent < limit && s.life.Err() == nil; {
		select {
		case <-done:
			return true
		case <-s.life.Done():
		case <-time.After(limit - silent):
			silent = time.Since(s.rt.began) - time.Duration(w.progress.Load())
		}
	}
	callOff(errSilent)
	select {
	case <-done:
		return true
	case <-time.After(limit / graceShare):
		return false
	}
}

// watchRestore returns a context that ends with errSilent if the restore that runs under it gets nowhere, and no outage
// explains that. Its progress is also that of whoever waits for it.
func (w *watchdog) watchRestore(outer context.Context) (_ context.Context, stop func()) {
	s := w.sandbox
	var moved atomic.Bool
	note := func() {
		moved.Store(true)
		w.noteProgress()
		snapshot.NoteProgress(outer)
	}
	ctx, callOff := context.WithCancelCause(snapshot.WithProgress(outer, note))
	limit := s.rt.silence
	go func() {
		var used uint64
		for last, ticks := time.Now(), time.Tick(limit/lookShare); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			// Most of the work is calls that the jail's threads make for us, and one of them may copy a large file.
			if r := s.current(); r != nil {
				if now := r.jail.Cgroup().CPUMicros(); now != used {
					used = now
					note()
				}
			}
			if moved.Swap(false) || s.rt.outageSince(last) {
				last = time.Now()
			} else if time.Since(last) > limit {
				callOff(errSilent)
			}
		}
	}()
	return ctx, func() { callOff(nil) }
}

// watchCopy is for the copy-up of an inherited file, which captures wait for. Until done, a disk that fills is progress.
func (w *watchdog) watchCopy() (done func()) {
	s := w.sandbox
	ctx, done := context.WithCancel(context.Background())
	interval := s.rt.silence / lookShare
	first := time.AfterFunc(interval, func() {
		for most, ticks := s.DiskBytes(), time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if used := s.DiskBytes(); used > most {
				most = used
				w.noteProgress()
			}
		}
	})
	context.AfterFunc(ctx, func() { first.Stop() })
	return done
}

// outageSince reports whether the host has been fenced since then, or a part of it has not answered.
func (rt *Runtime) outageSince(then time.Time) bool { return rt.health.OutageSince(then) }

// leaveBehind makes the sandbox stuck: whatever needs its gate or waits for its programs fails, and its commands' deadlines run on.
func (w *watchdog) leaveBehind() (unstuck func()) {
	s := w.sandbox
	slog.Warn("a capture does not end, and is left behind", "sandbox", s.id)
	cause, reason := stall.Own, "its processes keep a capture from ending"
	if s.AwaitsDisk() {
		cause, reason = stall.Host, "a capture waits for its host's disk"
	}
	endStall := s.stalls.Begin(cause, reason)
	if why := w.whyStuck(); api.KindOf(why) == api.Uncapturable {
		s.commands.SetDenied(why)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.getStuck()
	return func() {
		endStall()
		s.commands.SetDenied(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.stuck.Err() != nil {
			w.stuck, w.getStuck = context.WithCancel(context.Background())
		}
	}
}

// whenStuck returns a context that has ended if the sandbox is stuck, or else will when it is.
func (w *watchdog) whenStuck() context.Context {
	s := w.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	return w.stuck
}

// AwaitsDisk reports whether a capture is reading its files or writing scratch. If that is stuck, the host is to blame (rule 13).
func (s *Sandbox) AwaitsDisk() bool {
	d, sink := s.Disks.current(), s.watchdog.sink.Load()
	return d != nil && d.Capturing() || sink != nil && sink.Writing()
}

func (w *watchdog) whyStuck() error {
	s := w.sandbox
	if s.AwaitsDisk() {
		return api.Errorf(api.Unavailable, "a capture of the sandbox waits for its host's disk")
	}
	if s.rt.outageSince(time.Now().Add(-outageMemory)) {
		return api.Errorf(api.Unavailable, "a capture of the sandbox waits for etcd or the store")
	}
	return api.Errorf(api.Uncapturable, "the sandbox's processes have kept a capture from ending for over %v; it can only be destroyed or rolled back meanwhile", s.rt.silence)
}

// awaitGate waits for that much of the gate, unless the sandbox is stuck.
func (w *watchdog) awaitGate(ctx context.Context, weight int64) error {
	s := w.sandbox
	if ctx.Err() == nil && s.gate.TryAcquire(weight) {
		return nil
	}
	w.atGate.Add(1)
	defer w.atGate.Add(-1)
	stuck := w.whenStuck()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(stuck, cancel)()
	err := s.gate.Acquire(ctx, weight)
	if err != nil && stuck.Err() != nil {
		return w.whyStuck()
	}
	return err
}
