package cli_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

// olderGateway answers as one of the release before does.
type olderGateway struct {
	apiconnect.UnimplementedYardHandler
}

func (olderGateway) RaiseLevel(context.Context, *api.RaiseLevelRequest) (*api.RaiseLevelResponse, error) {
	return &api.RaiseLevelResponse{Level: uint32(level.Top - 1)}, nil
}

// RF-3.
func TestRaiseLevelFailsAtAnOlderGateway(t *testing.T) {
	_, handler := apiconnect.NewYardHandler(olderGateway{})
	gateway := httptest.NewUnstartedServer(handler)
	gateway.Config.Protocols = new(http.Protocols)
	gateway.Config.Protocols.SetUnencryptedHTTP2(true)
	gateway.Start()
	defer gateway.Close()
	binary, err := clustertest.Binary()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), binary, "raise-level")
	cmd.Env = []string{"FORKYARD_URL=" + gateway.URL, "FORKYARD_API_KEY=any"}
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "runs an older build") {
		t.Fatalf("it ended with %v: %s", err, out)
	}
}
