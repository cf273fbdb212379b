package host

import (
	"net"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire"
)

// CI-32. The host has no parts, so it fails in another way if it looks for the sandbox.
func TestAConnectionThatIsMeantForAPredecessorIsTurnedAway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, handler := apiconnect.NewGuestHandler(guest{Host: &Host{self: &ledger.Incarnation{ID: "successor"}}}, wire.HandlerOptions(failureOf))
	go wire.Serve(t.Context(), listener, nil, handler)
	stream, err := wire.NewDialer(nil).Guest(listener.Addr().String()).Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer stream.CloseRequest()
	_ = stream.Send(&api.DialRequest{Target: &api.Target{Sandbox: "s"}, Port: 80, Incarnation: "predecessor"})
	if _, err := stream.Receive(); api.KindOf(err) != api.Moved {
		t.Errorf("got %v", err)
	}
}
