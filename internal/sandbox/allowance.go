package sandbox

import (
	"log/slog"
	"sync"
)

// allowanceStep is how far ahead the cgroup's limit is raised, so that not every fault has to write it.
const allowanceStep = 4 << 20

// headroomFor returns what a capture, an offload or a restore may take of a sandbox's memory: our scratch, the
// stubs, the code that jumps to them, and their page tables.
func headroomFor(threads uint64) uint64 { return 2<<20 + threads*(256<<10) }

// headroomSlack allows for the kernel's counts, which lag.
const headroomSlack = 1 << 20

// An allowance is how far a run's cgroup limit stands above its memory limit. It keeps the kernel from killing for
// pages that are private only because the pager has brought them back to several processes. It rises as those pages
// are installed, and falls when a measurement finds fewer, so that it cannot be spent on anything else.
type allowance struct {
	sandbox *Sandbox
	run     *run
	// taken is what our work has left in a sandbox that is near its limit. The whole gate guards it.
	taken int64

	mu sync.Mutex
	// needed is at least the size of those pages, and granted is what the cgroup has been told.
	needed, granted uint64
	// begun and finished count all the bytes that have ever been given to raise, and those that have been installed.
	begun, finished uint64
	// crowded says that the copies are about to fill the host, and droppedAt is what begun was when they were last dropped.
	crowded   bool
	droppedAt uint64
	// unshared is what a restore has added to the processes' memory.
	unshared uint64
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

// isRaised reports whether the cgroup's limit allows for copies of any kind.
func (a *allowance) isRaised() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.granted+a.unshared > 0
}

func (a *allowance) mostCopied() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.needed
}

// raise allows for pages that are about to be installed.
func (a *allowance) raise(bytes uint64) (done func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.begun += bytes
	a.needed += bytes
	if most := a.sandbox.rt.mostMemory; !a.crowded && a.begun-a.droppedAt > most/8 && a.begun%allowanceStep < bytes &&
		a.run.jail.Cgroup().MemoryTotal() > most/4*3 && a.run.privateBytes() > most/4*3 {
		a.crowded = true
		a.run.memory.Throttle(true)
		a.run.lookAtLimit()
	}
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

// relieve calls drop if the copies are about to fill the host. Until it returns, the pager adds to them only slowly.
func (a *allowance) relieve(drop func()) {
	a.mu.Lock()
	crowded := a.crowded
	a.mu.Unlock()
	if !crowded {
		return
	}
	a.sandbox.dropCopies(a.run, drop)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.crowded, a.droppedAt = false, a.begun
	a.run.memory.Throttle(false)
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

// nearLimit returns the headroom that our work may need, which is none unless the sandbox is within that of its limit,
// and then by how much it is over the limit. That may be negative.
func (a *allowance) nearLimit() (room, over int64) {
	a.mu.Lock()
	limit := int64(a.sandbox.memoryLimit() + a.granted + a.unshared)
	a.mu.Unlock()
	group := a.run.jail.Cgroup()
	if room = int64(headroomFor(group.Threads())); int64(group.MemoryTotal())+room <= limit {
		return 0, 0
	}
	if over = int64(a.run.privateBytes()) - limit; over+room <= 0 {
		return 0, 0
	}
	return room, over
}

// raiseHeadroom is for a sandbox that has been stopped for our work. Some of what we take stays taken, so settle, which
// follows that work, leaves it as much as it has grown by.
func (a *allowance) raiseHeadroom() (settle func()) {
	room, before := a.nearLimit()
	if room == 0 {
		a.keepHeadroom(false, 0)
		return func() {}
	}
	taken := a.taken
	a.setHeadroom(uint64(taken + headroomSlack + room))
	return func() {
		near, after := a.nearLimit()
		a.keepHeadroom(near > 0, taken+min(after-before, room))
	}
}

func (a *allowance) keepHeadroom(nearLimit bool, taken int64) {
	if a.taken = 0; !nearLimit {
		a.setHeadroom(0)
		return
	}
	a.taken = max(taken, 0)
	a.setHeadroom(uint64(a.taken + headroomSlack))
}

func (a *allowance) setUnshared(bytes uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unshared != bytes {
		a.unshared = bytes
		a.grantLocked(a.granted)
	}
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
	if err := a.run.jail.Cgroup().SetMemory(max(limit, min(limit+a.unshared+bytes, a.sandbox.rt.mostMemory)) + a.headroom); err != nil {
		slog.Debug("cannot change a sandbox's limit", "sandbox", a.sandbox.id, "err", err)
		return
	}
	a.granted = bytes
	a.setCappedLocked(limit+a.unshared+bytes > a.sandbox.rt.mostMemory)
}
