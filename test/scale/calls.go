package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/client"
)

// mostInFlight bounds the driver's memory when the cluster falls behind.
const mostInFlight = 8192

// steadily begins perSecond acts each second, whether or not earlier ones have ended. It prints how long after it was due each has ended.
func steadily(ctx context.Context, what string, perSecond float64, act func(ctx context.Context, i int) error) (int, error) {
	waits := make([]time.Duration, max(int(perSecond*lasting.Seconds()), 1))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(mostInFlight)
	began := time.Now()
	for i := 0; i < len(waits) && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
		all.Go(func() error {
			defer func() { waits[i] = time.Since(due).Round(100 * time.Microsecond) }()
			return act(ctx, i)
		})
	}
	if err := all.Wait(); err != nil {
		return 0, err
	}
	n, took := len(waits), time.Since(began)
	slices.Sort(waits)
	fmt.Printf("         %d %s, %.0f a second: p50 %v, p99 %v, slowest %v\n", n, what, float64(n)/took.Seconds(), waits[n/2], waits[n*99/100], waits[n-1])
	return n, nil
}

func call(ctx context.Context, box *client.Sandbox, i int) error {
	script := fmt.Sprint("step ", i)
	result, err := box.Run(ctx, script)
	if err == nil && (result.Exit == nil || !bytes.Equal(result.Stdout, answer(box.ID, script))) {
		return fmt.Errorf("wrong answer: %s says %q to %q", box.ID, bytes.Fields(result.Stdout), script)
	}
	return err
}

// calls sends half of its commands to a hundredth of the sandboxes.
func (j *job) calls(ctx context.Context) (int, error) {
	j.mu.Lock()
	boxes := j.boxes
	j.mu.Unlock()
	if len(boxes) == 0 {
		return 0, errors.New("nothing has been forked")
	}
	return steadily(ctx, "commands", float64(*rate), func(ctx context.Context, i int) error {
		among := len(boxes)
		if i%2 == 0 {
			among = 1 + among/100
		}
		return call(ctx, boxes[rand.N(among)], i)
	})
}

// churn is rollouts that come in groups, take a command, and go one by one.
func (j *job) churn(ctx context.Context) (int, error) {
	groups, err := steadily(ctx, "groups of rollouts", float64(*rollouts)/siblings, func(ctx context.Context, i int) error {
		children, err := j.snapshots[i%*tasks].Fork(ctx, siblings, client.Options{TTL: *ttl})
		if err != nil {
			return err
		}
		return each(siblings, siblings, func(k int) error { return errors.Join(call(ctx, children[k], i), children[k].Destroy(ctx)) })
	})
	return groups * siblings, err
}
