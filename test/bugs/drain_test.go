package bugs

import (
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestADrainNamesWhatItsHostsDeathHasLost(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "head -c 200M /dev/urandom >/data")
	daemon, before := c.Part("host0", "daemon"), len(packsOf(t, c))
	drained := make(chan error, 1)
	go func() {
		_, err := c.Drain(ctx, client.Batch{Host: "host0"})
		drained <- err
	}()
	for len(packsOf(t, c)) == before && len(drained) == 0 {
		time.Sleep(time.Millisecond)
	}
	check(t, syscall.Kill(c.PID("gateway"), syscall.SIGKILL))
	check(t, syscall.Kill(daemon, syscall.SIGKILL))
	err := <-drained
	if info := must(box.Get(ctx))(t); info.State != api.Sandbox_PAUSED && api.KindOf(err) != api.SandboxLost {
		t.Errorf("the sandbox is %v, and the drain gave %v", info.State, err)
	}
}
