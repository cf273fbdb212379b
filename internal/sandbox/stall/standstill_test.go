package stall

import (
	"testing"
	"testing/synctest"
	"time"
)

// play returns what a command has lost that began at a beat.
func play(t *testing.T, script func(*Tracker, *Meter)) (lost Lost) {
	synctest.Test(t, func(*testing.T) {
		host := NewTracker()
		meter := host.NewMeter()
		account := meter.Open(Lost{})
		host.Beat()
		script(host, meter)
		host.Beat()
		lost = account.Lost()
	})
	return lost
}

// LIM-6.
func TestALateBeatOfADaemonThatRunsIsAWantOfCores(t *testing.T) {
	late := func(d time.Duration) func(*Tracker, *Meter) {
		return func(host *Tracker, _ *Meter) {
			host.KeepVigil()
			time.Sleep(d)
		}
	}
	if lost := play(t, late(3*time.Second)); lost.Interruption != "" || lost.By[CPU] != 3*time.Second || lost.Unserved != lost.Taken() {
		t.Errorf("after 3 s: %+v", lost)
	}
	if lost := play(t, late(BusyFilesSilence+2*time.Second)); lost.Interruption == "" || lost.Taken() < BusyFilesSilence+2*time.Second-Interval {
		t.Errorf("once it has lasted: %+v", lost)
	}
	lost := play(t, func(host *Tracker, _ *Meter) {
		host.KeepVigil()
		for i := range host.pulse.timers { // as in a process that is stopped
			host.pulse.timers[i].Load().Stop()
		}
		time.Sleep(2 * time.Second)
	})
	if lost.Interruption == "" || lost.By[Host] != 2*time.Second || lost.By[CPU] != 0 {
		t.Errorf("with no sign of life: %+v", lost)
	}
	lost = play(t, func(host *Tracker, m *Meter) {
		since := time.Now()
		late(2*time.Second)(host, m)
		m.Await(Outage{Cause: Store, Reason: "the store"}, since, time.Now())
	})
	if lost.Interruption != "the store" || lost.Taken() != 2*time.Second {
		t.Errorf("beside an outage: %+v", lost)
	}
}

// DSN-4.
func TestADelayThatARestoreHidesIsAPause(t *testing.T) {
	const delay = 2 * time.Second
	for name, test := range map[string]struct {
		then   func(*Meter)
		reason string
	}{
		"hidden":                {func(m *Meter) { m.Rewind(delay) }, ""},
		"not hidden":            {func(m *Meter) { m.Rewind(delay / 4) }, "its host was suspended"},
		"beside some more harm": {func(m *Meter) { m.Interrupt("harm"); m.Rewind(delay) }, "harm"},
	} {
		lost := play(t, func(_ *Tracker, m *Meter) {
			began := time.Now()
			time.Sleep(delay)
			if test.then(m); name == "hidden" && m.InterruptionSince(began) != "" {
				t.Error("its jobs would be marked")
			}
		})
		if lost.Interruption != test.reason || lost.Taken() != delay || (lost.By[Pause] == delay) == (name == "not hidden") {
			t.Errorf("%s: %+v", name, lost)
		}
	}
}
