package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// age makes all that ts has seen older by d.
func (ts *tickets) age(d time.Duration) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := range ts.sightings {
		ts.sightings[i].reached -= d
		ts.sightings[i].stillAt -= d
	}
}

// A proxy stands between a client and the gateway, and keeps a copy of each call's request.
type proxy struct {
	*client.Client
	gateway http.Handler
	mu      sync.Mutex
	held    map[string][]func()
}

func (y *yard) behindProxy() *proxy {
	p := &proxy{gateway: y.gateway.Handler(), held: map[string][]func(){}}
	p.Client = must(client.New("http://"+y.serve(p), ""))
	y.t.Cleanup(p.Close)
	return p
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := must(io.ReadAll(r.Body))
	deliver := func(ctx context.Context, w http.ResponseWriter) {
		copied := r.Clone(ctx)
		copied.Body = io.NopCloser(bytes.NewReader(body))
		p.gateway.ServeHTTP(w, copied)
	}
	p.mu.Lock()
	method := path.Base(r.URL.Path)
	p.held[method] = append(p.held[method], func() { deliver(context.Background(), httptest.NewRecorder()) })
	p.mu.Unlock()
	deliver(r.Context(), w)
}

// take returns a delivery of each request of that method since the last take.
func (p *proxy) take(method string) []func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.held[method]
	delete(p.held, method)
	return held
}

// passAnHour has the janitor forget every key, and makes the gateway's tickets as old.
func (y *yard) passAnHour() {
	for _, later := range []time.Duration{0, 2 * ledger.ForkMemory} { // the receipt of a fork goes in two steps
		must(0, y.ledger.Tidy(y.t.Context(), kvtest.At(time.Now().Add(later))))
	}
	y.gateway.tickets.age(time.Hour)
}

// CO-1. Each case makes a call, and returns what makes something newer and then reports whether that is still there.
func TestATryThatAProxyHasHeldForAnHourDoesNothing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	p, snap, labels := y.behindProxy(), y.save(&ledger.Snapshot{ID: "s"}), map[string]string{"run": "r"}
	fork := func() *client.Sandbox { return must(snap.Fork(ctx, 1, client.Options{Labels: labels}))[0] }
	name := func(c *client.Client) {
		must(client.Call(ctx, c, c.Yard.NameImage, &api.NameImageRequest{Name: "image", Snapshot: "s"}))
	}
	hasImage := func() bool {
		_, err := y.ledger.GetImage(ctx, "image")
		return err == nil
	}
	for method, call := range map[string]func() (intact func() bool){
		"DeleteImage": func() func() bool {
			must(client.Call(ctx, p.Client, p.Yard.DeleteImage, &api.GetRequest{Id: "image"}))
			name(y.Client)
			return hasImage
		},
		"NameImage": func() func() bool {
			name(p.Client)
			must(client.Call(ctx, y.Client, y.Yard.DeleteImage, &api.GetRequest{Id: "image"}))
			return func() bool { return !hasImage() }
		},
		"DeleteSnapshots": func() func() bool {
			must(0, p.DeleteSnapshots(ctx, labels))
			y.save(&ledger.Snapshot{ID: "newer", Labels: labels})
			return func() bool { return len(must(y.ListSnapshots(ctx, labels))) == 1 }
		},
		"Destroy": func() func() bool {
			must(p.Destroy(ctx, client.Batch{Labels: labels}))
			box := fork()
			return func() bool { return y.record(box) != nil && !y.record(box).Destroyed }
		},
		"Pause": func() func() bool {
			must(p.Pause(ctx, client.Batch{Labels: labels}))
			box := fork()
			return func() bool { return !y.record(box).Paused() }
		},
		"Fork": func() func() bool {
			box := must(p.Snapshot("s").Fork(ctx, 1))[0]
			must(0, box.Destroy(ctx))
			return func() bool { return y.record(box) == nil }
		},
	} {
		intact := call()
		y.passAnHour()
		for _, deliver := range p.take(method) {
			deliver()
		}
		if !intact() {
			t.Errorf("a delayed %s has acted", method)
		}
	}
}

// CO-1: clients from before 0.2.0 send neither a key nor a ticket. Those of 0.2.0 send a key.
func TestALateTryWithoutAKeyDoesNothing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	labels := map[string]string{"run": "r"}
	box := must(y.save(&ledger.Snapshot{ID: "s", Labels: labels}).Fork(ctx, 1))[0]
	must(client.Call(ctx, y.Client, y.Yard.NameImage, &api.NameImageRequest{Name: "image", Snapshot: "s"}))
	server := httptest.NewServer(y.gateway.Handler())
	defer server.Close()
	old := apiconnect.NewYardClient(server.Client(), server.URL)
	for _, key := range []string{"", "key"} {
		destroy := must(old.Destroy(ctx, &api.BatchRequest{Labels: labels, Key: key}))
		for destroy.Receive() {
		}
		errs := map[string]error{"Destroy": destroy.Err()}
		_, errs["NameImage"] = old.NameImage(ctx, &api.NameImageRequest{Name: "other", Snapshot: "s", Key: key})
		_, errs["DeleteImage"] = old.DeleteImage(ctx, &api.GetRequest{Id: "image", Key: key})
		_, errs["DeleteSnapshots"] = old.DeleteSnapshots(ctx, &api.DeleteSnapshotsRequest{Labels: labels, Key: key})
		_, errs["DeleteSnapshot"] = old.DeleteSnapshot(ctx, &api.GetRequest{Id: "s", Key: key})
		_, errs["RenewRun"] = old.RenewRun(ctx, &api.RenewRunRequest{Name: "r", Key: key})
		_, errs["ForgetRun"] = old.ForgetRun(ctx, &api.GetRequest{Id: "r", Key: key})
		for method, err := range errs {
			if key == "" && api.KindOf(err) != api.Invalid || key != "" && err != nil {
				t.Errorf("%s with the key %q gives %v", method, key, err)
			}
		}
		_, noImage := y.ledger.GetImage(ctx, "image")
		_, noSnapshot := y.ledger.GetSnapshot(ctx, "s")
		if left := [...]bool{noImage == nil, noSnapshot == nil, y.record(box) != nil}; slices.Contains(left[:], key != "") {
			t.Errorf("with the key %q, the image, the snapshot and the sandbox are left: %v", key, left)
		}
	}
}

