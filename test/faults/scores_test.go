//go:build ceph

package faults

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// A graded command is one that a trainer would score.
type graded struct {
	script   string
	deadline time.Duration
	want     record.Outcome
}

// variants returns work, which prints "ok" well within deadline: under our deadline, under the shell's, and as a test that fails.
func variants(work string, deadline time.Duration) []graded {
	return []graded{
		{work, deadline, record.Outcome{Output: "ok"}},
		{fmt.Sprintf("timeout %.0f bash -c '%s'", deadline.Seconds(), work), 0, record.Outcome{Output: "ok", OwnTimer: true}},
		{work + "; exit 3", deadline, record.Outcome{Output: "ok", Exit: 3}},
	}
}

var endless = graded{"sleep 1000", 6 * time.Second, record.Outcome{Error: api.CommandTimeout.String()}}

func (t *trial) create(snapshot string, n int, host *rig.Node, limits *api.Limits) []*load.Box {
	boxes, op := t.Fork(snapshot, n, client.Options{Host: host.Name, Queue: time.Minute, Spec: &api.Spec{Limits: limits}})
	if op.Error != "" {
		panic(fmt.Sprint("no sandbox could be made: ", op))
	}
	return boxes
}

// grade runs each command in a sandbox of its own, and calls meanwhile when all have started. It returns how many were interrupted.
func grade(boxes []*load.Box, commands []graded, meanwhile func()) int {
	var started, ended sync.WaitGroup
	var interrupted atomic.Int64
	for i, c := range commands {
		req := &api.ExecRequest{Script: c.script, Timeout: durationpb.New(c.deadline)}
		started.Add(1)
		ended.Go(func() {
			if boxes[i].Score(req, c.want, sync.OnceFunc(started.Done)).Interrupted {
				interrupted.Add(1)
			}
		})
	}
	started.Wait()
	meanwhile()
	ended.Wait()
	return int(interrupted.Load())
}

// gradeThroughEtcdOutage freezes commands for longer than their deadlines. Their host has no store to extend its term in.
func (t *trial) gradeThroughEtcdOutage() (interrupted int) {
	commands := append(variants("for i in $(seq 16); do sleep 0.5; done; echo ok", 15*time.Second), endless)
	b, snapshot := t.prepare(t.rig.Hosts[0], false)
	defer b.Prove()
	boxes := t.create(snapshot, len(commands), t.rig.Hosts[0], nil)
	// Without this they wait for their programs, and the store excuses them before the fence can.
	grade(boxes, slices.Repeat([]graded{{script: "timeout 60 bash -c 'seq 0; sleep 0'"}}, len(boxes)), func() {})
	return grade(boxes, commands, func() {
		var wg sync.WaitGroup
		wg.Go(func() { t.inject(rig.NoStore, t.rig.Hosts[0], func() { time.Sleep(20 * time.Second) }) })
		for _, member := range t.rig.Etcd {
			wg.Go(func() { t.inject(rig.CutOff, member, func() { time.Sleep(20 * time.Second) }) })
		}
		wg.Wait()
	})
}

// gradeColdReads has siblings read a file that their host has yet to fetch, while fault keeps it from them.
// Beside them run commands that need no data, and must be scored as ever.
func (t *trial) gradeColdReads(fault rig.Fault, host *rig.Node) (interrupted int) {
	parent := t.create("", 1, t.rig.Hosts[0], nil)[0]
	grade([]*load.Box{parent}, []graded{{script: "head -c 16M /dev/urandom | tee /cold | md5sum >/sum"}}, func() {})
	commands := variants(`[ "$(md5sum </cold)" = "$(cat /sum)" ] && echo ok`, 12*time.Second)
	unaffected := endless
	unaffected.want.Unaffected = true
	commands = append(commands, unaffected, graded{"sleep 5; exit 3", 0, record.Outcome{Exit: 3, Unaffected: true}})
	boxes := t.create(parent.Snapshot(0).Snapshot, len(commands), host, nil)

	// The programs themselves are loaded first.
	rehearsal := graded{script: "sleep 0; timeout 60 bash -c 'md5sum </dev/null | cat >/dev/null'"}
	grade(boxes, slices.Repeat([]graded{rehearsal}, len(boxes)), func() {})
	for i := range commands {
		commands[i].script = "sleep 2; " + commands[i].script // until the fault is in place
	}
	return grade(boxes, commands, func() { t.inject(fault, host, func() { time.Sleep(17 * time.Second) }) })
}

// gradeThroughStall stops a host's daemon and warden for half a term.
func (t *trial) gradeThroughStall(host *rig.Node) (interrupted int) {
	commands := append(variants("sleep 2; echo ok", 10*time.Second), endless)
	var boxes []*load.Box
	for range commands {
		boxes = append(boxes, t.create("", 1, host, nil)...)
	}
	return grade(boxes, commands, func() { t.inject(rig.StopWarden, host, func() { time.Sleep(2500 * time.Millisecond) }) })
}

// Each scenario must interrupt at least the three variants, or its fault has missed them.
func TestOutagesAreNotScored(t *testing.T) {
	hold(t, func(t *trial) {
		expect := func(what string, interrupted int) {
			if interrupted < 3 {
				t.tb.Errorf("%s interrupted only %d commands", what, interrupted)
			}
		}
		var wg sync.WaitGroup
		wg.Go(func() { expect("the store's outage", t.gradeColdReads(rig.NoStore, t.rig.Hosts[1])) })
		wg.Go(func() { expect("a stopped lazyfs", t.gradeColdReads(rig.StopFiles, t.rig.Hosts[2])) })
		wg.Go(func() { expect("a stopped daemon", t.gradeThroughStall(t.rig.Hosts[3])) })
		wg.Wait()
		expect("etcd's outage", t.gradeThroughEtcdOutage())
		t.rig.Settle()
	})
}

// offend has the five offenders, and two that only look as if they were waiting for their host, run side by side on a healthy one.
func (t *trial) offend() {
	const lasts = 8 * time.Second
	timeout := record.Outcome{Error: api.CommandTimeout.String()}
	const tracee = "import ctypes, os, time\nif os.fork() == 0: ctypes.CDLL(None).ptrace(0, 0, 0, 0); os.kill(os.getpid(), 19)\ntime.sleep(5); exit(3)"
	offenders := []graded{
		{"while :; do tail /dev/zero; done", lasts, timeout},
		{"while :; do yes >/fill; rm /fill; done", lasts, timeout},
		{"perl -e 'fork while 1'", lasts, timeout},
		{"for i in $(seq 8); do while :; do :; done & done; wait", lasts, timeout},
		{"yes", 0, record.Outcome{Error: api.LimitExceeded.String()}},
		{"python3 -c '" + tracee + "'", 0, record.Outcome{Exit: 3}},
		{"for i in $(seq 8); do find /usr -type f -exec cat {} + >/dev/null & done; wait; sleep 1000", lasts, timeout},
	}
	host := t.rig.Hosts[3]
	b, _ := t.prepare(t.rig.Hosts[0], false)
	defer b.Prove()
	var boxes []*load.Box
	for i := range offenders {
		offenders[i].want.Unaffected = true
		boxes = append(boxes, t.create("", 1, host, &api.Limits{MemoryMb: 64, DiskMb: 32, Processes: 40})...)
	}
	grade(boxes, offenders, func() {})
}

func TestOffendersEarnNoExcuse(t *testing.T) { hold(t, (*trial).offend) }
