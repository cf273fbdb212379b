package sandbox

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// sort has such a handler, to remove its files.
func TestAHandlerOfAlarmsIsNoTimer(t *testing.T) {
	y := newYard(t)
	y.stop() // the test is the meter
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: `trap : ALRM; >/ready; until [ -e /go ]; do :; done`})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	for b.stalledSoFar("k").StoreUs < 3e6 {
		b.beLate()
	}
	equal(t, b.stalledSoFar("k").Reason, "")
}

func TestAProgramsAlarmWaitsForCoresThatNeighboursHad(t *testing.T) {
	y := newYard(t)
	var allowed, one unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	start := func(script string) box {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: ">/ready; read; " + script, KeepStdin: true, Background: true})
		b.sh("timeout 100 python3 -Sc 'import signal, time'; until [ -e /ready ]; do sleep 0.02; done")
		for thread := range b.current().threads() {
			_ = unix.SchedSetaffinity(thread, &one) // it may have ended
		}
		return b
	}
	const burn = "\nwhile time.process_time() < 0.8: pass'"
	graders := []struct {
		box
		code int32
	}{
		{start("timeout 4 python3 -Sc 'import time" + burn), 0},
		{start("python3 -Sc 'import signal, sys, time; signal.signal(14, lambda *_: sys.exit(9)); signal.alarm(4)" + burn), 0},
		{start("timeout 1 sh -c 'while :; do :; done'"), 124},
	}
	var all []box
	for range 5 {
		all = append(all, start("while :; do :; done"))
	}
	for _, g := range graders {
		all = append(all, g.box)
	}
	began := time.Now()
	for _, b := range all {
		check(t, b.Commands().Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
	}
	for i, g := range graders {
		if exit := g.attach("k").exit; exit.Code != g.code {
			t.Errorf("grader %d ended after %v: %v", i, time.Since(began), exit)
		}
	}
}
