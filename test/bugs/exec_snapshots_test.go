package bugs

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// Such a snapshot is taken by the host, and no gateway sees it. 130 of these would fill etcd.
func TestSnapshotsAfterCommandsDoNotFillEtcd(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--etcd", etcdWithQuota(t, 8<<20)).AcceptInterrupted()
	t.Cleanup(func() { quitHost(c) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	box := must(c.Create(ctx, "base", client.Options{Spec: &api.Spec{Env: map[string]string{"TASK": strings.Repeat("x", 30<<10)}}}))(t)
	step := func(argv ...string) error {
		_, err := box.Exec(ctx, &api.ExecRequest{Argv: argv, Snapshot: true}, client.Output{})
		return err
	}
	var err error
	for taken := 0; api.KindOf(err) != api.Refused; taken++ {
		if err = step("true"); taken == 100 || ctx.Err() != nil {
			t.Fatalf("%d snapshots have been taken, and the last gave %v", taken, err)
		}
	}
	if !strings.Contains(err.Error(), "etcd") {
		t.Errorf("it was refused for another reason: %v", err)
	}
	check(t, box.Pause(ctx))
}
