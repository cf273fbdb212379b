package service

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// beginStream sends the head of a stream of events, late enough for the program to get it with a keep-alive.
func beginStream(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/event-stream")
	time.Sleep(beatInterval)
	w.(http.Flusher).Flush()
}

// CLI-3 and COR-7.
func TestOnlyEmptyLinesComeBeforeAStreamsFirstEvent(t *testing.T) {
	p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		beginStream(w)
		io.WriteString(w, "\ufeffdata: 1\n\n")
	})))
	p.linger = time.Minute
	res := must(p.client.Get("http://model"))
	defer res.Body.Close()
	if body := string(must(io.ReadAll(res.Body))); body[0] != '\n' || strings.ReplaceAll(body, "\n\n", "") != "data: 1" {
		t.Errorf("the body is %q", body)
	}
}

// COR-8.
func TestAStreamWhoseResendIsRejectedBreaksOffAtOnce(t *testing.T) {
	var asked atomic.Int32
	p := start(t, 2*time.Second, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			beginStream(w)
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusBadRequest)
	})))
	p.linger = time.Minute
	res := must(p.client.Get("http://model"))
	defer res.Body.Close()
	if _, err := io.ReadAll(res.Body); err == nil || asked.Load() != 2 || p.TakeHarm() == "" {
		t.Errorf("it ended with %v after %d attempts, or would be scored", err, asked.Load())
	}
}

// CLI-6.
func TestAResendCostsMCPsStandingStreamNothingUntilItHasAMessage(t *testing.T) {
	for sent, isHarm := range map[string]bool{": ping\n\n": false, "data: {}\n\n": true} {
		asked, begun := make(chan struct{}, 2), make(chan struct{})
		p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/event-stream")
			io.WriteString(w, sent)
			beginStream(w)
			<-begun // the next keep-alive is due an interval after the first was sent, however late that was
			time.Sleep(beatInterval)
			io.WriteString(w, "\n")
			w.(http.Flusher).Flush()
			asked <- struct{}{}
			<-r.Context().Done()
		})))
		p.linger = time.Minute
		req := must(http.NewRequest(http.MethodGet, "http://model", nil))
		req.Header.Set(mcpSession, "open")
		res := must(p.client.Do(req))
		close(begun)
		<-asked
		must(io.ReadFull(res.Body, make([]byte, 4))) // the second keep-alive follows what was sent
		p.StopSockets()
		waited := must(p.Save(t.Context(), true))[0].WaitedNs
		p.StartSockets()
		p.host.Reset()
		<-asked
		res.Body.Close()
		for p.Open() {
			time.Sleep(time.Millisecond)
		}
		if harm := p.TakeHarm(); (harm != "") != isHarm || (waited > 0) != isHarm {
			t.Errorf("after %q the harm is %q, and a pause would lose %d ns", sent, harm, waited)
		}
	}
}

// COR-6.
func TestDeadlinesStopWhileAConnectionIsNotAnswered(t *testing.T) {
	p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	p.linger = time.Minute
	p.mu.Lock() // which the table takes to accept a connection, so that the race detector sees an order
	p.host.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		for began := time.Now(); p.stops.Load() == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > connectTimeout {
				t.Error("deadlines ran on")
				break
			}
		}
		return p.host.dial(ctx, network, address)
	}
	p.mu.Unlock()
	if p.expect("GET", "/", "", 200, ""); p.stops.Load() != 0 {
		t.Error("deadlines are still stopped")
	}
}
