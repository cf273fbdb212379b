package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAPauseEndsByItsDeadline(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB"), t.Context()
	run := map[string]string{"run": "preempted"}
	near := must(c.Create(ctx, "base", client.Options{Host: "host0", Labels: run}))(t)
	far := must(c.Create(ctx, "base", client.Options{Host: "host1", Labels: run}))(t)
	sh(t, far, "echo unsaved >/note")
	must(c.Pause(ctx, client.Batch{Sandboxes: []*client.Sandbox{near}, Deadline: 2 * time.Minute}))(t)

	release := c.Deafen("host1")
	defer release()
	outcomes, err := c.Pause(ctx, client.Batch{Labels: run, Deadline: 3 * time.Second})
	wantKind(t, "a pause that ran out of time", err, api.Unavailable)
	if whole, _ := errors.AsType[*client.BatchError](err); whole == nil || len(whole.Failed) != 1 || whole.Failed[0].Id != far.ID || len(outcomes) != 2 {
		t.Errorf("it gave %v and %v", outcomes, err)
	}
	release()
	wantOutput(t, far, "cat /note", "unsaved")
}