func TestOnlyAnIdleClientSendsACallTwice(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	p := y.behindProxy()
	for i, want := range []int{1, 1, 2, 1} {
		if want == 2 {
			y.passAnHour()
		}
		must(p.Yard.DeleteImage(ctx, &api.GetRequest{Id: "image", Key: client.NewKey()}))
		if sent := len(p.take("DeleteImage")); sent != want {
			t.Errorf("call %d was sent %d times", i, sent)
		}
	}
}

// A restore forgets keys at once, however recent they are.
func TestATryFromBeforeARestoreDoesNothing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	p := y.behindProxy()
	y.save(&ledger.Snapshot{ID: "s"})
	must(client.Call(ctx, p.Client, p.Yard.NameImage, &api.NameImageRequest{Name: "image", Snapshot: "s"}))
	must(client.Call(ctx, p.Client, p.Yard.DeleteImage, &api.GetRequest{Id: "image"}))
	must(0, y.ledger.Tidy(ctx, kvtest.At(time.Now().Add(time.Hour))))
	before := y.gateway.tickets.issue(0).history
	must(client.Call(ctx, y.Client, y.Yard.DeclareRestore, &api.DeclareRestoreRequest{}))
	for y.gateway.tickets.issue(0).history == before {
		must(0, sleep(ctx, 10*time.Millisecond))
	}
	p.take("NameImage")[0]()
	if _, err := y.ledger.GetImage(ctx, "image"); !errors.Is(err, ledger.ErrNotFound) {
		t.Errorf("after the delayed retry, the image gives %v", err)
	}
}

func TestAGatewayDatesOthersTickets(t *testing.T) {
	a, b := newTickets(), newTickets()
	both := func(history string, rev int64) {
		a.note(history, rev, bootTime())
		b.note(history, rev, bootTime())
	}
	pass := func(d time.Duration) {
		a.age(d)
		b.age(d)
	}
	expect := func(what string, issued ticket, byA, byB bool) {
		t.Helper()
		sent := parseTicket(issued.String())
		if a.isRecent(sent) != byA || b.isRecent(sent) != byB {
			t.Errorf("%s: its issuer says %v, and another gateway %v", what, a.isRecent(sent), b.isRecent(sent))
		}
	}
	expect("before etcd has answered", a.issue(0), false, false)
	both("h", 10)
	expect("of the other's first revision", a.issue(0), true, false)
	both("h", 20)
	first := a.issue(0)
	expect("new", first, true, true)
	expect("of a pause that neither has seen", a.issue(25), true, true)
	pass(ticketLife / 2)
	expect("half its life old", first, true, true)
	pass(time.Hour)
	expect("an hour old, with etcd away", first, false, false)
	inOutage := a.issue(0)
	expect("new, with etcd away for an hour", inOutage, true, true)
	both("h", 30)
	expect("from the end of that outage", inOutage, true, true)
	if later := a.issue(0).String(); first.String() >= inOutage.String() || inOutage.String() >= later {
		t.Errorf("%v, %v and %v are not in order", first, inOutage, later)
	}
	both("h", 40)
	recent := a.issue(0)
	both("restored", 35)
	both("restored", 45)
	expect("from before a restore", recent, false, false)
	for _, text := range []string{api.NoTicket, "", "restored--1-0-x", "restored-2d-ffffffffffff-x", strings.Repeat("-", 9)} {
		if a.isRecent(parseTicket(text)) {
			t.Errorf("%q passes for a ticket", text)
		}
	}
	for rev := range int64(3 * keptSightings) {
		both("restored", 50+rev)
	}
	if len(a.sightings) > keptSightings+1 {
		t.Errorf("it keeps %d sightings", len(a.sightings))
	}
}

func TestABatchWhoseReplyIsNotReadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		send := cancelIfUnread(func(wait *time.Duration) error { return sleep(t.Context(), *wait) }, ticketLife, cancel)
		for _, wait := range []time.Duration{ticketLife / 2, ticketLife / 2, ticketLife / 2, 2 * ticketLife} {
			must(0, send(&wait))
			if ended := ctx.Err() != nil; ended != (wait > ticketLife) {
				t.Errorf("after a send of %v, the batch has ended: %v", wait, ended)
			}
		}
	})
}

func TestAnUploadEndsOnceAnotherAttemptIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := must(ledger.OpenStore(t.Context(), kvtest.New()))
		defer records.Close()
		ctx, cancel := untilSpent(t.Context(), records, "once", ticketLife)
		defer cancel()
		time.Sleep(time.Hour)
		if ctx.Err() != nil {
			t.Fatal("a long upload has ended for its length")
		}
		must(0, records.Keys.Spend(ctx, "once", nil))
		time.Sleep(ticketLife + time.Second)
		if ctx.Err() == nil {
			t.Error("it goes on")
		}
	})
}
