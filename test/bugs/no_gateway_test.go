package bugs

import (
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// RC-3 and SG-5.
func TestNoLifeEndsWhileNoGatewayRuns(t *testing.T) {
	t.Parallel()
	const life = 10 * time.Second
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	s.startHost("host", "store")
	check(t, s.importBare(ctx))
	ofRun := s.withState("", client.Options{Labels: map[string]string{api.LabelRun: "job"}})
	mortal := s.withState("", client.Options{TTL: life})
	must(s.Yard.RenewRun(ctx, &api.RenewRunRequest{Name: "job", Lease: durationpb.New(life), Keep: durationpb.New(time.Second)}))(t)
	s.end("gateway", syscall.SIGKILL)
	time.Sleep(life + 4*time.Second)
	s.startGateway("gateway")
	for _, box := range []*client.Sandbox{mortal, ofRun} {
		if _, err := s.Sandbox(box.ID).Get(ctx); err != nil {
			t.Error(err)
		}
	}
}
