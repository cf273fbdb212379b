package sandbox

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// displace has b stand still for that long, unknown to its caller.
func (b box) displace(y *yard, away time.Duration) box {
	b.t.Helper()
	c, err := b.Stop(b.t.Context())
	check(b.t, err)
	defer c.Release()
	b.Destroy()
	return y.start(b.t, c.Root, Options{Displaced: away})
}

func TestNoCallOverlooksAJob(t *testing.T) {
	y := newYard(t)
	for name, test := range unheardJobTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

var unheardJobTests = map[string]func(*testing.T, *yard){
	"RD-1: a graft brings its source's marks": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("mkdir /repo")
		task := b.snapshot()
		grader := func(onto, rollout snapshot.Root) box {
			sink := y.env.Scratch.NewWriter()
			defer sink.Close()
			manifest, err := Graft(t.Context(), level.Top, y.env.Chunks, sink, []*api.Graft{{Path: "/repo"}}, []Source{{Root: onto}, {Root: rollout}})
			check(t, err)
			root, err := snapshot.Write(t.Context(), sink, manifest)
			check(t, err)
			return y.start(t, root, Options{Child: true})
		}
		b.commands.Harm("a test harms it")
		harmed := b.snapshot()
		equal(t, b.nextIsInterrupted(), true)
		for _, onto := range []snapshot.Root{task, y.base} {
			equal(t, grader(onto, b.snapshot()).nextIsInterrupted(), false)
			g := grader(onto, harmed)
			equal(t, g.nextIsInterrupted(), true)
			equal(t, g.nextIsInterrupted(), false)
			equal(t, g.sh("cat /etc/hosts"), b.sh("cat /etc/hosts"))
		}
	},
	"RD-2: every call waits for jobs that have stood still": func(t *testing.T, y *yard) {
		for name, call := range map[string]func(box){
			"a listing":    func(b box) { _, _ = b.commands.ListCommands(t.Context()) },
			"a signal":     func(b box) { check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "k", Signal: 9})) },
			"input":        func(b box) { check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true})) },
			"a connection": func(b box) { _, _ = b.Dial(t.Context(), 7000) },
		} {
			b := y.create(t, nil)
			b.must(&api.ExecRequest{Target: key("k"), Script: "while :; do :; done", KeepStdin: true, Background: true})
			b = b.displace(y, stall.LongestCatchUp)
			if call(b); b.commands.TellOfMarks("read", "/result", "", false) == nil {
				t.Errorf("%s has passed over a job that is a minute behind", name)
			}
			b.Destroy()
		}
	},
	"RD-10: a cancelled call forgives no time": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.leave("", "while True: time.sleep(0.1)")
		b.abandon(&api.ExecRequest{Script: "sleep 1000"})
		equal(t, b.displace(y, stall.LongestCatchUp).nextIsInterrupted(), true)
	},
	"CN-15: a job that waits for a caller is marked": func(t *testing.T, y *yard) {
		b := y.another(t, 1<<30, Config{StreamMemory: 4 << 20}).create(t, nil)
		b.abandon(&api.ExecRequest{Target: key("k"), Script: printNumbers(50000)})
		b.awaitCommand("k", "has waited for long", func(c *command.CommandState) bool { return c.Stalled.HostUs > 3e6 })
		eventually(t, "other commands are told", b.nextIsInterrupted)
	},
	"RD-13: a host that is cut off holds up those that talk with the outside": func(t *testing.T, y *yard) {
		y = y.another(t, 1<<30, Config{})
		talker, loner := y.create(t, nil), y.create(t, nil)
		for _, b := range []box{talker, loner} {
			b.leave(`server = socket.create_server(("", 7000))`, "server.accept()[0].recv(1)")
		}
		conn, err := talker.Dial(t.Context(), 7000)
		check(t, err)
		defer conn.Close()
		began := time.Now()
		time.Sleep(longFault)
		y.NoteCutOff(began)
		equal(t, talker.nextIsInterrupted(), true)
		equal(t, loner.nextIsInterrupted(), false)
	},
	"EA-2: a request that was sent again is made up for": func(t *testing.T, y *yard) {
		for lost, interrupted := range map[time.Duration]bool{time.Hour: true, stall.Tolerated + time.Millisecond: false} {
			b := y.create(t, nil)
			b.must(&api.ExecRequest{Target: key("k"), Script: "read; exit 124", KeepStdin: true, Background: true})
			b.commands.NoteResent(lost)
			time.Sleep(longFault)
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
			b.wantInterrupted(b.attach("k").exit, interrupted)
		}
	},
	"RD-3: a command that ends while its input is cut off is interrupted": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.abandon(&api.ExecRequest{Target: key("k"), Argv: []string{"cat"}, KeepStdin: true})
		time.Sleep(longFault)
		b.commands.Kill("k")
		b.wantInterrupted(b.attach("k").exit, true)
	},
	"CY-27: a slow park runs no clock": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.leave("", "time.sleep(1000)")
		b.settle()
		const slow = 3 * time.Second
		var before int64
		take := b.parking.takePark(b.current(), false, func(time.Duration) bool {
			before = b.clock.rewound.Load()
			time.Sleep(slow)
			return true
		})
		check(t, b.acquire(t.Context(), wholeGate))
		_, err := b.captures.captureStaying(t.Context(), 0, take)
		b.gate.Release(wholeGate)
		check(t, err)
		if hidden := time.Duration(b.clock.rewound.Load() - before); hidden < slow {
			t.Errorf("only %v of the park is hidden from its programs", hidden)
		}
		equal(t, b.nextIsInterrupted(), false)
	},
}

// CY-18 and CY-26.
func TestAJobThatEndsWhileTheDaemonStandsStillIsMarked(t *testing.T) {
	y := newYard(t)
	boxes, doomed := map[string]box{}, []int{}
	doom := func(b box) {
		for thread := range b.current().threads() {
			doomed = append(doomed, thread)
		}
	}
	sleeper := &api.ExecRequest{Target: key("k"), Argv: []string{"sleep", "1000"}}
	for name, prepare := range map[string]func(box){
		"just after a call":   func(b box) { b.leave("", "signal.pause()"); doom(b) },
		"beside a command":    func(b box) { b.leave("", "signal.pause()"); doom(b); b.abandon(sleeper) },
		"a cancelled command": func(b box) { b.abandon(sleeper); doom(b) },
		"beside one that is heard": func(b box) {
			b.leave("", "signal.pause()")
			b.must(&api.ExecRequest{Target: key("k"), Argv: sleeper.Argv, Background: true})
			doom(b)
		},
	} {
		boxes[name] = y.create(t, nil)
		prepare(boxes[name])
		boxes[name].settle()
	}
	time.Sleep(100 * time.Millisecond) // the scheduler's clocks are a little behind

	y.stop() // its loops would notice a missing beat at once
	y.stalls.Beat()
	check(t, boxes["just after a call"].Wake(t.Context()))
	time.Sleep(longFault)
	for _, thread := range doomed {
		check(t, unix.Kill(thread, unix.SIGKILL))
	}
	for _, thread := range doomed {
		eventually(t, "it has been reaped", func() bool { return unix.Kill(thread, 0) != nil })
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(stall.Interval) {
			y.stalls.Beat()
		}
	}()
	boxes["beside one that is heard"].attach("k")
	for name, b := range boxes {
		if !b.nextIsInterrupted() {
			t.Errorf("%s: the next command was not told", name)
		}
	}
}
