package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/host"
	"github.com/forkyard/forkyard/internal/host/governor"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The parts of a host.Machine that has room for everything and runs nothing.

var class = cpuclass.WithLevel(process.Class(), level.Top)

type paperRuntime struct {
	chunks  *cache.Cache
	scratch *pack.ScratchWriter // never closed, so a capture has nothing to release
	health  *health.Monitor
	stalls  *stall.Tracker
}

func (r *paperRuntime) Start(_ context.Context, root snapshot.Root, options sandbox.Options) (host.Life, error) {
	if options.BeforeRunning != nil {
		if err := options.BeforeRunning(); err != nil {
			return nil, err
		}
	}
	life, end := context.WithCancel(context.Background())
	return &paperSandbox{id: options.ID, runtime: r, root: root, life: life, end: end}, nil
}

func (*paperRuntime) Alone(ctx context.Context) (context.Context, func(), error) {
	return ctx, func() {}, nil
}

func (*paperRuntime) ShapeProblem() string { return "" }

func (*paperRuntime) SavedLog(context.Context, snapshot.Root) (*api.CommandLog, error) {
	return new(api.CommandLog), nil
}

func (r *paperRuntime) Health() *health.Monitor                          { return r.health }
func (r *paperRuntime) Stalls() *stall.Tracker                           { return r.stalls }
func (*paperRuntime) CheckReadable(context.Context, snapshot.Root) error { return nil }
func (*paperRuntime) Class() string                                      { return class }
func (*paperRuntime) CloseEgress(bool)                                   {}
func (*paperRuntime) DropUnusedShared()                                  {}
func (*paperRuntime) MostMemory() uint64                                 { return 1 << 35 }
func (*paperRuntime) PagedFrom(pack.ID) []string                         { return nil }
func (*paperRuntime) NoteCutOff(time.Time)                               {}
func (*paperRuntime) ResetConnections()                                  {}
func (*paperRuntime) SetDeny([]netip.Prefix)                             {}
func (*paperRuntime) Slowness() uint64                                   { return 0 }
func (*paperRuntime) WaitForStore()                                      {}

// A paperSandbox saves a real manifest, so that the host's own uploads and the collector have work.
type paperSandbox struct {
	// Commands is nil: of those it takes only Exec.
	host.Commands

	id      string
	runtime *paperRuntime
	root    snapshot.Root
	life    context.Context
	end     func()
}

// BeginSnapshot adds a blob, so that every descendant needs this save's pack.
func (s *paperSandbox) BeginSnapshot(ctx context.Context) (*sandbox.Capture, error) {
	blob, err := snapshot.WriteBytes(ctx, s.runtime.scratch, []byte(rand.Text()))
	if err != nil {
		return nil, err
	}
	return s.capture(ctx, blob)
}

func (s *paperSandbox) Stop(ctx context.Context) (*sandbox.Capture, error) { return s.capture(ctx) }

func (s *paperSandbox) capture(ctx context.Context, more ...snapshot.Blob) (*sandbox.Capture, error) {
	from, err := snapshot.Open(ctx, s.runtime.chunks, s.root)
	if err != nil {
		return nil, err
	}
	root, err := snapshot.Write(ctx, s.runtime.scratch, &snapshot.Manifest{Files: from.Files, Memory: append(more, from.Memory...), State: []byte(rand.Text())})
	return &sandbox.Capture{Root: root, Needs: class}, err
}

// answer is a KiB that no other sandbox gives, and no other script gets.
func answer(id, script string) []byte { return fmt.Appendf(nil, "%-512s%-512s", id, script) }

func (s *paperSandbox) Exec(_ context.Context, req *api.ExecRequest, send func(*api.ExecEvent) error) error {
	for _, event := range []*api.ExecEvent{
		{Event: &api.ExecEvent_Started{Started: &api.Started{Command: req.Target.GetKey(), StdoutOffset: req.StdoutOffset}}},
		{Event: &api.ExecEvent_Stdout{Stdout: answer(s.id, req.Script)[req.StdoutOffset:]}},
		{Event: &api.ExecEvent_Exit{Exit: &api.Exit{Timing: new(api.Timing)}}},
	} {
		if err := s.Err(); err != nil {
			return err
		}
		if err := send(event); err != nil {
			return err
		}
	}
	return nil
}

