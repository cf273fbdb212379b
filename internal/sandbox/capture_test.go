package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// startCounter leaves a server that adds one to a number in its memory for each connection.
const startCounter = `python3 -c '
import os, socket
s, n = socket.create_server(("127.0.0.1", 7000)), 0
if os.fork() == 0:
    while True:
        n += 1
        with s.accept()[0] as c: c.sendall(b"%d" % n)
        print("served", flush=True)'`

func (b box) count() string { return b.sh("cat </dev/tcp/127.0.0.1/7000") }

// inFlight starts a command, and returns once it has written something.
func (b box) inFlight(req *api.ExecRequest) (*result, <-chan error) {
	r, done := &result{}, make(chan error, 1)
	go func() { done <- b.commands.Exec(b.t.Context(), req, r.take) }()
	eventually(b.t, "the command has output", func() bool { return r.out() != "" })
	return r, done
}

var captureTests = map[string]func(*testing.T, *yard){
	"AnyOrderOfRelief":               testAnyOrderOfRelief,
	"AnOffloadOfNothingHoldsNothing": testAnOffloadOfNothingHoldsNothing,
	"ACallEndsEveryBackgroundTask":   testACallEndsEveryBackgroundTask,
	"OffloadKeepsDatabasesKnown":     testOffloadKeepsDatabasesKnown,
	"ParkingIsNotTakenForAnExit": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; echo lived", KeepStdin: true, Background: true})
		late := b.commands.HearExits()
		check(t, b.Park(t.Context()))
		c, _ := b.commands.Peek("k")
		late(int(c.Info.Pid), unix.WaitStatus(unix.SIGKILL), jail.Usage{})
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
		equal(t, b.attach("k").out(), "lived\n")
	},
	"WalksOfTreesCarryOn": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("mkdir -p /t/{1,2}/a/b/c/d/e/f; mkfifo /go")
		b.must(&api.ExecRequest{Target: key("find"), Background: true, Script: `find /t -name f -exec sh -c 'touch /in; cat /go' \; -print`})
		b.sh("until [ -e /in ]; do sleep 0.01; done")
		b.parkWhenIdle()
		b = b.move(y)

		// Every stop makes cat open /go again, so that must never be missing.
		b.must(&api.ExecRequest{Background: true, Script: "sleep 0.3; ln /go /gone; touch /plain; mv /plain /go; echo -n >/gone"})
		r := b.move(y).attach("find")
		equal(t, r.exit.Code, 0)
		equal(t, strings.Count(r.out(), "/f\n"), 2)
	},
	"SearchesIntoSlowReadersArePaused": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("mkdir -p /t/{1..3}; for d in /t/*; do for i in {1..3000}; do echo needle >$d/file-with-a-long-name-$i; done; done")
		readers := map[string]string{
			"grep":   "grep -r needle /t",
			"python": `python3 -uc 'import os, sys; [print(e.path) for d in sys.argv[1:] for e in os.scandir(d)]' /t/*`,
		}
		for name, script := range readers {
			b.inFlight(&api.ExecRequest{Target: key(name), Script: script + ` | { read -r first; echo began; until [ -e /stop ]; do sleep 0.01; done; echo "$first"; cat; } | { read; echo; sort | uniq -u | wc -l; }`})
		}
		b = b.move(y)
		check(t, b.Park(t.Context()))
		b = b.move(y).move(y)
		b.sh("touch /stop")
		for name := range readers {
			r := b.attach(name)
			equal(t, r.out()+r.stderr.String(), "\n9000\n")
		}
	},
	"PythonIsNotCaughtComparing": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.inFlight(&api.ExecRequest{Target: key("compare"), Script: `python3 -uc '
import mmap, os
print("began")
while not os.access("/stop", os.F_OK):
    before = os.lstat("/tmp")
    bytes(64 << 20)  # as when the interpreter needs more memory
    with mmap.mmap(-1, 4 << 20) as fresh:  # or has just been restored
        fresh[::4096] = bytes(1024)
    assert os.path.samestat(before, os.stat("/tmp"))'`})
		for range 8 {
			time.Sleep(30 * time.Millisecond)
			b = b.move(y)
		}
		b.sh("touch /stop")
		equal(t, b.attach("compare").stderr.String(), "")
	},
	"RmtreeIsFollowedHoweverLongItTakes": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.inFlight(&api.ExecRequest{Target: key("remove"), Script: `python3 -uc '
import os, shutil, threading
class Slow:  # rmtree asks for the path again between its two looks
    def __fspath__(self):
        for _ in range(300_000): pass
        return "/tmp/tree"
def remove():
    while not os.access("/stop", os.F_OK):
        os.mkdir("/tmp/tree")
        shutil.rmtree(Slow())
remover = threading.Thread(target=remove)
remover.start()
print("began")
while remover.is_alive():  # holds the lock that it needs, and makes no call that would end a turn
    for _ in range(100_000): pass'`})
		for range 6 {
			time.Sleep(30 * time.Millisecond)
			b = b.move(y)
		}
		b.sh("touch /stop")
		equal(t, b.attach("remove").stderr.String(), "")
	},
	"PythonThatOnlyComparesIsCaptured": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.inFlight(&api.ExecRequest{Target: key("same"), Script: `python3 -uc '
import os
print("began")
while os.path.samefile("/tmp", "/tmp") and not os.path.exists("/stop"): pass
assert os.path.exists("/stop")'`})
		for range 4 {
			b = b.move(y)
		}
		b.sh("touch /stop")
		equal(t, b.attach("same").stderr.String(), "")
	},
	"ForksShareNothingLater": func(t *testing.T, y *yard) {
		parent := y.create(t, nil)
		parent.sh(startCounter + "; echo parent >/f")
		equal(t, parent.count(), "1")
		root := parent.snapshot()
		equal(t, parent.count(), "2")
		parent.sh("echo later >>/f")
		for i := range 3 {
			child := y.start(t, root, Options{Child: true})
			equal(t, child.count()+child.count(), "23")
			equal(t, child.sh(fmt.Sprintf("echo %d >>/f; cat /f", i)), fmt.Sprintf("parent\n%d\n", i))
			equal(t, y.start(t, child.snapshot(), Options{Child: true}).count(), "4")
		}
	},
	"KeysTravelButChildrenForgetThem": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		run := &api.ExecRequest{Target: key("run"), Script: "echo -n x >>/runs; cat /runs"}
		write := &api.WriteFileRequest{Target: key("write"), Path: "/f", Data: []byte("first")}
		b.must(run)
		check(t, b.Files().WriteFile(t.Context(), write))
		b.sh("echo -n second >/f")
		check(t, b.Park(t.Context()))
		b = b.move(y)
		check(t, b.Files().WriteFile(t.Context(), write))
		equal(t, b.must(run).out()+b.sh("cat /runs /f"), "xxsecond")

		child := y.start(t, b.snapshot(), Options{Child: true})
		check(t, child.Files().WriteFile(t.Context(), write))
		equal(t, child.must(run).out()+child.sh("cat /f"), "xxfirst")
	},
	"ItsOwnSnapshotKeepsItsKeys": func(t *testing.T, y *yard) {
		b := y.start(t, y.base, Options{ID: "parent"})
		run := &api.ExecRequest{Target: key("run"), Script: "echo -n x >>/runs; cat /runs"}
		b.must(run)
		root := b.snapshot()
		equal(t, y.start(t, root, Options{ID: "parent", Child: true}).must(run).out(), "x")
		equal(t, y.start(t, root, Options{ID: "child", Child: true}).must(run).out(), "xx")
	},
	"KeysAreForgottenOnlyWhenOld": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		runs := func(key string) (ran bool) {
			check(t, b.commands.Once(t.Context(), key, func(*command.Run) error { ran = true; return nil }))
			return ran
		}
		age := func(key string) {
			b.commands.AgeKeys()
			runs(key)
			b = b.move(y)
		}
		for i := range 2 * command.KeptKeys {
			runs(fmt.Sprint(i))
		}
		age("later")
		equal(t, runs("0"), false)
		age("much later")
		equal(t, fmt.Sprint(runs(fmt.Sprint(2*command.KeptKeys-1)), runs("0")), "false true")
	},
	"CommandInFlightCarriesOn": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: "echo before; read x; echo $x; exit 7", KeepStdin: true, Stdin: []byte("half ")}
		r, done := b.inFlight(req)
		child := y.start(t, b.snapshot(), Options{Child: true})
		check(t, child.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("child\n")}))
		equal(t, child.attach("k").out(), "before\nhalf child\n")

		b = b.move(y)
		if err := <-done; !errors.Is(err, ErrClosed) {
			t.Fatal(err)
		}
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("parent\n")}))
		req.StdoutOffset = uint64(len(r.out()))
		check(t, b.commands.Exec(t.Context(), req, r.take))
		equal(t, fmt.Sprint(r.out(), r.exit.Code), "before\nhalf parent\n7")
	},
	"StreamsSurviveTorture": func(t *testing.T, y *yard) {
		b, want := y.create(t, nil), numbers(20000)
		r, done := b.inFlight(&api.ExecRequest{Script: "while read -r x; do echo $x; done", Stdin: []byte(want)})
		for i := 0; len(done) == 0; i++ {
			if i%2 == 0 {
				check(t, b.Park(t.Context()))
			} else {
				b.snapshot()
			}
			time.Sleep(40 * time.Millisecond)
		}
		check(t, <-done)
		equal(t, r.out(), want)
	},
	"ShortCommandsSurviveTorture": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		// Parks come at all stages of a command, however slow the machine. Gaps that are all shorter than a wake would starve it.
		b.sh("echo | cat")
		check(t, b.Park(t.Context()))
		began := time.Now()
		b.sh("echo | cat")
		step := max(time.Since(began)/10, time.Millisecond)
		stop, stopped := make(chan struct{}), make(chan error)
		go func() {
			for i := 0; ; i++ {
				select {
				case <-stop:
					stopped <- nil
					return
				case <-time.After(time.Duration(i%7) * step):
				}
				if err := b.Park(t.Context()); err != nil {
					t.Error(err)
				}
			}
		}()
		defer func() { close(stop); <-stopped }()
		for i := range 60 {
			r, err := b.exec(&api.ExecRequest{Script: fmt.Sprintf("echo %d | cat; echo e >&2; exit %[1]d", i)})
			check(t, err)
			equal(t, fmt.Sprint(r.out(), r.stderr.String(), r.exit.Code), fmt.Sprintf("%d\ne\n%[1]d", i))
		}
	},
	"TerminalSurvives": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		// A builtin prints the size: bash ignores a control-C that comes while a child is exiting by itself.
		b.inFlight(&api.ExecRequest{Target: key("k"), Script: "echo ready; read x; size=$(stty size); echo $size; exec sleep 1000", Pty: &api.Window{Rows: 5, Cols: 6}})
		check(t, b.Park(t.Context()))
		b = y.start(t, b.snapshot(), Options{Child: true})
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("hi\n")}))
		r := &result{}
		check(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, func(e *api.ExecEvent) error {
			if check(t, r.take(e)); e.GetStdout() != nil && strings.HasSuffix(r.out(), "6\r\n") {
				return b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte{3}})
			}
			return nil
		}))
		equal(t, fmt.Sprint(r.out(), r.exit.Code), "ready\r\nhi\r\n5 6\r\n^C130")
	},
	"ParksOnlyWhenIdle": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		mustStay := func() {
			t.Helper()
			parked, err := b.ParkIfIdle(t.Context())
			check(t, err)
			equal(t, parked, false)
		}
		b.sh(startCounter)
		b.must(&api.ExecRequest{Target: key("spin"), Script: "while :; do :; done", Background: true})
		mustStay()
		check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "spin", Signal: 9}))
		conn, err := b.Dial(t.Context(), 7000)
		check(t, err)
		answer, err := io.ReadAll(conn)
		check(t, err)
		equal(t, string(answer), "1")
		mustStay()
		check(t, conn.Close())
		b.parkWhenIdle()
		equal(t, b.Usage().PrivateBytes, 0)
		root := b.snapshot()
		equal(t, b.Parked(), true)
		equal(t, b.count(), "2")
		equal(t, y.start(t, root, Options{Child: true}).count(), "2")
	},
	"WakesForItsTimers": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: `exec python3 -c '
import os, time
print("ready", flush=True)
whole = True
while not os.path.exists("/stop"):
    began = time.monotonic()
    time.sleep(3)
    whole &= time.monotonic() - began >= 3
print(whole, flush=True)'`})
		b.parkWhenIdle() // however long that takes, there is a timer to wake for
		eventually(t, "it has woken with no call", func() bool { return !b.Parked() && b.Usage().Threads == 1 })
		b.sh("touch /stop")
		equal(t, b.attach("k").out(), "ready\nTrue\n")

		b.must(&api.ExecRequest{Target: key("slow"), Script: "sleep 1000", Background: true, Timeout: durationpb.New(time.Second)})
		check(t, b.Park(t.Context()))
		b = b.move(y)
		wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "slow"}, (&result{}).take), api.CommandTimeout)
	},
	"StandsStillBetweenCalls": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{StillBetweenCalls: new(true)})
		b.sh("(while :; do :; done) &")
		b.parkWhenIdle()
		time.Sleep(200 * time.Millisecond)
		equal(t, b.Parked(), true)
		equal(t, b.sh("echo awake"), "awake\n")
		equal(t, b.Usage().Threads, 1)
	},
	"ClocksSkipAPause": func(t *testing.T, y *yard) {
		read := func(b box) (monotonic, uptime time.Duration) {
			var seconds [2]float64
			_, err := fmt.Sscan(b.sh("python3 -Sc 'import time; print(time.monotonic())'; cat /proc/uptime"), &seconds[0], &seconds[1])
			check(t, err)
			return time.Duration(seconds[0] * float64(time.Second)), time.Duration(seconds[1] * float64(time.Second))
		}
		const tick, gap = 20 * time.Millisecond, 500 * time.Millisecond
		b, began := y.create(t, nil), time.Now()
		first, firstUptime := read(b)
		check(t, b.Park(t.Context()))
		time.Sleep(gap)
		second, _ := read(b)
		root := b.snapshot()
		time.Sleep(gap)
		third, uptime := read(y.start(t, root, Options{Child: true}))
		if second-first < gap-tick || third < second || third-first > time.Since(began)-gap+tick {
			t.Fatalf("the clock read %v, then %v after parking, then %v in a child", first, second, third)
		}
		if passed := uptime - firstUptime; passed < 2*gap-tick || passed > time.Since(began)+tick {
			t.Fatalf("the boot clock moved by %v in %v", passed, time.Since(began))
		}
	},
	"StopHoldsCallsUntilContinue": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh(startCounter)
		c, err := b.Stop(t.Context())
		check(t, err)
		c.Release()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		wantKind(t, b.commands.Exec(ctx, &api.ExecRequest{Script: "cat </dev/tcp/127.0.0.1/7000"}, (&result{}).take), api.Unavailable)
		b.Continue()
		equal(t, b.count(), "1")
	},
	"WakesAskTheHost": func(t *testing.T, y *yard) {
		var room atomic.Bool
		b := y.another(t, 1<<30, Config{AdmitWake: func(_ context.Context, s *Sandbox) (func(), error) {
			bytes := s.WakeBytes()
			if !room.Load() || bytes < 1<<20 {
				return nil, api.Errorf(api.Refused, "no room for %d bytes", bytes)
			}
			return func() {}, nil
		}}).create(t, nil)
		b.sh(startCounter)
		b.parkWhenIdle()
		wantKind(t, b.Wake(t.Context()), api.Refused)
		room.Store(true)
		equal(t, b.count(), "1")
	},
	"UncapturableRunsOn": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh(startCounter)
		b.inFlight(&api.ExecRequest{Target: key("tracer"), Script: `python3 -c '
import ctypes, os, time
if os.fork() == 0:
    ctypes.CDLL(None).ptrace(0, 0, 0, 0)
    print("traced", flush=True)
time.sleep(1000)'`})
		_, err := b.Stop(t.Context())
		wantKind(t, err, api.Uncapturable)
		equal(t, b.count(), "1")
	},
}
