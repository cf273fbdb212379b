package attack

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/test/clustertest"
)

// An offender passes one limit again and again, and must be told so each time.
type offender struct {
	limits *api.Limits
	want   api.Failure_Kind
	offend func(context.Context, *client.Sandbox) error
}

func run(ctx context.Context, box *client.Sandbox, req *api.ExecRequest) error {
	_, err := box.Exec(ctx, req, quiet)
	return err
}

const bombSize = 200

// diskMargin is for the estimate of what ext4 itself takes.
const diskMargin = 1 << 20

var offenders = map[string]offender{
	"memory hog": {&api.Limits{MemoryMb: 256}, api.OutOfMemory, func(ctx context.Context, box *client.Sandbox) error {
		return run(ctx, box, &api.ExecRequest{Script: "tail /dev/zero"})
	}},
	"disk filler": {&api.Limits{MemoryMb: 128, DiskMb: 256}, api.LimitExceeded, func(ctx context.Context, box *client.Sandbox) error {
		res, err := box.Run(ctx, "rm -f /fill /more; yes >/fill; stat -c %s /fill")
		if err != nil || !bytes.Contains(res.Stderr, []byte("No space left")) {
			return fmt.Errorf("filling the disk: %v, %v", res, err) //nolint:errorlint // its kind must not pass for the right one
		}
		if size, err := strconv.Atoi(string(bytes.TrimSpace(res.Stdout))); err != nil || size > 256<<20+diskMargin {
			return fmt.Errorf("a disk of 256 MiB took %q bytes", res.Stdout)
		}
		// A disk that has said it is full can find a little room later.
		return box.Upload(ctx, "/more", io.LimitReader(rand.Reader, 32<<20), 0)
	}},
	"fork bomb": {&api.Limits{MemoryMb: 256, Processes: bombSize}, api.LimitExceeded, func(ctx context.Context, box *client.Sandbox) error {
		// Repeating the key starts no second bomb.
		bomb := &api.ExecRequest{Target: &api.Target{Key: "bomb"}, Argv: []string{"perl", "-e", "fork while 1"}, Background: true}
		for err := run(ctx, box, bomb); err == nil; {
			time.Sleep(100 * time.Millisecond)
			var now *api.Sandbox
			if now, err = box.Get(ctx); now.GetUsage().GetThreads() == bombSize {
				break
			}
		}
		return run(ctx, box, &api.ExecRequest{Script: "true"})
	}},
	"spinner": {nil, api.CommandTimeout, func(ctx context.Context, box *client.Sandbox) error {
		return run(ctx, box, &api.ExecRequest{Script: fmt.Sprintf("for i in $(seq %d); do while :; do :; done & done; wait", runtime.NumCPU()), Timeout: seconds(3)})
	}},
	"output flood": {nil, api.LimitExceeded, func(ctx context.Context, box *client.Sandbox) error {
		return run(ctx, box, &api.ExecRequest{Script: "yes"})
	}},
}

var hosts = []string{"host0", "host1"}

func startForSmoke(t testing.TB) *clustertest.Cluster {
	return clustertest.Start(t, "--hosts", fmt.Sprint(len(hosts)), "--host-memory", "4GiB")
}

// offend sets every offender going on every host, and returns once each has been told off.
func offend(t testing.TB, c *clustertest.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var told, all sync.WaitGroup
	stop = sync.OnceFunc(func() { cancel(); all.Wait() })
	t.Cleanup(stop)
	for _, host := range hosts {
		for name, o := range offenders {
			box := must(c.Create(soon(t), image.BaseName, client.Options{Spec: &api.Spec{Limits: o.limits}, Host: host}))(t)
			told.Add(1)
			once := sync.OnceFunc(told.Done)
			all.Go(func() {
				for err := o.offend(ctx, box); ctx.Err() == nil; err = o.offend(ctx, box) {
					if once(); api.KindOf(err) != o.want {
						t.Errorf("the %s got %v (%v), want %v", name, api.KindOf(err), err, o.want)
						break
					}
				}
				if err := box.Destroy(context.WithoutCancel(ctx)); err != nil {
					t.Error(err)
				}
			})
		}
	}
	told.Wait()
	return stop
}

func smoke(t testing.TB, c *clustertest.Cluster, config bench.Config) *report.Report {
	config.Profile, config.AllowInterrupted = "smoke", true
	r := must(bench.Run(t.Context(), c.Client, config))(t)
	if r.Conclude(nil); !r.OK || r.Counted(report.Correct) == 0 {
		t.Fatalf("the smoke profile failed:\n%v", r)
	}
	return r
}

