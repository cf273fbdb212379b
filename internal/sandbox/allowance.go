package sandbox

import (
	"log/slog"
	"sync"
)

// allowanceStep is how far ahead the cgroup's limit is raised, so that not every fault has to write it.
const allowanceStep = 4 << 20

// headroomFor returns what a capture, an offload or a restore may take of a sandbox's memory: our scratch, the
// stubs, the code that jumps to them, and their page tables.
func headroomFor(threads uint64) uint64 { return 2<<20 + threads*(96<<10) }

// An allowance is how far a run's cgroup limit stands above its memory limit. It keeps the kernel from killing for
// pages that are private only because the pager has brought them back to several processes. It rises as those pages
// are installed, and falls when a measurement finds fewer, so that it cannot be spent on anything else.
type allowance struct {
	sandbox *Sandbox
	run     *run

	mu sync.Mutex
	// needed is at least the size of those pages, and granted is what the cgroup has been told.
	needed, granted uint64
	// begun and finished count all the bytes that have ever been given to raise, and those that have been installed.
	begun, finished uint64
	// headroom lies above all that, so that what we take kills nobody.
	headroom uint64
	// capped says that the host is too small for what was granted, and kills is the cgroup's count when that was last looked at.
	capped bool
	kills  uint64
	// short says that the kernel has killed a process meanwhile.
	short bool
}

// fellShort reports whether a process has been killed while the cgroup's limit was lower than its copies needed.
func (a *allowance) fellShort() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.setCappedLocked(a.capped)
	return a.short
}

func (a *allowance) setCappedLocked(capped bool) {
	if a.capped || capped {
		kills := a.run.jail.Cgroup().OOMKills()
		a.short = a.short || a.capped && kills > a.kills
		a.capped, a.kills = capped, kills
	}
}

func (a *allowance) inUse() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.granted > 0
}

// raise allows for pages that are about to be installed.
func (a *allowance) raise(bytes uint64) (done func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.begun += bytes
	a.needed += bytes
	if a.needed > a.granted {
		a.grantLocked(a.needed + allowanceStep)
		a.run.lookAtLimit()
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.finished += bytes
	}
}

// beginMeasuring returns a function that takes an upper bound on the size of the pages, measured after this call.
// It allows for those that were installed meanwhile.
func (a *allowance) beginMeasuring() (lowerTo func(measured uint64)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	seen := a.finished
	return func(measured uint64) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.needed = min(a.needed, measured+a.begun-seen)
		if a.needed+allowanceStep < a.granted || a.needed == 0 && a.granted > 0 {
			a.grantLocked(a.needed)
		}
	}
}

// nearLimit returns the headroom that the sandbox's processes call for, which is none unless they are within that of
// its limit, and how far they are over the limit.
func (a *allowance) nearLimit() (room, over uint64) {
	a.mu.Lock()
	limit := a.sandbox.memoryLimit() + a.granted
	a.mu.Unlock()
	group := a.run.jail.Cgroup()
	if room = headroomFor(group.Threads()); group.MemoryTotal()+room <= limit {
		return 0, 0
	}
	used := a.run.privateBytes()
	if used+room <= limit {
		return 0, 0
	}
	return room, used - min(used, limit)
}

// raiseHeadroom is for a sandbox that has been stopped for our work.
func (a *allowance) raiseHeadroom() {
	room, over := a.nearLimit()
	a.setHeadroom(over + room)
}

// settleHeadroom follows that work. Some of what we take stays taken, so a sandbox that is near its limit keeps some.
func (a *allowance) settleHeadroom() {
	const slack = 256 << 10 // the kernel's counts lag
	room, over := a.nearLimit()
	if over > 0 {
		room = max(room, over+slack)
	}
	a.setHeadroom(room)
}

func (a *allowance) setHeadroom(bytes uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.headroom != bytes {
		a.headroom = bytes
		a.grantLocked(a.granted)
	}
}

// grantLocked fails on cgroup v1 if the group holds more than the new limit. The next measurement then tries again.
func (a *allowance) grantLocked(bytes uint64) {
	limit := a.sandbox.memoryLimit()
	if err := a.run.jail.Cgroup().SetMemory(max(limit, min(limit+bytes, a.sandbox.rt.mostMemory)) + a.headroom); err != nil {
		slog.Debug("cannot change a sandbox's limit", "sandbox", a.sandbox.id, "err", err)
		return
	}
	a.granted = bytes
	a.setCappedLocked(limit+bytes > a.sandbox.rt.mostMemory)
}
