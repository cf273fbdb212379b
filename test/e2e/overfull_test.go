package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var (
	overfullFor = flag.Duration("overfull", 0, "how long TestAnOverfullHostMakesProgress goes on; it makes three rounds at least")
	overfullMiB = flag.Int("overfull-mib", 1024, "the memory of its host")
)

// Each call checks that the heap is as the last one left it, and then rewrites all of it with bytes that do not compress.
const rewriter = `
heap = mmap.mmap(-1, %d << 20, mmap.MAP_PRIVATE)
def rewrite():
    intact = state.get("sum") in (None, sha(heap))
    for at in range(0, len(heap), 1 << 20):
        heap[at:at + (1 << 20)] = os.urandom(1 << 20)
    state["sum"] = sha(heap)
    return f"{intact} {count()}"`

// Sandboxes that were admitted while small grow to three times their host's memory, on a disk of three times that memory.
func TestAnOverfullHostMakesProgress(t *testing.T) {
	t.Parallel()
	const heapMiB, leastRounds = 64, 3
	c := clustertest.StartOnSmallDisk(t, 3**overfullMiB, "--hosts", "1", "--host-memory", fmt.Sprint(*overfullMiB, "MiB"), "--monitor").AcceptInterrupted()
	ctx := t.Context()
	parent := must(c.Create(ctx, "base"))(t)
	serve(t, parent, fmt.Sprintf(rewriter, heapMiB))
	snap := must(parent.Snapshot(ctx))(t)
	check(t, parent.Destroy(ctx))
	boxes := must(snap.Fork(ctx, 3**overfullMiB/heapMiB, client.Options{Queue: time.Minute}))(t)

	// Every move to storage leaves garbage there.
	collecting, stopCollecting := context.WithCancel(ctx)
	var collector, all sync.WaitGroup
	collector.Go(func() {
		for collecting.Err() == nil {
			_, _ = c.Collect(collecting) // a failure costs only room
			time.Sleep(time.Second)
		}
	})
	var toldWhy bool
	collector.Go(func() {
		for i := 0; collecting.Err() == nil && !toldWhy; i++ {
			now, _ := boxes[i%len(boxes)].Get(collecting) // the next may be told
			toldWhy = strings.Contains(now.GetUsage().GetHeld(), "memory")
			time.Sleep(20 * time.Millisecond)
		}
	})
	began := time.Now()
	rounds, longest := make([]int, len(boxes)), make([]time.Duration, len(boxes))
	for i, box := range boxes {
		all.Go(func() {
			for !t.Failed() && (rounds[i] < leastRounds || time.Since(began) < *overfullFor) {
				// The short form shares its machine with other tests, so it asks only that nobody is starved.
				patience := 5 * time.Minute
				if *overfullFor > 0 {
					patience = time.Minute
				}
				soon, cancel := context.WithTimeout(ctx, patience)
				asked := time.Now()
				res, err := box.Run(soon, ask("rewrite()"))
				cancel()
				rounds[i]++
				longest[i] = max(longest[i], time.Since(asked))
				if want := fmt.Sprintln("True", rounds[i]); err != nil || string(res.Stdout) != want {
					t.Errorf("%s, round %d, after %v: %v, %v", box.ID, rounds[i], time.Since(asked), res, err)
				}
			}
		})
	}
	all.Wait()
	stopCollecting()
	collector.Wait()
	if !toldWhy {
		t.Error("no sandbox said that it was waiting for memory")
	}
	t.Logf("%d sandboxes made %d to %d rounds each in %v; the longest call took %v",
		len(boxes), slices.Min(rounds), slices.Max(rounds), time.Since(began), slices.Max(longest))

	for line := range strings.Lines(hostMetrics(t, c)) {
		if strings.HasPrefix(line, "forkyard_policy_") {
			t.Log(strings.TrimSpace(line))
		}
	}

	began = time.Now()
	must(c.Pause(ctx, client.Batch{Sandboxes: boxes}))(t)
	t.Logf("the pause took %v", time.Since(began))
	each(boxes, func(i int, box *client.Sandbox) {
		check(t, box.Resume(ctx, client.Options{Queue: 5 * time.Minute}))
		wantOutput(t, box, ask(`sha(heap) == state["sum"], state["counter"]`), fmt.Sprintf("(True, %d)", rounds[i]))
		check(t, box.Destroy(ctx))
	})
}

// hostMetrics returns the metrics of host0's daemon, in a cluster that was started with --monitor.
func hostMetrics(t *testing.T, c *clustertest.Cluster) string {
	log := must(os.ReadFile(filepath.Join(c.Dir, "logs", "host0.log")))(t)
	for _, found := range regexp.MustCompile(`monitoring.*?(127\.0\.0\.1:\d+)`).FindAllSubmatch(log, -1) {
		res := must(http.Get("http://" + string(found[1]) + "/metrics"))(t)
		text := string(must(io.ReadAll(res.Body))(t))
		if res.Body.Close(); strings.Contains(text, "forkyard_policy_memory_share") {
			return text
		}
	}
	t.Fatal("the daemon serves no metrics")
	return ""
}

// The order of the queue is in the policy's scripts. This shows what reaches the policy, and what comes back.
func TestWaitingForRoom(t *testing.T) {
	t.Parallel()
	c := clustertest.StartOnSmallDisk(t, 2400, "--hosts", "1", "--host-memory", "1GiB", "--monitor")
	ctx := t.Context()
	task := must(must(c.Create(ctx, "base"))(t).Snapshot(ctx))(t)
	rollout := must(task.Fork(ctx, 1))(t)[0]
	branch := must(rollout.Snapshot(ctx))(t)

	ballast := must(os.Create(filepath.Join(c.HostsDir(), "ballast")))(t)
	defer ballast.Close()
	check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, 800*mib))
	eventually(t, "the host has seen that its disk is short", func() bool {
		return must(c.Status(ctx, false))(t).Hosts[0].Load.DiskFree < 2048*mib
	})

	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_, err := task.Fork(brief, 1, client.Options{Queue: time.Hour})
	if api.KindOf(err) != api.Refused || !strings.Contains(err.Error(), "disk is short") {
		t.Errorf("a fork that waited until its deadline got %v", err)
	}

	var forks sync.WaitGroup
	for _, snap := range []*client.Snapshot{task, branch} {
		forks.Go(func() {
			if _, err := snap.Fork(ctx, 2, client.Options{Queue: time.Hour}); err != nil {
				t.Error(err)
			}
		})
	}
	waiting := func() bool { return strings.Contains(hostMetrics(t, c), "forkyard_policy_waiting 2") }
	eventually(t, "both forks wait", func() bool {
		first := waiting()
		time.Sleep(time.Second) // a fork's first try does not queue
		return first && waiting()
	})
	check(t, ballast.Truncate(0))
	forks.Wait()
	metrics := hostMetrics(t, c)
	for _, kind := range []string{"branch", "group"} {
		if want := fmt.Sprintf(`forkyard_policy_requests_total{outcome="delayed",reason="disk",request=%q} 1`, kind); !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
