package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
)

// server answers with whichever functions a test sets.
type server struct {
	apiconnect.UnimplementedYardHandler
	apiconnect.UnimplementedGuestHandler
	exec   func(*api.ExecRequest, *connect.ServerStream[api.ExecEvent]) error
	resume func(*api.BatchRequest, *connect.ServerStream[api.Progress]) error
	input  func() error
	// retryAfter, if it is set, is sent with every answer.
	retryAfter string
}

func (s *server) Input(context.Context, *api.InputRequest) (*api.GuestResponse, error) {
	return &api.GuestResponse{}, s.input()
}

func (s *server) Exec(_ context.Context, req *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
	return s.exec(req, out)
}

func (s *server) Resume(_ context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	return s.resume(req, out)
}

func (s *server) serve(t *testing.T) (url string) {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewYardHandler(s))
	mux.Handle(apiconnect.NewGuestHandler(s))
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.retryAfter != "" {
			w.Header().Set("Retry-After", s.retryAfter)
		}
		mux.ServeHTTP(w, r)
	}))
	web.Config.Protocols = new(http.Protocols)
	web.Config.Protocols.SetUnencryptedHTTP2(true)
	web.Start()
	t.Cleanup(web.Close)
	return web.URL
}

func (s *server) client(t *testing.T, others string) *client.Client {
	c, err := client.New(s.serve(t)+others, "key")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

var exit = &api.ExecEvent{Event: &api.ExecEvent_Exit{Exit: &api.Exit{Code: 3}}}

func TestExecCarriesOnAfterEachCut(t *testing.T) {
	const text = "abcdef"
	var keys sync.Map
	s := &server{exec: func(req *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
		keys.Store(req.Target.Key, true)
		if req.StdoutOffset > 0 && (req.Target.Generation != 7 || !req.Begun) {
			return api.Errorf(api.Invalid, "a retry must pin the generation, and say that the command has begun")
		}
		_ = out.Send(&api.ExecEvent{Event: &api.ExecEvent_Started{Started: &api.Started{Generation: 7}}})
		if req.StdoutOffset == uint64(len(text)) {
			return out.Send(exit)
		}
		_ = out.Send(&api.ExecEvent{Event: &api.ExecEvent_Stdout{Stdout: []byte{text[req.StdoutOffset]}}})
		switch req.StdoutOffset % 3 {
		case 0:
			panic(http.ErrAbortHandler)
		case 1:
			return api.Errorf(api.Unavailable, "moving")
		}
		return nil
	}}
	box := s.client(t, "").Sandbox("a")
	result, err := box.Run(t.Context(), "")
	if err != nil || string(result.Stdout) != text || result.Exit.Code != 3 || box.Generation() != 7 {
		t.Fatalf("got %+v, %v", result, err)
	}
	n := 0
	for range keys.Range {
		n++
	}
	if n != 1 {
		t.Errorf("used %d keys", n)
	}
}

func TestThousandsInFlightBesideDeadGateways(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	const calls = 3000
	var arrived atomic.Int32
	all := make(chan struct{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := &server{exec: func(_ *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
		if arrived.Add(1) == calls {
			close(all)
		}
		select {
		case <-all:
		case <-ctx.Done():
		}
		return out.Send(exit)
	}}
	box := s.client(t, ",http://127.0.0.1:1,http://"+silent.Addr().String()).Sandbox("a")
	var group errgroup.Group
	for range calls {
		group.Go(func() error { _, err := box.Run(ctx, ""); return err })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestAGatewayWithoutEtcdIsPassedOver(t *testing.T) {
	var refusals atomic.Int32
	cutOff := &server{retryAfter: "3600", input: func() error {
		refusals.Add(1)
		return api.Errorf(api.Unavailable, "no etcd")
	}}
	box := (&server{input: func() error { return nil }}).client(t, ","+cutOff.serve(t)).Sandbox("a")
	call := func() {
		if err := box.Input(t.Context(), "command", nil, false); err != nil {
			t.Fatal(err)
		}
	}
	for refusals.Load() == 0 { // by when both are connected
		call()
	}
	before := refusals.Load()
	for range 10 {
		call()
	}
	if more := refusals.Load() - before; more > 0 {
		t.Errorf("it was asked %d times more", more)
	}
}

func TestBatchRetriesTheUndecidedAndNamesFailures(t *testing.T) {
	s := &server{resume: func(req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
		if req.Repeat != (len(req.Ids) == 1) { // CO-1
			t.Errorf("the try for %v has repeat=%v", req.Ids, req.Repeat)
		}
		if slices.Equal(req.Ids, []string{"b"}) {
			return out.Send(&api.Progress{Total: 1, Outcomes: []*api.Outcome{{Id: "b", Generation: 2}}})
		}
		return out.Send(&api.Progress{Total: 3, Outcomes: []*api.Outcome{
			{Id: "a"}, {Id: "b", Failure: &api.Failure{Kind: api.Unavailable}}, {Id: "c", Failure: &api.Failure{Kind: api.Refused}},
		}})
	}}
	c := s.client(t, "")
	b := c.Sandbox("b")
	outcomes, err := c.Resume(t.Context(), client.Batch{Sandboxes: []*client.Sandbox{c.Sandbox("a"), b, c.Sandbox("c")}})
	failed, ok := errors.AsType[*client.BatchError](err)
	if !ok || len(failed.Failed) != 1 || failed.Failed[0].Id != "c" || api.KindOf(err) != api.Refused {
		t.Fatalf("got %v", err)
	}
	if len(outcomes) != 3 || b.Generation() != 2 {
		t.Errorf("%d outcomes, generation %d", len(outcomes), b.Generation())
	}
}

// A caller who is told Refused tries again with a new key, and would write twice.
func TestACallThatMayHaveHappenedIsNotRefused(t *testing.T) {
	answers := make(chan error, 4)
	refused := api.Errorf(api.Refused, "no room to resume it")
	for _, err := range []error{refused, api.Errorf(api.Unavailable, "the answer was lost"), refused, nil} {
		answers <- err
	}
	box := (&server{input: func() error { return <-answers }}).client(t, "").Sandbox("a")
	for _, want := range []api.Failure_Kind{api.Refused, 0} {
		if err := box.Input(t.Context(), "cat", []byte("once"), false); api.KindOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
