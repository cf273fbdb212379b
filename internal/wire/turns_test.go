package wire

import (
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestLargeRequestsArriveAFewAtATime(t *testing.T) {
	const calls = 4 * largeAtOnce
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var unread atomic.Int32
	var read, answered sync.WaitGroup
	read.Add(calls)
	go func() {
		_ = Serve(t.Context(), listener, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if n := unread.Add(1); n > largeAtOnce {
				t.Errorf("%d are on their way", n)
			}
			time.Sleep(100 * time.Millisecond)
			unread.Add(-1)
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("Content-Type", "application/proto")
			read.Done()
			read.Wait() // calls that wait keep no other from being sent
		}))
	}()
	dialer := NewDialer(nil)
	for range calls {
		answered.Go(func() {
			if _, err := dialer.Guest(listener.Addr().String()).WriteFile(t.Context(), &api.WriteFileRequest{Data: make([]byte, 3<<20)}); err != nil {
				t.Error(err)
			}
		})
	}
	answered.Wait()
}
