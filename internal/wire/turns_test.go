package wire

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
		_ = Serve(t.Context(), listener, nil, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if n := unread.Add(1); n > largeAtOnce {
				t.Errorf("%d are on their way", n)
			}
			time.Sleep(100 * time.Millisecond)
			unread.Add(-1)
			_, _ = io.Copy(io.Discard, r.Body)
			read.Done()
			read.Wait() // calls that wait keep no other from being sent
		}))
	}()
	dialer := NewDialer(nil)
	for range calls {
		answered.Go(func() {
			res, err := dialer.inTurns.Post(dialer.URL(listener.Addr().String()), "", bytes.NewReader(make([]byte, 3<<20)))
			if err != nil {
				t.Error(err)
				return
			}
			res.Body.Close()
		})
	}
	answered.Wait()
}
