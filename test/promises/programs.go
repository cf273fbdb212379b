//go:build ceph

package main

// The guest is one tame process. These are the programs and commands that have broken saves and scores.

import (
	"context"
	"embed"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

//go:embed testdata/kit.sh testdata/programs.py testdata/refill.c
var kitFiles embed.FS

// A program runs in the background, and checks its own state at each step. See testdata/programs.py.
type program struct {
	name, command string
	// promise is one that it tests beside those of the moves.
	promise string
	limits  *api.Limits
}

func python(args, promise string, limits *api.Limits) program {
	return program{args, "python3 /kit/programs.py " + args, promise, limits}
}

var (
	blockedWrite = python("blocked_write", "P9", nil)
	workers      = python("pool anonymous 32 7", "P91", &api.Limits{MemoryMb: 160})
	programs     = []program{
		workers,
		python("pool file 32 7", "P91", &api.Limits{MemoryMb: 160}),
		{"refill", "/kit/refill", "", nil},
		python("mapped_again", "P9", nil),
		python("library /kit/large.so 1048576 786432 touch /kit/large.so", "", nil),
		python("library /kit/large.so 1048576 786432 cp /kit/other.so /kit/large.so", "", nil),
		python("library /kit/plain.so 1024 1024 cp /kit/small.so /kit/plain.so", "", nil),
		python("full_pipe", "P9", nil),
		blockedWrite,
		python("linked_tmpfile", "P9", nil),
		python("not_executable", "P9", nil),
		python("sparse_files", "P10", &api.Limits{MemoryMb: 256, DiskMb: 64}),
		python("first_writes", "P92", nil),
		python("jobs 40", "P9", &api.Limits{MemoryMb: 256, Processes: 64}),
		python("stopped_timer", "P9", nil),
		python("endless_timer", "P9", nil),
		python("monitor", "P9", nil),
		python("watcher", "P9", nil),
		python("kernel_state", "P9", nil),
		python("attributes", "P10", nil),
	}
)

// tour has every move, and the pairs of them that have mattered. The program takes a step after each entry.
var tour = []string{"offload", "offload fork", "snapshot", "pause", "park", "snapshot", "move", "offload", "offload park", "rollback", "fork"}

// ample is a timeout for work of a few seconds. Running out of it is judged, even with no fault under way.
const ample = 90

func (l *load) prepareKit() {
	b := l.fork(&Call{Op: "fork", Snap: l.tools, Count: 1}, 60, nil)[0]
	files, err := kitFiles.ReadDir("testdata")
	must(err)
	for _, file := range files {
		text, err := kitFiles.ReadFile("testdata/" + file.Name())
		must(err)
		must(l.Sandbox(b.id).Write(l.ctx, "/kit/"+file.Name(), text))
	}
	if c := l.run(b.call("compile"), "bash /kit/kit.sh"); c.Got+c.Err != "" {
		panic(fmt.Sprint("preparing the programs: ", c))
	}
	l.kit = l.snapshot(b.call("snapshot")).Snap
	l.destroy(b)

	// The outside: 100 kB take ten seconds. No partition hides it.
	listener, err := net.Listen("tcp", outside)
	must(err)
	go func() {
		must(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for i := 0; i < 100 && r.URL.Path == "/slow" && r.Context().Err() == nil; i++ {
				w.Write(make([]byte, 1000))
				_ = http.NewResponseController(w).Flush() // the sandbox may have gone
				sleep(0.1)()
			}
		})))
	}()
}

// fresh forks one sandbox from the kit, or none.
func (l *load) fresh(name, host string, spec *api.Spec) []*box {
	boxes := l.fork(&Call{Op: "fork", Snap: l.kit, Count: 1, Host: host, spec: spec}, 60, nil)
	for _, b := range boxes {
		b.program = name
	}
	return boxes
}

// A trip is a program in a sandbox. After its first failure it does nothing more.
type trip struct {
	*load
	program
	box *box
	ok  bool
}

func (l *load) begin(p program, host string) *trip {
	t := &trip{load: l, program: p}
	for _, t.box = range l.fresh(p.name, host, &api.Spec{Limits: p.limits}) {
		t.ok = true
		t.box.proves.Store("P92")
		t.step("/kit/serve " + p.command)
	}
	return t
}

