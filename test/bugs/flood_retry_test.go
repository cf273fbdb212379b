//go:build known

package bugs

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestARetryGetsLargeOutputBesideAFlood(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	const write = "head -c 7M /dev/zero"
	box := must(c.Create(ctx, "base"))(t)
	req := &api.ExecRequest{Target: box.Target(), Script: write}
	must(box.Exec(ctx, req, client.Output{}))(t)
	for range 16 {
		must(must(c.Create(ctx, "base"))(t).Run(ctx, write))(t)
	}
	if res := must(box.Exec(ctx, req, client.Output{}))(t); len(res.Stdout) != 7<<20 {
		t.Errorf("the retry got %d bytes", len(res.Stdout))
	}
}
