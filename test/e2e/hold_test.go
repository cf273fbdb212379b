package e2e

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAHoldIsABarrierToALiveClient(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "2")
	ctx, labels := t.Context(), map[string]string{"run": "held"}
	parent := must(c.Create(ctx, "base", client.Options{Labels: labels}))(t)
	busy := must(must(parent.Snapshot(ctx))(t).Fork(ctx, 8))(t)
	check(t, parent.Pause(ctx)) // a hold must also reach one that is paused already

	var stop atomic.Bool
	var callers, started sync.WaitGroup
	defer callers.Wait()
	defer stop.Store(true)
	for _, box := range busy {
		started.Add(1)
		callers.Go(func() {
			for n := 1; n == 1 || !stop.Load(); n++ {
				check(t, box.Upload(ctx, "/call", strings.NewReader("x"), 0))
				wantOutput(t, box, "echo >>/calls; wc -l </calls", strconv.Itoa(n))
				if n == 1 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	must(c.Pause(ctx, client.Batch{Labels: labels, Hold: true}))(t)

	impatient, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	if _, err := parent.Run(impatient, "true"); err == nil || !strings.Contains(err.Error(), "paused with a hold") {
		t.Errorf("a call under a hold ended with %v", err)
	}
	must(c.Pause(ctx, client.Batch{Labels: labels}))(t) // this lifts no hold
	for _, record := range must(c.ListSandboxes(ctx, labels))(t) {
		if record.State != api.Sandbox_PAUSED || !record.OnHold {
			t.Errorf("%s is %v, and on hold: %v", record.Id, record.State, record.OnHold)
		}
	}
	doomed := must(c.Create(ctx, "base"))(t)
	check(t, doomed.PauseAndHold(ctx))
	check(t, doomed.Destroy(ctx))

	must(c.Resume(ctx, client.Batch{Labels: labels}))(t)
	check(t, parent.Pause(ctx)) // and the hold is over
	wantOutput(t, parent, "echo awake", "awake")
}

func TestAStoppingHostSavesTheFilesOfWhatItCannotCapture(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1")
	ctx := t.Context()
	stuck, neighbour := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
	sh(t, neighbour, "sleep 1000 >/dev/null 2>&1 & echo $! >/pid")
	// A process that another one traces cannot be captured.
	const traced = `python3 -c 'import ctypes, mmap, os, time
f = open("/mapped", "r+b"); m = mmap.mmap(f.fileno(), 0); m[:4] = b"both"
if os.fork() == 0:
    assert ctypes.CDLL(None).ptrace(0, 0, 0, 0) == 0
    open("/ready", "w").close()
time.sleep(1000)'`
	sh(t, stuck, "echo kept >/file; echo none >/mapped; "+traced+" >/dev/null 2>&1 & echo $! >/pid; until [ -e /ready ]; do sleep 0.01; done")
	wantKind(t, "a pause", stuck.Pause(ctx), api.Uncapturable)

	c.Stop()
	c.Start()
	stuck = c.SandboxAt(stuck.ID, stuck.Generation())
	_, err := stuck.Run(ctx, "true")
	if failure := api.FailureOf(err); failure.GetKind() != api.SandboxLost || !failure.Saved.GetFilesOnly() {
		t.Fatalf("the loss of its processes was reported as %v", err)
	}
	check(t, stuck.Resume(ctx))
	wantOutput(t, stuck, "cat /file /mapped; cat /proc/[0-9]*/comm | grep -c python || true", "kept\nboth\n0")
	check(t, stuck.Pause(ctx))
	wantOutput(t, stuck, "cat /file", "kept")
	wantOutput(t, c.Sandbox(neighbour.ID), "cat /proc/$(cat /pid)/comm", "sleep")
}
