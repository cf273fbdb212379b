package mux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"
)

type rig struct {
	*Route
	t    *testing.T
	stop context.CancelFunc
	// plain counts the requests that came by HTTP.
	plain   atomic.Int64
	offered atomic.Bool
}

// newRig serves Echo, and gives other calls to handler.
func newRig(t *testing.T, handler http.HandlerFunc) *rig {
	r := &rig{t: t}
	calls := http.NewServeMux()
	calls.HandleFunc(callPrefix+"Test/Other", func(w http.ResponseWriter, req *http.Request) { handler(w, req) })
	calls.HandleFunc(callPrefix+"Test/Echo", func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		w.Header()["Note"] = req.Header["Note"]
		w.WriteHeader(http.StatusTeapot)
		w.Write(bytes.Repeat(body, 3))
	})
	server := Server{Handler: calls, Offered: func(*http.Request) bool { return r.offered.Load() }, Admit: func(h http.Handler) http.Handler { return h }}
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.plain.Add(1)
		server.ServeHTTP(w, req)
	}))
	var life context.Context
	life, r.stop = context.WithCancel(t.Context())
	web.Config.BaseContext = func(net.Listener) context.Context { return Until(life) }
	web.Start()
	t.Cleanup(web.Close)
	r.Route = &Route{URL: web.URL, Plain: web.Client(), Silence: time.Minute}
	return r
}

func (r *rig) connect() *rig {
	for r.offered.Store(true); r.conn.Load() == nil; time.Sleep(time.Millisecond) {
		r.mustEcho("hello")
	}
	r.plain.Store(0)
	return r
}

func (r *rig) post(ctx context.Context, method, body string) (*http.Response, error) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+callPrefix+"Test/"+method, strings.NewReader(body))
	req.Header["Note"] = []string{"a: b", "c"}
	return r.Do(req)
}

func (r *rig) other(ctx context.Context) io.ReadCloser {
	res, err := r.post(ctx, "Other", "x")
	if err != nil {
		r.t.Fatal(err)
	}
	return res.Body
}

func (r *rig) echo(text string) error {
	res, err := r.post(r.t.Context(), "Echo", text)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if got, err := io.ReadAll(res.Body); err != nil || string(got) != text+text+text || res.StatusCode != http.StatusTeapot || fmt.Sprint(res.Header["Note"]) != "[a: b c]" {
		return fmt.Errorf("%.20q was answered %d, %v, %.20q: %w", text, res.StatusCode, res.Header, got, err)
	}
	return nil
}

func (r *rig) mustEcho(text string) {
	r.t.Helper()
	if err := r.echo(text); err != nil {
		r.t.Fatal(err)
	}
}

func TestEachOfManyCallsGetsItsOwnAnswer(t *testing.T) {
	r := newRig(t, nil).connect()
	var all errgroup.Group
	for i := range 1000 {
		all.Go(func() error { return r.echo(strings.Repeat(fmt.Sprintf("%4d", i), 1+i*i*i%(maxBody/4))) })
	}
	if err := all.Wait(); err != nil || r.plain.Load() > 0 {
		t.Fatalf("%v, and %d went by HTTP", err, r.plain.Load())
	}
	r.mustEcho(strings.Repeat("x", maxBody))
	if r.mustEcho(strings.Repeat("x", maxBody+1)); r.plain.Load() != 1 {
		t.Errorf("%d went by HTTP, want the large one", r.plain.Load())
	}
}

func TestACallThatIsNotReadStopsOnlyItself(t *testing.T) {
	const pieces = 3 * window / maxBody
	var written atomic.Int64
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		for i := range pieces {
			w.Write(bytes.Repeat([]byte{byte(i)}, maxBody))
			written.Add(maxBody)
		}
	}).connect()
	body := r.other(t.Context())
	for i := 0; i < 100 || written.Load() < window; i++ {
		r.mustEcho("beside it")
	}
	if written.Load() != window {
		t.Errorf("%d bytes were written and not read", written.Load())
	}
	for i := range pieces {
		if got, _ := io.ReadAll(io.LimitReader(body, maxBody)); !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, maxBody)) {
			t.Fatalf("piece %d is wrong", i)
		}
	}
	if _, err := body.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("it ended in %v", err)
	}
}

func TestASlowReaderIsNotTakenForAStuckOne(t *testing.T) {
	beyond := make(chan struct{})
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Write(make([]byte, window+maxBody))
		close(beyond)
	}).connect()
	io.CopyN(io.Discard, r.other(t.Context()), maxBody)
	select {
	case <-beyond:
	case <-time.After(30 * time.Second):
		t.Error("a piece was read, and no other could be written")
	}
}

