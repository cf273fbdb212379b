package process

import (
	"errors"
	"fmt"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"golang.org/x/sys/unix"
)

// A content is a blob of some process's memory, and what is known of it without reading it. It holds true whatever
// becomes of the process.
type content struct {
	blob    snapshot.Blob
	held    pages                   // it is zero elsewhere
	written pages                   // where the process had pages of its own, if known
	equal   map[*pager.Source]pages // where it equals a blob that is paged from
	// ready is closed once a capture has set blob, held and equal, or has failed. It is nil for a restored one.
	ready chan struct{}
}

// A tracker lets a capture skip the pages that a process has not written since the last one. It write-protects
// them through a userfaultfd in asynchronous mode, where the kernel lifts the protection by itself at a write.
//
// The pager does the same for the memory that it serves.
//
// Sandbox.mu guards its fields. A pid that is reused, or an exec, leaves no page protected, so nothing is skipped.
type tracker struct {
	sandbox *Sandbox
	uffd    *int
	last    *content
	// protected says that every protected page is as last has it.
	protected bool
	// captured is the paged memory whose last View is in last. That does not depend on uffd.
	captured *pager.Space
}

// Small areas are read again each time: that is cheaper than a descriptor and a fault at each write.
const (
	minTrackedArea    = 256 << 10
	minTrackedProcess = 1 << 20
)

func (s *Sandbox) trackerOf(pid int) *tracker {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trackers[pid] == nil {
		s.trackers[pid] = &tracker{sandbox: s}
	}
	return s.trackers[pid]
}

func (t *tracker) active() bool {
	t.sandbox.mu.Lock()
	defer t.sandbox.mu.Unlock()
	return t.uffd != nil
}

// Precondition: Sandbox.mu is held.
func (t *tracker) close() {
	if t.uffd != nil {
		_ = unix.Close(*t.uffd)
	}
	t.uffd, t.protected = nil, false
}

// takeBaseline returns the last content, whether protected pages match it, and which paged memory does. They no
// longer count as matching, since the scans that follow protect more pages and the capture may yet fail.
func (s *Sandbox) takeBaseline(t *tracker) (last *content, trusted bool, captured *pager.Space) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, trusted, captured = t.last, t.protected, t.captured
	t.protected, t.captured = false, nil
	return last, trusted, captured
}

// ForgetCaptures has the next capture build on no earlier one.
func (s *Sandbox) ForgetCaptures() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.trackers {
		t.last, t.protected, t.captured = nil, false, nil
	}
}

// A stretch is the mappings of one area that are not paged. They are tracked and scanned as one.
type stretch struct {
	span
	anonymous bool  // all of it
	written   pages // its mappings that may have pages of their own
	tracked   pages // those that are registered
	// privateBytes is the size of its own pages.
	privateBytes uint64
}

func (space *addressSpace) addToStretches(m *tracee.Mapping, sameArea bool) {
	if n := len(space.private); n == 0 || !sameArea || space.private[n-1].End != m.Start {
		space.private = append(space.private, stretch{span: m.Range, anonymous: true})
	}
	s := &space.private[len(space.private)-1]
	s.End, s.anonymous = m.End, s.anonymous && isAnonymous(m)
	if m.Private {
		s.written, s.privateBytes = s.written.add(m.Range), s.privateBytes+m.PrivateBytes
	}
	if m.Has("uw") {
		s.tracked = s.tracked.add(m.Range)
	}
}

// startTracking has a large process make a userfaultfd for us, unless we have one that is in use.
func (space *addressSpace) startTracking(t *tracee.Thread, scratch *tracee.Scratch) error {
	status := space.threads[0].status
	if kib := status.Uint("RssAnon", 10) + status.Uint("VmSwap", 10); kib<<10 < minTrackedProcess ||
		slices.ContainsFunc(space.private, func(s stretch) bool { return s.tracked != nil }) ||
		!slices.ContainsFunc(space.private, func(s stretch) bool { return s.privateBytes >= minTrackedArea }) {
		return nil
	}
	const userModeOnly = 1
	fd, err := t.Syscall(scratch.SyscallAddr(), unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly)
	if errors.As(err, new(*tracee.CallError)) {
		return nil // every page will be read each time
	} else if err != nil {
		return err
	}
	space.tracker.adopt(space.pid, int(fd))
	_, err = t.Syscall(scratch.SyscallAddr(), unix.SYS_CLOSE, fd)
	return err
}

