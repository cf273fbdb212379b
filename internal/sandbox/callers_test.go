package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

var errCallerGone = errors.New("the caller has gone")

// abandon starts a command, and is cut off before any of its output.
func (b box) abandon(req *api.ExecRequest) {
	b.t.Helper()
	if err := b.commands.Exec(b.t.Context(), req, func(*api.ExecEvent) error { return errCallerGone }); err == nil {
		b.t.Fatal("the call outlived its caller")
	}
}

// awaitCommand waits until a command is in some state, without following it.
func (b box) awaitCommand(id, what string, holds func(*command.CommandState) bool) {
	b.t.Helper()
	eventually(b.t, id+" "+what, func() bool {
		c, _ := b.commands.Peek(id)
		return holds(c)
	})
}

func (b box) awaitEnd(id string) {
	b.t.Helper()
	b.awaitCommand(id, "has ended", func(c *command.CommandState) bool { return c.Exit != nil })
}

func (b box) makeStale(id string) { b.commands.AgeResult(id, command.FreshFor+time.Second) }

// wantLoss insists on an interruption that no client waves through.
func wantLoss(t testing.TB, err error) {
	t.Helper()
	wantKind(t, api.Uninterrupted(err), api.Interrupted)
}

func printNumbers(n int) string { return fmt.Sprint("seq -f %099.0f ", n) }