func (t *trip) end() {
	if t.box != nil {
		t.destroy(t.box)
	}
}

func (t *trip) next() { t.step("/kit/next") }

// step waits out refusals for as long as any call may take, since a save that is always refused is lost too.
func (t *trip) step(script string) {
	for began := time.Now(); t.ok; sleep(2)() {
		c := t.box.call("next")
		c.Want, c.Also, c.Limit = "sound", t.promise, ample
		if t.run(c, script); c.Err != "REFUSED" {
			t.ok = c.Err == "" && c.Got == c.Want
			return
		}
		if time.Since(began) > patience {
			t.expect(c.For, t.name+", which is refused for good: "+c.Msg, "", c.Err)
			t.ok = false
		}
	}
}

// travel makes each entry's moves, and then takes a step.
func (t *trip) travel(rng *rand.Rand, entries ...string) {
	for _, entry := range entries {
		for how := range strings.FieldsSeq(entry) {
			if t.ok {
				c := t.move(rng, how)
				t.ok = c.Err == "" || c.Err == "REFUSED" || c.Err == "INVALID"
			}
		}
		t.next()
	}
}

func (t *trip) move(rng *rand.Rand, how string) *Call {
	b := t.box
	switch how {
	case "pause", "park", "offload":
		return t.batch(b, b.call(how))
	case "move":
		if c := t.batch(b, b.call("pause")); c.Err != "" {
			return c
		}
		c := b.call("resume")
		c.Host = pick(rng, t.hosts...)
		if t.batch(b, c); c.NewGen > c.Gen { // it may be back before the program's start
			return &Call{Err: "SANDBOX_LOST"}
		}
		return c
	}
	saved := t.snapshot(b.call("snapshot"))
	if saved.Err != "" {
		return saved
	}
	defer t.delete(saved.Snap)
	b.proves.Store("P81")
	switch how {
	case "rollback":
		c := b.call(how)
		c.Snap = saved.Snap
		return t.rollback(b, c)
	case "fork":
		c := &Call{Op: how, For: "P1", Program: t.name, Snap: saved.Snap, Count: 1, Host: pick(rng, "", pick(rng, t.hosts...))}
		for _, t.box = range t.fork(c, 20, nil) {
			t.box.program = t.name
			t.destroy(b)
		}
		return c
	}
	return saved
}

// wander is an actor: any program, through any moves.
func (l *load) wander(rng *rand.Rand) {
	t := l.begin(pick(rng, programs...), "")
	defer t.end()
	for n := 0; n < 8 && t.ok && l.nap(3*rng.Float64()); n++ {
		t.travel(rng, pick(rng, tour...))
	}
}

func numbered(to int) string {
	var text strings.Builder
	for i := range to {
		fmt.Fprintln(&text, i+1)
	}
	return shortened(text.String())
}

const requests = `python3 -c 'import os, socket
l = socket.create_server(("127.0.0.1", 0))
if os.fork() == 0:
    s = l.accept()[0]
    while s.recv(8, socket.MSG_WAITALL): s.send(b"ok")
    os._exit(0)
c = socket.create_connection(l.getsockname())
for _ in range(100): c.send(b"head"); c.send(b"body"); c.recv(2)
print("done", end="")'`

// spliced copies from a socket to its output, faster than that is read.
const spliced = `python3 -c 'import os, socket, subprocess
l = socket.create_server(("127.0.0.1", 0))
subprocess.Popen(["seq", "600000"], stdout=socket.create_connection(l.getsockname()))
s = l.accept()[0]
while os.splice(s.fileno(), 1, 1 << 20): pass'`

// commands are moved while they run. None has a timer of its own.
var commands = map[string]task{
	"large output":      {"P48", "for i in 0 1 2 3; do sleep 0.5; seq ${i}00001 $((i + 1))00000; done", ample, numbered(400_000)},
	"spliced output":    {"P48", spliced + " | while dd bs=256k count=1 iflag=fullblock status=none >/part && [ -s /part ]; do cat /part; sleep 0.2; done", ample, numbered(600_000)},
	"late output":       {"P82", "exec > >(tee /log) 2>&1; seq 3000", ample, numbered(3000)},
	"loopback requests": {"P53", requests, ample, "done"},
}

