package e2e

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestABatchSurvivesItsGateway(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB")
	ctx, labels := t.Context(), map[string]string{"run": "batch"}
	snap := must(counting(t, c).Snapshot(ctx))(t)
	var boxes []*client.Sandbox
	for _, host := range []string{"host0", "host1"} {
		family := must(must(counting(t, c).Snapshot(ctx))(t).Fork(ctx, 4, client.Options{Host: host, Labels: labels}))(t)
		boxes = append(append(boxes, family...), must(snap.Fork(ctx, 4, client.Options{Host: host, Labels: labels}))(t)...)
	}
	each(boxes, func(_ int, box *client.Sandbox) { wantOutput(t, box, ask("count()"), "1") })

	// Host1 is held until the gateway has reported something and died, so the batch is then half done.
	interrupt := func(call func(context.Context, client.Batch) ([]*api.Outcome, error), want api.Sandbox_State) {
		t.Helper()
		gateway, release := c.PID("gateway"), c.Deafen("host1")
		defer release()
		var kill sync.Once
		heard := map[string]int{}
		must(call(ctx, client.Batch{Labels: labels, Progress: func(o *api.Outcome, done, total int) {
			if heard[o.Id]++; heard[o.Id] > 1 || done != len(heard) || total != len(boxes) {
				t.Errorf("progress: %s for time %d, as %d of %d", o.Id, heard[o.Id], done, total)
			}
			kill.Do(func() {
				check(t, syscall.Kill(gateway, syscall.SIGKILL))
				release()
			})
		}}))(t)
		for _, box := range boxes {
			if got := must(box.Get(ctx))(t); got.State != want || got.Generation != 1 || heard[box.ID] != 1 {
				t.Errorf("%s is %v in generation %d, and was reported %d times", box.ID, got.State, got.Generation, heard[box.ID])
			}
		}
	}
	interrupt(c.Pause, api.Sandbox_PAUSED)
	interrupt(c.Resume, api.Sandbox_LIVE)
	each(boxes, func(_ int, box *client.Sandbox) { wantOutput(t, box, ask("count()"), "2") })
}

func TestAResumeGoesElsewhereWhenItsHostRefuses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "3", "--host-memory", "1GiB")
	ctx := t.Context()
	boxes := must(must(counting(t, c, client.Options{Host: "host0"}).Snapshot(ctx))(t).Fork(ctx, 8, client.Options{Host: "host0"}))(t)
	must(c.Pause(ctx, client.Batch{Sandboxes: boxes}))(t)

	// It is busy, so it cannot be parked.
	hog := must(c.Create(ctx, "base", client.Options{Host: "host1"}))(t)
	sh(t, hog, `python3 -c "
held = b'x' * (385 << 20); open('/full', 'w')
while True: pass" >/dev/null 2>&1 &
until [ -e /full ]; do sleep 0.1; done`)
	must(c.Status(ctx, false))(t) // makes the hosts measure
	_, err := c.Resume(ctx, client.Batch{Sandboxes: boxes, Host: "host1"})
	wantKind(t, "a resume on the full host", err, api.Refused)

	for i, host := range []string{"host1", "gone"} {
		some := boxes[4*i:][:4]
		must(c.Resume(ctx, client.Batch{Sandboxes: some, Host: host, OrElsewhere: true, Avoid: []string{"host0"}, Queue: time.Minute}))(t)
		for _, box := range some {
			if wantOutput(t, box, ask("count()"), "1"); box.Host() != "host2" {
				t.Errorf("%s is on %s, in place of %s", box.ID, box.Host(), host)
			}
		}
	}
}

func TestAPauseAndAResumeHideNoLoss(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	ctx := t.Context()
	box := must(c.Create(ctx, "base"))(t)
	check(t, c.Sandbox(box.ID).Rollback(ctx, must(box.Snapshot(ctx))(t))) // to the first handle, that is a loss
	for range 2 {
		check(t, box.Pause(ctx))
		check(t, box.Resume(ctx))
	}
	if _, err := box.Run(ctx, "true"); api.KindOf(err) != api.SandboxLost {
		t.Errorf("its first command gets %v", err)
	}
	check(t, box.Resume(ctx))
	wantOutput(t, box, "echo on", "on")
}
