package command

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// This file has the account of lost time that every result carries, and the bound that a caller can put on it. Unlike the other
// reasons for an interruption, the bound looks at neither the cause of the loss nor what the program did. See journal/max-lost.md.

const boundNotSaved = "its sandbox was saved while it ran, and a cluster below level 4 cannot save its max_lost"

// losses counts what the platform has taken from a whole sandbox. Both counts only grow.
type losses struct {
	time time.Duration
	// cuts counts the times that connections were cut.
	cuts int
}

// lossesLocked counts from the last result that a caller was sent before the table was restored.
func (t *Table) lossesLocked() losses {
	return losses{t.earlier.time + t.Stalls.Total(), t.earlier.cuts}
}

// unreportedLocked returns the sandbox's losses that no result sent to a caller has covered.
func (t *Table) unreportedLocked() *Unreported {
	all := t.lossesLocked()
	return &Unreported{LostUs: (all.time - t.reported.time).Microseconds(), ConnectionCut: all.cuts > t.reported.cuts}
}

// noteReportedLocked is called when c's result is sent to a caller. A job that ends unobserved reports nothing.
func (t *Table) noteReportedLocked(c *command) {
	t.reported = losses{max(t.reported.time, c.covers.time), max(t.reported.cuts, c.covers.cuts)}
	if c.covers.cuts > 0 { // or else it had ended before the fork
		t.Resets.unwatch(true)
	}
}

func (u *Unreported) losses() losses {
	l := losses{time: time.Duration(u.GetLostUs()) * time.Microsecond}
	if u.GetConnectionCut() {
		l.cuts = 1
	}
	return l
}

// NoteCut records that the platform has cut a connection of the sandbox. It interrupts nothing.
func (t *Table) NoteCut() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.earlier.cuts++
	for _, c := range t.list {
		c.noteCut()
	}
}

// NoteCut is Table.NoteCut for a table that has been saved.
func (saved *CommandTable) NoteCut() {
	saved.Unreported = &Unreported{LostUs: saved.Unreported.GetLostUs(), ConnectionCut: true}
	for _, c := range saved.Commands {
		c.noteCut()
	}
}

func (c *CommandState) noteCut() {
	if c.Exit == nil && c.Stalled != nil {
		c.Stalled.ConnectionCut = true
	}
}

// stalledLocked returns what a command that has not ended has lost so far, and its bound as of now.
func (t *Table) stalledLocked(c *command) *api.Stalled {
	stalled, unreported := c.stalled(), t.unreportedLocked()
	stalled.TotalUs = max(stalled.SinceStartUs, unreported.LostUs)
	stalled.ConnectionCut = stalled.ConnectionCut || unreported.ConnectionCut
	if c.Bound != nil {
		stalled.MaxLostUs = new(c.Bound.after((t.now() - c.StartedNs) / 1000))
	}
	return stalled
}

// after returns the bound of a command that has run for that long. Both are in microseconds.
func (b *Bound) after(runUs int64) int64 { return api.MaxLost(b.MaxLostUs, b.Share, runUs) }

// applyBound is the whole rule: a command that has ended is interrupted if it has lost more than its bound.
func (c *CommandState) applyBound() {
	stalled := c.Exit.GetStalled()
	if c.Bound == nil || stalled == nil {
		return
	}
	stalled.MaxLostUs = new(c.Bound.after(c.Exit.Timing.GetRunUs()))
	if stalled.ExceedsBound() {
		interrupt(stalled, stalled.DescribeExcess())
	}
}

// boundOf returns nil if req has no bound.
func boundOf(req *api.ExecRequest) *Bound {
	if !req.HasBound() {
		return nil
	}
	return &Bound{MaxLostUs: req.GetMaxLostUs(), Share: req.GetMaxLostShare()}
}

func checkBound(req *api.ExecRequest) error {
	if req.GetMaxLostUs() < 0 {
		return api.Errorf(api.Invalid, "max_lost cannot be negative")
	}
	if share := req.GetMaxLostShare(); !(share >= 0 && share <= 1) { // written so that NaN fails
		return api.Errorf(api.Invalid, "max_lost as a share of the command's time must be from 0 to 100%%, and not %v%%", share*100)
	}
	return nil
}

// rebind gives a command the bound of a call that repeats its key, so that no call's bound is ignored.
// A repeat without a bound keeps the earlier one, and no bound undoes an interruption.
func (t *Table) rebind(c *command, req *api.ExecRequest) {
	bound := boundOf(req)
	t.mu.Lock()
	defer t.mu.Unlock()
	if bound == nil || proto.Equal(bound, c.Bound) {
		return
	}
	c.Bound = bound
	c.applyBound()
	t.applyWeightLocked()
}

