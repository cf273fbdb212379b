package service

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
)

// A program asks one service through a table, with no jail. Captures are tested in sdk/python/tests/test_services.py.
type program struct {
	*Table
	t      *testing.T
	client *http.Client
	// linger is for a test that leaves requests open. One that Close has cut short makes its answer, and then drops it.
	linger time.Duration
	// stops counts those of its deadlines that are in force.
	stops atomic.Int32
}

func (*program) WakeForAnswer(context.Context) bool { return false }
func (*program) Excuse(time.Duration)               {}
func (p *program) LoseTo(cause error)               { p.t.Error(cause) }

func (p *program) StopDeadlines() func() {
	p.stops.Add(1)
	return func() { p.stops.Add(-1) }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, patience time.Duration, server *httptest.Server) *program {
	host := NewHost(HostConfig{Dir: t.TempDir(), Fenced: func() bool { return false }, Check: func(netip.AddrPort) error { return nil }})
	host.patience = patience
	listener := must(net.Listen("tcp4", "127.0.0.1:0")).(*net.TCPListener)
	defer listener.Close()
	p := &program{t: t, client: &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp4", listener.Addr().String())
	}}}}
	p.Table = host.NewTable(p, "box", map[string]*api.Service{"model": {Url: server.URL}}, nil, false)
	if err := p.Connect([]*os.File{must(hostend.Adopt(must(listener.File())))}, nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		p.Close()
		server.Close()
		defer host.Close()
		for deadline := time.Now().Add(p.linger); ; time.Sleep(time.Millisecond) {
			memory, disk := host.spool.Held()
			if memory+disk == 0 && p.bytes.Load() == 0 && host.connections.Load() == 0 {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("left are %d bytes, a count of %d, and %d connections", memory+disk, p.bytes.Load(), host.connections.Load())
			}
		}
	})
	return p
}

func (p *program) expect(method, path, body string, status int, part string) {
	p.t.Helper()
	res, err := p.client.Do(must(http.NewRequest(method, "http://model"+path, strings.NewReader(body))))
	if err != nil {
		p.t.Error(err)
		return
	}
	defer res.Body.Close()
	if got, err := io.ReadAll(res.Body); err != nil || res.StatusCode != status || !strings.Contains(string(got), part) {
		p.t.Errorf("%s %s gave %d %.200q, %v", method, path, res.StatusCode, got, err)
	}
}

func TestABrokenAnswerIsAskedForAgainUntilPatienceEnds(t *testing.T) {
	var asked atomic.Int32
	breaksTwice := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body) // a close with bytes unread is a reset
		if asked.Add(1) <= 2 {
			w.Write([]byte("half"))
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
		w.Write([]byte("whole"))
	})
	impatient := start(t, 0, httptest.NewServer(breaksTwice))
	impatient.expect("POST", "/", "x", 502, "unexpected EOF")
	if impatient.TakeHarm() != "" {
		t.Error("a request that breaks the service has earned an excuse")
	}
	start(t, time.Hour, httptest.NewServer(breaksTwice)).expect("POST", "/", "x", 200, "whole")
}

// SD-12 and EA-1.
func TestGivingUpARequestThatWasSentAgainIsHarm(t *testing.T) {
	const long = tolerated + 100*time.Millisecond
	if harmOfGivingUp(t, 1, long) == "" {
		t.Error("that would be scored")
	}
	if harmOfGivingUp(t, 2, 0) != "" || harmOfGivingUp(t, 2, long) != "" {
		t.Error("a request that breaks the service has earned an excuse")
	}
}

func harmOfGivingUp(t *testing.T, breaks int32, after time.Duration) string {
	var asked atomic.Int32
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	spared := make(chan struct{})
	p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= breaks {
			time.Sleep(after)
			panic(http.ErrAbortHandler)
		}
		giveUp()
		<-r.Context().Done()
		close(spared)
	})))
	p.linger = time.Minute
	if res, err := p.client.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://model", nil))); err == nil {
		res.Body.Close()
		t.Fatal("it was answered")
	}
	<-spared
	return p.TakeHarm()
}

func TestAnUntrustedServerIsSentNothing(t *testing.T) {
	p := start(t, time.Hour, httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was asked") })))
	if p.expect("GET", "/", "", 502, "certificate"); p.TakeHarm() == "" {
		t.Error("that would be scored")
	}
}

func TestUnusualAnswers(t *testing.T) {
	p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/moved":
			http.Redirect(w, r, "http://"+r.Host+"/busy", http.StatusTemporaryRedirect)
		case "/empty":
			w.WriteHeader(http.StatusNoContent)
		case "/endless":
			for piece := make([]byte, 1<<20); r.Context().Err() == nil; {
				w.Write(piece)
			}
		default:
			http.Error(w, "at "+r.URL.Path, http.StatusServiceUnavailable)
		}
	})))
	p.expect("POST", "/moved", "x", 503, "at /busy")
	p.expect("HEAD", "/", "", 503, "")
	p.expect("DELETE", "/empty", "", 204, "")
	p.expect("GET", "/endless", "", 502, "64 MiB")
}

func TestHoldsLoseNothing(t *testing.T) {
	p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Write(must(io.ReadAll(r.Body))) })))
	var asking sync.WaitGroup
	for i := range 8 {
		asking.Go(func() {
			for range 10 {
				body := strings.Repeat("0123456789a", 1<<(2*i))
				p.expect("POST", "/", body, 200, body)
			}
		})
	}
	ctx, done := context.WithCancel(t.Context())
	go func() { asking.Wait(); done() }()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		p.StopSockets()
		must(p.Save(t.Context(), true))
		p.StartSockets()
	}
}

// SD-11. The first attempt breaks off after it has lasted long enough for a comment.
func TestAStreamHasNoHeaderOfAnEarlierAttempt(t *testing.T) {
	for _, c := range []struct{ name, session, wantSession, wantID string }{
		{name: "within a session", session: "open", wantSession: "open"},
		{name: "opening a session", wantSession: "2", wantID: "2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var asked atomic.Int32
			p := start(t, time.Hour, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				attempt := fmt.Sprint(asked.Add(1))
				w.Header().Set("Content-Type", "text/event-stream")
				w.Header().Set("X-Request-Id", attempt)
				w.Header().Set("Mcp-Session-Id", cmp.Or(r.Header.Get("Mcp-Session-Id"), attempt))
				if attempt == "1" {
					time.Sleep(beatInterval)
					w.(http.Flusher).Flush()
					panic(http.ErrAbortHandler)
				}
				w.Write([]byte("data: " + attempt))
			})))
			p.linger = time.Minute
			req := must(http.NewRequest(http.MethodGet, "http://model", nil))
			req.Header.Set("Mcp-Session-Id", c.session)
			res, err := p.client.Do(req)
			if err != nil {
				t.Fatal(err)
			}
			defer res.Body.Close()
			body := string(must(io.ReadAll(res.Body)))
			if !strings.HasSuffix(body, "data: 2") || res.Header.Get("Mcp-Session-Id") != c.wantSession || res.Header.Get("X-Request-Id") != c.wantID {
				t.Errorf("the body %q came with %v", body, res.Header)
			}
		})
	}
}
