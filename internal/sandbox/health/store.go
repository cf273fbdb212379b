package health

import (
	"cmp"
	"sync/atomic"
	"time"
)

// strandedAfter is how long reads may go unanswered before other hosts are preferred.
const strandedAfter = 5 * time.Second

// A Store is what a host knows of its way to the store. The zero value has found nothing wrong. It is safe for concurrent use.
type Store struct {
	// unreachable says why the last probe failed, and is nil if it did not.
	unreachable atomic.Pointer[string]
	// failed is a write that has failed, if none of its size has been taken since.
	failed atomic.Pointer[FailedWrite]
	// silence is for how long the store has left a read waiting, and answered no other. The Monitor keeps it.
	silence atomic.Int64
	// written says that a write has been taken since WasWritten was last called.
	written atomic.Bool
}

// NoteProbe takes why a probe has failed, or "".
func (s *Store) NoteProbe(problem string) {
	if problem == "" {
		s.unreachable.Store(nil)
	} else {
		s.unreachable.Store(&problem)
	}
}

// Reached reports whether the last probe has succeeded.
func (s *Store) Reached() bool { return s.unreachable.Load() == nil }

// A FailedWrite is one that the store has refused, or has never answered. A store that is nearly full still takes smaller ones.
type FailedWrite struct {
	Bytes int
	// Full says that the store had no room for it.
	Full bool
}

// NoteWrite is for one that the store has taken.
func (s *Store) NoteWrite(bytes int) {
	s.written.Store(true)
	if failed := s.failed.Load(); failed != nil && bytes >= failed.Bytes {
		s.failed.CompareAndSwap(failed, nil)
	}
}

// WasWritten reports whether the store has taken a write since the last call, and no failure stands. A probe would show no more.
func (s *Store) WasWritten() bool { return s.written.Swap(false) && s.failed.Load() == nil }

// NoteFailedWrite is for any other.
func (s *Store) NoteFailedWrite(failed FailedWrite) { s.failed.Store(&failed) }

// FailedWrite returns the last, unless the store has since taken one as large.
func (s *Store) FailedWrite() FailedWrite { return *cmp.Or(s.failed.Load(), &FailedWrite{}) }

// Stranded reports whether the store does not answer this host, or denies its writes.
func (s *Store) Stranded() bool {
	return len(s.Problems()) > 0 || time.Duration(s.silence.Load()) > strandedAfter
}

// Problems says what an operator should look at.
func (s *Store) Problems() (all []string) {
	if problem := s.unreachable.Load(); problem != nil {
		all = append(all, *problem)
	}
	if failed := s.failed.Load(); failed != nil && failed.Full {
		all = append(all, "the store is full and refuses its writes, so it can save nothing")
	} else if failed != nil {
		all = append(all, "the store refuses its writes, so it can save nothing")
	}
	return all
}
