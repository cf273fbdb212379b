//go:build known

package bugs

import (
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAResumeWaitsForTheSalvageOfAFencedHost(t *testing.T) {
	if knownbug.Shows(t, "RK-3", `has salvaged nothing so far`) {
		return
	}
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	box, warden := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t), c.PID("host0")
	check(t, syscall.Kill(warden, syscall.SIGSTOP))
	defer syscall.Kill(warden, syscall.SIGCONT)
	crash(t, c, "host0")
	if _, err := box.Run(ctx, "true"); api.KindOf(err) != api.SandboxLost {
		t.Fatalf("a command gives %v", err)
	}
	defer time.AfterFunc(10*time.Second, func() { _ = syscall.Kill(warden, syscall.SIGCONT) }).Stop()
	must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute}))(t)
}
