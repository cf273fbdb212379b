package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
)

// deafPort accepts a connection, and never reads from it.
type deafPort struct {
	apiconnect.UnimplementedGuestHandler
	ended chan struct{}
}

func (p deafPort) Dial(ctx context.Context, stream *connect.BidiStream[api.DialRequest, api.DialResponse]) error {
	defer close(p.ended)
	err := stream.Send(&api.DialResponse{})
	<-ctx.Done()
	return err
}

func TestClosingAConnEndsAWriteThatWaits(t *testing.T) {
	port := deafPort{ended: make(chan struct{})}
	_, handler := apiconnect.NewGuestHandler(port)
	web := httptest.NewUnstartedServer(handler)
	web.Config.Protocols = new(http.Protocols)
	web.Config.Protocols.SetUnencryptedHTTP2(true)
	web.Start()
	defer web.Close()
	defer web.CloseClientConnections()
	yard, err := client.New(web.URL, "key")
	if err != nil {
		t.Fatal(err)
	}
	defer yard.Close()
	conn, err := yard.Sandbox("sb-1").Dial(t.Context(), 80)
	if err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int64
	go func() {
		for err := error(nil); err == nil; writes.Add(1) {
			_, err = conn.Write(make([]byte, 32<<10))
		}
	}()
	for before := int64(0); before == 0 || writes.Load() > before; time.Sleep(200 * time.Millisecond) {
		before = writes.Load()
	}
	_ = conn.Close()
	select {
	case <-port.ended:
	case <-time.After(20 * time.Second):
		t.Error("the other end still has the connection")
	}
}

// firstFails is unavailable for one connection, and accepts the rest.
type firstFails struct {
	apiconnect.UnimplementedGuestHandler
	failed atomic.Bool
}

func (p *firstFails) Dial(_ context.Context, stream *connect.BidiStream[api.DialRequest, api.DialResponse]) error {
	if _, err := stream.Receive(); err != nil || !p.failed.Swap(true) {
		return api.Errorf(api.Unavailable, "this gateway is stopping")
	}
	return stream.Send(&api.DialResponse{})
}

func TestDialTriesAnotherGateway(t *testing.T) {
	_, handler := apiconnect.NewGuestHandler(&firstFails{})
	web := httptest.NewUnstartedServer(handler)
	web.Config.Protocols = new(http.Protocols)
	web.Config.Protocols.SetUnencryptedHTTP2(true)
	web.Start()
	defer web.Close()
	defer web.CloseClientConnections()
	yard, err := client.New(web.URL+","+web.URL, "key")
	if err != nil {
		t.Fatal(err)
	}
	defer yard.Close()
	conn, err := yard.Sandbox("sb-1").Dial(t.Context(), 80)
	if err != nil {
		t.Fatal(err)
	}
	conn.Abort()
}
