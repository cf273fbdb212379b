//go:build known

package upgrade

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestAnOldGatewayDropsNoOptionInSilence(t *testing.T) {
	if knownbug.Shows(t, "OT-6", `the update has succeeded`) {
		return
	}
	c := startAs(t, levelOneBuild, "--hosts", "1")
	box := startCounter(t, c.Client, "")
	info, err := c.Yard.Update(t.Context(), &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(time.Hour), Labels: map[string]string{"keep": "1"}})
	if err == nil && info.Labels["keep"] != "1" {
		t.Errorf("the update has succeeded, and its labels are %v", info.Labels)
	}
}
