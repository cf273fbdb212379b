//go:build known

package bugs

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// Nobody asked for this pause, and the sandbox's owner has gone. It is given a day more; the janitor's tests see that day out.
func TestADrainedSandboxStillExpires(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	check(t, must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t).Destroy(ctx)) // a host's first start may take longer than that life
	drained := must(c.Create(ctx, "base", client.Options{Host: "host0", TTL: 8 * time.Second}))(t)
	must(c.Drain(ctx, client.Batch{Host: "host0"}))(t)
	control := must(c.Create(ctx, "base", client.Options{Host: "host1", TTL: 8 * time.Second}))(t)
	eventually(t, "the control has expired", func() bool { _, err := control.Get(ctx); return api.KindOf(err) == api.NotFound })
	time.Sleep(16 * time.Second)
	got := must(drained.Get(ctx))(t)
	if left := time.Until(got.Expires.AsTime()); left < 23*time.Hour || left > 24*time.Hour {
		t.Errorf("after three times its life it is %v, and ends at %v", got.State, got.Expires)
	}
}
