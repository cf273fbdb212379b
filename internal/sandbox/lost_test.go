package sandbox

import (
	"math"
	"net"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ampleBound is one that no test exceeds, however busy its machine is.
const ampleBound = time.Hour

// begin starts a command that ends with exit code 3 when finish is called. A negative bound is none.
func (b box) begin(id string, bound time.Duration) {
	b.t.Helper()
	req := &api.ExecRequest{Target: key(id), Script: "read; exit 3", KeepStdin: true, Background: true}
	if bound >= 0 {
		req.MaxLostUs = new(bound.Microseconds())
	}
	b.must(req)
}

func (b box) finish(id string) *api.Stalled {
	b.t.Helper()
	check(b.t, b.commands.Input(b.t.Context(), &api.InputRequest{Command: id, Close: true}))
	exit := b.attach(id).exit
	equal(b.t, exit.Code, 3)
	return exit.Stalled
}

// lose holds the sandbox up for a cause that interrupts nothing by itself.
func (b box) lose(d time.Duration) {
	defer b.Stalls().Begin(stall.Queue, "a test holds it")()
	time.Sleep(d)
}

func (b box) nextStalled() *api.Stalled { return b.must(&api.ExecRequest{Script: "true"}).exit.Stalled }

func (b box) awaitWeight(want int) {
	b.t.Helper()
	weight, shares := strconv.Itoa(want), strconv.Itoa(want*1024/100) // in cgroup v2 and v1
	eventually(b.t, "its weight is "+weight, func() bool {
		got := cpuSetting(b, "cpu.weight", "cpu.shares")
		return !givesWay(b) && (got == weight || got == shares)
	})
}

func wantAtLeast(t *testing.T, us int64, least time.Duration) {
	t.Helper()
	if us < least.Microseconds() {
		t.Fatalf("it lost %d µs, and not at least %v", us, least)
	}
}

func wantExcess(t *testing.T, stalled *api.Stalled) {
	t.Helper()
	if !stalled.ExceedsBound() || !stalled.Interrupted {
		t.Fatalf("it was not interrupted for its bound: %v", stalled)
	}
}

// connect returns a connection to a background job in the sandbox, which holds it open.
func (b box) connect() net.Conn {
	b.t.Helper()
	b.sh(`python3 -c 'import socket, signal; s = socket.create_server(("", 9000)); open("/listens", "w"); p = s.accept()[0]; p.send(b"x"); signal.pause()' &>/dev/null &
		until [ -e /listens ]; do sleep 0.02; done`)
	conn, err := b.Dial(b.t.Context(), 9000)
	check(b.t, err)
	b.t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Read(make([]byte, 1))
	check(b.t, err)
	return conn
}

func (y *yard) savedState(t *testing.T, root snapshot.Root) *State {
	manifest, done, err := y.open(t.Context(), root)
	defer done()
	check(t, err)
	state, err := decodeState(manifest.State)
	check(t, err)
	return state
}

var lostTimeTests = map[string]func(*testing.T, *yard){
	"OnlyACommandThatLosesMoreThanItsBoundIsInterrupted": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.begin("tight", 100*time.Millisecond)
		b.begin("ample", ampleBound)
		b.begin("none", -1)
		b.must(&api.ExecRequest{Target: key("share"), Script: "read; exit 3", KeepStdin: true, Background: true, MaxLostShare: new(0.0001)})
		b.lose(200 * time.Millisecond)
		wantExcess(t, b.finish("tight"))
		wantExcess(t, b.finish("share"))
		ample, none := b.finish("ample"), b.finish("none")
		wantAtLeast(t, ample.SinceStartUs, 200*time.Millisecond)
		wantAtLeast(t, none.TotalUs, 200*time.Millisecond)
		equal(t, ample.GetMaxLostUs(), ampleBound.Microseconds())
		equal(t, none.MaxLostUs, nil)
		equal(t, ample.ExceedsBound() || none.ExceedsBound(), false)
	},
	"TheLargerBoundApplies": func(t *testing.T, y *yard) {
		exit := y.create(t, nil).must(&api.ExecRequest{Script: "sleep 0.1", MaxLostUs: new(int64(1)), MaxLostShare: new(1.0)}).exit
		equal(t, exit.Stalled.GetMaxLostUs(), exit.Timing.RunUs)
	},
	"ABoundOutOfRangeIsRefused": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		for _, req := range []*api.ExecRequest{{MaxLostUs: new(int64(-1))}, {MaxLostShare: new(-0.1)}, {MaxLostShare: new(1.1)}, {MaxLostShare: new(math.NaN())}} {
			req.Script = "touch /ran"
			_, err := b.exec(req)
			wantKind(t, err, api.Invalid)
		}
		b.sh("[ ! -e /ran ]")
	},
	"ARepeatOfAKeyBringsItsOwnBound": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.begin("k", -1)
		b.lose(10 * time.Millisecond)
		b.finish("k")
		r, err := b.exec(&api.ExecRequest{Target: key("k"), Script: "read; exit 3", MaxLostUs: new(int64(0))})
		check(t, err)
		wantExcess(t, r.exit.Stalled)
	},
	"ALossBetweenCommandsIsInOneTotalAndInNoBound": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("sleep 1000 &>/dev/null &")
		const held = 300 * time.Millisecond
		b.lose(held)
		b.must(&api.ExecRequest{Target: key("unheard"), Script: "true", Background: true})
		b.awaitEnd("unheard") // nobody is sent its result, so that reports nothing
		child := y.start(t, b.snapshot(), Options{Child: true})
		check(t, b.Park(t.Context()))
		b = b.pauseFor(y, held)
		for box, least := range map[box]time.Duration{b: 2 * held, child: held} {
			began := time.Now()
			first := box.nextStalled()
			wantAtLeast(t, first.TotalUs-first.SinceStartUs, least)
			second := box.nextStalled()
			if second.TotalUs >= max(first.TotalUs, time.Since(began).Microseconds()) {
				t.Errorf("the loss was reported again: %v", second)
			}
		}
	},
	"ABoundCountsAPauseAndTheAgeOfASnapshot": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		const away = 500 * time.Millisecond
		b.begin("tight", away)
		b.begin("ample", ampleBound)
		root := b.snapshot()
		for _, b := range []box{b.pauseFor(y, away), y.start(t, root, Options{Child: true})} {
			wantExcess(t, b.finish("tight"))
			ample := b.finish("ample")
			wantAtLeast(t, ample.SinceStartUs, away)
			equal(t, ample.GetMaxLostUs(), ampleBound.Microseconds())
		}
	},
	"ABoundRaisesTheWeightForAsLongAsItsCommandRuns": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{CpuWeight: 200}}) // a raised weight stops at the kernel's highest
		b.begin("first", ampleBound)
		b.begin("second", ampleBound)
		b.awaitWeight(10000)
		b.finish("first")
		child := y.start(t, b.snapshot(), Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{CpuWeight: 2}}})
		child.awaitWeight(200)
		child.finish("second")
		child.awaitWeight(2)
		check(t, b.Park(t.Context()))
		check(t, b.Wake(t.Context()))
		b.awaitWeight(10000)
		b = b.move(y)
		b.awaitWeight(10000)
		b.finish("second")
		b.awaitWeight(200)
	},
	"ABoundLiftsALongJobButNoForkBomb": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		forLongJobs := min(500*runtime.NumCPU(), 10000)
		b.Resources.SetPriority(jail.Background)
		eventually(t, "it gives way", func() bool { return givesWay(b) })
		b.begin("k", ampleBound)
		b.awaitWeight(forLongJobs)
		b.Resources.SetPriority(jail.Throttled)
		eventually(t, "it is throttled", func() bool { return givesWay(b) })
		b.Resources.SetPriority(jail.Background)
		b.awaitWeight(forLongJobs)
		b.finish("k")
		eventually(t, "it gives way again", func() bool { return givesWay(b) })
	},
	"DelayedInputCountsOnceAlsoAfterTheEnd": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		report := func(id string, delay time.Duration) *api.Stalled {
			amended, err := b.commands.ReportDelay(t.Context(), &api.InputRequest{Command: id, DelayedUs: delay.Microseconds()})
			check(t, err)
			return amended
		}
		b.begin("k", ampleBound)
		b.awaitCommand("k", "has had some time", func(*command.CommandState) bool {
			_, used := b.commands.Peek("k")
			return used > time.Second
		})
		equal(t, report("k", 100*time.Millisecond), nil)
		b = b.move(y)
		ended := b.finish("k")
		wantAtLeast(t, ended.HostUs, 100*time.Millisecond)
		equal(t, report("k", 100*time.Millisecond).SinceStartUs, ended.SinceStartUs)

		_, err := b.exec(&api.ExecRequest{Target: key("k"), Script: "read; exit 3", MaxLostUs: new(ended.SinceStartUs)})
		check(t, err)
		amended := report("k", 101*time.Millisecond)
		equal(t, amended.SinceStartUs, ended.SinceStartUs+1000)
		wantExcess(t, amended)
		wantExcess(t, b.attach("k").exit.Stalled)
	},
	"CY-12: a job that waits for its caller costs other commands that time": func(t *testing.T, y *yard) {
		b := y.another(t, 1<<30, Config{StreamMemory: 4 << 20}).create(t, nil)
		b.abandon(&api.ExecRequest{Target: key("job"), Script: printNumbers(150000)})
		check(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "job", Leave: true, MayReturn: true}, (&result{}).take))
		b.awaitCommand("job", "has waited", func(c *command.CommandState) bool { return c.Stalled.GetHostUs() > 1e6 })
		wantAtLeast(t, b.nextStalled().TotalUs, time.Second)
		r, err := b.exec(&api.ExecRequest{Script: "sleep 0.3", MaxLostUs: new(int64(200_000))})
		check(t, err)
		wantExcess(t, r.exit.Stalled)
	},
	"SD-13: a request that is sent again costs its first attempt at once": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		const attempt = 500 * time.Millisecond
		b.begin("k", ampleBound)
		time.Sleep(attempt)
		forServices{b.Sandbox}.Excuse(attempt)
		wantAtLeast(t, b.finish("k").SinceStartUs, attempt*9/10)
	},
	"KN-26: a hold for its own growth counts against a bound": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.begin("k", 50*time.Millisecond)
		b.freezeFor(stall.Growth, 100*time.Millisecond)
		wantExcess(t, b.finish("k"))
	},
	"SD-19: a reset of an inbound connection interrupts commands, and is reported once for jobs": func(t *testing.T, y *yard) {
		for _, cut := range []func(box) box{
			func(b box) box { return b.move(y) },
			func(b box) box { check(t, b.Park(t.Context())); return b },
		} {
			b := y.create(t, nil)
			b.connect()
			b.begin("k", -1)
			b = cut(b)
			next := b.nextStalled()
			equal(t, next.ConnectionCut, true)
			equal(t, strings.Contains(next.Reason, connectionsReset), false)
			equal(t, b.nextStalled().ConnectionCut, false)
			running := b.finish("k")
			equal(t, running.Interrupted && running.ConnectionCut, true)
		}
	},
	"AClosedConnectionIsNotCutAndASnapshotCutsOnlyItsChildren": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		conn := b.connect()
		b.begin("k", -1)
		child := y.start(t, b.snapshot(), Options{Child: true})
		equal(t, child.finish("k").ConnectionCut, true)
		check(t, conn.Close())
		stalled := b.move(y).finish("k")
		equal(t, stalled.ConnectionCut || stalled.Reason == connectionsReset, false)
	},
	"BelowLevelFourASavedBoundInterruptsAndNoNewFieldIsStored": func(t *testing.T, y *yard) {
		y = y.another(t, 1<<30, Config{Level: func() level.Level { return level.Three }})
		b := y.create(t, nil)
		b.begin("ended", ampleBound)
		b.begin("running", ampleBound)
		b.lose(50 * time.Millisecond)
		b.finish("ended")
		b.commands.NoteCut()
		b.sh("echo >/f")
		b.Usage()
		root := b.snapshot()
		state := y.savedState(t, root)
		log, err := state.Commands.DecodeLog()
		check(t, err)
		for _, field := range []string{"total_us", "since_start_us", "connection_cut", "max_lost_us", "bound:", "unreported", "peak_disk_bytes"} {
			if text := state.String() + log.String(); strings.Contains(text, field) {
				t.Errorf("%s is stored at level 3", field)
			}
		}
		equal(t, y.start(t, root, Options{Child: true}).finish("running").Interrupted, true)
		check(t, b.Park(t.Context()))
		parent := b.finish("running")
		equal(t, parent.GetMaxLostUs(), ampleBound.Microseconds())
		equal(t, strings.Contains(parent.Reason, "max_lost"), false)
		wantAtLeast(t, b.move(y).attach("ended").exit.Stalled.TotalUs, 50*time.Millisecond)
	},
	"CN-10: the disk's peak outlasts a deletion and a pause, but not a fork": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		const size = 64 << 20
		b.must(&api.ExecRequest{Target: key("k"), Script: "fallocate -l 64M /f; while read -t 0.01; (($? > 128)); do :; done; rm /f", KeepStdin: true, Background: true})
		eventually(t, "the meter has seen the file", func() bool { return b.Disks.peak.Load() >= size })
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		b.attach("k")
		equal(t, y.start(t, b.snapshot(), Options{Child: true}).Usage().PeakDiskBytes < size, true)
		usage := b.move(y).Usage()
		equal(t, usage.DiskBytes < size && usage.PeakDiskBytes >= size, true)
	},
}

func TestLostTime(t *testing.T) {
	y := newYard(t)
	for name, test := range lostTimeTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}
