package sandbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Resources lets a host measure a sandbox and ration what it gets. The decisions are the host's.
type Resources struct {
	sandbox *Sandbox
	// held is what Hold has asked for. holding orders the changes that apply it.
	held    atomic.Bool
	holding sync.Mutex
	// cpuMicros is that of earlier runs. Sandbox.mu guards it.
	cpuMicros uint64
	// inheritedCPUMicros is that of the state which it started from.
	inheritedCPUMicros uint64
}

// Activity says what a sandbox is doing.
type Activity struct {
	Parked, Waking, InCall bool
	// Blocked says that its calls wait for a capture, or for a wake while the store or the disk is slow.
	Blocked bool
	// Connected says that a caller has a connection to one of its ports, which a park would reset.
	Connected bool
	// LastCall is when its last call ended, and ResidentSince when it last started or woke.
	LastCall, ResidentSince time.Time
	Priority                jail.Priority
	// LastRan is when the meter last found that it had used CPU. That is at most about a second late.
	LastRan time.Time
	// Hindered is for how long, in all, it has had work to do and has waited for a core or for the host. It is as late.
	Hindered time.Duration
	// Demand is how many cores it wanted when the meter last found a command running, at DemandAt.
	Demand   float64
	DemandAt time.Time
}

// attendedLocked reports whether a call is under way. One that waits for a service is as good as none: an agent inside makes its whole rollout in one.
func (s *Sandbox) attendedLocked() bool { return s.calls > 0 && !s.services.Waiting() }

// Activity makes no system call.
func (s *Sandbox) Activity() Activity {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := Activity{Parked: s.run == nil, Waking: s.parking.wakes > 0, InCall: s.attendedLocked(), LastCall: s.idleSince, ResidentSince: s.residentSince}
	if a.Blocked = s.watchdog.atGate.Load() > 0; a.Waking {
		status := s.rt.health.Status()
		a.Blocked = isTroubled(status) || status.Disk.Slow
	}
	a.LastRan = s.rt.began.Add(time.Duration(s.reading.lastRan.Load()))
	a.Hindered = time.Duration(s.reading.hindered.Load())
	if demand := s.reading.demand.Load(); demand != nil {
		a.Demand = demand.cores
		a.DemandAt = demand.at
	}
	if s.run != nil {
		a.Priority, a.Connected = s.run.jail.Priority(), s.run.jail.Network().Inbound() > 0
	}
	return a
}

// Memory returns what its processes hold, which is nothing while it is parked.
func (rs *Resources) Memory() cgroup.Memory {
	s := rs.sandbox
	r := s.current()
	if r == nil {
		return cgroup.Memory{}
	}
	memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
	r.lastTotal.Store(memory.Total)
	paging := r.memory.OverheadBytes()
	memory.Total, memory.Private, memory.Kernel = memory.Total+paging, memory.Private+paging, memory.Kernel+paging
	s.grown.noteMemory(memory.Private)
	return memory
}

// totalCPUMicros also counts its time on other hosts, and its ancestors'.
func (rs *Resources) totalCPUMicros() uint64 {
	return rs.inheritedCPUMicros + uint64(rs.CPUTime().Microseconds())
}

// CPUTime returns how much it has used since it came to this host.
func (rs *Resources) CPUTime() time.Duration {
	s := rs.sandbox
	s.mu.Lock()
	r, micros := s.run, rs.cpuMicros
	s.mu.Unlock()
	if r != nil {
		micros += r.jail.Cgroup().CPUMicros()
	}
	return time.Duration(micros) * time.Microsecond
}

// RefusedForks counts the forks that its limit has refused since it last woke, and says whether it is anywhere near that limit now.
func (rs *Resources) RefusedForks() (refused uint64, manyThreads bool) {
	r := rs.sandbox.current()
	if r == nil {
		return 0, false
	}
	group := r.jail.Cgroup()
	refused = group.RefusedForks()
	return refused, refused > 0 && group.Threads() > group.MaxProcesses()/2
}

// Stopped reports whether Stop has left the sandbox waiting for its save. It takes no lock.
func (rs *Resources) Stopped() bool { return rs.sandbox.is(saving, savingFiles) }

// CPUs is how many cores it is owed.
func (rs *Resources) CPUs() int { return int(rs.sandbox.limits.Cpus) }

// CPUWeight is its share of a busy host. The usual one is 100.
func (rs *Resources) CPUWeight() uint32 { return rs.sandbox.limits.CpuWeight }

// SetPriority lasts until the sandbox is parked. It never waits.
func (rs *Resources) SetPriority(priority jail.Priority) {
	if r := rs.sandbox.current(); r != nil {
		r.jail.SetPriority(priority)
		rs.sandbox.reading.activate()
	}
}

// Hold freezes the sandbox's processes, also after a wake, or lets them go. It can still be captured and destroyed.
// Calls must not overlap.
func (rs *Resources) Hold(on bool) {
	s := rs.sandbox
	rs.held.Store(on)
	rs.applyHold()
	s.reading.activate()
	if on { // writing its files back takes blocks too
		s.mu.Lock()
		background := slices.Clone(s.background)
		s.mu.Unlock()
		callOff(background)
		rs.awaitFreeze()
	}
}

// awaitFreeze gives system calls that were under way a moment to end. A write can sleep in the kernel while the disk is slow.
func (rs *Resources) awaitFreeze() {
	const patience, interval = time.Second, 5 * time.Millisecond
	r := rs.sandbox.current()
	for began := time.Now(); r != nil && r.jail.Cgroup().Freezing() && time.Since(began) < patience; {
		time.Sleep(interval)
	}
}

func (rs *Resources) applyHold() {
	rs.holding.Lock()
	defer rs.holding.Unlock()
	if r := rs.sandbox.current(); r != nil {
		r.jail.Hold(rs.held.Load())
	}
}

// SlowFloods says whether a command's output is slowed once there has been much of it.
// Carrying output costs the host far more than writing it costs the command.
func (rt *Runtime) SlowFloods(on bool) { rt.commands.SlowFloods(on) }
