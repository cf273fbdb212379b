package client_test

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A relay stands before a gateway, and can hold its bytes.
type relay struct {
	url string
	// held is the lock that new connections pass for each piece.
	held atomic.Pointer[sync.RWMutex]
}

func newRelay(t *testing.T, to string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	r := &relay{url: "http://" + listener.Addr().String()}
	r.held.Store(new(sync.RWMutex))
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", strings.TrimPrefix(to, "http://")); err == nil {
				held := r.held.Load()
				go func() { io.Copy(heldWriter{far, held}, near); far.Close() }()
				go func() { io.Copy(heldWriter{near, held}, far); near.Close() }()
			}
		}
	}()
	return r
}

type heldWriter struct {
	to   io.Writer
	held *sync.RWMutex
}

func (w heldWriter) Write(p []byte) (int, error) {
	w.held.RLock()
	defer w.held.RUnlock()
	return w.to.Write(p)
}

func (r *relay) hang(t *testing.T) {
	held := r.held.Load()
	held.Lock()
	t.Cleanup(held.Unlock)
}

func TestACallLeavesAGatewayThatHangs(t *testing.T) {
	for _, behindABalancer := range []bool{false, true} {
		var relays [2]*relay
		var hung atomic.Bool
		for i := range relays {
			s := &server{input: func() error { return nil }, exec: func(_ *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
				if !hung.Swap(true) {
					if relays[i].hang(t); behindABalancer {
						relays[i].held.Store(new(sync.RWMutex))
					}
				}
				return out.Send(exit)
			}}
			relays[i] = newRelay(t, s.serve(t))
		}
		urls := relays[0].url
		if !behindABalancer {
			urls += "," + relays[1].url
		}
		var retried []error
		yard, _ := client.New(urls, "key", client.WithRetryHook(func(err error) { retried = append(retried, err) }))
		defer yard.Close()
		for range 20 {
			yard.Sandbox("a").Input(t.Context(), "command", nil, false)
		}
		// The reason tells this from a connection that is dropped, which takes twice as long.
		if _, err := yard.Sandbox("a").Run(t.Context(), ""); err != nil || len(retried) == 0 || !strings.Contains(retried[0].Error(), "while another answers") {
			t.Errorf("behind a balancer: %v; it ended in %v, after %v", behindABalancer, err, retried)
		}
	}
}

func TestACallStaysWithTheOnlyGateway(t *testing.T) {
	var r *relay
	var tries atomic.Int32
	r = newRelay(t, (&server{input: func() error {
		if tries.Add(1) == 1 {
			r.held.Load().Lock()
			time.AfterFunc(3*time.Second, r.held.Load().Unlock)
		}
		return nil
	}}).serve(t))
	yard, _ := client.New(r.url, "key", client.WithRetryHook(func(err error) {
		if !r.held.Load().TryRLock() {
			t.Errorf("it gave up with nowhere to go: %v", err)
		}
	}))
	defer yard.Close()
	if err := yard.Sandbox("a").Input(t.Context(), "command", nil, false); err != nil {
		t.Fatal(err)
	}
}