// shaken runs a command while its sandbox is parked, paused and snapshotted.
func (l *load) shaken(rng *rand.Rand, name string) {
	for _, b := range l.fresh(name, "", nil) {
		var moves sync.WaitGroup
		ctx, stop := context.WithCancel(context.Background())
		moves.Go(func() {
			for sleep(0.5)(); ctx.Err() == nil; sleep(0.3 + rng.Float64()/2)() {
				switch how := pick(rng, "park", "park", "park", "offload", "pause", "snapshot"); how {
				case "snapshot":
					if c := l.snapshot(b.call(how)); c.Err == "" {
						l.delete(c.Snap)
					}
				case "pause":
					for l.batch(b, b.call(how)); l.batch(b, b.call("resume")).Err == "REFUSED" && ctx.Err() == nil; {
					}
				default:
					l.batch(b, b.call(how))
				}
			}
			l.batch(b, b.call("park")) // no call follows, so the sandbox must wake by itself
		})
		time.AfterFunc(3*time.Second, stop)
		for began := l.now(); l.grade(b, commands[name]).Err == "" && l.now()-began < 3; {
		}
		moves.Wait()
		l.destroy(b)
	}
}

// attached starts a command, runs 70 others, pauses it, and only then asks for its result.
func (l *load) attached(*rand.Rand) {
	for _, b := range l.fresh("attached", "", nil) {
		defer l.destroy(b)
		s, start := l.SandboxAt(b.id, 1), b.call("start")
		l.do(start, func(ctx context.Context) error {
			_, err := s.Exec(ctx, &api.ExecRequest{Target: start.target(), Script: "until [ -e /go ]; do sleep 0.1; done; seq 3000; touch /gone; exit 7", Background: true}, client.Output{})
			return err
		})
		ok := start.Err == ""
		for i := 0; ok && i < 70; i++ {
			ok = l.run(b.call("poll"), "true").Err == ""
		}
		if !ok || l.run(b.call("poll"), "touch /go; until [ -e /gone ]; do sleep 0.1; done; sleep 0.5").Err != "" || l.batch(b, b.call("pause")).Err != "" {
			return
		}
		c := b.call("graded")
		c.For, c.Want = "P83", numbered(3000)+"7"
		l.do(c, func(ctx context.Context) error {
			res, err := s.Attach(ctx, start.Key, client.Output{})
			c.Got = fmt.Sprint(shortened(string(res.Stdout)), res.Exit.GetCode())
			return api.Uninterrupted(err)
		})
	}
}

const outside = rig.ClientAddress + ":8000"

var (
	open     = &api.Spec{Network: &api.Network{Allow: []string{rig.ClientAddress}}}
	fetching = task{"P52", "curl -sS http://" + outside + "/slow | wc -c", ample, "100000\n"}
)

func (l *load) download(host string) {
	for _, b := range l.fresh("download", host, open) {
		l.grade(b, fetching)
		l.destroy(b)
	}
}

// job leaves work of 8 s in the background, under a timer of 16 s, and makes no call until that is over.
func (l *load) job(*rand.Rand) {
	for _, b := range l.fresh("", "", nil) {
		start := l.run(b.call("start"), "(timeout 16 bash -c 'for i in $(seq 8); do sleep 1; done'; printf $? >/done) >/dev/null 2>&1 &")
		if start.Err == "" && !start.Interrupted {
			sleep(17)()
			c := b.call("graded")
			c.Start, c.For, c.Want, c.Program = start.Start, "P52", "0", backgroundJob
			l.run(c, "until [ -s /done ]; do sleep 0.1; done; cat /done")
		}
		l.destroy(b)
	}
}

const backgroundJob = "background job"

// wild returns the actors of this file.
func (l *load) wild() []actor {
	return []actor{l.wander, l.wander, l.job, func(*rand.Rand) { l.download("") }, func(rng *rand.Rand) {
		if name := pick(rng, "large output", "spliced output", "late output", "loopback requests", "attached"); name == "attached" {
			l.attached(rng)
		} else {
			l.shaken(rng, name)
		}
		l.nap(3)
	}}
}
