// Package soak works one small cluster for a long time, and then checks that it has given everything back.
//
//	go test ./test/soak -v -timeout 2h -soak 1h
package soak

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var duration = flag.Duration("soak", 10*time.Second, "how long to work the cluster")

const (
	workers = 2
	// settleTime is longer than any idle mount, connection or tombstone is kept.
	settleTime = 3 * time.Minute
)

func TestEverythingIsGivenBack(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "2GiB", "--monitor")
	// The first lives fill the pools and open the connections.
	work(t, c, 0)
	before := atRest(t, c)
	lives := work(t, c, *duration)

	var after gauges
	var leaks []string
	for deadline := time.Now().Add(settleTime); time.Now().Before(deadline); {
		after = atRest(t, c)
		if leaks = after.beyond(before); len(leaks) == 0 {
			break
		}
	}
	report := fmt.Sprintf("%d lives in %v\n", lives, *duration)
	for _, name := range slices.Sorted(maps.Keys(after)) {
		report += fmt.Sprintf("%-32s %12d %12d\n", name, before[name], after[name])
	}
	t.Log(report)
	if len(leaks) > 0 {
		t.Errorf("not given back: %s", strings.Join(leaks, ", "))
	}
}

// work has each worker go through at least one life, and returns how many there were.
func work(t *testing.T, c *clustertest.Cluster, d time.Duration) int64 {
	var lives atomic.Int64
	all, ctx := errgroup.WithContext(t.Context())
	end := time.Now().Add(d)
	for range workers {
		all.Go(func() error {
			for ok := true; ok; ok = time.Now().Before(end) {
				n := lives.Add(1)
				if err := life(ctx, c.Client, n); err != nil {
					return fmt.Errorf("life %d: %w", n, err)
				}
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	return lives.Load()
}

// The counter lives in a process's memory, beside some that is new each time.
const (
	setUp = `head -c 200K /dev/urandom >/data; sha256sum /data >/sum; mkfifo /ask /answer
python3 -c 'import itertools, os
noise = os.urandom(200_000)
for n in itertools.count(1):
    with open("/ask") as f: f.read()
    with open("/answer", "w") as f: print(n, file=f)' >/dev/null 2>&1 &`
	count = `sha256sum --quiet -c /sum && echo >/ask && cat /answer`
)

// life is one task: a parent, its snapshot and its children, which all end in one way or another.
func life(ctx context.Context, yard *client.Client, n int64) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	family := client.Batch{Labels: map[string]string{"life": strconv.FormatInt(n, 10)}}
	parent, err := yard.Create(ctx, "base", client.Options{Labels: family.Labels, TTL: time.Hour})
	if err != nil {
		return err
	}
	if _, err := parent.Run(ctx, setUp); err != nil {
		return err
	}
	if err := wantCount(ctx, parent, 1); err != nil {
		return err
	}
	snap, err := parent.Snapshot(ctx)
	if err != nil {
		return err
	}
	children, err := snap.Fork(ctx, 3)
	if err != nil {
		return err
	}
	for i, child := range children {
		if err := rollout(ctx, child, snap, int(n)+i); err != nil {
			return fmt.Errorf("sandbox %s: %w", child.ID, err)
		}
	}
	steps := []func() error{
		func() error { return snap.Delete(ctx) },
		func() error { _, err := yard.Pause(ctx, family); return err },
		func() (err error) {
			if n%8 == 1 {
				_, err = yard.Collect(ctx)
			}
			return err
		},
		func() error { return wantCount(ctx, parent, 2) },
		func() error { _, err := yard.Destroy(ctx, family); return err },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// rollout takes a child through everything that can happen to it, in an order that depends on turn.
func rollout(ctx context.Context, box *client.Sandbox, snap *client.Snapshot, turn int) error {
	next := 2
	steps := []func() error{
		func() error { return box.Park(ctx) },
		func() error { return box.Pause(ctx) },
		func() error {
			if err := box.Pause(ctx); err != nil {
				return err
			}
			return box.Resume(ctx, client.Options{Host: "host" + strconv.Itoa(turn%2)})
		},
		func() error { next = 2; return box.Rollback(ctx, snap) },
		func() error { _, err := box.Snapshot(ctx, client.Options{TTL: time.Second}); return err },
		func() error { return box.Write(ctx, "/written", make([]byte, 100_000)) },
		func() error {
			_, err := box.Exec(ctx, &api.ExecRequest{Script: "cat", Pty: &api.Window{}, Background: true}, client.Output{})
			return err
		},
		// Callers give up too. What they began may still happen, and must leave nothing either way.
		func() error {
			impatient(ctx, func(ctx context.Context) { _, _ = box.Run(ctx, "sleep 0.1") })
			impatient(ctx, func(ctx context.Context) { _ = box.Park(ctx) })
			impatient(ctx, func(ctx context.Context) { _, _ = box.Snapshot(ctx, client.Options{TTL: time.Second}) })
			impatient(ctx, func(ctx context.Context) { _ = box.Pause(ctx) })
			impatient(ctx, func(ctx context.Context) { _ = box.Resume(ctx) })
			return nil
		},
	}
	for i := range steps {
		at := (turn + i) % len(steps)
		err := steps[at]()
		if err == nil {
			err = wantCount(ctx, box, next)
		}
		if next++; err != nil {
			return fmt.Errorf("step %d: %w", at, err)
		}
	}
	return nil
}

func impatient(ctx context.Context, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(30*time.Millisecond))
	defer cancel()
	call(ctx)
}

func wantCount(ctx context.Context, box *client.Sandbox, want int) error {
	res, err := box.Run(ctx, count)
	if err == nil && string(res.Stdout) != fmt.Sprintln(want) {
		err = fmt.Errorf("it counts %q, not %d: %s", res.Stdout, want, res.Stderr)
	}
	return err
}
