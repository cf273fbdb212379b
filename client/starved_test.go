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

// starvedHost has a command whose exit, which says nothing of a fault, is on its way until its late input has been answered.
type starvedHost struct {
	apiconnect.UnimplementedGuestHandler
	answered chan struct{}
	// answer is for the input. With dropsReport, the first try of the report that follows fails.
	answer      api.Failure_Kind
	dropsReport atomic.Bool
}

func (h *starvedHost) Exec(_ context.Context, _ *api.ExecRequest, stream *connect.ServerStream[api.ExecEvent]) error {
	_ = stream.Send(&api.ExecEvent{Event: &api.ExecEvent_Started{Started: &api.Started{Command: "c"}}})
	<-h.answered
	return stream.Send(&api.ExecEvent{Event: &api.ExecEvent_Exit{Exit: &api.Exit{Code: 1, WantedInput: true, Stalled: &api.Stalled{}}}})
}

func (h *starvedHost) Input(_ context.Context, req *api.InputRequest) (*api.GuestResponse, error) {
	const held = 3 * time.Second / 2
	switch {
	case len(req.Data) > 0:
		time.Sleep(held)
		return nil, api.Errorf(h.answer, "it has ended")
	case h.dropsReport.Swap(false):
		return nil, api.Errorf(api.Unavailable, "the connection was lost")
	case req.HeldUs >= held.Microseconds():
		return nil, api.Errorf(api.Interrupted, "its input was held up")
	}
	return &api.GuestResponse{}, nil
}

// CI-33.
func TestHeldInputIsReportedAcrossALostConnection(t *testing.T) {
	for name, answer := range map[string]api.Failure_Kind{"the input's retry overtakes the exit": api.Interrupted, "the report is tried again": api.Invalid} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := &starvedHost{answered: make(chan struct{}), answer: answer}
			host.dropsReport.Store(answer == api.Invalid)
			_, handler := apiconnect.NewGuestHandler(host)
			web := httptest.NewUnstartedServer(handler)
			web.Config.Protocols = new(http.Protocols)
			web.Config.Protocols.SetUnencryptedHTTP2(true)
			web.Start()
			defer web.Close()
			yard, err := client.New(web.URL, "key")
			if err != nil {
				t.Fatal(err)
			}
			defer yard.Close()
			box := yard.Sandbox("sb-1")
			_, err = box.Exec(t.Context(), &api.ExecRequest{KeepStdin: true}, client.Output{Started: func(*api.Started) {
				defer close(host.answered)
				if err := box.Input(t.Context(), "c", []byte("late"), false); api.KindOf(err) != answer {
					t.Errorf("the input gave %v", err)
				}
			}})
			if api.KindOf(err) != api.Interrupted {
				t.Errorf("the command gave %v", err)
			}
		})
	}
}
