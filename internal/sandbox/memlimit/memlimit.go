// Package memlimit keeps a sandbox to its memory limit while it is resident, and says whose doing a kill was.
//
// A sandbox's memory limit counts all that its processes have, wherever it is. Its cgroup knows only of the private
// pages that are present, so once any are shared or offloaded the rest is enforced from here, by the same means: the
// largest process is killed. A program can pass the limit by what it allocates between two looks.
// See journal/memory-limit.md.
package memlimit

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// Paging a sandbox may take one part in overheadShare of its limit from the daemon, beside the limit itself.
// At the default limit that is the page tables for 128 GiB of addresses.
const overheadShare, leastOverhead = 8, 16 << 20

// A Limit is in bytes: the sandbox's own, and the most that its host can give one.
type Limit struct{ Own, Host uint64 }

// Bytes is the sandbox's own, unless the host could never give it that much. It would then stall for ever, and its neighbours with it.
func (l Limit) Bytes() uint64 { return min(l.Own, l.Host) }

// Overhead is what paging the sandbox may take from the daemon.
func (l Limit) Overhead() uint64 { return max(l.Bytes()/overheadShare, leastOverhead) }

// HostIsTooSmall reports whether the sandbox is kept below its own limit. It has then done nothing wrong by reaching
// the lower one, and on a larger host it might have gone on.
func (l Limit) HostIsTooSmall() bool { return l.Own > l.Host }

// OutgrewHost is the end of a sandbox that has reached the lower limit.
func (l Limit) OutgrewHost() error {
	return api.Errorf(api.SandboxLost, "the sandbox was stopped, as its host can give one only %d MiB of memory and its limit is %d MiB; "+
		"use larger hosts, or a lower limit", l.Host>>20, l.Own>>20)
}

// A Sandbox is what a Limiter needs of its own.
type Sandbox interface {
	InCall() bool
	// Rests says that it has not run lately, and that LookSoon will be called once it has.
	Rests() bool
	// Lock keeps out all calls and captures. It fails if the run has ended. life ends with the sandbox.
	Lock() (life context.Context, release func(), err error)
	// DropCopies offloads the sandbox, whatever it is doing. If that fails the kernel may kill, which is a Loss.
	DropCopies()
}

// A Run is a sandbox's time in one jail.
type Run struct {
	ID        string
	Sandbox   Sandbox
	Limit     Limit
	Jail      *jail.Jail
	Processes *process.Sandbox
	Memory    *pager.Group
	// OOM has the kernel's kills in the jail.
	OOM *cgroup.Kills
	// CPUMicros reads the jail's CPU time.
	CPUMicros func() uint64
}

// A Limiter enforces the memory limit of one run.
type Limiter struct {
	Run
	allowance
	looks chan struct{} // see LookSoon
	// ownKills counts the processes that it has killed.
	ownKills atomic.Uint64

	// counted is the estimate just after the last exact count, if that found the sandbox within its limit.
	counted uint64
	// countedAt and countedMicros are the time then, and the sandbox's CPU time before that count let it run on.
	countedAt     time.Time
	countedMicros uint64
}

// New comes before any page of r is served.
func New(r Run) *Limiter {
	l := &Limiter{Run: r, looks: make(chan struct{}, 1)}
	r.Memory.LimitOverhead(r.Limit.Overhead())
	r.Memory.BeforeDuplicate(l.raise)
	return l
}

// LookSoon has the memory looked at, because it may be about to grow or has been offloaded.
func (l *Limiter) LookSoon() {
	select {
	case l.looks <- struct{}{}:
	default:
	}
}

func (l *Limiter) privateBytes() uint64 {
	memory, _ := l.Jail.Cgroup().Memory() // a group that is gone holds nothing
	return memory.Private
}
