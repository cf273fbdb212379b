package e2e

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// Nobody else can renew a recovered sandbox until its replay has ended.
func TestAReplayOutlastsTheTimeToLive(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB"), t.Context()
	box := must(c.Create(ctx, "base"))(t)
	later := time.Now().Add(2 * time.Second)
	sh(t, box, fmt.Sprintf("[ $(date +%%s) -lt %d ] || sleep 14; echo done >/state", later.Unix()))
	time.Sleep(time.Until(later))
	must(client.Call(ctx, c.Client, c.Yard.Update, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(10 * time.Second)}))(t)
	heir, _, err := box.Recover(ctx, client.Recovery{Replay: true})
	check(t, err)
	if info := must(heir.Get(ctx))(t); info.Ttl == nil || sh(t, heir, "cat /state") != "done" {
		t.Errorf("the new sandbox is %v", info)
	}
}
