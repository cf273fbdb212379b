package command

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox that its host has put aside stands still, and its clocks with it. Its caller does not know that, and expects its jobs
// to have got on. So their time is owed: the next call waits until they have had it, or have nothing left to do in it.
// If too much is owed, that is a fault. See journal/bugs/displaced-job.md.

const stoodStill = "its host moved it to storage, where it was suspended for too long to catch up"

// Even an idle program runs for a moment after a restore, which on a busy host may take long.
const settlingCPU, settlingTime = 200 * time.Millisecond, 10 * time.Second

// A debt is time that a sandbox's jobs are owed. Table.mu guards it.
type debt struct {
	owed time.Duration
	// sinceNs is when a call began to wait for it, or zero.
	sinceNs int64
}

func (d debt) left(nowNs int64) time.Duration {
	if d.sinceNs == 0 {
		return d.owed
	}
	return max(d.owed-time.Duration(nowNs-d.sinceNs), 0)
}

// Owe is for a table that is not in use yet, whose jobs have stood still for that long.
func (t *Table) Owe(lost time.Duration) { t.debt.owed += lost }

// CatchUp comes before a call that could see how far jobs have got.
func (t *Table) CatchUp(ctx context.Context) error {
	for began, used := time.Now(), time.Duration(0); ; {
		t.mu.Lock()
		if t.debt.owed > 0 && t.debt.sinceNs == 0 {
			t.debt.sinceNs = t.now()
		}
		owed, left := t.debt.owed, t.debt.left(t.now())
		t.mu.Unlock()
		if owed == 0 {
			return nil
		}
		var busy, due bool
		err := t.Sandbox.Inside(ctx, func(r *Run) error {
			if left > 0 {
				busy, due = t.work(ctx, r, left)
			}
			return nil
		})
		if err != nil {
			return err
		}
		used = cmp.Or(used, t.Sandbox.CPUTime())
		works := busy || due
		hopeless := owed >= stall.LongestCatchUp && (due || t.Sandbox.CPUTime()-used > settlingCPU || time.Since(began) > settlingTime)
		if !works || hopeless {
			t.mu.Lock()
			defer t.mu.Unlock()
			if works && t.debt.owed > 0 {
				t.markLocked(t.MarksFor(began, []uint32{0}, stoodStill))
			}
			t.debt = debt{}
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(left, timerInterval)):
		}
	}
}

// AwaitJobs returns once t's programs have had that much time, or have nothing left to do in it.
// Those that may be suspended between calls get none, as they may have had none.
func AwaitJobs(ctx context.Context, t *Table, atMost time.Duration) error {
	if t.Spec.GetStillBetweenCalls() {
		return nil
	}
	return t.Sandbox.Call(ctx, func(ctx context.Context) error {
		wait := debt{owed: atMost, sinceNs: t.now()}
		for left := atMost; left > 0; left = wait.left(t.now()) {
			var busy, due bool
			err := t.Sandbox.Inside(ctx, func(r *Run) error {
				busy, due = t.work(ctx, r, left)
				return nil
			})
			if err != nil || !busy && !due {
				return err
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(min(wait.left(t.now()), timerInterval)):
			}
		}
		return nil
	})
}

// Owes reports whether CatchUp has anything to do.
func (t *Table) Owes() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.debt.owed > 0
}

// catchUpForInput holds up no stream, and no answer to what a program has printed. Those do not go by their caller's clock.
func (t *Table) catchUpForInput(ctx context.Context, c *command, req *api.InputRequest) error {
	t.mu.Lock()
	timed := c.Background && len(c.readers) == 0 && req.Offset == nil
	t.mu.Unlock()
	if !timed {
		return nil
	}
	return t.CatchUp(ctx)
}

// work reports whether a program may have something to do now, or else has a timer or an answer that is due within that time.
func (t *Table) work(ctx context.Context, r *Run, within time.Duration) (busy, due bool) {
	used := t.Sandbox.CPUTime()
	// Threads are read one by one, and the kernel holds bytes back for a moment. So nothing may run between two looks either.
	for _, pause := range []time.Duration{0, timerInterval} {
		if time.Sleep(pause); t.Sandbox.AwaitsService() || r.Jail.Network().Connections() > 0 {
			return false, true
		}
		idle, next, err := r.Processes.Idle()
		if err != nil || !idle || t.Sandbox.CPUTime() != used {
			return true, false
		} else if next < within {
			return false, true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stall.Tolerated)
	defer cancel()
	return false, len((&process.TimerWatch{Thorough: true}).Due(ctx, r.Processes, 0, within)) > 0
}
