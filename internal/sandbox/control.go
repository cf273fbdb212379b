package sandbox

import (
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// These let a host measure a sandbox and ration what it gets. The decisions are the host's.

// Activity says what a sandbox is doing.
type Activity struct {
	Parked, Waking, InCall bool
	// LastCall is when its last call ended, and ResidentSince when it last started or woke.
	LastCall, ResidentSince time.Time
	Priority                jail.Priority
}

// Activity makes no system call.
func (s *Sandbox) Activity() Activity {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := Activity{Parked: s.run == nil, Waking: s.wakes > 0, InCall: s.calls > 0, LastCall: s.idleSince, ResidentSince: s.residentSince}
	if s.run != nil {
		a.Priority = s.run.jail.Priority()
	}
	return a
}

// Memory returns what its processes hold, which is nothing while it is parked.
func (s *Sandbox) Memory() cgroup.Memory {
	r := s.current()
	if r == nil {
		return cgroup.Memory{}
	}
	memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
	r.lastTotal.Store(memory.Total)
	paging := r.memory.OverheadBytes()
	memory.Total, memory.Private, memory.Kernel = memory.Total+paging, memory.Private+paging, memory.Kernel+paging
	s.noteMemory(memory.Private)
	return memory
}

// CPUTime returns how much it has used since it came to this host.
func (s *Sandbox) CPUTime() time.Duration {
	s.mu.Lock()
	r, micros := s.run, s.cpuMicros
	s.mu.Unlock()
	if r != nil {
		micros += r.jail.Cgroup().CPUMicros()
	}
	return time.Duration(micros) * time.Microsecond
}

// RefusedForks counts the forks that its limit has refused since it last woke, and says whether it is anywhere near that limit now.
func (s *Sandbox) RefusedForks() (refused uint64, manyThreads bool) {
	r := s.current()
	if r == nil {
		return 0, false
	}
	group := r.jail.Cgroup()
	refused = group.RefusedForks()
	return refused, refused > 0 && group.Threads() > group.MaxProcesses()/2
}

// CPUWeight is its share of a busy host. The usual one is 100.
func (s *Sandbox) CPUWeight() uint32 { return s.limits.CpuWeight }

// SetPriority lasts until the sandbox is parked. It never waits.
func (s *Sandbox) SetPriority(priority jail.Priority) {
	if r := s.current(); r != nil {
		r.jail.SetPriority(priority)
	}
}

// Hold freezes the sandbox's processes, also after a wake, or lets them go. It can still be captured and destroyed.
// Calls must not overlap.
func (s *Sandbox) Hold(on bool) {
	s.held.Store(on)
	s.applyHold()
	if on { // writing its files back takes blocks too
		s.mu.Lock()
		background := slices.Clone(s.background)
		s.mu.Unlock()
		callOff(background)
		s.awaitFreeze()
	}
}

// awaitFreeze gives system calls that were under way a moment to end. A write can sleep in the kernel while the disk is slow.
func (s *Sandbox) awaitFreeze() {
	const patience, interval = time.Second, 5 * time.Millisecond
	r := s.current()
	for began := time.Now(); r != nil && r.jail.Cgroup().Freezing() && time.Since(began) < patience; {
		time.Sleep(interval)
	}
}

func (s *Sandbox) applyHold() {
	s.holding.Lock()
	defer s.holding.Unlock()
	if r := s.current(); r != nil {
		r.jail.Hold(s.held.Load())
	}
}

// SlowFloods says whether a command's output is slowed once there has been much of it.
// Carrying output costs the host far more than writing it costs the command.
func (rt *Runtime) SlowFloods(on bool) { rt.commands.SlowFloods(on) }
