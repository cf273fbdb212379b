package service

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"
)

func (p *program) send(text string) net.Conn {
	conn := must(p.client.Transport.(*http.Transport).DialContext(p.t.Context(), "", ""))
	p.t.Cleanup(func() { conn.Close() })
	must(io.WriteString(conn, text))
	return conn
}

func manyHeaders() string {
	var head strings.Builder
	head.WriteString("POST / HTTP/1.1\nHost: model\n")
	for i := range 9000 {
		fmt.Fprintf(&head, "x%x:\n", i)
	}
	return head.String()
}

// GD-1.
func TestHeadsThatWaitTakeBoundedMemory(t *testing.T) {
	for name, end := range map[string]string{"for their end": "", "for a body": "Transfer-Encoding: chunked\n\n", "for an answer": "\n"} {
		t.Run(name, func(t *testing.T) {
			silent := httptest.NewUnstartedServer(nil)
			silent.URL = "http://" + silent.Listener.Addr().String()
			p, request := start(t, time.Hour, silent), manyHeaders()+end
			p.linger = time.Minute
			const connections = 250
			for range connections {
				p.send(request)
			}
			for p.bytes.Load() < int64(connections*len(request)) || end == "\n" && p.waiting.Load() < connections {
				time.Sleep(time.Millisecond)
			}
			runtime.GC()
			var stats runtime.MemStats
			if runtime.ReadMemStats(&stats); stats.HeapAlloc > 100<<20 {
				t.Errorf("they take %d MiB", stats.HeapAlloc>>20)
			}
		})
	}
}

// The name with a space is GD-11.
func TestOddHeadsAreAnsweredAtOnce(t *testing.T) {
	p := start(t, 0, httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	const get = "GET / HTTP/1.1\r\nHost: model\r\n"
	requests := map[string]int{
		manyHeaders() + "\n":                              200,
		get + "a b: c\r\n\r\n":                            400,
		get + "a: " + strings.Repeat("b", maxHeaderBytes): 400,
	}
	for n := 4088; n < 4098; n++ { // a line that ends where a buffer does
		requests[get+"a: "+strings.Repeat("b", n)+"\r\nc: d\r\n\r\n"] = 200
	}
	for request, status := range requests {
		res := must(http.ReadResponse(bufio.NewReader(p.send(request)), nil))
		if res.Body.Close(); res.StatusCode != status {
			t.Errorf("%.50q gave %s", request, res.Status)
		}
	}
}

// BA-9.
func TestOneSandboxLeavesRoomForOthersHeads(t *testing.T) {
	greedy := start(t, time.Hour, httptest.NewUnstartedServer(nil)).Table
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(100*time.Millisecond, cancel).Stop() // it takes until it has to wait
	for {
		if _, err := greedy.holdHead(ctx, 2*headAllowance); err != nil {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("its own heads have earned it %v", err)
			}
			break
		}
	}
	if _, err := greedy.host.NewTable(nil, "other", nil, nil, false).holdHead(t.Context(), headShare); err != nil {
		t.Error(err)
	}
}
