package sandbox

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/memlimit"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func (rs *Resources) memoryLimit() memlimit.Limit {
	s := rs.sandbox
	return memlimit.Limit{Own: s.limits.MemoryMb << 20, Host: s.rt.mostMemory}
}

func (l *launcher) newLimiter(r *run) *memlimit.Limiter {
	s := l.sandbox
	r.memory.BeforeStop(func() func() { return s.stalls.Begin(stall.Pause, "its sandbox's memory is being brought back") })
	r.memory.OnShortage(func() func() {
		const reason = "its host had no descriptors left for its forked processes"
		s.commands.Harm(reason)
		return s.stalls.Begin(stall.Own, reason) // deadlines must run on, as no sandbox may ever make room
	})
	return memlimit.New(memlimit.Run{
		ID: s.id, Sandbox: forLimiter{s, r}, Limit: s.Resources.memoryLimit(),
		Jail: r.jail, Processes: r.processes, Memory: r.memory, OOM: r.kills, CPUMicros: r.jail.Cgroup().CPUMicros,
	})
}

// watchLimit returns when the run has ended.
func (l *launcher) watchLimit(r *run) {
	defer panics.Recover(l.sandbox.loseTo)
	r.limiter.Watch()
}

// forLimiter is a sandbox as the limiter of one of its runs sees it.
type forLimiter struct {
	*Sandbox
	limited *run
}

func (s forLimiter) InCall() bool { return s.inCall() }

func (s forLimiter) Rests() bool { return s.Rest() != 0 }

func (s forLimiter) Lock() (context.Context, func(), error) {
	release, err := s.lock(s.life)
	return s.life, release, err
}

func (s forLimiter) lock(ctx context.Context) (release func(), err error) {
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	release = func() { s.gate.Release(wholeGate) }
	if s.current() != s.limited {
		release()
		return nil, context.Canceled
	}
	return release, nil
}

func (s forLimiter) DropCopies() {
	began := time.Now()
	_, err := watched(s.life, s.Sandbox, func(ctx context.Context) (any, error) {
		release, err := s.lock(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
		return nil, s.parking.offloadRun(ctx, s.limited, nil)
	}, nil)
	if err != nil {
		slog.Debug("cannot drop the copies that a sandbox's processes have been given", "sandbox", s.id, "err", err)
	}
	s.commands.NoteCopiesDropped(maps.Values(s.limited.threads()), began)
}
