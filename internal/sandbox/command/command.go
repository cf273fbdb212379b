// Package command is one sandbox's table of commands and idempotency keys: starting commands, their streams, deadlines, results
// and log, and the faults that their callers have yet to be told of.
//
// Invariants:
//   - Each byte of a command's output is in the kernel's pipe or in the table, and a capture sees both at one instant.
//   - No pipe is read, written or closed under Table.mu: a program that waits in splice holds the pipe's lock, and those calls wait for it.
//
// Lock order: Sandbox.Inside, Containers.followingUp, Table.mu, lateWork.mu.
package command

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/memlimit"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A Sandbox is what a Table needs of its own.
type Sandbox interface {
	// Call runs a guest call, during which the sandbox is not idle, and gives a kind to its error.
	Call(context.Context, func(context.Context) error) error
	// Inside runs f while the sandbox is resident and no capture can begin. f must not wait for a client, or for a program.
	Inside(ctx context.Context, f func(*Run) error) error
	// WhileStopped runs f with every thread stopped, unless that cannot be done in time.
	WhileStopped(atMost time.Duration, f func(context.Context))
	Parked() bool
	// AwaitsService reports whether a program has a request open.
	AwaitsService() bool
	Wake(context.Context) error
	WakeSoon()
	CPUTime() time.Duration
	// DueSessions returns those with a timer that falls due within that time.
	DueSessions(ctx context.Context, watch *process.TimerWatch, within time.Duration) []uint32
	// ReviewStandstill must come before we make anything in the sandbox run.
	ReviewStandstill()
	// CheckDisk and CheckOverrun end a sandbox whose host has spoilt it, and say why.
	CheckDisk() error
	CheckOverrun() error

	// These are called from Inside.

	LookUpUser(container int, name string) (files.User, error)
	EmptyTmpfs() error
	EndWithInit()
	// LeaveKey has the hash of a key outlive a crash, if the sandbox's files do.
	LeaveKey(hash uint64) error

	// These may be called under Table.mu.

	// Now reads its monotonic clock, in nanoseconds.
	Now() int64
	Network() *api.Network
	// LeaveMarked has whether it has marks outlive a crash, if its files do.
	LeaveMarked(bool)
	// LeaveExited does the same for a container that is not to be started again.
	LeaveExited(*api.ContainerStatus)
	// AwaitsHost reports whether it is being restored, or has a thread that may be waiting for its host.
	AwaitsHost() bool
	// Inherited is the most bytes of its files and memory that it can need from the store.
	Inherited() int64
	DiskIsFull() (now, ever bool)
	// TakeDiskFailure reports whether the kernel has told a program of one since the last call.
	TakeDiskFailure() bool
	// TakeServiceHarm is service.Table.TakeHarm.
	TakeServiceHarm() string
	// LostMemory says why its processes are gone for good, if they are.
	LostMemory() error
	// LoseTo ends it after a panic.
	LoseTo(cause error)
}

// Config is what a Table knows of its sandbox.
type Config struct {
	Sandbox Sandbox
	ID      string
	Spec    *api.Spec
	Limits  *api.Limits
	// Level is the highest whose fields its saves may have.
	Level  level.Level
	Stalls *stall.Meter
	// Life ends when the sandbox fails or is destroyed.
	Life context.Context
}

// A Run is a sandbox's time in one jail.
type Run struct {
	Jail      *jail.Jail
	Processes *process.Sandbox
	Limiter   *memlimit.Limiter
}

// A Host is what all tables share.
type Host struct {
	spool        *spool.Pool
	streamMemory int64
	ceiling      *cgroup.Group
	// results counts the commands that have ended and are remembered.
	results atomic.Int64
	// waitingBodies and excessBodies are for AwaitWith, in bytes.
	waitingBodies atomic.Int64
	excessBodies  atomic.Int64
	slowFloods    atomic.Bool
	// mostThreads is the limit on all sandboxes' threads, and crowdedAt when they were last seen near it.
	mostThreads uint64
	crowdedAt   atomic.Pointer[time.Time]
}

// NewHost is for the sandboxes beneath ceiling. Their streams have that much memory, and then files in dir, for which admitDisk is asked.
func NewHost(ceiling *cgroup.Group, streamMemory int64, dir string, admitDisk func(bytes uint64) (done func(), err error)) *Host {
	pool := spool.NewPool(spool.Config{Memory: streamMemory, Disk: streamDisk * streamMemory, Dir: dir, AdmitDisk: admitDisk})
	return &Host{spool: pool, streamMemory: streamMemory, ceiling: ceiling, mostThreads: ceiling.MaxProcesses()}
}

// SlowFloods says whether a command's output is slowed once there has been much of it.
func (h *Host) SlowFloods(on bool) { h.slowFloods.Store(on) }

// Close follows that of every table.
func (h *Host) Close() { h.spool.Close() }
