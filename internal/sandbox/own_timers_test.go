package sandbox

import (
	"testing"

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

// Putting off only some of its timers would change their order.
func TestAnAlarmComesBeforeALongerSleepOnABusyHost(t *testing.T) {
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
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		for thread := range b.current().threads() {
			_ = unix.SchedSetaffinity(thread, &one) // it may have ended
		}
		return b
	}
	all := []box{start("while :; do :; done & timeout 2 sleep 5; code=$?; kill $!; exit $code")}
	for range 7 {
		all = append(all, start("while :; do :; done"))
	}
	for _, b := range all {
		check(t, b.Commands().Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
	}
	equal(t, all[0].attach("k").exit.Code, 124)
}