// applyWeightLocked gives the sandbox a higher CPU weight for as long as a command with a bound runs in it.
// On a busy host such a command would otherwise seldom stay within its bound.
func (t *Table) applyWeightLocked() {
	if t.run != nil {
		t.run.Jail.RaiseWeight(slices.ContainsFunc(t.list, func(c *command) bool { return c.Exit == nil && c.Bound != nil }))
	}
}

// ReportDelay charges a command for the time that its input has spent on the way, as InputRequest.delayed_us gives it.
// If the command has ended, it returns what replaces the Stalled of its result.
func (t *Table) ReportDelay(ctx context.Context, req *api.InputRequest) (amended *api.Stalled, err error) {
	err = t.withCommand(ctx, req.Command, func(_ context.Context, c *command) error {
		t.mu.Lock()
		defer t.mu.Unlock()
		more := max(req.DelayedUs-c.InputDelayUs, 0)
		c.InputDelayUs += more
		// In either case it cannot have lost more time than it has had.
		if c.account != nil {
			more = min(more, max(t.usedLocked(c).Microseconds(), 0))
			c.account.AddDelay(time.Duration(more) * time.Microsecond)
			return nil
		}
		if stalled := c.Exit.GetStalled(); stalled != nil {
			more = min(more, max(c.Exit.Timing.GetRunUs()+c.PausedNs/1000-stalled.SinceStartUs, 0))
			stalled.HostUs += more
			stalled.SinceStartUs += more
			stalled.TotalUs = max(stalled.TotalUs, stalled.SinceStartUs)
			c.applyBound()
			amended = proto.CloneOf(stalled)
		}
		return nil
	})
	return amended, err
}

// sinceSaved returns how far the wall clock has run since the capture, or zero for a save that does not say.
// Two hosts' clocks are compared, so no deadline depends on it.
func (saved *CommandTable) sinceSaved() time.Duration {
	if saved.GetSavedAtUnixNs() == 0 {
		return 0
	}
	return max(0, time.Since(time.Unix(0, saved.SavedAtUnixNs))).Truncate(time.Microsecond)
}

// ChargePause adds the time since a pause captured the table to what its running commands have lost,
// and to what its sandbox has lost if that had processes.
func (saved *CommandTable) ChargePause(hadProcesses bool) {
	paused := saved.sinceSaved()
	for _, c := range saved.GetCommands() {
		c.chargePause(paused)
	}
	if hadProcesses && paused > 0 {
		was := saved.Unreported
		saved.Unreported = &Unreported{LostUs: was.GetLostUs() + paused.Microseconds(), ConnectionCut: was.GetConnectionCut()}
	}
}

// ChargeSnapshotAge is ChargePause for a fork, a rollback or a resume from a snapshot. Their callers know that the state is old,
// so only commands with a bound are charged: those would see the wall clock jump just as after a pause.
func (saved *CommandTable) ChargeSnapshotAge() {
	age := saved.sinceSaved()
	for _, c := range saved.GetCommands() {
		if c.Bound != nil {
			c.chargePause(age)
		}
	}
}

func (c *CommandState) chargePause(paused time.Duration) {
	if c.Exit == nil && c.Stalled != nil {
		c.Stalled.PauseUs += paused.Microseconds()
		c.Stalled.SinceStartUs += paused.Microseconds()
		c.PausedNs += int64(paused)
	}
}

// ForgetTotals removes the fields of level 4 from a table that is saved below it. A running command must not lose its bound
// unnoticed, so the saved copy is interrupted. The command that runs on in the live table is not.
func (saved *CommandTable) ForgetTotals() {
	if saved == nil { // as for the trial of a park
		return
	}
	saved.Unreported, saved.Calls = nil, 0
	for _, c := range saved.Commands {
		if c.Bound != nil && c.Exit == nil {
			interrupt(c.Stalled, boundNotSaved)
		}
		c.Bound, c.InputDelayUs = nil, 0
		forgetTotals(c.Stalled)
		forgetTotals(c.Exit.GetStalled())
	}
}

func forgetTotals(stalled *api.Stalled) {
	if stalled != nil {
		stalled.TotalUs, stalled.SinceStartUs, stalled.ConnectionCut, stalled.MaxLostUs = 0, 0, false, nil
	}
}

// restoreTotals works out from the causes what a result that was saved below level 4 lacks.
func restoreTotals(stalled *api.Stalled) {
	if stalled != nil {
		stalled.SinceStartUs = max(stalled.SinceStartUs, stalled.Excused().Microseconds())
		stalled.TotalUs = max(stalled.TotalUs, stalled.SinceStartUs)
	}
}