func TestOutputIsKeptForItsCallers(t *testing.T) {
	y := newYard(t)
	for name, test := range callerTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

var callerTests = map[string]func(*testing.T, *yard){
	"SentOutputOutlastsAHungGatewayAndAPause": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(30000)}
		b.must(req)
		b.commands.AgeResult("k", 150*time.Second)
		equal(t, b.must(req).out(), numbers(30000))
		equal(t, b.move(y).must(req).out(), numbers(30000))
	},
	"SentOutputRefusesNoPause": func(t *testing.T, y *yard) {
		y = y.another(t, 1<<30, Config{CaptureMemory: 2 << 20})
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(70000)}
		b.must(req)
		b = b.move(y)
		_, err := b.exec(req)
		wantLoss(t, err)
		req.StdoutOffset = 6_500_000
		equal(t, b.must(req).out(), numbers(70000)[6_500_000:])
	},
	"DroppedOutputIsAFault": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(30000) + "; exit 3"}
		_, err := b.exec(req)
		check(t, err)
		b.makeStale("k")
		_, err = b.exec(req)
		wantLoss(t, err)
		equal(t, api.FailureOf(err).Exit.GetCode(), 3)
	},
	"AFollowedBackgroundCommandKeepsItsOutputThroughAPause": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; " + printNumbers(120000), KeepStdin: true, Background: true})
		_ = b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, func(*api.ExecEvent) error { return errCallerGone })
		b = b.move(y)
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		b.awaitEnd("k")
		equal(t, b.move(y).attach("k").out(), numbers(120000))
	},
	"AnUnfollowedCommandGivesItsTailAndExit": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; " + printNumbers(90000) + "; exit 3", KeepStdin: true, Background: true})
		b.awaitCommand("k", "awaits nobody", func(c *command.CommandState) bool { return !c.Awaited })
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		b.awaitEnd("k")
		r := &result{}
		err := b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, r.take)
		wantKind(t, err, api.LimitExceeded)
		equal(t, api.FailureOf(err).Exit.GetCode(), 3)
		equal(t, r.out(), numbers(90000)[9_000_000-command.Replay:])
	},
	"ACommandRunsOnWhileItsCallerIsAway": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(120000)}
		b.abandon(req)
		b.awaitEnd("k")
		equal(t, b.must(req).out(), numbers(120000))
	},
	"WaitingForACallerThatIsAwayIsAFault": func(t *testing.T, y *yard) {
		b := y.another(t, 1<<30, Config{StreamMemory: 4 << 20}).create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(50000)}
		b.abandon(req)
		b.must(&api.ExecRequest{Target: key("beside"), Script: "read", KeepStdin: true, Background: true})
		b.awaitCommand("k", "is interrupted", func(c *command.CommandState) bool { return c.Stalled.Interrupted })
		r := b.must(req)
		equal(t, r.out(), numbers(50000))
		equal(t, r.exit.Stalled.Interrupted, true)
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "beside", Data: []byte("\n")}))
		equal(t, b.attach("beside").exit.Stalled.Reason != r.exit.Stalled.Reason, true)
	},
	"CY-12: a caller that has cancelled is waited for, through a pause too": func(t *testing.T, y *yard) {
		y = y.another(t, 1<<30, Config{StreamMemory: 4 << 20})
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: printNumbers(150000)}
		b.abandon(req)
		check(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k", Leave: true, MayReturn: true}, (&result{}).take))
		for range 2 {
			before, _ := b.commands.Peek("k")
			b.awaitCommand("k", "has waited for long", func(c *command.CommandState) bool {
				return c.Exit != nil || c.Stalled.GetHostUs() > before.Stalled.GetHostUs()+2e6
			})
			b = b.move(y)
			equal(t, b.nextIsInterrupted(), false)
		}
		equal(t, b.must(req).out() == numbers(150000), true)
	},
	"AHungCallerIsAFaultAndItsRetryGoesOn": func(t *testing.T, y *yard) {
		b := y.another(t, 1<<30, Config{StreamMemory: 4 << 20}).create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; " + printNumbers(50000), KeepStdin: true, Background: true})
		go b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, func(*api.ExecEvent) error {
			_ = b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true})
			<-t.Context().Done()
			return context.Canceled
		})
		b.awaitCommand("k", "is interrupted", func(c *command.CommandState) bool { return c.Stalled.Interrupted })
		r := b.attach("k")
		equal(t, r.out(), numbers(50000))
		equal(t, r.exit.Stalled.QueueUs > 0, true)
	},
	"AResultOutlastsManyOthers": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("long"), Script: "read; exit 5", KeepStdin: true, Background: true})
		others := func() {
			for range command.KeptResults + 6 {
				b.must(&api.ExecRequest{Argv: []string{"true"}})
			}
		}
		others()
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "long", Close: true}))
		b.awaitEnd("long")
		others()
		b = b.move(y)
		equal(t, b.attach("long").exit.Code, 5)

		b.makeStale("long")
		wantLoss(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "long"}, (&result{}).take))
	},
	"AHostHoldsNoMoreThanItsPool": func(t *testing.T, y *yard) {
		const pool = 4 << 20
		y = y.another(t, 1<<30, Config{StreamMemory: pool})
		var boxes []box
		for range 4 {
			b := y.create(t, nil)
			boxes = append(boxes, b)
			equal(t, b.sh(printNumbers(70000)), numbers(70000))
			for _, id := range []string{"a", "b"} {
				b.must(&api.ExecRequest{Target: key(id), Script: printNumbers(9000), Background: true})
				b.awaitEnd(id)
			}
			b.must(&api.ExecRequest{Target: key("input"), Script: "until [ -e /go ]; do sleep 0.05; done; wc -c", Stdin: []byte(numbers(20000)), Background: true})
		}
		if memory, disk, _, _ := y.commands.Held(); memory > pool+1<<20 || disk == 0 {
			t.Fatalf("the pool has %d bytes in memory and %d on disk", memory, disk)
		}
		for _, b := range boxes {
			b = b.move(y)
			b.sh("touch /go")
			equal(t, b.attach("a").out()+b.attach("b").out(), numbers(9000)+numbers(9000))
			equal(t, b.attach("input").out(), "2000000\n")
			b.Destroy()
		}
		eventually(t, "the pools are empty", func() bool {
			memory, disk, results, _ := y.commands.Held()
			return memory == 0 && disk == 0 && results == 0
		})
	},
	"CallsThatWaitKeepNoMoreThanTheirPool": func(t *testing.T, y *yard) {
		b := y.another(t, 1<<30, Config{StreamMemory: 4 << 20}).create(t, nil)
		first, second := make([]byte, 1<<20), make([]byte, 1<<20)
		check(t, b.commands.AwaitWith(t.Context(), &first, func() error {
			wantKind(t, b.commands.AwaitWith(t.Context(), &second, func() error {
				time.Sleep(20 * command.BodyGrace)
				return nil
			}), api.Moved)
			return nil
		}))
		_, _, _, waiting := b.rt.commands.Held()
		equal(t, fmt.Sprint(len(first), len(second), waiting), "1048576 0 0")
	},
	"WhatAFullHostDropsIsAFault": func(t *testing.T, y *yard) {
		refuse := func(uint64) (func(), error) { return nil, api.Errorf(api.Refused, "the disk is full") }
		b := y.another(t, 1<<30, Config{StreamMemory: 256 << 10, AdmitCapture: refuse}).create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: printNumbers(9000), Background: true})
		b.awaitEnd("k")
		wantLoss(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, (&result{}).take))
		_, err := b.exec(&api.ExecRequest{Script: "wc -c", Stdin: []byte(numbers(9000))})
		wantLoss(t, err)
	},
}

