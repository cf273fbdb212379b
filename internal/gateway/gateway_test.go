package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire"
)

// yard is a gateway whose hosts only keep records, for orders of events that real hosts seldom give.
type yard struct {
	*client.Client
	t       *testing.T
	gateway *Gateway
	ledger  *ledger.Ledger
	hosts   map[string]*clerk
	// etcd is the gateway's own way to the records.
	etcd *line
}

// A line to etcd can be cut.
type line struct {
	kv.Store
	// cutAfter, once it is set, cuts the line between the first transaction that it accepts and the reply.
	cutAfter atomic.Pointer[func(kv.Txn) bool]
	cut      atomic.Bool
}

func (l *line) Txn(ctx context.Context, txn kv.Txn) (res kv.Result, err error) {
	if !l.cut.Load() {
		res, err = l.Store.Txn(ctx, txn)
		last := l.cutAfter.Load()
		if last == nil || !(*last)(txn) || !l.cutAfter.CompareAndSwap(last, nil) {
			return res, err
		}
		l.cut.Store(true)
	}
	<-ctx.Done()
	return kv.Result{}, ctx.Err()
}

// A clerk is a host that runs nothing.
type clerk struct {
	apiconnect.UnimplementedHostHandler
	*ledger.Ledger
	self *ledger.Incarnation
	// listed is called once a drain has listed its sandboxes.
	listed func()
	// reserving, if it is set, answers every Reserve.
	reserving atomic.Pointer[func(context.Context, *api.ReserveRequest) (*api.ReserveResponse, error)]
	// destroying, if set, takes the place of Destroy.
	destroying atomic.Pointer[func(context.Context, *api.HostBatch) (*api.HostOutcomes, error)]
	// starting, if it is set, is taken by the next Start, which fails as it says.
	starting atomic.Pointer[func() error]
	// stranded says that it cannot reach the store. fetched has the sandboxes whose data it was told to read.
	stranded atomic.Bool
	// deaf says that it answers no request, and renews all the same.
	deaf    atomic.Bool
	fetched sync.Map
	updates atomic.Int64
	// waited is how long the last resume was said to have.
	waited atomic.Int64
	// behind is how many more batches it sends back, of those that allow it.
	behind atomic.Int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newYard(t *testing.T) *yard {
	ctx := t.Context()
	etcd := kvtest.New()
	y := &yard{t: t, ledger: must(ledger.OpenStore(ctx, etcd)), hosts: map[string]*clerk{}, etcd: &line{Store: etcd}}
	own := must(ledger.OpenStore(ctx, y.etcd))
	t.Cleanup(func() { y.ledger.Close(); own.Close() })
	for _, name := range []string{"a", "b"} {
		host := y.addHost(name, nil)
		time.AfterFunc(10*time.Millisecond, func() { _ = y.ledger.Renew(ctx, host.self, nil) }) // New waits for that
	}
	y.gateway = must(New(ctx, Config{Ledger: own, Dialer: wire.NewDialer(nil)}))
	t.Cleanup(func() { prometheus.Unregister(fleet{y.gateway}) })
	y.Client = must(client.New("http://"+y.serve(y.gateway.Handler()), ""))
	t.Cleanup(y.Close)
	return y
}

func (y *yard) serve(handler http.Handler) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go wire.Serve(y.t.Context(), listener, nil, handler)
	return listener.Addr().String()
}

func (y *yard) addHost(name string, load *api.Load) *clerk {
	return y.addMember(ledger.Member{Name: name, Cores: 1024}, load)
}

func (y *yard) addMember(m ledger.Member, load *api.Load) *clerk {
	c := &clerk{Ledger: y.ledger}
	_, handler := apiconnect.NewHostHandler(c, wire.HandlerOptions(ledger.FailureOf))
	address := y.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.deaf.Load() {
			<-r.Context().Done()
			return
		}
		handler.ServeHTTP(w, r)
	}))
	m.Role, m.Address = ledger.Host, address
	c.self = must(y.ledger.Register(y.t.Context(), m))
	_ = y.ledger.Renew(y.t.Context(), c.self, load) // so that its load is there on return
	go y.ledger.KeepRenewing(y.t.Context(), c.self, func() (*api.Load, func(error)) { return load, func(error) {} })
	y.hosts[m.Name] = c
	return c
}

func (y *yard) commit(c ledger.Commit) {
	if err := y.ledger.Commit(y.t.Context(), c); err != nil {
		panic(err)
	}
}

