package memlimit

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
func (l *Limiter) fellShort() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.setCappedLocked(l.capped)
	return l.short
}

func (l *Limiter) setCappedLocked(capped bool) {
	if l.capped || capped {
		kills := l.Jail.Cgroup().OOMKills()
		l.short = l.short || l.capped && kills > l.kills
		l.capped, l.kills = capped, kills
	}
}

func (l *Limiter) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.granted > 0
}

// isRaised reports whether the cgroup's limit allows for copies of any kind.
func (l *Limiter) isRaised() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.granted+l.unshared > 0
}

func (l *Limiter) mostCopied() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.needed
}

// raise allows for pages that are about to be installed.
func (l *Limiter) raise(bytes uint64) (done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun += bytes
	l.needed += bytes
	if most := l.Limit.Host; !l.crowded && l.begun-l.droppedAt > most/8 && l.begun%allowanceStep < bytes &&
		l.Jail.Cgroup().MemoryTotal() > most/4*3 && l.privateBytes() > most/4*3 {
		l.crowded = true
		l.Memory.Throttle(true)
		l.LookSoon()
	}
	if l.needed > l.granted {
		l.grantLocked(l.needed + allowanceStep)
		l.LookSoon()
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.finished += bytes
	}
}

// relieve calls drop if the copies are about to fill the host. Until it returns, the pager adds to them only slowly.
func (l *Limiter) relieve(drop func()) {
	l.mu.Lock()
	crowded := l.crowded
	l.mu.Unlock()
	if !crowded {
		return
	}
	drop()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.crowded, l.droppedAt = false, l.begun
	l.Memory.Throttle(false)
}

// beginMeasuring returns a function that takes an upper bound on the size of the pages, measured after this call.
// It allows for those that were installed meanwhile.
func (l *Limiter) beginMeasuring() (lowerTo func(measured uint64)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seen := l.finished
	return func(measured uint64) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.needed = min(l.needed, measured+l.begun-seen)
		if l.needed+allowanceStep < l.granted || l.needed == 0 && l.granted > 0 {
			l.grantLocked(l.needed)
		}
	}
}

// nearLimit returns the headroom that our work may need, which is none unless the sandbox is within that of its limit,
// and then by how much it is over the limit. That may be negative.
func (l *Limiter) nearLimit() (room, over int64) {
	l.mu.Lock()
	limit := int64(l.Limit.Bytes() + l.granted + l.unshared)
	l.mu.Unlock()
	group := l.Jail.Cgroup()
	if room = int64(headroomFor(group.Threads())); int64(group.MemoryTotal())+room <= limit {
		return 0, 0
	}
	if over = int64(l.privateBytes()) - limit; over+room <= 0 {
		return 0, 0
	}
	return room, over
}

// RaiseHeadroom is for a sandbox that has been stopped for our work. Some of what we take stays taken, so settle, which
// follows that work, leaves it as much as it has grown by.
func (l *Limiter) RaiseHeadroom() (settle func()) {
	room, before := l.nearLimit()
	if room == 0 {
		l.keepHeadroom(false, 0)
		return func() {}
	}
	taken := l.taken
	l.setHeadroom(uint64(taken + headroomSlack + room))
	return func() {
		near, after := l.nearLimit()
		l.keepHeadroom(near > 0, taken+min(after-before, room))
	}
}

// BeginRestore gives headroom for restoring that many threads.
func (l *Limiter) BeginRestore(threads uint64) { l.setHeadroom(headroomFor(threads)) }

// EndRestore takes that back, and reports whether the processes are within it of their limit.
func (l *Limiter) EndRestore() (fits bool) {
	l.SetUnshared(l.Processes.UnsharedBytes())
	room, over := l.nearLimit()
	l.keepHeadroom(room > 0, over)
	return over <= room
}

func (l *Limiter) keepHeadroom(nearLimit bool, taken int64) {
	if l.taken = 0; !nearLimit {
		l.setHeadroom(0)
		return
	}
	l.taken = max(taken, 0)
	l.setHeadroom(uint64(l.taken + headroomSlack))
}

// SetUnshared allows for what a restore has added to the processes' memory.
func (l *Limiter) SetUnshared(bytes uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unshared != bytes {
		l.unshared = bytes
		l.grantLocked(l.granted)
	}
}

func (l *Limiter) setHeadroom(bytes uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.headroom != bytes {
		l.headroom = bytes
		l.grantLocked(l.granted)
	}
}

// grantLocked fails if the group holds more than the new limit. The next measurement then tries again.
func (l *Limiter) grantLocked(bytes uint64) {
	limit := l.Limit.Bytes()
	if err := l.Jail.Cgroup().SetMemory(max(limit, min(limit+l.unshared+bytes, l.Limit.Host)) + l.headroom); err != nil {
		slog.Debug("cannot change a sandbox's limit", "sandbox", l.ID, "err", err)
		return
	}
	l.granted = bytes
	l.setCappedLocked(limit+l.unshared+bytes > l.Limit.Host)
}