func (*paperSandbox) AwaitWith(_ context.Context, _ *[]byte, wait func() error) error { return wait() }
func (*paperSandbox) HasStarted(string) bool                                          { return false }
func (*paperSandbox) SnapshotKey(id string) (string, error)                           { return id, nil }

func (s *paperSandbox) Err() error {
	if s.life.Err() != nil {
		return sandbox.ErrClosed
	}
	return nil
}

func (s *paperSandbox) AfterEnd(f func()) func() bool { return context.AfterFunc(s.life, f) }

func (s *paperSandbox) Destroy()                     { s.end() }
func (*paperSandbox) Continue()                      {}
func (*paperSandbox) ForgetUnreadable(error) bool    { return false }
func (*paperSandbox) Wake(context.Context) error     { return nil }
func (*paperSandbox) AwaitWarm(context.Context)      {}
func (*paperSandbox) LoadUsualFiles(context.Context) {}
func (*paperSandbox) LostMemory() error              { return nil }
func (*paperSandbox) Parked() bool                   { return false }
func (*paperSandbox) Warnings() []string             { return nil }
func (*paperSandbox) Usage() *api.Usage              { return new(api.Usage) }
func (*paperSandbox) CaptureBytes() uint64           { return 0 }
func (*paperSandbox) DiskBytes() uint64              { return 0 }
func (*paperSandbox) OffloadedBytes() uint64         { return 0 }
func (*paperSandbox) WakeBytes() uint64              { return 0 }

type paperGovernor struct{}

func (paperGovernor) AdmitCommand(context.Context, *sandbox.Sandbox, *api.ExecRequest) (func(), error) {
	return func() {}, nil
}
func (paperGovernor) AdmitPause(context.Context, uint64, bool) (func(), error) { return func() {}, nil }
func (paperGovernor) Reserve(context.Context, policy.Request, time.Duration) (string, error) {
	return "room", nil
}
func (paperGovernor) Load() governor.Load { return governor.Load{MemoryLimit: 1 << 36, Busy: 1} }

func (paperGovernor) Add(string, string, *sandbox.Sandbox)                 {}
func (paperGovernor) AwaitRelease(context.Context, *sandbox.Sandbox) error { return nil }
func (paperGovernor) DiskIsShort(uint64) bool                              { return false }
func (paperGovernor) Displacements() <-chan governor.Displacement          { return nil }
func (paperGovernor) Drain(context.Context) error                          { return nil }
func (paperGovernor) ExpectWork(_, _ float64) (float64, bool)              { return 1, true }
func (paperGovernor) Holds(string) (time.Duration, bool)                   { return 0, true }
func (paperGovernor) KeepResident(*sandbox.Sandbox) func()                 { return func() {} }
func (paperGovernor) NoteWait(*sandbox.Sandbox, time.Duration)             {}
func (paperGovernor) Paused()                                              {}
func (paperGovernor) Refresh(context.Context)                              {}
func (paperGovernor) Release(string)                                       {}
func (paperGovernor) Remeasure(context.Context)                            {}
func (paperGovernor) Remove(*sandbox.Sandbox)                              {}
func (paperGovernor) ResumeRequest([]string, time.Duration) policy.Request { return policy.Request{} }
func (paperGovernor) SetStore(policy.Store)                                {}
func (paperGovernor) SetStoreUsed(uint64)                                  {}
func (paperGovernor) WhyWaiting(*sandbox.Sandbox) string                   { return "" }

type paperFiles struct{}

func (paperFiles) Evict(context.Context, cache.Eviction) error       { return nil }
func (paperFiles) Needed(context.Context) (none api.Sketch, _ error) { return none, nil }
func (paperFiles) Ping(context.Context) error                        { return nil }
func (paperFiles) Share(context.Context, []pack.ID) error            { return nil }
func (paperFiles) Stats(context.Context) (lazyfs.Stats, error)       { return lazyfs.Stats{}, nil }

type paperCgroup struct{}

func (paperCgroup) Usage() (cgroup.Usage, error) { return cgroup.Usage{}, nil }
func (paperCgroup) Kill(context.Context) error   { return nil }

func (*paperRuntime) TryGraft(context.Context, snapshot.Root, snapshot.Root, []byte, *api.Limits) error {
	return nil
}

func (*paperRuntime) TryRollback(context.Context, snapshot.Root, *api.Spec) error { return nil }

func (*paperRuntime) CaptureRemains(context.Context, *os.File, *os.File, []byte) (*sandbox.Capture, error) {
	return nil, os.ErrNotExist
}
