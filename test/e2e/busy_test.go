package e2e

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A host that has memory to spare, and too few cores for what it is offered.
func TestABusyHostAdmitsWorkByCores(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1").AcceptInterrupted()
	parent := must(c.Create(t.Context(), "base", client.Options{}))(t)
	snap := must(parent.Snapshot(t.Context(), client.Options{}))(t)
	slots := max(6, 2*runtime.NumCPU())
	boxes := must(snap.Fork(t.Context(), 2*slots))(t)

	for name, burst := range map[string][]*client.Sandbox{
		"ABurstInManySandboxesTakesTurns": slices.Repeat(boxes, 6),
		"ABurstInOneSandboxTakesTurns":    slices.Repeat(boxes[:1], 12*slots),
	} {
		t.Run(name, func(t *testing.T) {
			began, ended := make([]int64, len(burst)), make([]int64, len(burst))
			atOnce(burst, func(i int, box *client.Sandbox) {
				const work = `exec python3 -Sc 'import time
began = time.time_ns()
while time.process_time() < 0.1: pass
print(began, time.time_ns())'`
				if _, err := fmt.Sscan(sh(t, box, work), &began[i], &ended[i]); err != nil {
					t.Error(err)
				}
			})
			if most := mostAtOnce(began, ended); most > 4*slots {
				t.Errorf("%d of %d commands computed at once, on a host with %d slots", most, len(burst), slots)
			}
		})
	}

	t.Run("CommandsThatWaitForEachOtherAllStart", func(t *testing.T) {
		atOnce(slices.Repeat([]*client.Sandbox{parent}, 4*slots), func(i int, box *client.Sandbox) {
			const barrier = `mkdir -p /met; cd /met; : >%d; until set -- *; [ $# = %d ]; do sleep 0.2; done`
			wantSuccess(t, box, fmt.Sprintf(barrier, i, 4*slots))
		})
	})

	t.Run("CommandsThatSpinLetInTheOneThatEndsThem", func(t *testing.T) {
		atOnce(slices.Repeat([]*client.Sandbox{parent}, slots+1), func(i int, box *client.Sandbox) {
			const barrier = `mkdir -p /spun; cd /spun; : >%d; until set -- *; [ $# = %d ]; do :; done`
			wantSuccess(t, box, fmt.Sprintf(barrier, i, slots+1))
		})
	})

	// forkAtOnce returns how many of a burst of forks were refused, and checks that those have left nothing behind.
	forkAtOnce := func(t *testing.T, queue time.Duration) int {
		var refused atomic.Int64
		labels := map[string]string{"burst": client.NewKey()}
		atOnce(boxes[:slots], func(int, *client.Sandbox) {
			_, err := snap.Fork(t.Context(), 16, client.Options{Labels: labels, Queue: queue})
			if api.KindOf(err) == api.Refused {
				refused.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
		made := must(c.ListSandboxes(t.Context(), labels))(t)
		if want := 16 * (slots - int(refused.Load())); len(made) != want {
			t.Errorf("there are %d children, want %d", len(made), want)
		}
		must(c.Destroy(t.Context(), client.Batch{Labels: labels}))(t)
		return int(refused.Load())
	}

	t.Run("ForksWithTimeOrNoLimitAllStart", func(t *testing.T) {
		for _, queue := range []time.Duration{0, time.Minute} {
			if refused := forkAtOnce(t, queue); refused != 0 {
				t.Errorf("with a queue of %v, %d forks were refused", queue, refused)
			}
		}
	})

	t.Run("ForksThatCannotStartInTimeAreRefused", func(t *testing.T) {
		if refused := forkAtOnce(t, time.Millisecond); refused == 0 || refused == slots {
			t.Errorf("%d of %d forks were refused, want some", refused, slots)
		}
	})

	t.Run("ALargeForkDoesNotWaitForItself", func(t *testing.T) {
		must(snap.Fork(t.Context(), 16*slots, client.Options{Queue: time.Millisecond}))(t)
	})
}

// atOnce is each, with no limit on how many run together.
func atOnce(boxes []*client.Sandbox, fn func(int, *client.Sandbox)) {
	var all sync.WaitGroup
	for i, box := range boxes {
		all.Go(func() { fn(i, box) })
	}
	all.Wait()
}

// wantSuccess has a time limit, which ends a hang.
func wantSuccess(t *testing.T, box *client.Sandbox, script string) {
	t.Helper()
	result, err := box.Exec(t.Context(), &api.ExecRequest{Script: script, Timeout: durationpb.New(2 * time.Minute)}, client.Output{})
	if err != nil || result.Exit.GetCode() != 0 {
		t.Errorf("%s: %v, %v", script, result, err)
	}
}

// mostAtOnce returns how many of the intervals overlap at most.
func mostAtOnce(began, ended []int64) (most int) {
	for _, moment := range began {
		running := 0
		for i := range began {
			if began[i] <= moment && moment < ended[i] {
				running++
			}
		}
		most = max(most, running)
	}
	return most
}
