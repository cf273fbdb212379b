package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const longFault = stall.Tolerated + 200*time.Millisecond

// leave starts a Python program that belongs to no command, and waits until it has got to its last statement.
func (b box) leave(setUp, last string) {
	b.t.Helper()
	b.sh("python3 -c 'import ctypes, os, select, signal, socket, struct, time\nlibc = ctypes.CDLL(None)\n" + setUp + "\nopen(\"/ready\", \"w\")\n" + last +
		"' >/dev/null 2>&1 </dev/null & until [ -e /ready ]; do sleep 0.02; done")
}

// settle waits until nothing in the sandbox has anything to do.
func (b box) settle() {
	b.t.Helper()
	eventually(b.t, "the sandbox is idle", func() bool {
		idle, _, _ := b.current().processes.Idle()
		return idle
	})
}

func (b box) nextIsInterrupted() bool {
	b.t.Helper()
	return b.must(&api.ExecRequest{Script: "true"}).exit.Stalled.GetInterrupted()
}

func (b box) wantInterrupted(exit *api.Exit, want bool) {
	b.t.Helper()
	if exit.Stalled.GetInterrupted() != want {
		b.t.Fatalf("it ended with %v, and interrupted should be %t", exit.Stalled, want)
	}
}

func (b box) freezeFor(cause stall.Cause, d time.Duration) {
	defer b.stalls.Begin(cause, "a test holds it")()
	b.Resources.Hold(true)
	time.Sleep(d)
	b.Resources.Hold(false)
}