func TestCommandsEnd(t *testing.T) {
	y := newYard(t)
	for name, test := range endingTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

// relay leaves bytes in its output, and then keeps that pipe locked by waiting in splice.
const relay = `
import os, select, socket, sys, threading, time
a, b = socket.socketpair()
def relay():
    while True: os.splice(b.fileno(), 1, 4096)
unread = os.open("/proc/self/fd/1", os.O_RDONLY)
threading.Thread(target=relay, daemon=True).start()
sent, stuck = 0, 0
while stuck < 10:
    if select.select([unread], [], [], 0)[0]: stuck += 1
    else: sent, stuck = sent + a.send(b"x"), 0
    time.sleep(0.02)
open("/sent.new", "w").write(str(sent))
os.rename("/sent.new", "/sent")
time.sleep(1000)`

var endingTests = map[string]func(*testing.T, *yard){
	"OutputThroughTeeIsWhole": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		for range 20 {
			equal(t, b.sh("exec > >(tee /dev/null) 2>&1; "+printNumbers(300)), numbers(300))
		}
		equal(t, b.sh("exec > >(sleep 0.05; cat); echo late"), "late\n")
	},
	"AFilterIsWaitedFor": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		equal(t, b.sh("exec > >(tac | tac); "+printNumbers(150000)), numbers(150000))
		equal(t, b.sh("exec > >(while read -r line; do sleep 0.1; echo $line; done); "+printNumbers(35)), numbers(35))
		equal(t, b.sh("mkfifo /p; while read -r line; do sleep 0.1; echo $line; done </p & "+printNumbers(25)+" >/p"), numbers(25))
	},
	"AFilterThatHasYetToReadIsWaitedFor": func(t *testing.T, y *yard) {
		equal(t, y.create(t, nil).sh("exec > >(sleep 3; cat); echo written"), "written\n")
	},
	"ALeftoverThatNeverStopsEndsNoLater": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		for _, leftover := range []string{"sleep 1000", "while sleep 0.1; do echo; done", "yes", "while :; do :; done"} {
			r, err := b.exec(&api.ExecRequest{Script: "echo own; (" + leftover + ") <&0 & exit 3", Stdin: []byte("no filter's")})
			check(t, err)
			equal(t, r.exit.Hint, "")
			equal(t, fmt.Sprint(r.exit.Code, strings.HasPrefix(r.out(), "own\n")), "3 true")
		}
	},
	"AnEndingOutlastsAPauseAndItsDeadline": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("mkfifo /go")
		req := &api.ExecRequest{Target: key("k"), Script: "cat /go & exit 3", Timeout: durationpb.New(5 * time.Second)}
		resume := b.Stalls().Begin(stall.Queue, "a test stops its clock")
		b.abandon(req)
		b.awaitCommand("k", "is ending", func(c *command.CommandState) bool { return c.Exit != nil || c.Ending != nil })
		check(t, b.Park(t.Context()))
		b.sh("echo late >/go")
		b.awaitEnd("k")
		r, err := b.exec(req)
		check(t, err)
		equal(t, fmt.Sprint(r.out(), r.exit.Code), "late\n3")

		req = &api.ExecRequest{Target: key("moved"), Script: "sleep 1000 & exit 4"}
		b.abandon(req)
		b.awaitCommand("moved", "is ending", func(c *command.CommandState) bool { return c.Exit != nil || c.Ending != nil })
		b = b.move(y)
		resume()
		r, err = b.exec(req)
		check(t, err)
		equal(t, r.exit.Code, 4)
	},
	"ASpliceStopsNoTimeout": func(t *testing.T, y *yard) {
		_, err := y.create(t, nil).exec(&api.ExecRequest{Argv: []string{"python3", "-c", relay}, Timeout: durationpb.New(3 * time.Second)})
		wantKind(t, err, api.CommandTimeout)
	},
	"ASpliceStopsNoCaptureAndLosesNoByte": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Argv: []string{"python3", "-c", relay}, Background: true})
		sent := b.sh("until [ -e /sent ]; do sleep 0.05; done; cat /sent")
		b = b.move(y)
		check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "k", Signal: 9}))
		equal(t, fmt.Sprint(len(b.attach("k").out())), sent)
	},
	"ALeftoverInSpliceKeepsNoOutputBack": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		r := b.must(&api.ExecRequest{Script: `python3 -c "$RELAY" & until [ -e /sent ]; do sleep 0.05; done`, Env: map[string]string{"RELAY": relay}})
		equal(t, fmt.Sprint(len(r.out())), b.sh("cat /sent"))
	},
	"SplicesTakeFewTurnsAndKeepNoOtherOutputBack": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		for range command.PipeTurns + 2 {
			b.must(&api.ExecRequest{Argv: []string{"python3", "-c", relay}, Background: true})
			equal(t, b.sh("until [ -e /sent ]; do sleep 0.05; done; rm /sent; echo heard"), "heard\n")
		}
		waiting := 0
		tasks, err := filepath.Glob("/proc/self/task/*/syscall")
		check(t, err)
		for _, stream := range b.commands.Streams() {
			raw, err := stream.SyscallConn()
			check(t, err)
			_ = raw.Control(func(fd uintptr) { // nothing waits for one that is closed
				for _, task := range tasks {
					if call, _ := os.ReadFile(task); strings.HasPrefix(string(call), fmt.Sprintf("%d %#x ", unix.SYS_READ, fd)) {
						waiting++
					}
				}
			})
		}
		if waiting > command.PipeTurns {
			t.Errorf("%d threads wait for its pipes", waiting)
		}
	},
	"ATracerStopsNoTimeout": func(t *testing.T, y *yard) {
		const tracer = `
import ctypes, os, time
command = os.getpid()
if os.fork() == 0:
    os.setsid()
    assert ctypes.CDLL(None).ptrace(0x4206, command, 0, 0) == 0
    print("seized", flush=True)
time.sleep(1000)`
		b := y.create(t, nil)
		resume := b.Stalls().Begin(stall.Queue, "a test stops its clock")
		_, done := b.inFlight(&api.ExecRequest{Argv: []string{"python3", "-c", tracer}, Timeout: durationpb.New(time.Second)})
		resume()
		eventually(t, "the call has ended", func() bool { return len(done) > 0 })
		wantKind(t, <-done, api.CommandTimeout)
	},
	"ALeaseKeepsNoCommandFromEnding": func(t *testing.T, y *yard) {
		const holder = `
import fcntl, os, signal, time
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(os.open("/grader", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print("held", flush=True)
time.sleep(1000)`
		b := y.create(t, nil)
		b.sh("cp /bin/true /grader")
		b.inFlight(&api.ExecRequest{Argv: []string{"python3", "-c", holder}})
		_, err := b.exec(&api.ExecRequest{Argv: []string{"/grader"}, Timeout: durationpb.New(time.Second)})
		wantKind(t, err, api.CommandTimeout)
	},
	"AHeldSandboxReportsItsTimeout": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		resume := b.Stalls().Begin(stall.Queue, "a test stops its clock")
		const large = `x = b"x" * (200 << 20); print("ready", flush=True); import time; time.sleep(1000)` // so it is slow to die
		_, done := b.inFlight(&api.ExecRequest{Argv: []string{"python3", "-c", large}, Timeout: durationpb.New(time.Second)})
		b.Resources.Hold(true)
		resume()
		eventually(t, "the call has ended", func() bool { return len(done) > 0 })
		wantKind(t, <-done, api.CommandTimeout)
	},
	"ATimeoutKillsTheWholeSession": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		resume := b.Stalls().Begin(stall.Queue, "a test stops its clock")
		_, done := b.inFlight(&api.ExecRequest{Script: "timeout 1000 sh -c 'echo began; sleep 1000'; true", Timeout: durationpb.New(time.Millisecond * 200)})
		resume()
		wantKind(t, <-done, api.CommandTimeout)
		eventually(t, "no process is left", func() bool { return b.Usage().Threads == 0 })
	},
}
