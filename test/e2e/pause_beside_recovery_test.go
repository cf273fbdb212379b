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
	recovered := make(chan error, 1)
	go func() { // it waits for a resume if the pause gets to its new sandbox first
		_, _, err := hit.Recover(ctx, client.Recovery{})
		recovered <- err
	}()
	if err := <-paused; api.KindOf(err) != api.SandboxLost {
		all := must(c.ListSandboxes(ctx, labels))(t)
		if len(all) != 2 || !all[0].OnHold || !all[1].OnHold {
			t.Errorf("the pause has ended with %v, and has left %v", err, all)
		}
	}
	_, _ = c.Resume(ctx, client.Batch{Labels: labels, Queue: time.Minute}) // the recovery tells whether that was enough
	check(t, <-recovered)
}