func (t *tracker) adopt(pid, number int) {
	const request, api, async, unpopulated = 0xc018aa3f, 0xaa, 1 << 15, 1 << 13
	fd, err := tracee.BorrowFD(pid, number)
	if err != nil {
		return
	}
	_, err = ioctl(fd, request, &[3]uint64{api, async | unpopulated})
	t.sandbox.mu.Lock()
	defer t.sandbox.mu.Unlock()
	if t.close(); err != nil || t.sandbox.closed {
		_ = unix.Close(fd)
		return
	}
	t.uffd = &fd
}

func (t *tracker) register(area span) bool {
	const request, writeProtect = 0xc020aa00, 2
	t.sandbox.mu.Lock()
	defer t.sandbox.mu.Unlock()
	if t.uffd == nil {
		return false
	}
	_, err := ioctl(*t.uffd, request, &[4]uint64{area.Start, area.Size(), writeProtect})
	return err == nil
}

// release stops tracking an area, so that the pager can take it over.
func (t *tracker) release(area span) {
	const request = 0x8010aa01
	t.sandbox.mu.Lock()
	defer t.sandbox.mu.Unlock()
	if t.uffd != nil {
		_, _ = ioctl(*t.uffd, request, &[2]uint64{area.Start, area.Size()}) // if this fails, so does the taking over
	}
}

// scan returns the pages that no file holds, and those of them that may differ from the last content.
func (space *addressSpace) scan(trusted, runsOn bool) (private, dirty pages, err error) {
	pagemap, err := tracee.Open(space.pid, "pagemap", unix.O_RDONLY)
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(pagemap)
	buf := make([]scanned, 512)
	for _, s := range space.private {
		var found, clean, absent pages
		scan := func(protect bool) error {
			found, clean, absent = nil, nil, nil
			limits := span{Start: s.written[0].Start, End: s.written[len(s.written)-1].End}
			return scanPages(pagemap, limits, s.anonymous, protect, buf, func(run scanned) {
				// A protected page that was discarded shows as swapped out, so those are never trusted.
				if found = found.add(run.span); trusted && run.categories == pagePresent {
					clean = clean.add(run.span)
				} else if run.categories&pagePresent == 0 {
					absent = absent.add(run.span)
				}
			})
		}
		protect := s.tracked.bytes() == s.Size() || runsOn && s.tracked != nil && space.tracker.register(s.span)
		err := scan(protect)
		small := s.tracked == nil && found.bytes() < minTrackedArea
		if err == nil && runsOn && s.tracked == nil && !small && space.tracker.register(s.span) {
			err = scan(true)
		}
		if err != nil {
			return nil, nil, err
		}
		if !s.anonymous {
			gone, err := markersIn(pagemap, absent)
			if err != nil {
				return nil, nil, err
			}
			found = found.minus(gone)
		}
		private, dirty = private.addAll(found), dirty.addAll(found.minus(clean.intersect(s.tracked)))
		if trusted && small {
			space.untracked = space.untracked.addAll(found)
		}
	}
	return private, dirty, nil
}

// markersIn returns those of some swapped pages that are only the marks of protected ones, which have been discarded or
// cut off with their file. The second kind cannot be read.
func markersIn(pagemap int, swapped pages) (markers pages, err error) {
	const entrySize, isSwapped, swapType, marker = 8, 1 << 62, 1<<5 - 1, 31
	var entries [pageSize]byte
	for part := range swapped.batches(pageSize/entrySize*pageSize, 1) {
		if _, err := unix.Pread(pagemap, entries[:part.bytes()/pageSize*entrySize], int64(part[0].Start/pageSize*entrySize)); err != nil {
			return nil, fmt.Errorf("pagemap at %#x: %w", part[0].Start, err)
		}
		for addr := range part.each {
			if le.Uint64(entries[(addr-part[0].Start)/pageSize*entrySize:])&(isSwapped|swapType) == isSwapped|marker {
				markers = markers.add(span{Start: addr, End: addr + pageSize})
			}
		}
	}
	return markers, nil
}
