package jail

import (
	"context"
	"sync"
)

// A stall freezes one jail until memory is freed, except while something needs it to answer.
type stall struct {
	mu      sync.Mutex
	wanted  bool
	excused int
	frozen  bool
}

// Stall freezes the jail's processes, or lets them go. Calls on the jail still work.
func (j *Jail) Stall(on bool) { j.changeStall(func(s *stall) { s.wanted = on }) }

// Excuse lifts any stall until done is called. A frozen thread cannot be stopped by ptrace, nor die.
func (j *Jail) Excuse() (done func()) {
	j.changeStall(func(s *stall) { s.excused++ })
	return func() { j.changeStall(func(s *stall) { s.excused-- }) }
}

func (j *Jail) changeStall(change func(*stall)) {
	s := &j.stall
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s)
	freeze, apply := s.wanted && s.excused == 0, j.group.Thaw
	if freeze {
		apply = j.group.Freeze
	}
	// After a failure the next change tries again.
	if freeze != s.frozen && apply() == nil {
		s.frozen = freeze
	}
}

// run has init execute t.
func (j *Jail) run(ctx context.Context, t *table, forked func(pid int)) (*request, error) {
	defer j.Excuse()()
	return j.control.run(ctx, t, forked)
}
