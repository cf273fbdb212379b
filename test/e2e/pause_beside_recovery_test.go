package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// LEA-7. The recovery comes after the pause's last listing, while that waits for the dead host's lease.
func TestAPauseByLabelTakesInASandboxThatIsRecoveredMeanwhile(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-lease", "10s"), t.Context()
	labels := map[string]string{"run": "preempted"}
	hit := must(c.Create(ctx, "base", client.Options{Host: "host0", Labels: labels}))(t)
	must(c.Create(ctx, "base", client.Options{Host: "host1", Labels: labels}))(t)
	check(t, syscall.Kill(c.Part("host0", "daemon"), syscall.SIGSTOP))
	check(t, syscall.Kill(c.PID("host0"), syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(c.PID("host0"), syscall.SIGKILL) }()
	paused := make(chan error, 1)
	go func() {
		_, err := c.Pause(ctx, client.Batch{Labels: labels, Hold: true})
		paused <- err
	}()
	eventually(t, "host0 is suspected", func() bool { return must(c.Status(ctx, true))(t).Hosts[0].State == "dead" })
	time.Sleep(time.Second)
	heir, _, err := hit.Recover(ctx, client.Recovery{})
	check(t, err)
	if err := <-paused; api.KindOf(err) != api.SandboxLost && !must(heir.Get(ctx))(t).OnHold {
		t.Errorf("the pause has ended with %v, and has left %s running", err, heir.ID)
	}
}
