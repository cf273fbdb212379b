package sandbox

import (
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// largeCallPatience is how long the first in a line waits while no other is under way. Room that has not been made by then cannot be.
const largeCallPatience = 2 * time.Minute

// A callLine has the large system calls that wait for one kind of room, in order.
type callLine struct {
	mu      sync.Mutex
	waiting []*uint64 // their sizes
	// pledged is what those under way may take, and movedAt when one last began or ended, or became the first.
	pledged  uint64
	underWay int
	movedAt  time.Time
}

// hasOnlyOne reports whether one call is under way, and none waits.
func (l *callLine) hasOnlyOne() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.underWay == 1 && len(l.waiting) == 0
}

// wanted returns the size of the first, if only others' leaving can make room for it.
func (l *callLine) wanted() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 || l.pledged > 0 || time.Since(l.movedAt) < crawlAfter {
		return 0
	}
	return *l.waiting[0]
}

func (l *callLine) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, pledged := l.firstLocked(), l.pledged
	if f(); l.firstLocked() != first || l.pledged != pledged {
		l.movedAt = time.Now()
	}
}

func (l *callLine) firstLocked() *uint64 {
	if len(l.waiting) == 0 {
		return nil
	}
	return l.waiting[0]
}

// admit is as a process.Admitter. fits is asked only for the first in the line, and is told what others have been pledged.
func (l *callLine) admit(bytes uint64, fits func(pledged uint64) bool, wait func() bool) (done func()) {
	l.change(func() { l.waiting = append(l.waiting, &bytes) })
	defer l.change(func() { l.waiting = slices.DeleteFunc(l.waiting, func(size *uint64) bool { return size == &bytes }) })
	for {
		l.mu.Lock()
		isFirst, pledged, still := l.firstLocked() == &bytes, l.pledged, time.Since(l.movedAt)
		l.mu.Unlock()
		if isFirst && (fits(pledged) || pledged == 0 && still > largeCallPatience) {
			l.change(func() { l.pledged, l.underWay = l.pledged+bytes, l.underWay+1 })
			return func() { l.change(func() { l.pledged, l.underWay = l.pledged-bytes, l.underWay-1 }) }
		}
		if !wait() {
			return nil
		}
	}
}

// AwaitedRoom returns the memory and the disk that large system calls are waiting for the host to make.
func (rt *Runtime) AwaitedRoom() (memory, disk uint64) {
	return rt.largeReads.wanted(), rt.largeWrites.wanted()
}

// admitLargeCall is the sandbox's process.Admitter. No call takes more than the sandbox's limit leaves.
// One of no size is the next part of a copy that has been admitted, and waits only while the sandbox is held.
// Even then it goes on if there are others: only one that is alone is admitted without room, and the others wait for its end.
func (s *Sandbox) admitLargeCall(call process.LargeCall, wait func() bool) (done func()) {
	if call.Bytes == 0 {
		for s.Resources.held.Load() && s.rt.largeWrites.hasOnlyOne() {
			if !wait() {
				return nil
			}
		}
		return func() {}
	}
	rt, endStall := s.rt, func() {}
	defer func() { endStall() }()
	report := sync.OnceFunc(func() { endStall = s.stalls.Begin(stall.Host, "its host has no capacity for a large read or write") })
	reported := func() bool {
		report()
		return wait()
	}
	if call.OfDisk {
		bytes := min(call.Bytes, uint64(diskBytes(s.limits)))
		return rt.largeWrites.admit(bytes, func(pledged uint64) bool { return rt.cfg.WriteFits == nil || rt.cfg.WriteFits(s, bytes, pledged) }, reported)
	}
	limit := s.Resources.memoryLimit().Bytes()
	bytes := min(call.Bytes, limit-min(limit, s.Resources.Memory().Private))
	return rt.largeReads.admit(bytes, func(pledged uint64) bool { return s.memoryFits(bytes, pledged) }, reported)
}

func (s *Sandbox) memoryFits(bytes, pledged uint64) bool {
	rt := s.rt
	memory, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
	private, capacity := memory.Private+rt.PagingBytes(), rt.memoryCapacity()
	if float64(private+pledged+bytes) <= freezeAbove*float64(capacity) {
		return true
	}
	// Parking the others would gain less than the room above the ceiling.
	return pledged == 0 && private <= s.Resources.Memory().Private+slack(capacity)/2
}
