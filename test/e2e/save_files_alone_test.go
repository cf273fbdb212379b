package e2e

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestFilesThatHaveOutlivedTheirProcessesAreSavedPeriodically(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	ctx := t.Context()
	box := must(c.Create(ctx, "base", client.Options{Spec: &api.Spec{SaveEvery: durationpb.New(4 * time.Second)}}))(t)
	spoilParked(t, c, box)
	resumed := time.Now()
	must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, OrFilesOnly: true}))(t)
	for !must(box.Get(ctx))(t).Saved.At.AsTime().After(resumed) {
		if time.Sleep(100 * time.Millisecond); time.Since(resumed) > time.Minute {
			t.Fatal("its files are newer than its last save, and have not been saved")
		}
	}
}
