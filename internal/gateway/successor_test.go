package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire"
)

// ports answers connections as a host does, and says of each that it accepts for whom that was meant.
type ports struct {
	apiconnect.UnimplementedGuestHandler
	self     ledger.IncarnationID
	accepted chan string
}

func (p *ports) Dial(_ context.Context, stream *connect.BidiStream[api.DialRequest, api.DialResponse]) error {
	req := must(stream.Receive())
	if req.Incarnation != "" && req.Incarnation != string(p.self) {
		return api.Errorf(api.Moved, "not here")
	}
	p.accepted <- req.Incarnation
	return stream.Send(&api.DialResponse{})
}

// CI-32. The route is one that a gateway has until it hears that the host has started afresh.
func TestAConnectionIsNotTiedToAHostsPredecessor(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 1, client.Options{Host: "a"}))[0]
	host := &ports{self: y.hosts["a"].self.ID, accepted: make(chan string, 1)}
	_, handler := apiconnect.NewGuestHandler(host, wire.HandlerOptions(ledger.FailureOf))
	address := y.serve(handler)

	predecessor := y.gateway.peer(ledger.Status{ID: y.hosts["b"].self.ID, Member: ledger.Member{Address: address}})
	successor, _ := y.gateway.peerNamed("a")
	predecessor.guest, successor.guest = y.gateway.dialer.Guest(address), y.gateway.dialer.Guest(address)
	y.gateway.routes.Set(box.ID, predecessor)

	must(box.Dial(ctx, 80)).Abort()
	if meant := <-host.accepted; meant != string(host.self) {
		t.Errorf("the connection was made for %q, and not for %s", meant, host.self)
	}
}
