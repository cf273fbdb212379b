package sandbox

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func (b box) stalledSoFar(id string) *api.Stalled {
	c, _ := b.commands.Peek(id)
	if c.Exit != nil {
		return c.Exit.Stalled
	}
	return c.Stalled
}

// beLate has the sandbox's threads wait for a slow store for a moment, and be charged as the meter would.
func (b box) beLate() {
	const late = 100 * time.Millisecond
	since := time.Now()
	time.Sleep(late)
	var threads []command.Thread
	for thread := range b.current().threads() {
		threads = append(threads, command.Thread{Process: thread})
	}
	b.stalls.Charge(since, stall.Verdict{Cause: stall.Store, Waited: late, Late: late, Reason: stall.SlowStore})
	b.commands.NoteLate(threads)
}

func TestAnAlarmThatKillsInterruptsACommandThatIsBehind(t *testing.T) {
	y := newYard(t)
	y.stop() // the test is the meter
	for _, behind := range []bool{true, false} {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; kill -ALRM $$", KeepStdin: true, Background: true})
		for b.beLate(); behind && b.stalls.Lag() < 2*stall.Tolerated; {
			b.beLate()
		}
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		exit := b.attach("k").exit
		equal(t, exit.Code, command.AlarmCode)
		b.wantInterrupted(exit, behind)
	}
}

func TestASlowStoreInterruptsOnlyForATimerThatFallsDue(t *testing.T) {
	y := newYard(t)
	y.stop() // the test is the meter
	const python = `python3 -c 'import signal, sys; signal.signal(14, lambda *_: 0); signal.setitimer(0, %s); open("/ready", "w"); sys.stdin.read()'`
	for name, test := range map[string]struct {
		script      string
		interrupted bool
	}{
		"NoTimer":          {">/ready; cat", false},
		"AFarTimeout":      {"timeout 1000 sh -c '>/ready; cat'", false},
		"AFarSleep":        {"sleep 1000 >/dev/null 2>&1 & >/ready; cat", false},
		"AFarAlarm":        {fmt.Sprintf(python, "1000"), false},
		"ATimeout":         {">/ready; while :; do timeout --foreground 2 cat && break; done", true},
		"AnAlarm":          {fmt.Sprintf(python, "2, 2"), true},
		"ASleep":           {"while sleep 2; do :; done >/dev/null 2>&1 & >/ready; cat", true},
		"InAnotherSession": {"setsid sh -c 'while sleep 2; do :; done' >/dev/null 2>&1 & >/ready; cat", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.create(t, nil)
			b.sh("while sleep 0.1; do :; done >/dev/null 2>&1 &") // its timers are not the command's
			b.must(&api.ExecRequest{Target: key("k"), Script: test.script, KeepStdin: true, Background: true})
			b.sh("until [ -e /ready ]; do sleep 0.02; done")
			eventually(t, "the store has been slow for long enough", func() bool {
				b.beLate()
				stalled := b.stalledSoFar("k")
				return stalled.Interrupted || !test.interrupted && stalled.StoreUs > 2e6
			})
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
			exit := b.attach("k").exit
			equal(t, exit.Code, 0)
			b.wantInterrupted(exit, test.interrupted)
		})
	}
}

func TestShortSilencesOfTheFileServerAddUp(t *testing.T) {
	y := newYard(t)
	const lookups = `python3 -c 'import itertools, os
open("/ready", "w")
for i in itertools.count(): os.path.exists(f"/usr/lib/{os.getpid()}-{i}")'`
	command, job, idle := y.create(t, nil), y.create(t, nil), y.create(t, nil)
	command.must(&api.ExecRequest{Target: key("k"), Script: lookups, Background: true})
	job.sh(lookups + " >/dev/null 2>&1 &")
	for _, b := range []box{command, job} {
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
	}
	idle.leave("", "signal.pause()")
	idle.settle()
	for range 5 {
		check(t, unix.Kill(y.env.ServerPID, unix.SIGSTOP))
		time.Sleep(800 * time.Millisecond)
		check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
		time.Sleep(30 * time.Millisecond)
	}
	if stalled := command.stalledSoFar("k"); !stalled.Interrupted || stalled.HostUs < 1e6 {
		t.Errorf("got %v", stalled)
	}
	equal(t, job.nextIsInterrupted(), true)
	equal(t, idle.nextIsInterrupted(), false)
}

func TestADeadlineWaitsForASilenceThatHasJustBegun(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	const timeout = 2 * time.Second
	resume := b.Stalls().Begin(stall.Queue, "a test stops its clock")
	b.must(&api.ExecRequest{Target: key("k"), Background: true, Timeout: durationpb.New(timeout), Script: `python3 -c 'import itertools, os
open("/ready", "w")
for i in itertools.count(): os.path.exists(f"/usr/lib/{i}")'`})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	resume()
	time.Sleep(timeout - stall.LeastSilence/2)
	check(t, unix.Kill(y.env.ServerPID, unix.SIGSTOP))
	time.Sleep(800 * time.Millisecond)
	check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
	exit := api.FailureOf(b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, (&result{}).take)).GetExit()
	if had := time.Duration(exit.GetTiming().GetRunUs())*time.Microsecond - exit.GetStalled().Total(); had < timeout-20*time.Millisecond {
		t.Errorf("it was killed when it had had %v: %v", had, exit)
	}
}

func TestAStarvedLongJobIsChargedAndGetsATurn(t *testing.T) {
	y := newYard(t)
	var allowed, one unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	spin := func() box {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: ">/ready; while :; do :; done", Background: true})
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		for thread := range b.current().threads() {
			check(t, unix.SchedSetaffinity(thread, &one))
		}
		return b
	}
	long, other := spin(), spin()
	long.Resources.SetPriority(jail.Background)
	other.Resources.SetPriority(jail.Background)
	eventually(t, "it has been charged", func() bool { return long.stalledSoFar("k").CpuUs > 1e6 })
	other.Resources.SetPriority(jail.Normal)
	eventually(t, "it has its weight back", func() bool { return !givesWay(long) })
	stalled := long.stalledSoFar("k")
	equal(t, stalled.Interrupted, false)
	equal(t, stalled.QueueUs, 0)
	state, _ := long.commands.Peek("k")
	if lasted := time.Duration(long.clock.now() - state.StartedNs); stalled.Total() > lasted {
		t.Errorf("in %v it lost %v", lasted, stalled)
	}
}