// save records s, with a root that nobody may read.
func (y *yard) save(s *ledger.Snapshot) *client.Snapshot {
	by := y.hosts["b"].self
	id := pack.ID{Upload: must(y.ledger.Uploads.OpenUpload(y.t.Context(), by))}
	s.Root = snapshot.Root{Manifest: pack.Ref{Hash: chunk.Sum([]byte(s.ID)), Location: pack.Location{Pack: id, Length: 1}}, Packs: []pack.ID{id}}
	y.commit(ledger.Commit{By: by, Upload: id.Upload, Put: []ledger.Record{s}})
	return y.Snapshot(s.ID)
}

func (y *yard) record(box *client.Sandbox) *ledger.Sandbox {
	return must(y.ledger.GetSandboxes(y.t.Context(), []string{box.ID}))[0]
}

func (c *clerk) Reserve(ctx context.Context, req *api.ReserveRequest) (*api.ReserveResponse, error) {
	if reserving := c.reserving.Load(); reserving != nil {
		return (*reserving)(ctx, req)
	}
	return &api.ReserveResponse{Reservation: "room"}, nil
}

func (c *clerk) Start(ctx context.Context, req *api.StartRequest) (*api.HostOutcomes, error) {
	if starting := c.starting.Swap(nil); starting != nil {
		if err := (*starting)(); err != nil {
			return nil, err
		}
	}
	res := &api.HostOutcomes{}
	for _, s := range must(c.GetSandboxes(ctx, req.Ids)) {
		res.Outcomes = append(res.Outcomes, failed(s.ID, s.Check(0)))
	}
	return res, nil
}

func (c *clerk) Drain(ctx context.Context, _ *api.HostBatch) (*api.HostBatch, error) {
	defer c.listed()
	return &api.HostBatch{Ids: must(c.OwnedBy(ctx, c.self.ID)), Incarnation: string(c.self.ID)}, nil
}

func (c *clerk) Pause(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	return c.each(ctx, req, func(s *ledger.Sandbox) ledger.Commit {
		s.Incarnation, s.Displaced = "", req.Displaces
		return ledger.Commit{By: c.self, Put: []ledger.Record{s}}
	})
}

func (c *clerk) Destroy(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
	if destroying := c.destroying.Load(); destroying != nil {
		return (*destroying)(ctx, req)
	}
	return c.each(ctx, req, func(s *ledger.Sandbox) ledger.Commit {
		return ledger.Commit{By: c.self, Delete: []ledger.Record{s}}
	})
}

func (c *clerk) each(ctx context.Context, req *api.HostBatch, change func(*ledger.Sandbox) ledger.Commit) (*api.HostOutcomes, error) {
	res := &api.HostOutcomes{}
	for _, s := range must(c.GetSandboxes(ctx, req.Ids)) {
		res.Outcomes = append(res.Outcomes, failed(s.ID, c.Commit(ctx, change(s))))
	}
	return res, nil
}

// Nobody would resume a sandbox that a drain paused on another host, so a command in it would wait for ever.
func TestADrainLeavesAloneWhatHasLeftItsHost(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	boxes := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 3, client.Options{Host: "a"}))
	stays, moves, goes := boxes[0], boxes[1], boxes[2]
	a, b := y.hosts["a"], y.hosts["b"]
	a.listed = func() {
		must(a.Destroy(ctx, &api.HostBatch{Ids: []string{goes.ID}}))
		must(a.Pause(ctx, &api.HostBatch{Ids: []string{moves.ID}}))
		s := y.record(moves)
		s.Incarnation, s.Epoch = b.self.ID, s.Epoch+1
		y.commit(ledger.Commit{By: b.self, Put: []ledger.Record{s}})
	}
	if outcomes, err := y.Drain(ctx, client.Batch{Host: "a"}); err != nil || len(outcomes) != 3 {
		t.Errorf("got %v, %v", outcomes, err)
	}
	if !y.record(stays).Paused() || y.record(moves).Paused() {
		t.Errorf("paused: the one that stayed, %v; the one that had left, %v", y.record(stays).Paused(), y.record(moves).Paused())
	}
}

func TestDestroyByLabelFinishesWhatADeadGatewayBegan(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	run := client.Batch{Labels: map[string]string{"run": "r"}}
	box := must(y.save(&ledger.Snapshot{ID: "s", Labels: run.Labels}).Fork(ctx, 1))[0]
	must(y.ledger.Destroy(ctx, []string{box.ID}))
	if paused := must(y.Pause(ctx, run)); len(paused) > 0 {
		t.Errorf("a pause found %v", paused)
	}
	if must(y.Destroy(ctx, run)); y.record(box) != nil {
		t.Error("it counts as destroyed, though its host has not been told")
	}
}

