package pager

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPending bounds the events that wait for a quiet moment, which a hostile process need never allow.
	maxPending = 1024
	// pendingDelay is how soon to look again for that moment.
	pendingDelay = time.Millisecond
	// A Space that hears nothing looks whether its process has gone, less and less often.
	firstDeathCheck, lastDeathCheck = time.Second, 5 * time.Minute
)

// A Space is the paged memory of one address space. One goroutine reads its userfaultfd and answers its faults.
type Space struct {
	group       *Group
	id          uint64
	uffd        userfault
	interrupted atomic.Bool

	// Group.mu guards these.
	table table
	// pending are events that have been read and not applied. The table is current only if there are none.
	pending []event
	// dropping is set while the stopped process discards pages for an offload, which the table must not forget.
	dropping bool

	seenMu sync.Mutex
	seen   map[uint64]*windowState // by the start of the window
	// touched are the first ranges for which the process had to wait for a blob.
	touched []Range
	// stopSweep is set while the rest of a region is being read ahead.
	stopSweep context.CancelFunc

	burst burst // only serve uses it
}

// An Area is a mapping of a base, which a restore has made and no program has touched.
type Area struct {
	Range
	// Base has the pages InBase, and Own the pages InOwn. The others are zero, or the Segment's.
	Base, Own     *Source
	InBase, InOwn []Range
	Segment       *Segment
}

// Add begins to serve areas.
func (s *Space) Add(areas []Area) error {
	g := s.group
	g.mu.Lock()
	defer g.mu.Unlock()
	var mapped []Range
	e := editor{table: &s.table}
	for _, a := range areas {
		s.table.replaceRegions(a.Range, region{a.Range, backing{base: a.Base, own: a.Own, segment: a.Segment}})
		for _, r := range a.InBase {
			e.fill(r, inBase)
		}
		for _, r := range a.InOwn {
			e.fill(r, inOwnBlob)
		}
		if a.Segment != nil {
			g.segments = append(g.segments, a.Segment)
		}
		mapped = extend(mapped, a.Range)
	}
	e.finish()
	for _, r := range mapped {
		if err := s.uffd.register(r, trapMissing|trapMinor|trapWrites); err != nil {
			return fmt.Errorf("registering memory at %#x: %w", r.Start, err)
		}
	}
	return nil
}

// Adopt begins to serve an anonymous mapping of a stopped process, so that it can be offloaded.
func (s *Space) Adopt(r Range) error {
	s.group.mu.Lock()
	defer s.group.mu.Unlock()
	s.table.unmap(r) // a child knows of mappings that it was not given
	if err := s.uffd.register(r, trapMissing|trapWrites); err != nil {
		return fmt.Errorf("registering memory at %#x: %w", r.Start, err)
	}
	s.table.cover(r)
	return nil
}

// A SegmentPart is where some of a Segment is now.
type SegmentPart struct {
	Range
	// Offset is that of the first page in the file, and Header is the Segment's.
	Offset, Header uint64
}

// Segments returns the parts of the address space that stand for files.
func (s *Space) Segments() (parts []SegmentPart) {
	s.group.mu.RLock()
	defer s.group.mu.RUnlock()
	for _, r := range s.table.regions {
		if r.segment != nil {
			parts = append(parts, SegmentPart{r.Range, r.fileOffset(r.Start), r.segment.Header})
		}
	}
	return parts
}

// fileOffset returns where a segment's file has the page at addr.
func (b backing) fileOffset(addr uint64) uint64 {
	return b.segment.Offset + b.origin(addr) - b.segment.Start
}

// interrupt ends serve. The process must be dead, or have been killed.
func (s *Space) interrupt() {
	s.interrupted.Store(true)
	_ = s.uffd.file.SetReadDeadline(time.Now()) // fails only if serve has ended
}

func (s *Space) closeDescriptor() {
	_ = s.uffd.file.Close() // nothing is buffered in it
	if keeper := s.group.pager.cfg.Keeper; keeper != nil {
		keeper.Release(s.id)
	}
}

func (s *Space) serve() {
	defer s.finish()
	var messages [16 * messageSize]byte
	var unsettled bool
	for patience := firstDeathCheck; ; {
		wait := patience
		if unsettled {
			wait = pendingDelay
		}
		_ = s.uffd.file.SetReadDeadline(time.Now().Add(wait)) // the file is open, and can be polled
		if s.interrupted.Load() || s.group.life.Err() != nil {
			return
		}
		var faults []uint64
		var readErr error
		err := s.uffd.conn.Read(func(fd uintptr) (done bool) {
			faults, unsettled, readErr = s.receive(int(fd), messages[:])
			return !errors.Is(readErr, unix.EAGAIN)
		})
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded) && s.uffd.condition() == dead:
			return
		case errors.Is(err, os.ErrDeadlineExceeded) && !unsettled:
			patience = min(2*patience, lastDeathCheck)
		case err == nil && readErr != nil:
			// There is no descriptor or no memory for a fork's child. Its event stays, and its parent waits.
			time.Sleep(10 * time.Millisecond)
		}
		for _, addr := range faults {
			s.answer(addr)
		}
	}
}

// finish follows the death of the process.
func (s *Space) finish() {
	s.cancelSweep()
	g := s.group
	g.mu.Lock()
	s.applyPending() // its children live on
	g.spaces = slices.DeleteFunc(g.spaces, func(other *Space) bool { return other == s })
	s.table = table{leaves: map[uint64]*leaf{}}
	g.tidySoon()
	g.mu.Unlock()
	s.closeDescriptor()
}

// receive reads messages, applies the events among them, and returns the faults. A fault may be older than an event
// that came with it, but is rightly answered from the newer table.
func (s *Space) receive(fd int, messages []byte) (faults []uint64, unsettled bool, err error) {
	g := s.group
	g.mu.Lock()
	defer g.mu.Unlock()
	n, err := unix.Read(fd, messages)
	for message := range slices.Chunk(messages[:max(n, 0)], messageSize) {
		switch e := parseMessage(message); {
		case e.kind == eventFault:
			faults = append(faults, e.Start)
		case e.kind == eventFork:
			var holdErr error
			if e.child, holdErr = g.newSpace(e.fd); holdErr != nil {
				go g.fail(holdErr)
			}
			s.pending = append(s.pending, e)
		case e.kind == eventRemap && e.to == e.Start:
		case e.kind == eventRemove && s.dropping:
		default:
			s.pending = append(s.pending, e)
		}
	}
	isRemap := func(e event) bool { return e.kind == eventRemap }
	if !slices.ContainsFunc(s.pending, isRemap) || len(s.pending) >= maxPending || s.uffd.condition() != changing {
		s.applyPending()
	}
	return faults, len(s.pending) > 0, err
}

// applyPending makes the table current. The caller holds Group.mu.
func (s *Space) applyPending() {
	if len(s.pending) == 0 {
		return
	}
	g, events := s.group, s.pending
	s.pending = nil
	registered := func(addr uint64) bool { return !errors.Is(s.uffd.unprotect(pageAt(addr)), unix.ENOENT) }
	s.table.apply(events, registered, func(fork event) {
		if len(g.spaces) >= g.reapAt {
			g.reap()
		}
		g.start(fork.child, s.table.clone())
		if notify := g.onFork.Load(); notify != nil {
			(*notify)()
		}
	})
	for _, e := range events {
		s.forget(e.Range)
		if e.kind == eventRemap {
			s.forget(e.target())
		}
	}
	g.tidySoon()
}
