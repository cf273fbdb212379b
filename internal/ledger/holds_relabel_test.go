package ledger

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

var phase = map[string]string{"phase": "held"}

// withPhase runs a test on a sandbox of the job that also has the label phase, which relabel takes off.
func withPhase(t *testing.T, test func(f *fixture, s []*Sandbox, sweep, relabel func())) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		s := f.fork(1, Sandbox{Incarnation: f.a.ID, Labels: map[string]string{api.LabelRun: "job", "phase": "held"}})
		sweeper := &HoldSweeper{Holds: Holds{f.Ledger}, Remind: func(context.Context, string, map[string]string, []*Sandbox) {}}
		test(f, s, func() { wantErr(t, "sweep", sweeper.Sweep(f.ctx), nil) }, func() {
			now := must(f.GetSandbox(f.ctx, s[0].ID))
			now.Labels = job
			wantErr(t, "the new labels", f.put(f.a, now), nil)
		})
	})
}

// XPL-5
func TestAHoldOutlastsALaterOneThatLosesItsLabel(t *testing.T) {
	for _, byLabel := range []bool{true, false} {
		withPhase(t, func(f *fixture, s []*Sandbox, sweep, relabel func()) {
			if byLabel {
				f.hold(t, "first", job)
			} else {
				wantErr(t, "hold", Holds{f.Ledger}.Begin(f.ctx, "first", s), nil)
			}
			f.hold(t, "second", phase)
			sweep()
			relabel()
			f.wantHeld(t, "without the later hold's label", s, s...)
		})
	}
}

// XPL-2. The first try of a resume ends holds before it closes its selection, and a later try after that.
func TestAHoldStaysEndedWithoutTheLabelOfItsResume(t *testing.T) {
	withPhase(t, func(f *fixture, s []*Sandbox, _, relabel func()) {
		f.hold(t, "hold", job)
		f.resume(t, "resume", phase)
		wantErr(t, "resume", Holds{f.Ledger}.End(f.ctx, "resume", s), nil)
		relabel()
		f.wantHeld(t, "without the resume's label", s)
	})
}
