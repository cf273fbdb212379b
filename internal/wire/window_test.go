package wire_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/wire"
)

// A gateway's calls to a host share one connection, and a sandbox can leave what is sent to its ports unread.
func TestUnreadStreamsDoNotBlockOthers(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = wire.Serve(ctx, listener, nil, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/unread" {
				<-r.Context().Done()
			}
			_, _ = io.Copy(io.Discard, r.Body)
		}))
	}()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	post := func(path string, body io.Reader) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+listener.Addr().String()+path, body)
		if err != nil {
			return err
		}
		res, err := transport.RoundTrip(req)
		if err != nil {
			return err
		}
		return res.Body.Close()
	}

	for stalled := range 16 {
		if err := post("/read", strings.NewReader("hello")); err != nil {
			t.Fatalf("beside %d unread streams: %v", stalled, err)
		}
		body, sender := io.Pipe()
		context.AfterFunc(ctx, func() { _ = sender.Close() })
		go func() { _ = post("/unread", body) }()
		if _, err := sender.Write(make([]byte, 1<<20)); err != nil {
			t.Fatalf("beside %d unread streams: %v", stalled, err)
		}
	}
}