func TestOffendersHarmNoNeighbour(t *testing.T) {
	c := startForSmoke(t)
	offend(t, c)
	smoke(t, c, bench.Config{Seed: uint64(time.Now().Unix()), Samples: 1})
}

// BenchmarkNeighbours runs the smoke profile alone and among offenders, alternately, three times each,
// and logs the p99 of everything that it times. Run it with -benchtime 1x on an idle machine.
func BenchmarkNeighbours(b *testing.B) {
	c := startForSmoke(b)
	var pooled [2]*report.Report
	for round := range 6 {
		noisy, stop := round%2, func() {}
		if noisy == 1 {
			stop = offend(b, c)
		}
		r := smoke(b, c, bench.Config{Seed: uint64(time.Now().Unix()), Samples: 30})
		load, _, _ := strings.Cut(string(must(os.ReadFile("/proc/loadavg"))(b)), " ")
		stop()
		fmt.Printf("offenders %d, load %s: %v\n", noisy, load, r.Summary)
		if pooled[noisy] == nil {
			pooled[noisy] = r
		} else {
			check(b, pooled[noisy].Merge(r))
		}
	}
	pooled[0].Conclude(nil)
	pooled[1].Conclude(nil)
	for _, name := range slices.Sorted(maps.Keys(pooled[0].Times)) {
		if calm, noisy := pooled[0].Times[name], pooled[1].Times[name]; noisy != nil {
			fmt.Printf("%-28s %5d samples  p50 %7.1f -> %7.1f ms  p99 %7.1f -> %7.1f ms  x%.2f\n",
				name, calm.Count, calm.P50, noisy.P50, calm.P99, noisy.P99, noisy.P99/calm.P99)
		}
	}
}

// BenchmarkLongJobs shows both sides of how a long job is treated, on a host that is otherwise lightly used: how long
// a wide build takes beside a neighbour, and what it does to that neighbour's calls. Run it with -benchtime 1x on an idle machine.
func BenchmarkLongJobs(b *testing.B) {
	c := clustertest.Start(b, "--hosts", "1", "--host-memory", "4GiB")
	ctx := b.Context()
	neighbour := must(c.Create(ctx, image.BaseName))(b)
	must(neighbour.Run(ctx, `python3 -c 'import os, time; heap = os.urandom(32 << 20); open("/ready", "w"); time.sleep(1e6)' >/dev/null 2>&1 &
		until [ -e /ready ]; do sleep 0.01; done`))(b)
	calls := func(until func() bool) string {
		times := map[string][]time.Duration{}
		timed := func(name string, call func()) {
			began := time.Now()
			call()
			times[name] = append(times[name], time.Since(began))
		}
		for !until() {
			var snap *client.Snapshot
			var children []*client.Sandbox
			check(b, neighbour.Park(ctx))
			timed("resume", func() { must(neighbour.Run(ctx, "true"))(b) })
			timed("exec", func() { must(neighbour.Run(ctx, "date >/now"))(b) })
			timed("snapshot", func() { snap = must(neighbour.Snapshot(ctx))(b) })
			timed("fork", func() { children = must(snap.Fork(ctx, 4))(b) })
			must(c.Destroy(ctx, client.Batch{Sandboxes: children}))(b)
			time.Sleep(100 * time.Millisecond)
		}
		var text string
		for _, name := range slices.Sorted(maps.Keys(times)) {
			all := slices.Sorted(slices.Values(times[name]))
			at := func(percent int) float64 { return all[len(all)*percent/100].Seconds() * 1000 }
			text += fmt.Sprintf("  %s %.1f/%.1f/%.1f", name, at(50), at(90), at(99))
		}
		return text
	}
	// A fixed amount of work for every core.
	const work = `for i in $(seq %d); do python3 -c 'import time
while time.process_time() < 12: pass' & done; wait`
	began := time.Now()
	fmt.Printf("alone, p50/p90/p99 in ms:%s\n", calls(func() bool { return time.Since(began) > 8*time.Second }))
	builder, built := must(c.Create(ctx, image.BaseName))(b), make(chan time.Duration, 1)
	began = time.Now()
	go func() {
		if _, err := builder.Run(ctx, fmt.Sprintf(work, runtime.NumCPU())); err != nil {
			b.Error(err)
		}
		built <- time.Since(began)
	}()
	beside := calls(func() bool { return len(built) > 0 })
	fmt.Printf("beside 12 s of work for each core, which took %.1f s:%s\n", (<-built).Seconds(), beside)
}