func TestASnapshotWithLabelsOfItsOwnCanBeForked(t *testing.T) {
	y, labels := newYard(t), map[string]string{}
	for i := range 2 * maxLabels { // its sandbox's, and its own
		labels[fmt.Sprint(i)] = ""
	}
	snap := y.save(&ledger.Snapshot{ID: "s", Labels: labels})
	if _, err := snap.Fork(t.Context(), 2); err != nil {
		t.Error(err)
	}
	if _, err := snap.Fork(t.Context(), 2, client.Options{Labels: map[string]string{"one": "more"}}); api.KindOf(err) != api.Invalid {
		t.Errorf("with one label more: %v", err)
	}
}

func TestDeletingAnE2BNameSparesOtherSnapshots(t *testing.T) {
	y := newYard(t)
	named := map[string]string{"e2b.source": "box", "e2b.name": "mine"}
	y.save(&ledger.Snapshot{ID: "named", Sandbox: "box", Labels: named})
	y.save(&ledger.Snapshot{ID: "descendant", Sandbox: "child", Labels: named}) // labels are inherited
	y.save(&ledger.Snapshot{ID: "nameless", Sandbox: "box", Labels: map[string]string{"e2b.source": "box", "e2b.name": ""}})
	for name, want := range map[string]int{"mine": http.StatusNoContent, ":default": http.StatusNotFound} {
		answer := httptest.NewRecorder()
		y.gateway.Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodDelete, "/templates/"+name, nil))
		if answer.Code != want {
			t.Errorf("%s: %d %s", name, answer.Code, answer.Body)
		}
	}
	if left := must(y.ListSnapshots(t.Context(), nil)); len(left) != 2 || left[0].Id != "descendant" || left[1].Id != "nameless" {
		t.Errorf("left: %v", left)
	}
}

func TestAForkCanUndoWhatItInherits(t *testing.T) {
	y := newYard(t)
	snap := y.save(&ledger.Snapshot{ID: "s", Spec: &api.Spec{StillBetweenCalls: new(true)}})
	for want, spec := range map[bool]*api.Spec{true: {}, false: {StillBetweenCalls: new(false)}} {
		if got := y.record(must(snap.Fork(t.Context(), 1, client.Options{Spec: spec}))[0]).Spec; got.GetStillBetweenCalls() != want {
			t.Errorf("given %v, it has %v", spec, got)
		}
	}
}

func TestAForkThatIsRepeatedLateDestroysNothing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	req := &api.ForkRequest{Key: "key", Source: &api.ForkRequest_Snapshot{Snapshot: y.save(&ledger.Snapshot{ID: "s"}).ID}, Count: 2, Host: "a"}
	children := must(client.Call(ctx, y.Client, y.Yard.Fork, req)).Sandboxes
	unlucky := y.record(y.Sandbox(children[0].Id))
	unlucky.Failed = &api.Failure{Kind: api.Corrupt}
	y.commit(ledger.Commit{By: y.hosts["a"].self, Put: []ledger.Record{unlucky}})
	if _, err := client.Call(ctx, y.Client, y.Yard.Fork, req); err != nil {
		t.Error(err)
	}
	if y.record(y.Sandbox(children[1].Id)) == nil {
		t.Error("its sibling is gone")
	}
}

func TestAForkThatIsOvertakenByItsRetryDestroysNothing(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	from := &api.ForkRequest_Snapshot{Snapshot: y.save(&ledger.Snapshot{ID: "s"}).ID}
	fork := func(key string) (*api.ForkResponse, error) {
		return y.Yard.Fork(ctx, &api.ForkRequest{Key: key, Source: from, Count: 2, Host: "a"})
	}
	answered := make(chan []*api.Sandbox, 1)
	y.hosts["a"].starting.Store(new(func() error {
		answered <- must(fork("overtaken")).Sandboxes
		return api.Errorf(api.Refused, "no room")
	}))
	if _, err := fork("overtaken"); api.KindOf(err) != api.Unavailable {
		t.Errorf("the first try gave %v", err)
	}
	for _, child := range <-answered {
		if record := y.record(y.Sandbox(child.Id)); record == nil || record.Destroyed {
			t.Errorf("%s is gone", child.Id)
		}
	}

	y.hosts["a"].starting.Store(new(func() error { return api.Errorf(api.Refused, "no room") }))
	for _, want := range []error{api.Errorf(api.Refused, "first"), api.Errorf(api.NotFound, "again")} {
		if _, err := fork("alone"); api.KindOf(err) != api.KindOf(want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if left := must(y.ledger.Forked(ctx, "alone")); !left[0].Destroyed || !left[1].Destroyed {
		t.Error("a refused fork has left children")
	}
}