func TestFaultsThatJobsMeet(t *testing.T) {
	y := newYard(t)
	for name, test := range map[string]func(*testing.T, *yard){
		"AJobThatCouldNoticeAFaultInterruptsTheNextCommand": testJobsNoticeFaults,
		"Marks":                        testMarks,
		"EveryThawFindsASleeperAtRest": testEveryThawFindsRest,
		"APauseInterruptsOnlyAWaitOnTheWallClockThatItEnded": testWallClockWaits,
		"AHoldCutsNoTracedWriteShort":                        testHeldDebugger,
		"ADebuggerEarnsNothingFromItsOwnHold":                testDebuggerEarnsNothing,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

func testJobsNoticeFaults(t *testing.T, y *yard) {
	const timerfd = `fd = libc.timerfd_create(1, 0); libc.timerfd_settime(fd, 0, struct.pack("4q", %s), None)`
	for name, job := range map[string]struct {
		setUp, last string
		notices     bool
	}{
		"Computing":      {"", "while True: pass", true},
		"Copying":        {`zero = os.open("/dev/zero", 0)`, "while True: os.read(zero, 1 << 20)", true},
		"Napping":        {"", "while True: time.sleep(0.5)", true},
		"Polling":        {"poller = select.epoll()", "while True: poller.poll(0.9)", true},
		"Selecting":      {"", "while True: select.select([], [], [], 0.9)", true},
		"WithAnAlarm":    {"signal.signal(14, lambda *_: 0); signal.setitimer(0, 0.9, 0.9)", "while True: signal.pause()", true},
		"WithATimerfd":   {strings.Replace(timerfd, "%s", "0, 9 * 10**8, 0, 9 * 10**8", 1), "while True: os.read(fd, 8)", true},
		"Serving":        {`server = socket.create_server(("", 7000))`, "server.accept()", false},
		"Sleeping":       {"", "time.sleep(1000)", false},
		"SleepingInC":    {"", "libc.sleep(1000)", false},
		"PollingForLong": {"", "select.epoll().poll(1000)", false},
		"WithFarTimers":  {"signal.alarm(1000); " + strings.Replace(timerfd, "%s", "0, 0, 1000, 0", 1), "os.read(fd, 8)", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.create(t, nil)
			if b.leave(job.setUp, job.last); !job.notices {
				b.settle()
			}
			b.freezeFor(stall.Host, longFault)
			equal(t, b.nextIsInterrupted(), job.notices)
			equal(t, b.nextIsInterrupted(), false)
		})
	}
}

func testMarks(t *testing.T, y *yard) {
	napping := func(t *testing.T) box {
		b := y.create(t, nil)
		b.leave("", "while True: time.sleep(0.5)")
		return b
	}
	for name, test := range map[string]func(*testing.T){
		"AreSavedAndInherited": func(t *testing.T) {
			b := napping(t)
			b.freezeFor(stall.Fence, longFault)
			equal(t, y.start(t, b.snapshot(), Options{Child: true}).nextIsInterrupted(), true)
			b = b.move(y)
			equal(t, b.nextIsInterrupted(), true)
			equal(t, b.move(y).nextIsInterrupted(), false)
		},
		"InterruptTheFirstFileCallOfEachKindForEachPath": func(t *testing.T) {
			b := napping(t)
			b.sh("mkdir /out; echo old >/out/old")
			b.freezeFor(stall.Fence, longFault)
			check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/out/ours"}))
			read := func(name string, accept bool) error {
				return b.Files().ReadFile(t.Context(), &api.ReadFileRequest{Path: name, AcceptInterrupted: accept}, func([]byte) error { return nil })
			}
			stat := func(name string, accept bool) error {
				_, err := b.Files().Stat(t.Context(), &api.PathRequest{Path: name, AcceptInterrupted: accept})
				return err
			}
			list := func(name string, accept bool) error {
				_, err := b.Files().ListDir(t.Context(), &api.PathRequest{Path: name, AcceptInterrupted: accept})
				return err
			}
			for _, call := range []struct {
				do   func(string, bool) error
				name string
			}{{stat, "/out/old"}, {read, "/out/old"}, {read, "/out/ours"}, {list, "/out"}} {
				check(t, call.do(call.name, true))
				wantKind(t, call.do(call.name, false), api.Interrupted)
				check(t, call.do(call.name, false))
			}
			wantKind(t, stat("/out/missing", false), api.Interrupted)
			wantKind(t, stat("/out/missing", false), api.NotFound)
			// A later fault is told too, and a file call tells nobody who scores a command.
			b.commands.Harm("a test harms it")
			wantKind(t, read("/out/old", false), api.Interrupted)
			b = b.move(y)
			equal(t, b.nextIsInterrupted(), true)
			check(t, read("/out/old", false))
		},
		"AreNotEarned": func(t *testing.T) {
			b := napping(t)
			b.freezeFor(stall.Own, longFault)
			b.freezeFor(stall.Growth, longFault)
			equal(t, b.nextIsInterrupted(), false)
		},
		"OutlastACommandThatNobodyHears": func(t *testing.T) {
			b := napping(t)
			b.freezeFor(stall.Fence, longFault)
			b.must(&api.ExecRequest{Script: "sleep 1000", Background: true})
			equal(t, b.nextIsInterrupted(), true)
		},
		"GoWithTheCommandThatTheyAreOn": func(t *testing.T) {
			for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
				b := y.create(t, nil)
				b.must(&api.ExecRequest{Target: key("k"), Script: "trap 'exit 0' TERM; while sleep 0.1; do :; done", Background: true})
				b.freezeFor(stall.Fence, longFault)
				check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "k", Signal: int32(signal)}))
				equal(t, b.attach("k").exit.Stalled.GetInterrupted(), true)
				equal(t, b.nextIsInterrupted(), false)
			}
		},
		"StayWhenAnotherCommandReportsTheFault": func(t *testing.T) {
			b := napping(t)
			b.must(&api.ExecRequest{Target: key("k"), Script: "cat", KeepStdin: true, Background: true})
			b.freezeFor(stall.Fence, longFault)
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
			equal(t, b.attach("k").exit.Stalled.GetInterrupted(), true)
			equal(t, b.nextIsInterrupted(), true)
		},
		"AreLeftByALateWake": func(t *testing.T) {
			for job, notices := range map[string]bool{"while True: time.sleep(0.9)": true, "time.sleep(1000)": false} {
				b := y.create(t, nil)
				b.leave("", job)
				b.settle()
				// As when a pause fails.
				c, err := b.Stop(t.Context())
				check(t, err)
				c.Release()
				time.Sleep(longFault)
				b.Continue()
				equal(t, b.nextIsInterrupted(), notices)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func TestADaemonThatStoodStillMarksWhatRanMeanwhile(t *testing.T) {
	y := newYard(t)
	busy, ended, idle := y.create(t, nil), y.create(t, nil), y.create(t, nil)
	busy.leave("", "while True: time.sleep(0.1)")
	ended.leave("", "signal.pause()")
	started := y.create(t, nil) // SD-20
	started.must(&api.ExecRequest{Argv: []string{"sleep", "1000"}, Background: true})
	idle.leave("", "signal.pause()")
	idle.settle()
	time.Sleep(100 * time.Millisecond) // the scheduler's clocks are a little behind

	y.stop() // its loops would notice a missing beat at once, where those of a daemon that is stopped cannot
	y.stalls.Beat()
	for _, b := range []box{ended, started} {
		for thread := range b.current().threads() {
			check(t, unix.Kill(thread, unix.SIGKILL))
		}
	}
	time.Sleep(longFault)
	y.stalls.Beat()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(stall.Interval) {
			y.stalls.Beat()
		}
	}()
	equal(t, idle.nextIsInterrupted(), false)
	equal(t, busy.nextIsInterrupted(), true)
	equal(t, ended.nextIsInterrupted(), true)
	equal(t, started.nextIsInterrupted(), true)
}

func TestResettingAJobsConnectionInterruptsTheNextCommand(t *testing.T) {
	jailtest.StartOutside(t)
	y := newYard(t)
	online := &api.Spec{Network: &api.Network{Open: true}}
	connected := func() box {
		b := y.create(t, online)
		b.leave(`c = socket.create_connection(("`+jailtest.ServerAddr+`", 7)); c.send(b"x"); c.recv(1)`, "c.recv(1)")
		return b
	}
	b := connected()
	equal(t, y.start(t, b.snapshot(), Options{Child: true, Spec: online}).nextIsInterrupted(), false)
	equal(t, b.move(y).nextIsInterrupted(), true)
	b = connected()
	check(t, b.Park(t.Context()))
	equal(t, b.nextIsInterrupted(), true)
}

func testWallClockWaits(t *testing.T, y *yard) {
	const prelude = `import ctypes, os, signal, struct, subprocess, sys, time
libc = ctypes.CDLL(None)
end = int(sys.stdin.readline())
at = struct.pack("2q", end, 0)
def ready(): open("/ready", "w")
`
	const semaphore = `s = ctypes.create_string_buffer(32); libc.sem_init(s, 0, 0); ready(); libc.sem_timedwait(s, at)`
	for name, test := range map[string]struct {
		wait               string
		child, interrupted bool
	}{
		"ASemaphore":       {semaphore, false, true},
		"ASleep":           {"ready(); libc.clock_nanosleep(0, 1, at, None)", false, true},
		"ATimerfd":         {"fd = libc.timerfd_create(0, 0); libc.timerfd_settime(fd, 1, bytes(16) + at, None); ready(); os.read(fd, 8)", false, true},
		"InAnotherSession": {"if os.fork(): os.wait()\nelse: os.setsid(); " + semaphore, false, true},
		"AFork":            {semaphore, true, false},
		"AFarTime":         {`ready(); libc.clock_nanosleep(0, 1, struct.pack("2q", end + 1000, 0), None)`, false, false},
		"AnotherClock":     {"ready(); time.sleep(end - time.time())", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.create(t, nil)
			b.must(&api.ExecRequest{Target: key("k"), Argv: []string{"python3", "-c", prelude + test.wait}, KeepStdin: true, Background: true})
			b.must(&api.ExecRequest{Target: key("other"), Script: "sleep 1000", Background: true})
			end := time.Now().Add(time.Hour)
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: fmt.Appendln(nil, end.Unix())}))
			b.sh("until [ -e /ready ]; do sleep 0.02; done")
			b.settle()
			capture := b.Stop
			if test.child {
				capture = b.Snapshot
			}
			c, err := capture(t.Context())
			check(t, err)
			defer c.Release()
			manifest, err := snapshot.Open(t.Context(), y.env.Chunks, c.Root)
			check(t, err)
			state, err := decodeState(manifest.State)
			check(t, err)
			state.Commands.InterruptForWallClock(state.Agenda.GetWallDeadlines(), end.Add(time.Second))
			equal(t, state.Commands.Commands[0].Stalled.Interrupted, test.interrupted)
			equal(t, state.Commands.Commands[1].Stalled.Interrupted, false)
		})
	}
}

// Under cgroup v1 a thread that leaves the freezer shows as waiting for an instant, which about one thaw in a hundred meets.
func testEveryThawFindsRest(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.leave(`server = socket.create_server(("", 7000))`, "server.accept()")
	r := b.current()
	for i := range 1500 {
		b.settle()
		check(t, r.jail.Cgroup().Freeze())
		eventually(t, "it is frozen", func() bool { return !r.jail.Cgroup().Freezing() })
		thaw := func() { _ = r.jail.Cgroup().Thaw() } // or else it is not found at rest
		if rested := r.processes.HideFreeze(thaw, func() {}, time.Now()); len(rested) != 1 {
			t.Fatalf("thaw %d took a thread that waits for a connection for one that has work", i)
		}
	}
}
