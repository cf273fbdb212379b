package host

import (
	"context"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/governor"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A Machine is all that a host runs on. Run makes the real one. The paper hosts of test/scale have one that runs nothing.
type Machine struct {
	Given
	Runtime  Runtime
	Governor Governor
	Files    Files
	Chunks   *cache.Cache
	Scratch  *pack.Scratch
}

// Given is what a daemon is handed at its start. warden.Daemon explains it.
type Given struct {
	Cores    int
	Listener net.Listener
	Fence    Fence
	Lineage  warden.Lineage
	Keeper   *warden.Keeper
	Whole    interface{ Usage() (cgroup.Usage, error) }
	Ceiling  interface{ Kill(context.Context) error }
}

// RunOn is Run on another machine than this.
func RunOn(ctx context.Context, config Config, m Machine) error {
	return run(ctx, config, m.Given, func(h *Host) error {
		h.runtime, h.governor, h.files, h.chunks, h.scratch = m.Runtime, m.Governor, m.Files, m.Chunks, m.Scratch
		return nil
	})
}

// Fence is what a host uses of a *warden.Fence.
type Fence interface {
	Extend(sent warden.Instant, term time.Duration) error
	Open() bool
	Pulse()
	Wait(context.Context) error
}

// Runtime is what a host uses of a *sandbox.Runtime.
type Runtime interface {
	Start(context.Context, snapshot.Root, sandbox.Options) (Life, error)
	Alone(context.Context) (_ context.Context, done func(), err error)
	CaptureRemains(ctx context.Context, layer, keys *os.File, note []byte) (*sandbox.Capture, error)
	TryGraft(ctx context.Context, grafted, onto snapshot.Root, state []byte, limits *api.Limits) error
	TryRollback(context.Context, snapshot.Root, *api.Spec) error
	CheckReadable(context.Context, snapshot.Root) error
	Class() string
	CloseEgress(bool)
	DropUnusedShared()
	Health() *health.Monitor
	MostMemory() uint64
	NoteCutOff(since time.Time)
	PagedFrom(pack.ID) []string
	ResetConnections()
	SavedLog(context.Context, snapshot.Root) (*api.CommandLog, error)
	SetDeny([]netip.Prefix)
	ShapeProblem() string
	Slowness() uint64
	Stalls() *stall.Tracker
	WaitForStore()
}

type realRuntime struct{ *sandbox.Runtime }

func (r realRuntime) Start(ctx context.Context, root snapshot.Root, options sandbox.Options) (Life, error) {
	return r.Runtime.Start(ctx, root, options)
}

// Life is the part of a *sandbox.Sandbox that a fork, a save, a resume and a destroy use.
type Life interface {
	BeginSnapshot(context.Context) (*sandbox.Capture, error)
	Stop(context.Context) (*sandbox.Capture, error)
	Continue()
	ForgetUnreadable(error) bool
	Wake(context.Context) error
	AwaitWarm(context.Context)
	LoadUsualFiles(context.Context)
	Destroy()
	AfterEnd(func()) (stop func() bool)
	Err() error
	LostMemory() error
	Parked() bool
	Warnings() []string
	Usage() *api.Usage
	CaptureBytes() uint64
	DiskBytes() uint64
	OffloadedBytes() uint64
	WakeBytes() uint64
}

// inside has the rest of a sandbox's methods. It lies one level deeper in an instance than Life, whose methods so come first.
type inside struct{ *sandbox.Sandbox }

// Commands is what a host uses of a *command.Table.
type Commands interface {
	Attach(context.Context, *api.AttachRequest, func(*api.ExecEvent) error) error
	AwaitWith(ctx context.Context, body *[]byte, wait func() error) error
	Exec(context.Context, *api.ExecRequest, func(*api.ExecEvent) error) error
	HasStarted(key string) bool
	SnapshotKey(command string) (string, error)
	Input(context.Context, *api.InputRequest) error
	ListCommands(context.Context) ([]*api.CommandInfo, error)
	ListEnded() []*api.CommandInfo
	Log() (*api.CommandLog, error)
	Resize(context.Context, *api.ResizeRequest) error
	Signal(context.Context, *api.SignalRequest) error
}

// Commands returns the sandbox's table. A paper one is its own.
func (in *instance) Commands() Commands {
	if in.Sandbox == nil {
		return in.Life.(Commands)
	}
	return in.Sandbox.Commands()
}

// Governor is what a host uses of a *governor.Governor.
type Governor interface {
	Add(name, family string, s *sandbox.Sandbox)
	AdmitCommand(ctx context.Context, s *sandbox.Sandbox, req *api.ExecRequest) (done func(), err error)
	AdmitPause(ctx context.Context, bytes uint64, alone bool) (done func(), err error)
	AwaitRelease(context.Context, *sandbox.Sandbox) error
	DiskIsShort(bytes uint64) bool
	Displacements() <-chan governor.Displacement
	Drain(context.Context) error
	ExpectWork(work, most float64) (busy float64, ok bool)
	Holds(id string) (waited time.Duration, ok bool)
	KeepResident(*sandbox.Sandbox) (done func())
	Load() governor.Load
	NoteWait(s *sandbox.Sandbox, waited time.Duration)
	Paused()
	Refresh(context.Context)
	Release(id string)
	Remeasure(context.Context)
	Remove(*sandbox.Sandbox)
	Reserve(ctx context.Context, request policy.Request, patience time.Duration) (id string, err error)
	ResumeRequest(names []string, waited time.Duration) policy.Request
	SetStore(policy.Store)
	SetStoreUsed(bytes uint64)
	WhyWaiting(*sandbox.Sandbox) string
}

// Files is what a host uses of a *lazyfs.Client.
type Files interface {
	Evict(context.Context, cache.Eviction) error
	Needed(context.Context) (api.Sketch, error)
	Ping(context.Context) error
	Share(context.Context, []pack.ID) error
	Stats(context.Context) (lazyfs.Stats, error)
}