func TestCallsThatWaitFillAConnectionAndFreeItAgain(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, req *http.Request) {
		io.Copy(io.Discard, req.Body)
		w.(http.Flusher).Flush()
		<-req.Context().Done()
	}).connect()
	const fit = (maxHeld-1)/(maxBody+callBytes) + 1
	for round := range int64(2) {
		var waiting []io.Closer
		for range fit + 1 {
			res, err := r.post(t.Context(), "Other", strings.Repeat("x", maxBody))
			if err != nil {
				t.Fatal(err)
			}
			waiting = append(waiting, res.Body)
		}
		if r.plain.Load() != round+1 {
			t.Errorf("%d went by HTTP, want the last of each round", r.plain.Load())
		}
		for _, body := range waiting {
			body.Close()
		}
	}
}

func TestACallThatIsCutEndsAtBothEndsAndDoesNotLookWhole(t *testing.T) {
	for _, how := range []string{"cancel", "close", "stop", "break", "panic"} {
		t.Run(how, func(t *testing.T) {
			ended := make(chan struct{})
			r := newRig(t, func(w http.ResponseWriter, req *http.Request) {
				defer close(ended)
				w.Write([]byte("half"))
				if w.(http.Flusher).Flush(); how == "panic" {
					panic(http.ErrAbortHandler)
				}
				<-req.Context().Done()
			}).connect()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			body := r.other(ctx)
			if _, err := io.ReadFull(body, make([]byte, 4)); err != nil {
				t.Fatal(err)
			}
			map[string]func(){"cancel": giveUp, "close": func() { body.Close() }, "stop": r.stop, "break": func() { r.conn.Load().socket.Close() }, "panic": func() {}}[how]()
			if _, err := io.ReadAll(body); err == nil || errors.Is(err, io.EOF) {
				t.Errorf("it ended in %v", err)
			}
			<-ended
			r.mustEcho("afterwards")
		})
	}
}

func TestASilentConnectionIsDropped(t *testing.T) {
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			io.Copy(io.Discard, socket.NetConn())
		}
	}))
	defer web.Close()
	socket, _, err := websocket.DefaultDialer.Dial("ws"+web.URL[len("http"):], nil)
	if err != nil {
		t.Fatal(err)
	}
	conn := &clientConn{link: newLink(socket), calls: map[uint64]*call{}}
	waiting := conn.add(1)
	go conn.run()
	go conn.watch(50*time.Millisecond, func() {})
	if _, err := waiting.roundTrip(httptest.NewRequest(http.MethodPost, "/", strings.NewReader("x"))); err == nil || !strings.Contains(err.Error(), "silent") {
		t.Errorf("it ended in %v", err)
	}
}

func TestNothingIsOfferedOrOpenedUntilItIsAllowed(t *testing.T) {
	r := newRig(t, nil)
	r.mustEcho("hello")
	if _, _, err := websocket.DefaultDialer.Dial("ws"+r.URL[len("http"):]+Path, nil); err == nil || r.kept.Load() {
		t.Errorf("opening it ended in %v, and the route has tried to: %v", err, r.kept.Load())
	}
}

func TestBadFramesEndOnlyTheirConnection(t *testing.T) {
	r := newRig(t, func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() }).connect()
	waits := appendFrame(nil, open, 1, []byte(callPrefix+"Test/Other\n\n"))
	for name, message := range map[string][]byte{
		"short":          {1, 2, 3},
		"cut":            waits[:len(waits)-1],
		"unknown kind":   appendFrame(nil, 99, 1, nil),
		"no head":        appendFrame(nil, open, 1, nil),
		"not a call":     appendFrame(nil, open, 1, []byte("/metrics\n\n")),
		"a number twice": bytes.Repeat(waits, 2),
		"short credit":   appendFrame(nil, credit, 1, []byte{1}),
		"too large":      appendFrame(nil, ping, 0, make([]byte, maxMessage)),
	} {
		socket, _, err := websocket.DefaultDialer.Dial("ws"+r.URL[len("http"):]+Path, nil)
		if err != nil {
			t.Fatal(err)
		}
		socket.WriteMessage(websocket.BinaryMessage, message)
		if _, got, err := socket.ReadMessage(); err == nil {
			t.Errorf("%s was answered with %q", name, got)
		}
		socket.Close()
		r.mustEcho(name)
	}
}
