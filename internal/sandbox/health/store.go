package health

import (
	"sync/atomic"
	"time"
)

// strandedAfter is how long reads may go unanswered before other hosts are preferred.
const strandedAfter = 5 * time.Second

// A Store is what a host knows of its way to the store. The zero value has found nothing wrong. It is safe for concurrent use.
type Store struct {
	// unreachable says why the last probe failed, and is nil if it did not.
	unreachable atomic.Pointer[string]
	// denied says that a write was denied, and none has been taken since.
	denied atomic.Bool
	// silence is for how long some part of the store has not answered reads. The Monitor keeps it.
	silence atomic.Int64
}

// NoteProbe takes why a probe has failed, or "".
func (s *Store) NoteProbe(problem string) {
	if problem == "" {
		s.unreachable.Store(nil)
	} else {
		s.unreachable.Store(&problem)
	}
}

// NoteWrite is for one that the store has taken, or has denied.
func (s *Store) NoteWrite(denied bool) { s.denied.Store(denied) }

// Denied reports whether the store has denied the last write that it has answered.
func (s *Store) Denied() bool { return s.denied.Load() }

// Stranded reports whether the store does not answer this host, or denies its writes.
func (s *Store) Stranded() bool {
	return len(s.Problems()) > 0 || time.Duration(s.silence.Load()) > strandedAfter
}

// Problems says what an operator should look at.
func (s *Store) Problems() (all []string) {
	if problem := s.unreachable.Load(); problem != nil {
		all = append(all, *problem)
	}
	if s.Denied() {
		all = append(all, "the store refuses its writes, so it can save nothing")
	}
	return all
}
